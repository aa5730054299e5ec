# Partition, control and node

## Problem

`NodeContext` was in 59 files, and gave each of them the role store, every peer and both stores. Sixteen of the core's 18
packages formed one cycle. Shared failure detection and a second shard would each have had to change all of that.

## Options

| option | result |
| --- | --- |
| A Maven module per part | Not built. Each module starts a compiler with Error Prone, and ArchUnit holds the same rules for package trees. |
| No context: each class takes its own dependencies | Not built. `Admission` and `ReadPath` would take about eight each, and `Replica` would pass all fifteen on. |
| One context per side, with shared immutable views | Chosen. |

`ShardContext` has what a shard owns. Documents reach it as a `ClusterView` and the lease as a `LeaseGrant`, both
immutable. It can ask for two role store transactions, and reports elections and drains as `ShardReport` messages.
`ControlContext` has no replica and no row store. Only `core.node` knows both.

## Evidence that behavior is unchanged

The simulator's digest covers the time of every event and the bytes of every message.

- The first comparison differed. The cause was the renaming: JSON field names change the sizes of messages, and so their
  times.
- With those names put back, 12 seeds without accidents have the same digest before and after.
- 12 seeds with accidents have the same epochs, failovers and lost rows, but another digest. The likely cause, not
  confirmed, is the one intended difference: a shard that reads its grant no longer records the wall clock's offset, so
  a step is recorded at the next tick. A forward step still voids the grant at once.

## What a second shard still needs

`TimeSource`, `PeerChannels`, `ShardLoads` and `IdentityStore` are interfaces to mutable objects of the owner thread, and
`core.node` reads replicas directly for reports and heartbeats. Each must become a value or a message before a shard gets
its own thread.

## Names that stay

Stored JSON keeps `founders` and `foundingPlacement`. The failover policy keeps its `silence`, and the data directory its
`set-aside/`, because users see them. `io.batondb.protocol` stays the package of the model, because applications import it.
