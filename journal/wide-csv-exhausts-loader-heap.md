# A CSV of 101 short fields exhausted the heap of the loader

**Found by.** An independent tester (a model) of the loader and the links.

**Symptom.** Rows of 207 bytes ended the loader with `OutOfMemoryError` in the documented 128 MiB.

**Cause.** A chunk is bounded by its characters, but each field was a `String`: 25 MB for a chunk of one-digit values, and several chunks wait for
their encoders.

**Fix.** A record has one string and an array of offsets, so a chunk takes at most about 4 MB.

**Rejected.** Smaller chunks: other boundaries would make open loads fail with `CHUNK_MISMATCH`.

**Cost.** One more copy of each field, on the encoders' threads; not measured.

**Test.** `FileChunkSourceTest.splitsAChunkOfShortFieldsInLittleMemory`.
