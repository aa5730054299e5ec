# A client refused valid keys and rows of a table that was created again with another type (open for writes)

**Found by:** an independent tester (a model) of the clients, who tried to break [an earlier fix](recreated-table-not-found.md).

**How it showed:** While a Java client received nothing for 3 s, its table was dropped and created again with a `bigint` key. Its next `get` and `put`
failed at once with `INVALID_REQUEST`. Nothing was applied, and a later call succeeded.

**Cause:** The client fetched the catalog for an unknown name or column, or a refused id. An encoding error from its cached schema was final.

**Fix:** A read whose key cannot be encoded fetches the catalog, and continues if the name has another id.

**Left open:** Writes. To keep their order, later writes to the table would have to wait for that fetch. Every invalid row of an application would then
stall its valid ones for a round trip to the role store. That was judged worse than the bug, and was not built.

**Cost:** An invalid read fails only after one fetch, or at its deadline if no server answers.

**Tests:** `RecreatedTableScenarioTest#readUsesTheNewSchema`. `#writeUsesTheNewSchema` is expected to fail.
