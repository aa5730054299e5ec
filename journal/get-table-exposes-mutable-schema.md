# Sorting the columns of `getTable` put values in the wrong columns

**Found by:** an independent tester (a model) of the clients.

**Symptom:** Later writes were acknowledged with two values exchanged.

**Cause:** The client returned its own catalog, whose lists were Jackson's mutable ones, and built its codecs from them.

**Fix:** `TableSchema`, `Catalog`, `RoleRecord` and `LossReport` keep unmodifiable copies. A program that changes one now gets
`UnsupportedOperationException`.

**Test:** `ClientCoreTest.decodedDocumentsThatApplicationsReceiveAreUnmodifiable`.
