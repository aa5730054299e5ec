# A recovered partition stayed on one disk for two minutes

**Found by** an independent tester (a model) of the operator's tools, on real processes.

**Symptom.** The survivor of `recover` crashed before its next checkpoint. After its restart, the voters stayed at one for 120 s, and `baton_under_replicated_partitions` was 0.

**Cause.** The only voter leads at once, and offered a snapshot while it was still applying the old group's entries. A member silently refuses a snapshot of another incarnation, and the session stayed until its idle timeout. The metric compared the replicas that had caught up with the voters, not with the placement.

**Fix.** A leader offers no snapshot until its applied entry is of the current incarnation. That costs nothing, because no member took those offers. The metric also counts placed replicas that are not voters.

**Tests.** Both tests of `RecoveryRebuildScenarioTest` fail without the fixes, the first with two of its three seeds. Delayed row reads and a flush backlog did not show the stall, because neither delays the log's replay. It needs a slow disk, and few large rows, since many rows start a checkpoint.

**The random simulation found it too.** On 4d739eef, which precedes the fix, seed 389 with all accidents ended with "timeout=PT30S passed before all servers were ready". The survivor east-1 restarted, and offered a snapshot of partition 3 with an applied entry of incarnation 0 while it led incarnation 2. The partition still had one voter 56 s later. The seed passes on that commit with only the change of `SnapshotSender`: the offer comes 200 ms later, and both learners accept it. A pass on a later commit proves nothing, because other changes shift the schedule. The first suspect, the rule that no learner is promoted while the group awaits the Standby, was not the cause.
