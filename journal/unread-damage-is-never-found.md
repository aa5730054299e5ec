# Damage in blocks that nothing read was never repaired

**Found by:** a simulator seed with `DISK,BIT_FLIP`, which had been answered by reading every block in the final check.

**Symptom:** A damaged block stayed until a read, a compaction or `baton verify` met it, so the replicas of cold data could decay one by
one.

**Cause:** There was no background scan.

**Fix:** `FileScrubber` has RocksDB verify the checksums of one row file after another, and marks the file's family as damaged. The repair
that follows a failed compaction then finds the damaged segments. A file that has been deleted meanwhile is no damage. With continuous
passes, the row store's model tests reported no false damage.

**Cost:** 4 MiB/s of reads on average during a pass, and each file, of up to 1 GiB, in one burst. Its effect on latency is not measured. The
progress is not stored: a pass starts an hour after the server, in random order. The log and the metadata are not scanned, and the simulator
has no scan.

**Test:** `RowDamageTest#scrubFinds*` fails without the fix.
