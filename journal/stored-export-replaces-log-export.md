# An export from the row store replaced rows that the log had exported

**Found by** the simulator, in a random run.

**How it showed.** A report had `exportComplete` true, but a row of its export had the path `unknown`.

**Cause.** One leader exported its tail from the log. Its successor, whose log lacked the tail, exported it again from the row store.
Both copies had one key and one version, so the later won, and the row lost its kind, its producer and its chunk.

**Fix.** A row from the log has version 2 in the export table, and one from the row store version 1. The simulator's check now
requires the higher version instead of a later position.

**Cost.** None. Readers ignore that version.

**Tests.** `LostRowTest`, and the simulator's check of each export.
