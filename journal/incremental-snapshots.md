# Returning after a long absence

## The problem

A scaled maintenance (2,400 MB of budget, 175 s offline) ended in a copy of every row, which never finished. There were four causes.

| cause | effect |
| --- | --- |
| `PositionIndex` removed every second of its older samples, so the first gap doubled each time. | The log is truncated only at a sample. It was not freed during a catch-up, and nearly all of it went at the budget. |
| A snapshot had every row, and ended when the log passed it. | 30 TB for five missed hours, and no convergence under load. |
| One page per round trip. | Under 8 MB/s at 70 ms. |
| Each look-up of a rewind opened a view of the row store, which seals the write buffers. | Applying stalled for 71 to 84% of the time. |

## Thinning

The first attempt kept a sample once it was 1/512 of the range from the last one kept. Short gaps then merged into long ones, and
after 8 million entries a truncation was off by more than 1%. A sample is now removed only if the resulting gap is at most 1/256.

All partitions share the log, so dropping its oldest segment takes the start of the missed stream from all busy ones. Keeping some
whole would mean rewriting their log, hundreds of GB. That was not built, because an increment is no larger than the rows that it replaces.

## What to send

| option | verdict |
| --- | --- |
| Hash trees of key ranges | New keys are spread evenly, so every range differs. Not built. |
| Rows above a version | Loads and links write old versions. Not built. |
| Rows above the receiver's position, written in place | A failover during the transfer would keep rows from beyond its cut. Not built. |
| The same rows, staged, installed with one entry, and then merged | Chosen. Each row already stores its position, so writes cost nothing more. |

The sender still reads the whole partition, and the receiver writes each changed row twice. The pending merge is part of the
checkpoint, so a restart repeats it. Until it ends, the replica applies nothing, serves no read, and has no leader's duties.

`IncrementRules` falls back to all rows in these cases:

| case | reason |
| --- | --- |
| The receiver's stream is no prefix, or shares no branch with the sender's. | It may have rows that the sender never had. That includes a lost range that cannot be rewound. |
| The sender got a full snapshot from the other cluster, was rewound or was upgraded after the receiver's position. | Rows that were copied before then have no position. Snapshots inside a cluster carry positions, so a rebuilt server can send increments. |
| A time repair is running, or was missed. | It lowers versions. |
| The sender may have collected tombstones above the receiver's horizon. | A delete would be lost. |
| A follower is damaged, is of an earlier incarnation, or its leader is staging a snapshot. | Its rows are no base, or the staged rows have no positions. |

A repaired row has no position, so a reader (a model) suspected that an increment could miss it. It cannot: every step of a repair moves the
position that the rule compares. `TimeRepairScenarioTest#snapshotAfterAnAbsence*` stops a follower and the Standby before, during and after a repair.

Expiry needs no rule. A reclaimed row has either expired with all of its lower versions, or has left a tombstone with its position.

A wrong guess: that the horizon already waits for everyone. It waited only for the other cluster and for links, and a server that
had missed 300 changes got all 2,000 rows. It now waits for the group's members too.

## Convergence

Pinning the log for a transfer would only move the limit to the disk's size. A transfer now outlasts the log, and the next one
has the rows that were written meanwhile. Each round is shorter if the link is faster than the writes.

## The window

The receiver allows up to 8 pages. A timeout would resend pages that only wait behind others on a slow link, so a probe follows the
pages on their connection instead, as in the stream. A slot is free once its last page is sent, which hides the two round trips
with which the next transfer starts.

[Performance](earlier-performance.md#maintenance) has the measurements. The changes were measured together, and not each by itself.
The rewind's stall was not measured again: a test shows that it opens no view.
