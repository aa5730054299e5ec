# A malformed read halted a server

**Found by.** An independent tester (a model) of the clients.

**Symptom.** With the `read` permission, a prefix of 65,537 bytes of 0xff, or a `SalvageRequest` with an empty `toKey`, halted each server that got
it.

**Cause.** Neither length was checked, and every exception on a reader thread was fatal.

**Fix.** Every bound of a read has a checked length. An unexpected exception of a reader is logged and fails only that read; in a salvage, the rest of
the range is a gap.

**Rejected.** Catching exceptions in `Workers`, which also runs the flushes. After a failed flush, the server must halt.

**Cost.** None.

**Test.** `InvalidRequestScenarioTest.boundsThatTheRowStoreCannotReadAreRefused` and `ReadQueueTest.exceptionOfAReaderFailsOnlyItsRead`.
