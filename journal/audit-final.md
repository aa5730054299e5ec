# The audit of the whole round

An independent auditor (a model) that wrote none of BatonDB recorded what real clients sent and got back while real processes failed, and checked that with its own checker.
The tools are in `baton-verification/audit`, and one command repeats a run.

**It found no lost write and no wrong answer**, also in the repetition after the last change of the protocol. It found one [loss of availability](#findings), which is open.

## The promises

They are those of the brief, the [guarantees](../docs/guarantees.md) and the pages of each feature.

| promise | check |
| --- | --- |
| One cluster writes per epoch; an old epoch is refused (P1, P2) | HTTP writes go to any server, and those of one epoch succeed in one cluster. A write with an old `Baton-Epoch` never succeeds. Each watermark separates the epochs' receipts. |
| No saved write of any path is lost, through switchovers, rollbacks and faults (P3, P4, P6, P9) | Each acknowledged write of a client, load or link is in the stream. The exports of both clusters equal the model, and `baton verify` passes. |
| Strong reads are linearizable (P5) | Each read of a whole partition key equals a state within its interval, and none goes back. A stale read equals a past state. |
| A failover's report is exact, and the old cluster accepts nothing (P7) | The acknowledged writes above a cut are in the export, and all others survive. The lost tail is checked like the surviving history. No lost write is sent or acknowledged after the failover, or after the client's loss listener. `getLossStatus` equals the cuts. |
| A retry applies once and in order, also through another gateway (P8) | Each change has exactly one request. A thread's pipelined writes keep their order. A repeated HTTP sequence has its first receipt. |
| An error other than an unknown outcome means "not applied" | No change has a refused request. |
| Conditional and partial writes are linearizable | An applied condition holds at its position, and a patch merges with exactly that row. A failed condition fails in a state of its interval. |
| Atomic writes and range deletes | Their positions are contiguous, no read has a part of one, and a range delete also hides late rows of loads and links. |
| The latest event of a version column stays | All three paths write events out of order, and with equal times. |
| A load resumes, applies each row once, and overwrites no later write; a link keeps its order | Loaders are killed and paused, and the source is killed. Their rows share keys with the clients'. |
| The change feed has order and no gap, and shows nothing that is lost | One cursor, which moves between the sites' clients, returns exactly the surviving writes. A mirror from `copy` equals the tables. |
| A CQL write is not applied after its timeout | No write that has timed out, in the server or the driver, follows one that began after that. |
| Copies give the same rows | 140,000 static rows and a truncated log force file copies. They are limited to 1 MiB/s, so that faults meet them. |
| A restore is exact | Each partition equals the model at one position, between the client writes before and after the time. `backup verify` passes. |
| A replay restores lost rows, and replaces no newer one | All reports are replayed at the end. |
| Adjacent releases work together; earlier data opens whole; level 1 refuses range deletes | Each restart draws a release. An earlier release writes the static table, and half of the run precedes `upgrade finalize`. |

## Method

A run has 6 + 6 servers with heaps of 384 MiB, 8 partitions, a source cluster and three role store members, all on four saturated cores of a shared machine. Proxies add 40 ms between the sites, and hold the traffic
of a server, a client or a site in one or both directions. 37 threads use Java clients with gateways, HTTP, Cassandra's Java driver and the source, beside a loader, four feed consumers and a backup.

Each round has an operation: switchovers, a forced failover with its rejoin, an empty or old disk, `rejoin --discard`, an overrun of the log's budget, a new or removed server, or a restore.
Up to six random faults overlap it: SIGKILL, SIGSTOP or SIGTERM of one or several servers, a member, the source or the loader, and cuts. In a failover the Active is killed, paused, cut off with its clients, cut from the Standby, or healthy.

A search for a linearization is too slow for hot keys with conditions and range deletes. The feed and the loss exports therefore propose the order, and the checker verifies it against the clients' records.
A wrong feed cannot pass, because it would not explain the receipts, the reads or the exports.

### The checker can fail

`plant.py` planted 23 kinds of errors in the history of seed 1, and two later ones in that of seed 101. Each was reported under the expected rule.
A build of `e18275be` with three patches of `baton-verification/mutations` then ran for 3.5 minutes, with seed 3, and had 2,261 violations. They include those to be expected of each:

| mutation | reported |
| --- | --- |
| `ignore-write-deadline` | 3 CQL writes were applied after their timeout. |
| `lease-never-expires` | The old Active accepted 50 writes after a failover. |
| `ignore-unapplied-writes` | 419 writes were applied although their condition failed. |

## Runs

Writes include refused ones and failed conditions. "Lost" are the acknowledged client writes in loss reports. The runs before seed 7 had no old disks, no faults during a failover, and no check of late receipts. Seeds 1, 2 and 3 did not truncate the log.

| seed | commit | setup | writes | reads | faults | switchovers; rollbacks | failovers; lost | restores | violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | `44710f27` | TLS | 107,703 | 42,095 | 39 | 6; 0 | 2; 843 | 3 | 0 |
| 2 | `44710f27` | data of `39e52b9` | 188,912 | 71,547 | 67 | 13; 2 | 3; 1,369 | 4 | 0 |
| 4 | `44710f27` mixed with `e18275be` | TLS | 501,373 | 202,131 | 31 | 2; 2 | 3; 8,352 | 3 | [only an expired cursor](#wrong-guesses-and-runs-that-did-not-finish) |
| 5 | `e14a6eb6` | data of `4a102f6`; 4 + 4 servers | 55,799 | 20,106 | 13 | 2; 0 | 3; 2,035 | 3 | 0 |
| 6 | `e14a6eb6` | data of `2edc4e6`; 4 + 4 servers; TLS | 57,351 | 24,570 | 19 | 5; 1 | 0 | 2 | 0 |
| **101** | **`39dbd754`**, the measured commit | TLS | 387,159 | 158,638 | 72 | 7; 2 | 2; 5,106 | 5 | 0 |
| **102** | **`651da40f`** mixed with `44710f27` | data of `39e52b9` | 306,134 | 127,535 | 71 | 11; 0 | 4; 5,328 | 3 | 0 |
| **103** | **`5f42c01a`**, after two more fixes | 2 minutes | 59,772 | 22,428 | 20 | 7; 0 | 2; 1,782 | 3 | 0 |

`651da40f` reverts a ramp in the clients and follows the measured commit, so seed 102 used it. Seed 101 had 56 whole and 4 incremental file copies. 385 of its CQL writes timed out, and at least 41 of those were applied, each before any later write.

The repetition did not write data with `4a102f6` and `2edc4e6` again; `DataFixtureTest`, which opens the data of all three releases, passed at `39dbd754`.

`benchmarks/rolling-upgrade` ran from `44710f27` to `72f4f209`, at 2,000 rows/s and without its limit on waits. Its first three procedures had no failed or lost write and no wrong read. Their longest waits were 1.2, 0.5 and 4.0 s,
on four cores that other runs shared, so they say nothing about its 500 ms. It was stopped before the restart of the role store and `finalize`, to free the cores, and was not repeated.

## Findings

| finding | state |
| --- | --- |
| 1. Behind a TCP proxy, the role store can elect no leader, so a failover cannot start. No answer is wrong. | Open, in the [known issues](../docs/known-issues.md). It has no test. |

With seed 7 at `a180085e`, the Active's site was cut off. The other two members looked for a quorum every 4.9 s, and `failover` exited with 1 after 30 s. Three members alone show it, after a SIGSTOP of their leader:

| the members connect | a new leader, in six trials |
| --- | --- |
| directly | after 1.2 to 1.4 s |
| through a proxy with 20 ms each way, which closes a connection if its target refuses | none within 17 s |
| through the same proxy, which dials again after a refusal | after 1.5 to 1.7 s |

The likely cause, from the logs and the third row: the follower ends the election one delay before the leader, and dials a port that is not bound yet. ZooKeeper retries a refusal, but not a close.
The proxy of `local up` delays its dial by a handshake, which probably hides this. A member's `addressMap` invites such a proxy. The audit's proxy now dials again, as the member would; remove the loop of `Network.dialTarget` to see the bug.

## Wrong guesses, and runs that did not finish

- Seed 4 first seemed to lose part of a feed. Its second consumer was 21 s behind while a round overran the log's budget on purpose, and got the documented `CONFLICT`. It did not start again, so its mirror was not verified.
  It now starts a new copy, and an expiry outside such a round is still a violation.
- The first runs made few file copies, as in [an earlier audit](audit-updates-and-backup.md): a complete log needs none. A filler table now truncates the log first.
- Seed 7 never reached the checker. It ended once at a full shared disk, once at a bug of the harness, and after nine minutes of faults at finding 1.
- The first start of seed 101 timed out in its preparation, while `benchmarks/rolling-upgrade` shared its four cores.

## Not checked

- Peak load. The clients made at most about 1,000 requests a second, so no client left its gateway for direct connections, and nothing was refused as overloaded. No latency promise was checked.
- Separate machines, power losses, damaged, slow or full disks, and wrong clocks. SIGKILL keeps the page cache.
- The last resorts, automatic failover, a role store member with an empty disk, and a failover during a rejoin or after a lost disk.
- Expiry, the horizon, schema changes under faults, permissions and malformed input.
- HTTP chunks, a link's backfill under faults, shares of the feed, S3, `--revert-load`, and a restore into another pair.
- CQL's prepared statements and paging, other drivers, and a delay between a driver and its server, which the deadline does not cover.
- Conditions on tags, and conditional or partial writes with a version column. After a replay, a key with a lost conditional write may have any of its lost or stored rows.
- Raising the feature level between two builds that differ in it. Both mixed builds support level 2.
- Changes of the product after `5f42c01a`. The fixes `f4f7860f` and `b3135b37` had only seed 103, which was not aimed at them.

## Next steps

1. Fix finding 1, with a test that puts a closing proxy between the members.
2. Run the audit for an hour on 32 cores with `--keys-per-step 64`, and at last on separate machines with power losses.
3. Add rounds for the last resorts, and a table with a time to live.
