# `--rejects` failed a load with one bad row among 5,001

**Found by.** An independent tester (a model) of the loader and the links.

**Symptom.** A first file whose only row was bad gave "1 of the first 1 rows are bad, which is more than half".

**Cause.** The majority was tested after every chunk, and a chunk ends with its file.

**Fix.** It is tested at the end of the input. While the bad rows are the majority, the loader reads ahead and sends nothing. The limit of 100 bad
rows bounds what it holds.

**Rejected.** Testing only at the end: the few valid rows of a wrong file would have been saved before the failure.

**Cost.** None.

**Test.** `FileChunkSourceTest.countsTheBadRowsAgainstTheWholeInputBeforeItGivesAChunk`.
