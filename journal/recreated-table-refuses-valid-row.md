# A client refused valid keys and rows of a table that was created again with another type

**Found by:** an independent tester (a model) of the clients, who tried to break [an earlier fix](recreated-table-not-found.md).

**How it showed:** While a Java client received nothing for 3 s, its table was dropped and created again with a `bigint` key. Its next `get` and `put`
failed at once with `INVALID_REQUEST`. Nothing was applied, and a later call succeeded.

**Cause:** The client fetched the catalog for an unknown name or column, or a refused id. An encoding error from its cached schema was final.

**Fix:** A read whose key cannot be encoded fetches the catalog, and continues if the name has another id. So does a write. During the fetch its row
counts as in flight to the old table, and then as refused by it, so the existing order of refused rows covers it.

**A wrong guess:** Writes were left open at first, because later writes seemed to have to wait for the fetch. They need not. If the table is unchanged,
the invalid row fails, and has no order. If it was dropped, the servers refuse the later rows, which then queue behind it.

**Page tokens** were suspected too, and have no such bug. A token of the new table makes the client fetch the catalog, and one of the old table is refused.

**Cost:** An invalid read or write fails only after a fetch, or at its deadline if no server answers. A client runs one such fetch at a time for a table's writes.

**Tests:** `RecreatedTableScenarioTest`, and `ClientCoreTest#rowsThatOnlyTheNewSchema*`, `#invalidRowsShare*` and `#pageTokenIsValidOnly*`.
