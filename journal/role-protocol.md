# The role protocol

**Problem.** Heronmark switches clusters under load, on three write paths, two of which bypass the client library. Pausing
clients is not enough, and neither is a role that each server caches.

## Prior art

| system | fence | drain | what leaks |
| --- | --- | --- | --- |
| Phoenix HA | a hook on a cached role | none, or "no log files left" | bulk loads and replicated edits pass the hook; no epoch |
| HBase sync replication | server state | remote logs replayed | the bulk load call has no state check |
| YugabyteDB xCluster | a cached read-only role | a clock reading | open transactions and silent servers |
| CockroachDB PCR | none | a chosen timestamp | the old primary stays writable |
| FoundationDB DR | a committed lock | the lock's version | no deadline and no rollback; bulk load is refused instead |
| Oracle Data Guard | the primary stops | an end marker in the redo | unlogged loads |

The two that do not leak put the fence into the commit order and drain to it. Every opt-in gate missed a path.

## Options

1. *A cached role, checked at each entry point.* A server paused after the check and before the append writes after the
   drain. Rejected without building it; `mutation-checks.md` shows the tests catching this design.
2. *A role store check per write or batch.* Correct only if the check and the append are atomic, which they are not, and
   it costs 70 ms per write.
3. *The fence as a record in each partition's Raft log.* Chosen. One function, `Admission`, sees every path, and the
   watermark cannot be stale because it is behind the writes in the same stream.

## Choices inside the design

- **The controller is not elected.** The lowest live server that reaches the role store acts. Every step is a
  compare-and-set, so an election would add a session timeout to the failure path and no safety.
- **Either cluster's controller may roll back.** With only the old Active's, a switchover whose old side lost the role
  store would stay fenced.
- **The history document is created with the request.** Otherwise a delayed retry of "start" could restart a switchover
  that was aborted during its catch-up, since the epoch has not changed.
- **The committer pushes the record to all servers**, and heartbeats repair a missed push. ZooKeeper's watch is a third
  source and usually the slowest.
- **A leader holds a write for up to 500 ms** when it expects to admit it (a new epoch, a new term). A refusal would cost
  the client another round trip between regions.
- **Loads and links are held for the whole catch-up**, not slowed in steps. They resume from their cursors, and it gives
  the link's whole headroom to the backlog.
- **Cursors expire as a function of stream time**, not by an expiry record. Every replica computes the same answer, and no
  leader has to scan and append.
- **The sender never resends on a timer.** On a capped link, timed resends would fill the link with copies. The receiver
  rejects a gap, and an idle sender probes for one.

## How long a catch-up waits for an unhealthy pair

The controller ended a catch-up once the pair had been unhealthy for 5 s. One limit served two purposes: refusing a switchover to a broken
Standby, and giving up after a fault. `SwitchoverCrashProcessTest` showed that it is too short for the second. It killed the Standby's controller
during the catch-up, on a machine that also ran a build, and the switchover ended as `notStarted`. The logs show that a second server of the Standby
noticed the death 5 s later than all others, so it was evidently stalled, and the cluster had no quorum. Both survivors took seconds for flush steps
that take 0.1 s on the Active. What stalled the server is not known.

| option | why not |
| --- | --- |
| 60 s from the request on | An operator who names a dead Standby waits a minute for the refusal, and loads wait with them. |
| Wait until `--timeout`, 10 minutes by default | Loads and links are held for the whole catch-up. |
| Store "the check has passed" in the role record | A commit and a push to all clients more, and a format change, to refuse sooner in one rare case. |

Chosen: 5 s until the controller has seen the pair healthy once, and 60 s afterwards. A controller's successor uses 60 s, counted anew, so the
death of a controller after 50 s of outage held loads for 110 s. Scenarios with a killed and a paused server fail on the old code with every seed.
The process test is unchanged. The first version missed a restarted controller, which took itself for the first one and gave up after 8 s; an independent
reviewer reproduced that.
