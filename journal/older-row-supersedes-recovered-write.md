# After `recover`, an older row beat an exported write

**Found by** an independent tester (a model) of `recover` and its export, on real processes.

**How it showed.** A client overwrote 100 rows of a paused link, and `recover` lost those writes. After their export, the link's backlog and a replay, all keys had the older rows.
Replayed rows also [expired early](recovered-write-expires-early.md).

**The cause.** A replay stays below the report's `activationVersion`. For a recovery, that was the time of the survivor's last record, which precedes every lost write.
It did no harm until [such reports had rows](recovery-discards-copies.md).

**The fix.** The range has the time of the report. The next activation raises the partition's clock above it, so later client writes still win on a leader with a slower clock.

**What it costs.** Nothing. Reports that exist keep their version.

**Test.** `RecoveryExportScenarioTest#exportedWriteIsReplayed*`.
