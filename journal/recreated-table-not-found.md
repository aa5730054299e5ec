# A client got `NOT_FOUND` for a table that had been created again

**Found by:** An independent tester (a model), from a lead of the clients' tester.

**Symptom:** While a Java client heard nothing for 2 s, its table was dropped and created again. Its next `get` and `put` failed with
`NOT_FOUND` for the old id.

**Cause:** The client fetched the catalog only for a name or column that its copy lacked. A server's refusal of an id caused no new lookup.

**Fix:** A refused read or write looks the name up again, and fetches the catalog if that still has the refused id. A plain retry would let
a later write, which already has the new id, overtake the refused one. `TableWriter` therefore holds the writes for a new id until none for
the old one is in flight, and sends them in the order of their calls. If the old table has saved a row of the same or a later call, the
refused rows overlapped the drop, and still fail. A page token stays bound to the old table.

**Cost:** A future for each row and a map lookup for each call, not measured. The client keeps a call's rows until it ends.
A row that the old schema cannot encode had [its own fix](recreated-table-refuses-valid-row.md).

**HTTP:** The gateway has its own copy of the catalog, and encodes rows itself, so a put or delete still got 404. It now fetches the catalog
after `NOT_FOUND`, and runs the request once more if the name has another id. An array whose rows were all refused for a dropped table gets 404 instead
of 207. A load belongs to one table id, so its chunk is not repeated. `WriteEndpointsTest` shows it.

**Test:** `ClientCoreTest.readFindsATableThatWasCreatedAgain` and `writesToATableThatWasCreatedAgainKeepTheirOrder`.
