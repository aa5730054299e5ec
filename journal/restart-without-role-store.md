# A restart without the role store

## The problem

A starting server needed the role store for its documents, for the verdict on its disk, and to register its run. During an outage of that store, writes continued on
the grantors' leases, but each restart took a server away for good, and the second one stopped its partitions.

## Options

| option | result |
| --- | --- |
| Start from the copy of the documents on disk, which exists for `recover role-store` | Rejected on paper. It trails by up to 10 s. A grantor would forget a failover or a table change that it has confirmed, and renew a lease under the old state. |
| The same, but grant nothing until the store has answered | Rejected on paper. The definitions' lease needs a majority of both clusters' grantors, so the second restart still stops writes. |
| Fetch the documents from a majority of the grantors | Not built. It would cover crashes too, but needs a second registration protocol, and load records that heartbeats do not carry. |
| **A clean stop stores what the run knows, and the next run continues as if it had been paused** | Chosen. Every protocol already tolerates a paused server. |

A run writes a `ResumeState` after its stop marker if its record is stale, it has a lease, and the store is unreachable. It takes no document after that. `ResumeCheck` starts the next run
if the files and the release are the same, and running servers of both clusters remember the stopped run and no later one. The run registers with the first update of its record.

## A stop of all servers during the outage

The record names the stopped run for as long as the outage lasts, so a block image from that stop would pass for complete after a resumed run. The first version therefore distrusted every marker beside a
`ResumeState`. That was a regression: after a clean stop of both clusters, each partition waited for all its voters, and reported a possible loss if the Standby was discarded.

Three wishes cannot all hold. Take the voters A, B and C. C stops, and then B. If B may resume with only A, then B's image and C, without A and the other cluster, are exactly the disks of a clean stop.

| option | result |
| --- | --- |
| Trust the marker unless a running server objects | Rejected on paper. That image would lose the resumed run's writes, however long it had lasted. |
| Store the resumed run on a majority of the other cluster | Rejected on paper. The Active could not resume alone, which is the case of the discarded Standby. |
| Store it on a majority of the own cluster, and ask a majority at the next start | Rejected on paper. The first server to start has nobody to ask, and would have to wait or to revise its verdict. |
| **A resumed replica takes no Raft message until the partition's other servers have stored the run** | Chosen (`ResumeGuard`). Every later quorum has a server that refuses the image's hello, so the marker is final and no start waits. |

## What it costs

A partition that has a server down, and loses its quorum when a second one stops, returns only with the first server or the role store. `safe-to-stop` refuses that second stop.
In a cluster with one replica per partition, nobody stores the run, so its marker still proves nothing.

A resumed run that finds another process's record when the store returns exits, and starts normally.

A resumed server refuses chunks of a load that opened more than 128 load changes ago, until the store returns.

## Result

Three servers per cluster on one machine, about 100 writes/s, all role store members killed, and two Active servers restarted 20 s apart (one run): the longest gap between writes was 0.8 s, and none of 6,292 failed
or was lost. Before, writes stopped until the store returned. `ResumeScenarioTest` has the cases, and the random accidents include such restarts.

## Next

A server that crashes during the outage, or stops in its first 6 s, still waits for the store. That needs the third option.
