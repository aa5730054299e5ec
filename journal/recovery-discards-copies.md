# `recover` discarded acknowledged rows that a disk still had

**Found by** a reviewer (a model) of the journal and of changed tests. One scenario had been made to wait 2 s, to avoid the first case.

| how it showed | cause | fix |
| --- | --- | --- |
| A write was lost, although the surviving replica had it. | A running seed discarded the entries beyond its commit index, to get an exact cut. | It keeps them, as a restarted seed does. The cut is before them. |
| A replica that returned after `recover` was deleted with the only copy of the lost rows. | Only a whole Offline cluster could export. | `ReplacedLogExport` first adds the replica's rows above the cut to the report's export, from its log and its row store. |

A review of the first version found two more replicas that it deleted without an export: that of an old Active which was recovered after a failover, and one that had
missed two recoveries. The end of the replica's own log now selects the reports, not the latest recovery. An export that is already complete gets no rows.
With `--from` the other cluster, the founding server deletes its replica before any report exists. The plan now refuses that if the replica has later rows
(`RecoverySourceScenarioTest#chosenSource*`).

The second case became likelier when [a crashed majority began to wait](restored-disk-forks.md) for `recover`.

**What it costs.** A returning replica joins the new group only after its export. The export can hold writes that were never acknowledged, or that survived,
so the simulator's check accepts those above the stored cut of a recovered partition.

**What failed.** The first export never ended, because `RouterPool` closed the routers of every cluster that is not Offline on each tick. The second exported a
failover's lost tail again, under the recovery's report. One seed in 400 then failed its replay after `--allow-empty`: a replay ranks just above the cut, which is below the horizon there.

## What remains

- The report covers the kept entries as `MAY_BE_LOST`. A later leader of the lost majority may have acknowledged other writes at their positions, and only its disks could tell. For the same
  reason, a kept entry may be one that such a leader had replaced. Its outcome was unknown to its client.
- `lostRowCount` stays a lower bound, with `exportComplete` false. Servers and clients cache a final report for good, so it cannot be raised.
- Nothing is exported after `--allow-empty`. Rows that have left the log are exported with their last mutation only, since no disk has the earlier ones.
- A running seed of an old Active still discards the entries beyond its commit index. Its export is marked incomplete.
- A second loss can take the export, which is stored in the Active.

**Tests.** `RecoveryExportScenarioTest`, which has the first remaining case as an expected failure.
