# A caller that knows a chunk's hash can save the chunk without its rows (open)

**Found by:** a developer (a model), by reading, while [checking skips](load-skip-unchecked.md). It was shown in the simulator.

**How it shows:** A caller with `load` sends another load's next chunk with the right hash and no rows. The load's own copy is then acknowledged as a
duplicate. A skip of a lost chunk does the same. The caller needs the input or the loss export to know the hash, and its own program for the binary protocol.

**Cause:** A partition gets only its part of a chunk, and takes the hash of the whole on trust. A load has no owner: any caller with `load` may continue it.

**Fix:** None was built. These were considered:

- A hash of the part, beside that of the chunk. It doubles the stored hashes. A loader sends nothing to a partition whose cursor has passed the chunk, so it would also
  have to send every resumed chunk to every partition. A skip has no rows to hash.
- A chunk hash over the hashes of the parts, which each partition could check. It changes the hash of every stored chunk, so no load would resume
  after an upgrade, and a 64-bit hash that is not cryptographic does not stop a caller who tries.
- Looking up a duplicate's rows. A missing row may have expired or been deleted.
- An owner for each load. It would stop another certificate from resuming a load or replaying its chunks, which the manual allows.

None would protect the rows: `load` also allows the writes of an inbound link, which can replace or delete any row of the pair at a version of the caller's choice.

**Test:** `LoadResumptionScenarioTest#chunkWithTheHashOfAnotherCallersRows*`, which is expected to fail.
