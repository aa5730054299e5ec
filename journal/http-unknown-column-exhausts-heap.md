# Errors for an unknown column exhausted the heap

**Found by.** An independent tester (a model) of the clients.

**Symptom.** 32 arrays of 1,000 rows with an unknown column, for a table of 1,000 columns, ended a server with a heap of 384 MiB.

**Cause.** The error of each row listed every column, 25 KB, and reserved a fixed 2 KiB.

**Fix.** An error reserves memory by the length of its message. `Diagnostics.describeNames` ends the list after 400 characters, also for a CSV header.

**Cost.** The error names only the first columns of a wide table.

**Test.** `RowCodecTest.errorForAnUnknownColumnIsShortInAWideTable`.
