# An unreadable sector in the log halted the server

**Found by:** an independent tester (a model) of storage, by reading.

**Symptom:** In a unit test, `EIO` from the read of an entry was fatal, although a wrong checksum in the same place is repaired.

**Cause:** `EntryReader` treated only checksum errors and missing files as damage.

**Fix:** A failed read of entries or of a segment's index reports the entries as damaged. A failed prefetch is ignored, since its region
also holds other groups. A failed open stays fatal: it says nothing about the data.

**Remaining:** A sector that the recovery needs at start still ends the start with an error. That loses nothing, and needs an operator.

**Cost:** None.

**Test:** `LogCorruptionTest#unreadable*` fail without the fix. It was not tried on real processes.
