# A late extraction of zstd halted servers

**Found by.** An independent tester (a model) of reported problems.

**Symptom.** After the temporary directory had become unusable, the first row of 5 KB halted two of three servers.

**Cause.** zstd-jni extracts its native library at its first use. The other native libraries are extracted at start.

**Fix.** The codec pool loads it at start.

**Cost.** None.

**Test.** `ThreadedCodecPoolTest.nativeLibraryIsLoadedBeforeTheFirstRecord`.
