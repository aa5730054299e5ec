# A resumed load undid a replayed row whose record had left the log

**Found by** an independent tester (a model) that checked recorded histories against the promises.

**How it showed.** A failover lost two chunks with one key, and 234 MB of later writes. The replay restored the second value and exited
with 0. The load sent chunk 1 again, and a strong read went back to the first value.

**Cause.** Rows from the row store have no producer, so the replay knew of no load, and left its cursor at the cut.

**Fix.** After those rows, the export adds a marker for each chunk whose hash the old cluster's cursor keeps. The replay reads the markers first,
and moves the cursor over them as over chunks from the log, so other content is still refused. A row with a load's table and version counts as
part of that load's last lost chunk: it is the last mutation of its key, so no resent chunk can outrank it.

There are no markers if rows have lost their positions since the cut. The export omits such rows, and the load must supply them.

**Rejected.** One marker for the last chunk would lose the hashes. Markers without the attribution would leave a row undecided if the load had
resumed before the replay, and then skip the chunk that could restore it.

**Cost.** One small exported row and one write of the replay per chunk. The export's format is unchanged. Exports of earlier releases have no markers.

**Tests.** `LoadLossScenarioTest#resumedLoadKeepsReplayedRowsThatHadLeftTheLog`, `#replayReplacesAResentChunkWithRowsThatHadLeftTheLog` and
`#replayOfRowsThatHadLeftTheLogKeepsALaterChunk`.
