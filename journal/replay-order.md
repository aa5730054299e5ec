# The order of loads, writes and replays after a failover

## Problem

Two faults of 4a102f6 were reproduced on real processes.

- A load's version survived a failover in the role store, but the chunk that had raised the partitions' clocks was lost. The resumed
  load then overwrote 8 of 8 later client writes. Leaders now stay above the highest load version in `LoadChangeLog`, which their lease proves.
- All rows of a load share one version, and a replay wrote one version lower. It could not replace an earlier row of the same load, so it skipped the lost one.

## Options for equal versions

| option | why not |
| --- | --- |
| Replay at the row's own version | It overwrites a later chunk of the resumed load. |
| A version per chunk | Stored loads lack it, and every client write would have to skip the whole range. |
| Compare stream positions | A row that a snapshot or a rewind has copied has none. |
| Read the load's cursor, then write | The load can advance between the two. |
| **Export each row's batch, and let the leader check the cursor in the step that appends** | Chosen. It costs 24 bytes per lost bulk row, and nothing on the write path. |

Two loads with one `--as-of` have no common sequence, and cursors expire after 30 days. In both cases the stored row at first counted as newer, and
8 of 8 lost rows were skipped although the other load had written other keys. Positions settle that after all, in one direction: a snapshot or a rewind
only raises a row's position or clears it, so a position from 1 to the cut proves that the row is older. The remaining rows are `undecided`.

## A resumed load that stops

With one key in lost chunks 2 and 3, a replay wrote the row of chunk 3. A load that then sent chunk 2 and stopped left the older row.

| option | why not |
| --- | --- |
| Replay one version higher | Chunk 4 could no longer replace the row. |
| The leader compares a resent chunk with the export | A read before each write. |
| Move the cursor, with the hashes of the anchor's exported rows | Built first. An anchor without rows had no hash, and other content for a skipped chunk was acknowledged in 3 of 3 seeds. |
| **Move the cursor, and export a marker for each empty batch of the anchor** | Chosen. Other partitions move it only if the tail repeats a key of the load. |

The cursor moves by compare-and-set, from its value before the first look-up and in the same epoch. Otherwise the partition is replayed again.
It stops before a chunk with an undecided or unexported row, which only the load can supply.

## What the first fix missed

- A client write one version above a load was replayed at the load's version, so the next chunk won. Writes now start two above.
- The highest load version never fell, so the first write after `repair-time` would have returned to the future. The command now cancels
  the open loads from the future and lowers that version. A leader refuses the repair until then.

## The model

`LoadOrderWorkload` knows no versions: it ranks its own steps, and checks each mark and each final value. It runs with
`-Dbatondb.simulation.accidents=CATALOG`.

| patch | failing seeds |
| --- | --- |
| `ignore-load-versions` | 57 of 100 |
| `supersede-equal-version`, with 12 fixed keys | 0 of 100 |
| the same, with a sliding window of keys | 2 of 300 |
| the same, with abandoned loads and larger chunks too | 1 of 200 |
| the same, with a fault that fails over after a few chunks | 4 of 100 |
| the same, with loads in a run's opening failover too | 15 of 100 |

The last patch needs a failover between two chunks with one key. `LoadLossScenarioTest` scripts that.

Two checks were wrong for a replay at an equal version. A second replay can rightly find a row missing, if the resumed load has just sent an
earlier chunk again. And a newer write can arrive between a replay's look-up and its write, which then has no effect. Both checks now
require that evidence in the committed stream.

## 4,912 missing rows against 4,911

In [one audit](audit.md), the loss report had one row more than the benchmark. The report counts committed rows, and the benchmark acknowledged
ones. A write whose acknowledgement is lost is normally retried in the new Active, and then is `recovered`. In that run, 59 HTTP writes
retried only the dead cluster; in the next run none did, and the counts agreed. `reportHasACommittedWriteWhoseAcknowledgementNeverArrived`
reproduces the difference. The row of that run has not been identified.
