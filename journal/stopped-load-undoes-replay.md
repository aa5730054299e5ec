# After an undecided row, a resumed load undid the replay

**Found by** a reviewer (a model) by reading, and shown on real processes by an independent tester (a model) of suspected bugs.

**How it showed.** A failover lost three chunks: one key, and then two values of another. A second load with the same `--as-of` wrote the
first key. The replay restored the other key and left one row undecided. The load sent chunks 1 and 2 again, and a strong read went back to chunk 2.

**Cause.** The replay stopped the load's cursor before the undecided chunk, but wrote the rows of later chunks. A resent row has the same
version and a later position, so it won.

**Fix.** That row is [no longer undecided](replay-leaves-undecided-rows.md). Where one still is, and the load has repeated a key in the
partition, the cursor moves over it. The row stays `undecided` in later scans, although its load's cursor has passed it.

**A second fix was undone.** It took the stored row for a later write of the other load if the lost row's own load had been idle since the cut.
An independent tester (a model) of that fix ran the other load again, which repeated its own lost and outranked row. The replay then called the
right row superseded, and exited with 0 (`LoadLossScenarioTest#rerunOfAnEarlierLoad*`). The old bug was milder.

**Left open.** If the export is incomplete, the cursor still stops. A load that resumes there and stops
again leaves an older value until it completes. Moving the cursor anyway was rejected: only the load can supply the right row, so a complete load
would keep a wrong one.

**Cost.** A resumed load no longer writes the undecided rows of such a partition. The operator has to.

**Tests.** `LoadLossScenarioTest#undecidedRowsDoNotLetAResumedLoadUndoTheReplay`. The open case is
`#undecidedRowsThatHadLeftTheLogDoNotLetAResumedLoadUndoTheReplay`, which is expected to fail.
