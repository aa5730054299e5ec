# `baton delete` accepted a key that is not UTF-8

**Found by:** An independent tester (a model), by reading.

**Symptom:** The command deleted another key than the one that was typed, and reported success. `get` and `query` read such a key.

**Cause:** The JVM replaces undecodable bytes with U+FFFD. Only `put` checked for that.

**Fix:** `RowArguments` checks every key value of `delete`, `get` and `query` too.

**Cost:** A key that really has U+FFFD needs HTTP or the Java client.

**Test:** `LoadCommandTest.refusesAKeyThatIsNotValidUtf8`.
