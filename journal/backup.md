# Continuous backup

**Problem.** A bad load or a purge reached the Standby at once, and nothing brought the rows back. [The manual](../docs/backup.md) has the result and the
measurements, and [the format](../docs/formats/backup.md) the rules of a restore.

## Decisions

Only the chosen designs were built. The others lost on the reasoning below, not on measurements.

| question | chosen | rejected, and why |
| --- | --- | --- |
| A leader changes during a base copy | The former leader finishes it from its snapshot, and the new one begins none while the listing shows more parts. A copy takes 8 to 16 minutes at 30 TB, and starved hosts move a leadership about every two. With a change every 6 s, a simulated copy of 20 s had never ended. | Continuing by key from the new leader's snapshot: it would survive a crash too, but a copy of several points needs rules for lost tails, reclaimed tombstones and reverts. |
| What is stored | The stream's records unchanged, and base copies as row blocks. The owner thread decodes nothing, and the hash chain proves that nothing is missing. | The row store's files: faster, but they tie the backup to one format and partition count. Decoded changes: a second pass over every row, and a revert needs the producer. |
| Who may write | Any leader, without a lock. Names hold epoch, position and checksum, and the reader picks a path. | A lease or a conditional put per partition: a shared directory has neither, and a paused writer would defeat it. |
| How the other cluster knows what log to keep | It lists the location every 20 s. That also proves that it can take over. | A field in the progress reports: a change of the hottest message between sites, for a feature that may be unused. |
| Lost tails | Upload only what both clusters have, and store cuts for the cases without a Standby. | Uploading from the Active while the Standby is down: a fresher restore point, but after a failover another pair would restore the tail until the cuts arrive. |
| Objects | One per partition every 15 s: about 70 a second at full size. | One per server: 26 times fewer, but restore, retention and a leader change would each need an index. |
| Where the settings are | In the catalog, which already has the lease, the barrier and the servers' copies. | A document of its own, which would need all three again. |
| How a restore writes | As an inbound link does, from every server of the Active, with a producer id derived from the plan. A retry skips what the cursor has. | Installing files: no re-partitioning, and a second path past the fence. |
| A bad load | Restore its partition keys without its batches, and write the result at the load's version. The later position wins the tie, and every later write has a higher version. | Restoring beside the table and swapping names: it loses the writes between the restore point and the swap, and doubles the disk. The load's version plus 1: it can tie with the first client write after the load. |

## Wrong guesses

- I took the time of a base copy to be that of the stream's head. A lagging Standby removes a purged table when the catalog says so, not when its stream gets there,
  so a restore of a time in between would have returned an empty table. The copy now serves only times from its catalog on (`baseCopyOfALaggingStandby...`).
- I expected the Standby always to have the log from the backup's position. After a rejoin by snapshot it has not. That is why the Active uploads when the location stops advancing,
  and the Standby waits four intervals before it accepts a gap.
- A restore first dropped its table after any error that is not retryable. An expired S3 token would have discarded hours, so now only damage does.
- The retention first ran inside the listing that precedes a partition's uploads. At full size a day has 9,000 objects per partition, which at an assumed 20 ms each would have
  stopped the uploads for minutes. Deletions and listings now have queues of their own. After a switchover, listing a week's objects may still take about 40 s per server (estimated).
- A second reading found two wrong answers of `--revert-load`. With two bad loads of one key, the second revert brought back the other's row, so a revert now includes the loads that were reverted
  since. With a version column, a partial write can keep the loaded row's version and lose the tie to the replacement, so such tables are refused. Its look-up also returned rows that a range delete hides, and so brought them back.
- The random scenario waited for idle clients after its faults. Clock faults can leave the time unconfirmed, and a stale read then lasts until its timeout. The wait was removed; no check was.

## Targets

| target | result |
| --- | --- |
| The restore point trails by under 60 s | 14 to 19 s at 60,000 rows/s on 3 + 3 servers |
| Write p99 rises by under 10% | Not settled. The medians are 13.5 and 14.1 ms (+5%), but the two runs with the least stolen CPU time are 12.0 and 13.9 ms (+16%). Both clusters shared one machine, and base copies ran every 20 s instead of daily. |
| A restore at the bulk load's rate | 684,000 to 718,000 rows/s against 583,000 to 591,000, as whole commands of 4 to 5 s |

## Next steps

1. Restore from a store that is faster than one MinIO server, which probably limited the run at full size to 38,000 rows/s per server. Nothing above 40 million rows has run.
2. A base copy starts again when its server restarts, or the roles change. That is 8 to 16 minutes of work at 30 TB.
3. Idle partitions upload their heartbeats every 15 s, and an unchanged partition is copied again every day.
4. `backup verify` cannot tell a deleted oldest base copy from an expired one once the backup is older than its retention.
5. The random backup scenario has no accidents (restored disks, `recover`); only scripted scenarios have.

## Write latency, measured again

On `82801a7d`, `benchmarks/backup latency` ran with TLS, 64 partitions and 60,000 rows/s on 32 otherwise idle cores, alternately without and with a backup.

| | without | with |
| --- | --- | --- |
| write p99, ms | 37.1, 13.4, 12.6 | 18.8, 13.5, 14.7 |
| write p50, ms | 7.3, 7.4, 6.9 | 7.5, 6.6, 6.7 |
| seconds that the vCPUs waited for their host | 19.7, 9.6, 1.6 | 6.7, 3.1, 1.1 |

The median p99 is 10% higher, and that of the quietest pair again 16%, so **the target of under 10% is not met**. The cause is not isolated: the runs with a backup also start `baton backup status` every 7 s on the same cores.
