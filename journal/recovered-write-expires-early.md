# A write that was replayed after `recover` expired early

**Found by** an independent tester (a model) of `recover` and its export, on real processes.

**How it showed.** A replayed row's time to live counted from the cut, not from its write.

The cause, the fix and the test are those of [older-row-supersedes-recovered-write](older-row-supersedes-recovered-write.md).
