# A damaged last batch dropped a write whose intact copy was only down

**Found by** an independent tester (a model) of suspected bugs, on real processes.

**How it showed.** East-1 and east-2 acknowledged a write and lost power. One bit of east-1's last batch was flipped. Thirty seconds after
east-1 and east-3 had returned, a strong read gave the previous value, and east-2's later return did not bring the write back.

**The cause.** `Uncertainty` gave up the wait for the missing voter after 30 s. [Damage repair](damage-repair.md#the-last-batch) had chosen
that, so that a power loss would heal without an operator. The wrong guess was that a loss report makes an automatic loss acceptable.

**The fix.** The wait has no timeout. `status` shows `NO_QUORUM` with the awaited servers and the `recover` command. Removing the timeout
alone would have left no way out, because `recover` skipped every partition with a responding majority. It now counts only voters that await nobody.
A voter that was [excluded](restored-disk-forks.md#the-fix) before the batch is not awaited, so that case no longer stalls or reports a loss.

**What it costs.** A torn batch cannot be told from a damaged one. After a power loss that tears a batch, a server or disk that does not return needs
`recover --accept-data-loss`, even if nothing was lost.

**What stays.** A partition with a single replica has no copy to wait for. It takes what the Standby has, reports a possible loss, and continues in a new epoch.

**Tests.** `DamageScenarioTest#damagedLastBatchWaits*`, `#recovery*` and `#powerLossWithOneServerMissing*`, and `DamageProcessTest#damagedLastBatch*`.
