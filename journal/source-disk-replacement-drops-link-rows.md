# A replaced disk in the source made a paused link lose rows

**Found by** an independent tester (a model) of the connectors.

**How it showed.** A link was paused, and one source server got an empty disk. After `resume`, 99 of 200 rows and 23 of 50 deletes
never arrived. They had expired in the source, whose table had a shorter TTL than the target's.

**Cause.** A copied replica has no log before its snapshot. It took its leaderships back, backfilled the table, which omits
expired rows, and released the log that the two other replicas still had.

**Fix.** In a cluster with links, each voter tells its leader where its log begins (`LogStarts`).

- A leader passes its leadership to a replica that lacks log for a link only if it must resign, and no other one is eligible.
- A leader that lacks the log, as after an election, passes the leadership to a voter that has it, instead of a backfill.
- It waits for a voter that is down, and names it in the link's errors. It does not wait if its own log has been truncated
  since its snapshot and its start: then the budget or a release took the records, and a backfill is due anyway.
- A move does not remove the last running voter with that log. `node add` and `node drain` had the same effect as a lost disk.

**Rejected.** Guarding only the transfer: an election picks that replica too. Copying the log with the snapshot: a Raft log cannot
grow at its front.

**Cost.** A rebuilt source server leads again only once the target's Standby has passed its snapshot: after about 20 s, or after the
pause. A drain of the last replica with the log waits as long. Each follower sends one small message every 2 s.

**Test.** `LinkLogScenarioTest`.
