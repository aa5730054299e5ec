# A caller that knows a chunk's hash can save the chunk without its rows

**Found by:** a developer (a model), by reading, while [checking skips](load-skip-unchecked.md). It was shown in the simulator.

**How it shows:** A caller with `load` sends another load's next chunk with the right hash and no rows. The load's own copy is then acknowledged as a
duplicate. A skip of a lost chunk does the same. The caller needs the input or the loss export to know the hash, and its own program for the binary protocol.

**Cause:** A partition gets only its part of a chunk, and takes the hash of the whole on trust. A load has no owner: any caller with `load` may continue it.

**Options:** These were rejected on paper:

- A hash of the part, beside that of the chunk. It doubles the stored hashes. A loader sends nothing to a partition whose cursor has passed the chunk, so it would also
  have to send every resumed chunk to every partition. A skip has no rows to hash.
- A chunk hash over the hashes of the parts, which each partition could check. It changes the hash of every stored chunk, so no load would resume
  after an upgrade, and a 64-bit hash that is not cryptographic does not stop a caller who tries.
- Looking up a duplicate's rows. A missing row may have expired or been deleted.
- An owner for each load. It would stop another certificate from resuming a load or replaying its chunks, which the manual allows.

A second review, also by reading, worked out three more designs:

| design | closes | leaves open, or costs |
| --- | --- | --- |
| The chunk's hash is the root of a SHA-256 tree over its parts, and each part carries its path. | A part without its rows is refused on arrival. | Each load needs a hash version, also in a record that is restored from cursors. A skip has no rows. A caller can still send one partition another chunk, which a resumed loader does not compare. |
| A partition stores the chunk's hash mixed with that of the rows it got, and a loader compares every part. | The load fails with `CHUNK_MISMATCH`, instead of completing. | Skips, and chunks before a partition's last 4,096. The anchor needs a separate digest. |
| A partition looks up the rows of a duplicate, and writes those that are absent or older. An open load holds the horizon, so a deleted row still has its tombstone. | The rows arrive, also after a skip, and no format changes. | A resumed load sends and looks up all its rows again. It misses a key that an earlier chunk of the load has written. |

None would protect the rows: `load` also allows the writes of an inbound link, which can replace or delete any row of the pair at a version of the caller's choice.

**Fix:** The tree, because only it refuses the part on arrival (`ChunkTree`).

- Every hash in it has 8 bytes, so the cursors, digests and exports keep their formats. A forged part is a second preimage of 64 bits. A path adds 8 bytes per level to a request, and the leader omits it from the log.
- For rows of 200 bytes in chunks of 1 MB, the loader needs 0.2 µs more per row, and the leader 0.17 with 16 partitions and 0.4 with 1,024. That is one microbenchmark, on a core with SHA instructions.
- `LoadRecord#hashVersion` is absent in a load of an earlier release, which keeps its checksums, unchecked, and resumes (`DataFixtureTest`).
- A record that is restored from cursors gets the current version. If an earlier release had opened that load, a resent chunk fails with `CHUNK_MISMATCH`. That takes a role store from before the load, restored after the upgrade.
- A caller can still send one partition a part of another chunk. The digests then differ, and the load cannot complete.

A skip has no rows to hash, so the leader looks them up instead (`SkipGuard`). The export is ordered by key and not by chunk, so one scan finds all restored chunks, and serves the skips that follow.
It accepts what a replay leaves out on purpose: a row that has expired, is below the horizon, or has no order after a lost time repair. A refused skip only makes the load send that chunk again.
Requiring `read` for a skip was simpler, but a replay's certificate has that too.

**Test:** `LoadResumptionScenarioTest#chunkWithTheHashOfAnotherCallersRows*` and `#lostChunkCannotBeSkipped*`, and `ChunkTreeTest`.
