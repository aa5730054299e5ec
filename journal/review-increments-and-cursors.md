# Review of increments, released cursors and retired loads

[Incremental snapshots](incremental-snapshots.md), [released cursors](cursors.md) and [retired loads](role-store-growth.md) each discard
information, and their tests were written after the code. A model that wrote none of them read each for its weakest assumption.

## Faults

Each test failed before its fix.

| fault | fix | test |
| --- | --- | --- |
| A complete load accepts its chunks, because a failover may have lost them. After its cursor was released, chunk 1 was applied again, and revived a row that chunk 2 had deleted. | A release carries a cutoff. A complete load that was opened before it and has no cursor gets `CONFLICT`. | `ReleasedLoadScenarioTest` |
| The cursor of a complete load with lost chunks was released, so the load could only start again from chunk 1. | It is kept until the partition has every chunk. | the same |
| Replicas keep rows that have expired only under a time from the future, but snapshots omitted them. Rebuilding the servers before `repair-time` lost acknowledged writes. | Snapshots, backfills and look-ups use `AppliedLog.getCopyHorizons`. Only the snapshot case was reproduced. | `TimeRepairScenarioTest` |
| The end of a merge was not checkpointed until an entry was applied. A restart then merged the staged part of the next increment, and the rows were ahead of the state. | A dropped keyspace causes a checkpoint of the state. | `MaintenanceScenarioTest` |
| The tombstone rule checked only the tables in the receiver's state. After a crash, its rows may be ahead of that state. | It checks the sender's tables. Shown on the rule, not on a cluster. | `IncrementRulesTest` |

Two other fixes for the first fault were not built. Acknowledging the chunk as a duplicate would lose rows whenever a lost load was taken
for a released one. Releasing only retired loads needs 10,000 cursors per replica, about ten times the limit with 1,024 replicas in 1 GB.
The cutoff's cost: a complete load that a failover lost entirely needs a new id once a later load has been released.

## Wrong guesses

- A stale read during a merge is refused, through `hasAppliedCurrentTerm`.
- A rewind under a time from the future lost no row: the repair writes every row with a future version to the stream again.
- `DurableRange` is right to accept `InstallIncrement`. The staged rows precede it in the same log, and a leader reports no progress
  until it has merged them. `MaintenanceScenarioTest` now drains a switchover through an increment and cuts the power at the promotion,
  and fails over during a merge. Both passed at once.
- `RandomMessages` is right to omit `RowPage.positions`: it generates no peer messages. The simulator encodes and decodes those.

## Mutations

| removed or reverted | test that failed |
| --- | --- |
| applying a release | `CursorMemoryTest` |
| the refusal of a released client | `AdmissionTest` |
| the reuse of durable checkpoint parts | `CheckpointPartsTest` |
| even thinning of the position index | `PositionIndexTest` |
| increments | `MaintenanceScenarioTest` |
| no leadership during a merge | `MaintenanceScenarioTest` |
| closing stalled peer connections | `StalledConnectionScenarioTest` |
| a follower's merge waits for its checkpoint | `MaintenanceScenarioTest` passed. The new `IncrementRestoreTest` fails. |

## Left open

Both follow from the code, and were not reproduced.

- `repair-time` lowers the clients' cutoff. A client whose id is less than an hour in the future, and whose cursor was released, could have a retry applied twice after the repair.
- The progress of a released load is read from its cursors, so it shows `nextChunk=1`.
