# A server with a hung disk did not exit on SIGTERM

**Found by:** an independent tester (a model) who tried the leads of a review.

**Symptom:** With fsync blocked, the server still ran 35 s after SIGTERM, although it promises 10 s.

**Cause:** Only the transfer of the leaderships had a timeout. Closing the log waits for its writer thread.

**Fix:** The shutdown hook of servers and role store members halts the process after 8 s, with status 1. The halt drains the log for up to 2
s. A thread in an uninterruptible kernel call delays any exit, also after SIGKILL.

**Cost:** The transfer and the marker of a clean stop have 7 s instead of 10. A stop that takes longer counts as a crash.

**Test:** `NodeOptionsTest` fails without the fix.
