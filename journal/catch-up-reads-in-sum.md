# Reads of the log for a returning peer have no limit in sum

**Found by:** an independent tester (a model), by reading `Replicator` and `StreamSender`. Each partition may read about 1 MiB for a
follower or for the other cluster, and nothing counts the sum.

**Tried, and did not show:** Servers with 256 MiB and 512 partitions, eight times as many as the manual tests at that heap. A follower, or the
only Standby server, missed 1,200 rows of 900 kB and returned. In three of five runs it was also stopped repeatedly during its catch-up, for
0.3 or 1.5 s. It caught up in 15 to 38 s each time. No server exited or logged a closed connection.

**Not changed.** The likely reason is that one thread reads the log, and that a congested connection stops new reads. If it ever shows, a few
permits for such reads, like `MemoryLimits.tryStartApplyRead`, would bound them. The entries of a finished read must then be sent even to a
congested connection, or every partition would soon hold some.

**The other sites of this kind, by reading only:** Checkpoint and salvage pages count in `ResponseBudget`. `TimeRepair` and `ReplacedLogExport`
held one page per partition, without a limit in sum.

**`TimeRepair` is fixed.** In the simulator, the repair of 64 partitions put 48 MiB into the queue of a log whose limit is 16 MiB. A scan now reads
only with one of a few permits, and while the log is not behind. A small heap thus repairs four pages in 50 ms at most. The test is `TimeRepairMemoryScenarioTest`.

**`ReplacedLogExport` is open.** It holds a page until the Active confirms it, so it would need a permit for the whole export. A replica has no step
that ends its export when it is removed or when a second recovery begins, and a leaked permit would stop the exports of failovers. No fix was tried.
`RecoveryExportScenarioTest#replacedReplicasOfASmallServer*` is an expected failure.
