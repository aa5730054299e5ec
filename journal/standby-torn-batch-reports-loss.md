# A torn batch on the Standby became a loss report at the next switchover

**Found by** an independent tester (a model) of power losses, on real processes.

**How it showed.** A Standby server returned with a torn last batch while another one was down. The pair was healthy afterwards, and `verify` passed. A later switchover
took two or three epochs, and reported a possible loss, although no row was lost.

**The cause.** A group that continues without a batch commits a suspension, also on the Standby. Nothing ended it there, so it demanded a report after the promotion.

**The fix.** The tester's trigger ended with [the wait for the missing voter](damaged-last-batch-drops-write.md). But a Standby with one replica still continues by itself,
and older disks may hold such a suspension. A stream that ends with the other cluster's fence has every record of that epoch, so `StreamWitness` now ignores a possible loss up to it.

**What it costs.** Nothing. After a failover, which has no fence, its own report covers the suspension as before.

**Test.** `StandbyDamageScenarioTest`.
