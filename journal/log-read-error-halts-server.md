# An unreadable sector in the log halted the server

**Found by:** an independent tester (a model) of storage, by reading.

**Symptom:** In a unit test, `EIO` from the read of an entry was fatal, although a wrong checksum in the same place is repaired.

**Cause:** `EntryReader` treated only checksum errors and missing files as damage.

**Fix:** A failed read of entries or of a segment's index reports the entries as damaged. A failed prefetch is ignored, since its region
also holds other groups. A failed open stays fatal: it says nothing about the data.

**At start:** Recovery reads every block of the last segment, so even an unused bad sector ended each start. `MaskingLogDirectory` now reads it as
zeros, and the checksums decide what it costs: nothing, an index, the last batch, or the log, which is then set aside. Zeros alone would hide an
acknowledged last batch, so an unreadable block in the position of the next header counts as a torn batch, and two as corruption.

**Cost:** A read error that is only temporary, but fails twice at start, can set the data aside. Over 64 unreadable blocks still end the start.

**Test:** `LogCorruptionTest#unreadable*` fail without the fix. It was not tried on real processes.
