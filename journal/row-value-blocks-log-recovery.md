# A blob value kept servers from starting

**Found by:** an independent tester (a model) of storage.

**Symptom:** After blobs that imitate a frame header, every server of the Active exited at each start with an unknown `formatVersion`.

**Cause:** A recycled segment keeps its old payload, and recovery tries each block after the last batch as a header. `Frame` judged the
version before the salt, the only field that a writer cannot know.

**Fix:** The salt is compared first. Only a segment's first header, where no row is stored, is read without one, so a log of another version
is still refused. Affected disks open. It costs nothing.

**Test:** `LogCorruptionTest.staleBytesThatResembleAHeaderOfAnotherVersionAreIgnored`.

**Considered:** `hasHeaderRemains` also accepts the magic number with the exact next sequence, without the salt. A value that guessed both
the block and the sequence would make the server treat its tail as torn, which loses nothing. Requiring the salt there would miss real
damage, so it stays.
