# Change feed

**Problem.** Nothing could learn of a write except by scanning. [The manual](../docs/change-feed.md) has the result and the measurements.

| question | chosen | rejected, without being built |
| --- | --- | --- |
| Where changes are kept | In the log, which the leader releases by stream time. A write costs nothing more, and `ChangeReader` serves the backup too. | A hidden table: it would survive every rebuild and keep only that table's changes, but doubles the row store's writes, and rewinds and loss exports would have to know it. |
| A rebuilt replica has no old log | The client asks every replica of both clusters. | Keeping the leadership on a replica with the log, as links do: with a retention of days, leaders would never balance and drains would wait. |
| Waiting for a change | The client polls every 15 ms, and holds all state in the cursor. | Long polls: a page needs several servers, so it would wait for the slowest, or need state between pages. |
| Which cluster | The Active, up to the position that the Standby has reported. | The Standby: a consumer beside the Active would add a round trip between sites to each poll. |
| Where an added feed begins | 1.5 s after the change, which the command waits out. Every replica has then kept an earlier record, which proves that its log has no gap. | At once: a replica that had truncated its log a moment later could not tell that from an expired cursor. The first version also hid the earlier changes, and a second reader showed that a start from fast clocks then hid later ones too. |
| A start from fast clocks | `repair-time` discards it. | Ignoring it only while it is in the future: once that time had come, a replica that was rebuilt before it passed as complete. |
| The cursor of a copy | It has the stream's checksum from its first page on. | Only a position: after `recover --allow-empty` and new writes past it, the consumer skipped changes without an error, in all three seeds of its test. |
| The cursor's checksum | 32 bits, so that 1,024 partitions just fit in a request line. | |
| An expired cursor whose log still exists | An error all the same, so that the behavior does not depend on when the log is truncated. | |

The first `baton changes` took 8.6 s of CPU time per million rows on 3 busy cores. The optimizing compiler, and one JSON generator per partition in place of one per row,
together brought that to 6.4 s; they were not timed separately.

## Targets

| target | result |
| --- | --- |
| Twice the slice's full row rate, 135,000 rows/s | 411,000 rows/s for one consumer of the main job's rows, and 487,000 to 704,000 for loaded ones |
| Under 250 ms behind at p99 | 176 ms under the slice's load, with 70 ms between the sites; one run |

## Next steps

1. Measure what polling costs the Active's owner threads with many consumers.
2. The feed is checked against the applied rows in its own scenarios, not by the history checker in every random simulation.
3. Save the retention's samples in the checkpoint, so that a restart does not keep the log for twice as long.
