# Journal

Each file records one design decision, measurement or bug: the problem, the options with their numbers, and what failed.
A file describes the commit that it was written for. The [manual](../README.md#documentation) describes today's product.

## Design decisions and measurements

### Measurements and audits

- [Where the time goes at full size](where-the-time-goes.md)
- [Baseline](baseline.md)
- [The slice, against 4a102f6](slice-runs.md)
- [Why writes wait at full size](full-size.md)
- [What grows with 80 servers and 4,000 clients](scale.md)
- [Leaderships under saturation, on one machine](saturation.md)
- [Ageing](ageing.md)
- [Disk bandwidth at the peak](disk-bandwidth.md)
- [The other interfaces](interfaces.md)
- [What the defenses against clocks, disks and operators cost](accident-cost.md)
- [Power loss on separate machines](power-loss.md)
- [The independent audit](audit.md)
- [Design review](design-review.md)
- [Review of increments, released cursors and retired loads](review-increments-and-cursors.md)
- [Assumptions about libraries and the kernel](library-assumptions.md)
- [Gateways at full size](full-size-gateways.md)
- [A shared table and a steady state for `bench`](steady-state-benchmark.md)
- [Leaderships on a starved server](starved-servers.md)
- [Scatter, shedding and the pause at full size](full-size-shedding.md)
- [The pause at full size](pause-at-full-size.md)
- [The owner thread's cost with twelve neighbors](owner-cost.md)
- [All Active servers restart, and 4,000 direct clients](restart-storm.md)
- [An audit of updates, range deletes, the change feed and backups](audit-updates-and-backup.md)
- [Three more runs at full size, with the control](full-size-way-back.md)
- [An audit of the CQL interface](audit-cql.md)
- [Starved client machines](generator-cost.md)
- [Earlier runs on separate machines](sizing-runs.md)
- [The round's last runs at full size](full-size-final.md)
- [Earlier runs on one machine, with their targets](earlier-performance.md)
- [Earlier comparisons with Cassandra and PostgreSQL](earlier-peers.md)
- [The audit of the whole round](audit-final.md)
- [Measurements of single features](feature-measurements.md)

### Roles, leases and time

- [The role protocol](role-protocol.md)
- [The longest write wait in a switchover](switchover-wait.md)
- [A role store commit in one round trip](early-commit.md)
- [Leases, failover, rejoin and disks](leases-and-failover.md)
- [Waiting for a lease on a clock that can jump](lease-waits.md)
- [When a change of a table, a link or a load returns](change-barrier.md)
- [The agreed clock](agreed-clock.md)
- [Repairing a time that is in the future](time-repair.md)
- [The order of loads, writes and replays after a failover](replay-order.md)
- [The role store's client and members](role-store-client.md)
- [Growth of the role store](role-store-growth.md)
- [A saturated link made a live cluster look dead](saturated-link.md)
- [Saving the role record inside a pause](role-record-slots.md)
- [The first switchover and the compiler](first-switchover.md)
- [The order of the held writes](backlog-order.md)
- [Young collections in a switchover's pause](collections-in-a-pause.md)
- [The promotion's commit at full size](role-store-commit.md)
- [Leaderships that move just before the fence](moves-before-the-fence.md)

### Requests

- [When a producer resends its window](client-retries.md)
- [Requests that do not wait for one connection](hedged-requests.md)
- [The cost of a request on a socket](socket-cost.md)
- [Stalled connections](stalled-connections.md)
- [Threads and sockets](threads.md)
- [The owner thread at the peak](owner-thread.md)
- [Commit rounds](commit-rounds.md)
- [CPU per row](pacing.md)
- [Hot partitions, and the share of loads](hot-partitions.md)
- [Cursors](cursors.md)
- [Bursts of catalog changes, their history, and undrop](catalog-changes.md)
- [The HTTP gateway](http-gateway.md)
- [Bulk loads](bulk-load.md)
- [Refusing input that was misread](input-refusals.md)
- [Inbound links: backfill and cost](inbound-links.md)
- [Memory bounds](memory-bounds.md)
- [TLS and permissions](security.md)
- [Gateways: four connections per client, and batches that grow with the load](gateways.md)
- [The format of a write](write-request-format.md)
- [A batch interval that follows the owner's load](batch-interval.md)
- [Which pair a new client's seeds mean](seed-selection.md)
- [Many keys in one read, and several rows in one write](several-keys-and-rows.md)
- [Exports of other programs](export-dialects.md)
- [Pacing the way back: leaders' responses, and the oldest write](response-pacing.md)
- [The cost of a request in the client and in the gateway](request-path-cost.md)
- [Loads and links after a switchover, and under overload](bulk-ramp.md)
- [Conditional and partial writes](conditional-writes.md)
- [The version column](version-column.md)
- [Range deletes](range-deletes.md)
- [Change feed](change-feed.md)
- [Types and keys of Cassandra's tables](cassandra-schemas.md)
- [The way to the leader and back, in a switchover](way-back.md)
- [One connection per pair of servers](shared-connections.md)
- [Serving Cassandra's drivers](cql-drivers.md)
- [CQL's reads and writes](cql-statements.md)
- [Two bounds on the batch interval](interval-bounds.md)
- [A few overloaded leaders held back all writes](overloaded-leaders.md)

### Replication and recovery

- [Raft: our own, as a state machine without I/O](raft.md)
- [Membership and rebalancing](membership.md)
- [Failure detection and leader placement](failure-detection.md)
- [One slow disk](slow-disks.md)
- [Returning after a long absence](incremental-snapshots.md)
- [Disk identity: an untrusted disk keeps its data and loses its votes](disk-identity.md)
- [The Standby as a witness of the stream](stream-forks.md)
- [Damage repair: a flipped bit costs one replica's rows, and no vote](damage-repair.md)
- [Last resorts](last-resorts.md)
- [A majority of intact disks resumes by itself](intact-majority.md)
- [Scattered replicas](scattered-replicas.md)
- [Snapshots that continue](resumable-snapshots.md)
- [Replicas move as files](replicas-as-files.md)
- [A restart without the role store](restart-without-role-store.md)
- [Continuous backup](backup.md)

### Storage

- [The write-ahead log](write-ahead-log.md)
- [Row store: a Java write buffer in front of RocksDB](row-store.md)
- [Look-ups in the row store](look-ups.md)
- [The cost of flushes and compactions](flush-and-compaction.md)
- [Write stalls behind full compactions](compaction-stalls.md)
- [Retention: expiry windows in RocksDB, and a horizon in the stream](retention.md)
- [Many tables: shared windows and shared buffers](shared-windows.md)
- [Queues: remembering empty ranges](empty-ranges.md)
- [Space: overwritten rows, and room for compactions](space-amplification.md)
- [Each partition owns its files](partition-files.md)
- [How soon a deleted value leaves the disks](erasure.md)
- [Changing a time to live](changing-a-ttl.md)
- [Merging later](merge-trigger.md)
- [Look-ups from the disk, on a real server](look-ups-from-disk.md)
- [Packed runs](packed-runs.md)
- [The conversion from RocksDB](conversion.md)
- [What a copy costs the applications](copy-cost.md)
- [Copies that outlast their receiver](resumed-copies.md)
- [The floor of growth, and the throttle's constants](copy-floor.md)

### Operation

- [Metrics and the console](monitoring.md)
- [One evaluation of the status](status-evaluation.md)
- [Where a write's time goes](write-stages.md)
- [A reserved heap by default](jvm-options.md)
- [Versioned formats and the feature level](feature-level.md)
- [A console that says what is wrong](console-findings.md)

### Structure and tests

- [Partition, control and node](structure.md)
- [The simulator](simulator.md)
- [Tests on real processes](process-tests.md)
- [Mutation checks: the tests can fail](mutation-checks.md)
- [The test cycle](test-cycle.md)
- [Exemptions that let the checks pass a fault](checker-exemptions.md)
- [Tests that failed on an overloaded machine](load-dependent-tests.md)
- [Why one random seed in 1,200 failed](random-seed-failures.md)

## Bugs

[Known issues](../docs/known-issues.md) lists those that are open.

- [A write an hour after an aborted failover ended every server of the Active](aborted-failover-poisons-log.md)
- [A copy that did not fit never moved to another server](added-server-gets-no-stalled-copy.md)
- [`createTable` failed with `CONFLICT` after it had created the table](applied-call-fails-as-not-applied.md)
- [An automatic failover ignored the writes before a failed start](automatic-failover-after-failed-start.md)
- [One server that died while starting made every automatic failover roll back](automatic-failover-always-rolls-back.md)
- [An automatic failover lost more than `--max-loss`](automatic-failover-exceeds-max-loss.md)
- [An automatic failover never ended after a restart of the Standby](automatic-failover-never-ends.md)
- [An automatic failover trusted a stream time in the future](automatic-failover-trusts-future-stream.md)
- [A busy connection never got a newly granted permission](busy-connection-ignores-granted-permission.md)
- [Reads of the log for a returning peer have no limit in sum](catch-up-reads-in-sum.md)
- [A link that caught up over a slow network was reported as stalled](catching-up-link-reported-stalled.md)
- [The check of exports required rows that the log had released](checker-requires-released-rows.md)
- [A caller that knows a chunk's hash can save the chunk without its rows](chunk-without-its-rows.md)
- [A busy client never saved a row again after an outage](client-never-recovers-after-outage.md)
- [RocksDB refused all compactions although the disk had space](compaction-reservations-leak.md)
- [`complete` without `chunkCount` closed a load short after a replay](complete-after-replay-closes-load-short.md)
- [`complete` without `chunkCount` closed a load short](complete-closes-load-short.md)
- [After 30 days, the id of a complete load took another file](complete-load-id-accepts-other-file.md)
- [One load id applied rows of two inputs](concurrent-loaders-mix-inputs.md)
- [The console said "never" and "None" without evidence](console-claims-no-history.md)
- [A retried `createTable` brought a dropped table back](create-table-applied-twice.md)
- [A damaged last batch dropped a write whose intact copy was only down](damaged-last-batch-drops-write.md)
- [Slow lookups of a dead site blocked the failover](dead-site-lookups-block-failover.md)
- [A delayed report of the Standby ended the wait](delayed-report-ends-standby-wait.md)
- [`rejoin --discard` ended the wait for the Standby without a report](discard-ends-standby-wait.md)
- [`baton_disk_free_bytes` ignored the file system of the rows](disk-metric-ignores-row-disk.md)
- [A server with a hung disk held every snapshot slot](drain-starved-by-hung-disk.md)
- [A restart of a draining source server dropped the log of a paused link](draining-server-loses-link-log.md)
- [The output of a compaction stayed after its family was dropped](dropped-family-keeps-compaction-output.md)
- [A link that was dropped during a time repair lost later writes](dropped-link-skips-repair-check.md)
- [A dropped table frees no space on a full disk](dropped-table-frees-no-full-disk.md)
- [A failover's report stays open after the new Active is emptied](emptied-active-delays-export.md)
- [Old loads were refused where no delete could be undone](emptied-partition-refuses-old-load.md)
- [An empty disk beside an old one ends the wait for the Standby](empty-disk-ends-standby-wait.md)
- [A clean stop counted as a crash](exclusion-erases-stop-marker.md)
- [Expired certificates of role store members were invisible](expired-member-certificates.md)
- [A switchover promoted servers whose certificates had expired](expired-standby-certificates.md)
- [The check of exports did not know the writes to side tables](export-check-ignores-side-tables.md)
- [The export of a lost tail exhausted the heap at every start](export-exhausts-heap.md)
- [An export from the row store omitted the rows of a lost time repair](export-omits-repaired-rows.md)
- [A failover waited for grantors that `recover` had replaced](failover-awaits-lost-grantors.md)
- [A failover reversed two successful writes of one thread](failover-reverses-write-order.md)
- [A discard of the Standby caused a false loss report](false-report-after-discard.md)
- [A disk that other files had filled ended the server](full-disk-halts-flush.md)
- [A Standby at its disk reserve never freed expired rows](full-standby-never-expires.md)
- [After a recovery under fast clocks, no skip time resumed a link](future-restart-time-stalls-links.md)
- [Sorting the columns of `getTable` put values in the wrong columns](get-table-exposes-mutable-schema.md)
- [A cluster that had grown to three servers kept one or two replicas](grown-cluster-keeps-replica-count.md)
- [A catch-up that was held for disk space blocked the quorum](held-catch-up-blocks-quorum.md)
- [`history` kept failing after a restore of the role store](history-fails-after-role-store-restore.md)
- [HTTP ignored an empty upper bound](http-empty-upper-bound-ignored.md)
- [JSON field names were retained until the heap was exhausted](http-field-names-exhaust-heap.md)
- [A half-close dropped the last pipelined response](http-half-close-drops-last-response.md)
- [Incomplete HTTP headers exhausted the heap](http-headers-exhaust-heap.md)
- [Pipelined HTTP requests exhausted the heap](http-pipelining-exhausts-heap.md)
- [Errors for an unknown column exhausted the heap](http-unknown-column-exhausts-heap.md)
- [With TLS, a half-close still dropped responses](https-half-close-drops-responses.md)
- [A hung disk on the role store's leader was invisible](hung-member-disk-failover-ready.md)
- [The first write after an idle hour was not retried](idle-client-write-not-retried.md)
- [Idle connections took the last file descriptors](idle-connections-exhaust-file-descriptors.md)
- [A catch-up that fitted five times never ended](increment-counts-uncompressed-bytes.md)
- [An interrupted restore of the role store could answer "Nothing to do"](interrupted-role-store-restore.md)
- [A read with an invalid key stalled the client's writes](invalid-read-stalls-valid-writes.md)
- [One isolated server aborted every long switchover](isolated-server-aborts-switchover.md)
- [One isolated server rewrote the role record for ever](isolated-server-stops-balancer.md)
- [A survivor that had been cut off ended the wait for the Standby](isolated-survivor-ends-standby-wait.md)
- [`baton delete` accepted a key that is not UTF-8](key-argument-not-utf8.md)
- [A few deletes of large rows never freed their space](large-deletes-never-sampled.md)
- [A large `putAll` closed its own connection in a loop](large-put-all-never-completes.md)
- [A last resort in a link's target forces a backfill (no bug)](last-resort-forces-backfill.md)
- [A stalled attempt of a command undid a later command](late-admin-request.md)
- [The stalled attempt of a role change undid a later one](late-attempt-undoes-later-command.md)
- [A late server began a second epoch, and the wait for an epoch was no problem in the status](late-server-begins-second-epoch.md)
- [A late extraction of zstd halted servers](late-zstd-extraction-halts-servers.md)
- [A later loss made an earlier export unusable](later-loss-takes-an-export.md)
- [A leader that alone was cut from the other cluster kept its partitions](leader-cut-from-other-cluster.md)
- [A link's backlog exhausted the heap of its source](link-backlog-exhausts-source-heap.md)
- [A link stayed stalled after its certificate got the permission](link-ignores-granted-permission.md)
- [A link that had missed a rejoin released its log too early](link-misses-rejoin.md)
- [A cut-off link reported no backlog for rows that a failover had lost](link-pending-zero-after-failover.md)
- [A cut-off link reported no backlog for a table that it did not know](link-pending-zero-with-stale-catalog.md)
- [With several links and a small heap, a link never caught up](link-rereads-log-per-record.md)
- [A link with a backlog closed its own connection in a loop](link-resend-closes-connection.md)
- [After a salvage, a link brought back deleted rows](link-revives-rows-after-salvage.md)
- [A row can exceed the size limit in a link's target (no bug)](link-row-exceeds-limit.md)
- [After `repair-time` on its source, a link lost later writes and deletes](link-sends-unrepaired-versions.md)
- [A link waited for a server that could not have its log](link-waits-for-server-without-log.md)
- [A load that a restored role store had forgotten could not be repeated](load-id-unusable-after-role-store-restore.md)
- [A load that started during an outage ignored `--timeout`](load-ignores-timeout-at-start.md)
- [The runbook advised a new id for a load that `recover` had lost](load-lost-in-last-resort.md)
- [After a salvage, a load that ran again brought back deleted rows](load-revives-rows-after-salvage.md)
- [Unchecked skips crashed servers, and dropped another load's rows](load-skip-unchecked.md)
- [An unreadable sector in the log halted the server](log-read-error-halts-server.md)
- [`putAll` returned lost receipts after the loss listener had run](loss-listener-precedes-put-all-receipts.md)
- [One recovery made two loss reports, and the second denied the first](loss-report-hides-first-round.md)
- [`getLossStatus` failed while partition 0 was unavailable](loss-status-needs-partition-0.md)
- [An earlier lost tail kept a caught-up Standby from an automatic failover](lost-tail-blocks-automatic-failover.md)
- [A lost write with a reused position and an early version was `NOT_LOST`](lost-write-reported-not-lost.md)
- [A malformed read halted a server](malformed-read-halts-server.md)
- [An invalid schema reset connections until its deadline](malformed-request-resets-connection.md)
- [One failed fsync made intact rows unreadable](manifest-fsync-damages-rows.md)
- [One failed fsync on a member undid a failover](member-disk-error-two-actives.md)
- [A member survived ENOSPC with a gap in its log](member-disk-full.md)
- [One flipped bit in a member's snapshot undid a failover](member-snapshot-damage-two-actives.md)
- [A fault during synchronization left a member hung, or unable to start](member-synchronization-faults.md)
- [A torn log write kept a member from starting](member-torn-log-blocks-start.md)
- [A merge needed twice the space that was reserved for it](merge-reservation-too-small.md)
- [A replica that was elected during a merge stopped its partition](merging-replica-keeps-leadership.md)
- [A moved replica counted as crashed](moved-replica-counts-as-crashed.md)
- [A retry of a lost HTTP write got 409, where the manual promised a new receipt](named-retry-refused-after-failover.md)
- [Native memory grew in long runs, and the heap stepped up](native-memory-growth.md)
- [After `--accept-stale-rows`, a promoted target kept rows that were deleted later](new-generation-hides-lost-deletes.md)
- [A new server ended the wait for the Standby](new-member-skips-standby-wait.md)
- [`status` counted replaced replicas as a quorum](no-quorum-unreported-after-recover.md)
- [`node remove` printed "0 replicas left", and waited](node-remove-reports-no-replicas.md)
- [A lost delete with an old version did not stall a link](old-delete-escapes-lost-delete-check.md)
- [Retries that were 33 to 36 writes old got 200 around a failover (no bug found)](old-retry-after-failover.md)
- [Old rows in a link's last batch stalled its backfill](old-rows-stall-backfill.md)
- [`status` did not show the loss of a partition whose stream was old or empty](old-stream-hides-possible-loss.md)
- [After `recover`, an older row beat an exported write](older-row-supersedes-recovered-write.md)
- [One site's clocks could expire rows early](one-site-steps-time-forward.md)
- [An open load held the horizon above its own replayed rows](open-load-blocks-replay.md)
- [An open load needed the role store on each new server](open-load-chunk-needs-role-store.md)
- [A paused leader continued without the wait for the Standby](paused-leader-skips-standby-wait.md)
- [A link that was only paused stalled with "the target has lost deletes"](paused-link-reports-lost-deletes.md)
- [A link that was paused across the upgrade mixed two tables' rows](paused-link-unbound-after-upgrade.md)
- [A waiting rejoin made the Active depend on the role store](pending-rejoin-stops-writes.md)
- [`failover --automatic off` succeeded on an empty role store, and had no effect](policy-change-lost-in-empty-role-store.md)
- [A backfill after a last resort kept deleted rows, and reported no backlog](promoted-target-keeps-deleted-rows.md)
- [The report of a promotion had its cut above lost writes](promotion-cut-hides-lost-writes.md)
- [After the promotion of a half-rewound cluster, loads and links skipped missing rows](promotion-during-rewind.md)
- [A server with a wrong provisional time failed a load](provisional-time-fails-load.md)
- [`queryAll` read its later pages with the caller's array](query-all-keeps-callers-key.md)
- [A backlog of reads exhausted the heap](read-backlog-exhausts-heap.md)
- [A read never completed once the client's heap was full](read-hangs-after-client-heap-exhaustion.md)
- [A restarted server was ready while it was far behind](ready-while-behind.md)
- [With an emptied role store, role changes were `ready`](ready-with-empty-role-store.md)
- [The rebuild of a dead server filled the other disks](rebuild-fills-disks.md)
- [A put returned a lost receipt after the loss listener had run](receipt-after-loss-listener.md)
- [`recover` gave up an Offline cluster's copy after 2 s of silence](recover-abandons-offline-copy.md)
- [`recover` deleted the only replica with acknowledged writes](recover-deletes-restarted-survivor.md)
- [A write that was replayed after `recover` expired early](recovered-write-expires-early.md)
- [`recover` discarded acknowledged rows that a disk still had](recovery-discards-copies.md)
- [A recovery's export did not keep its report from being retired](recovery-report-retired-early.md)
- [A client got `NOT_FOUND` for a table that had been created again](recreated-table-not-found.md)
- [A client refused valid keys and rows of a table that was created again with another type](recreated-table-refuses-valid-row.md)
- [`--rejects` failed a load with one bad row among 5,001](rejects-majority-checked-early.md)
- [A rejoin filled the Standby's disks, and never ended](rejoin-fills-standby-disks.md)
- [A released load and a lost load looked the same](released-load-reports-first-chunk.md)
- [A link with a lower skip time never sent what had been skipped](relink-keeps-skipped-rows.md)
- [A server reloaded a whole TLS directory of another authority](reload-accepts-foreign-directory.md)
- [Servers reloaded a certificate that nobody could verify](reload-accepts-unusable-certificate.md)
- [A removed replica with a higher term was never deleted](removed-replica-with-higher-term.md)
- [A repaired link let a load's row replace a later write](repaired-link-load-overwrites-write.md)
- [A repaired link omitted an update that had expired](repaired-link-omits-expired-row.md)
- [A link stalled at the target's horizon after `repair-time`](repaired-link-stalls-at-horizon.md)
- [Unread catalogs exhausted direct memory](repeated-subscribe-exhausts-memory.md)
- [A server with a replaced disk held two of four votes](replaced-disk-holds-two-votes.md)
- [A replaced replica with a full disk could not export its rows](replaced-replica-cannot-export.md)
- [A switchover that a failover replaced was reported as `notStarted`](replaced-switchover-reported-not-started.md)
- [A replay misordered the writes that followed a lost time repair](replay-after-lost-time-repair.md)
- [A replay after `repair-time` overwrote later writes](replay-after-time-repair.md)
- [A replay beside a resumed load ran out of heap, and did not exit](replay-beside-load-exhausts-heap.md)
- [One row below the horizon blocked a whole replay](replay-blocked-by-old-load.md)
- [A replay of many small chunks exceeded the limit of a request](replay-exceeds-request-limit.md)
- [A replay left rows undecided whose order could be known](replay-leaves-undecided-rows.md)
- [A replay exited with 0 while a report of `recover` had missing rows](replay-omits-recovery-report.md)
- [A replay retried a sequence gap until its timeout](replay-retries-sequence-gap.md)
- [`loss-report --replay` passed over an earlier report](replay-skips-earlier-report.md)
- [A replay skipped an expired row, and an older one reappeared](replay-skips-expired-row.md)
- [A returning follower replayed all snapshots from the log at once](replayed-snapshots-fill-a-follower.md)
- [One possible loss was reported twice](report-precedes-new-era.md)
- [A rerun of an earlier load made the replay drop a later load's rows](rerun-of-earlier-load-supersedes-lost-row.md)
- [A restart ended the wait for the Standby](restart-ends-standby-wait.md)
- [A restored role store turned automatic failover on again](restore-from-a-cut-off-server.md)
- [A restored role store reopened a cancelled load](restore-reopens-cancelled-load.md)
- [After a restore from files, values appeared in other columns](restored-catalog-lacks-column.md)
- [A running client kept a catalog that a restore had lost](restored-catalog-reuses-versions.md)
- [One restored disk lost acknowledged writes](restored-disk-forks.md)
- [An export was called complete after a restore to before an activation](restored-disks-precede-an-activation.md)
- [An Active on restored disks served old rows while the Standby was unreachable](restored-majority.md)
- [A restored source sent a dropped table's rows](restored-source-resends-dropped-table.md)
- [A resumed load undid a replayed row whose record had left the log](resumed-load-undoes-replay.md)
- [A retired load's id was accepted again after `recover role-store`](retired-load-reopens-after-restore.md)
- [A returning voter started a second wait for the Standby](returning-voter-restarts-standby-wait.md)
- [A role store restored from files was older than the streams](role-store-files-after-switchover.md)
- [The role store had no quorum although all members ran](role-store-leader-blocks-followers.md)
- [After a restore of the role store, a stopped cluster had no quorum on intact disks](role-store-restore-distrusts-stopped-cluster.md)
- [After a restore of the role store, one old disk lost acknowledged writes](role-store-restore-trusts-old-disk.md)
- [A blob value kept servers from starting](row-value-blocks-log-recovery.md)
- [A recovery kept rows that were in no log](rows-ahead-of-the-log.md)
- [`safe-to-stop` passed for a draining server that a partition needed](safe-to-stop-ignores-draining-voter.md)
- [Salvaged rows from the future replaced later writes](salvage-keeps-future-versions.md)
- [A load of a salvage file hung after a failover](salvage-load-hangs-after-failover.md)
- [The salvage procedure deleted writes that were acknowledged while it ran](salvage-loses-acknowledged-writes.md)
- [The salvage procedure discarded a link's backlog, and undid deletes](salvage-overrides-link-rows.md)
- [`salvage` returned rows that a failover had lost](salvage-prefers-lost-tail.md)
- [The old Active could delay a forced failover](saturated-link-delays-failover.md)
- [The seal of a restored Active hid a lost write](seal-takes-erased-position.md)
- [A second restart forgets a dead server's exclusion](second-restart-forgets-exclusions.md)
- [Servers trusted a role store that had forgotten or invented a role change](servers-audit-role-store.md)
- [Setting data aside moved a linked or mounted directory](set-aside-moves-linked-log.md)
- [A dead server was never rebuilt once a drain had shrunk its partitions](shrinking-cluster-never-rebuilds.md)
- [A server with a hung disk did not exit on SIGTERM](sigterm-hangs-on-hung-disk.md)
- [A `--skip-before` earlier than 1970 stalled a link](skip-time-before-1970-stalls-link.md)
- [With slow disks, a partition never elected a leader](slow-disks-lose-leader.md)
- [Slow senders of large frames could time each other out for ever](slow-frames-time-each-other-out.md)
- [A learner on a slower disk was never promoted](slower-learner-never-promoted.md)
- [A recovered partition stayed on one disk for two minutes](snapshot-of-old-incarnation-stalls.md)
- [A replaced disk in the source made a paused link lose rows](source-disk-replacement-drops-link-rows.md)
- [A replaced disk in the source stalled a healthy link](source-disk-replacement-stalls-link.md)
- [A source that was repaired before its target lost its later writes](source-repaired-before-target.md)
- [A stale read during a merge had old rows and the snapshot's staleness](stale-read-during-merge.md)
- [A stale read crossed to the other site during a leadership transfer](stale-read-refused-during-transfer.md)
- [A deposed leader's export displaced an acknowledged write](stale-replica-overwrites-export.md)
- [Role commands reported "already Active" for an Offline cluster](stale-role-command.md)
- [A stalled `table drop` took effect after a `table create` that had found the table](stalled-drop-follows-create.md)
- [Reported stalls and verdicts without a fix](stalls-without-a-cause.md)
- [A Standby that had missed a clock correction misjudged its loss and its staleness](standby-misses-clock-correction.md)
- [A restored Active did not wait for a Standby that had just gone Offline](standby-offline-skips-wait.md)
- [A torn batch on the Standby became a loss report at the next switchover](standby-torn-batch-reports-loss.md)
- [After an undecided row, a resumed load undid the replay](stopped-load-undoes-replay.md)
- [Losing the role store as `offline` completed stopped all writes](store-loss-after-role-change.md)
- [One slow disk made every election of the role store fail](store-slow-disk-election.md)
- [An export from the row store replaced rows that the log had exported](stored-export-replaces-log-export.md)
- [A few writes to other partitions froze a rejoin's snapshots](stream-starves-snapshots.md)
- [The first strong reads after an outage returned expired rows](strong-read-returns-expired-row.md)
- [After `repair-time`, a failover called surviving writes `LOST`](surviving-writes-lost-after-repair-time.md)
- [A switchover promoted a Standby without an intact replica](switchover-to-damaged-standby.md)
- [A client with a new permission got `FORBIDDEN` at the next switchover](switchover-uses-old-certificate.md)
- [A long `timeFormat` blocked HTTP](time-format-blocks-http.md)
- [A forward step of the time ended every server of the Active](time-step-poisons-log.md)
- [A torn append to RocksDB's manifest set all rows aside](torn-manifest-discards-rows.md)
- [A link's transfer that began before `recover --allow-empty` brought back deleted rows](transfer-crosses-emptying-recovery.md)
- [`--trim` stored the quotes of a CSV field](trim-keeps-quotes.md)
- [After two repairs, a link let an expired row outrank its update](twice-repaired-link-reverses-updates.md)
- [The replays of two reports put a load's earlier chunk over its later one](two-replays-restore-earlier-chunk.md)
- [A member served a role record that was never committed](uncommitted-role-record.md)
- [New clients were refused while the time was unconfirmed](unconfirmed-time-refuses-new-clients.md)
- [A draining leader admitted no replica while a link was paused](unplaced-leader-admits-no-replica.md)
- [Damage in blocks that nothing read was never repaired](unread-damage-is-never-found.md)
- [`node add` made a server that had never run a grantor](unstarted-server-becomes-grantor.md)
- [A time that no clock supported lasted, and stalled a load](unsupported-time-stalls-load.md)
- [Two alerts, an advice, the tarball and the tracker misled operators](untrue-alerts-and-advice.md)
- [`UNTRUSTED_DISK` returned for a moment after the disk was admitted](untrusted-disk-flaps.md)
- [A server was up before its replaced replica had exported](up-before-export.md)
- [An upgrade after a rollback distrusted every disk](upgrade-after-rollback-distrusts-disks.md)
- [An upgrade stalls a resumed link, and refuses `complete` without a count (no bug)](upgrade-forgets-link-and-load-decisions.md)
- [After an upgrade, a server that held two votes never rejoined](upgraded-double-voter-never-rejoins.md)
- [`verify` did not compare the exports of loss reports](verify-skips-exports.md)
- [After a restart, versions ran ahead of correct clocks](versions-run-ahead.md)
- [With TLS on, the warm-up listened in plaintext](warm-up-listens-in-plaintext.md)
- [A CSV of 101 short fields exhausted the heap of the loader](wide-csv-exhausts-loader-heap.md)
- [`export` ran out of memory on a small, wide table](wide-export-exhausts-heap.md)
- [Releases with different messages and files had one version](wire-version-not-raised.md)
- [Bugs without a fix](without-a-fix.md)
- [A burst from thousands of clients exhausted the heap](write-burst-exhausts-heap.md)
- [Buffered rows exceeded the disk reserve](writes-overrun-disk-reserve.md)
- [The loader stored 12:00 BST as 12:00Z](zone-abbreviation-misread.md)
