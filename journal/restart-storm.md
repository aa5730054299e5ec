# All Active servers restart, and 4,000 direct clients

Two targets for small clusters, whose clients do not use gateways. **Both are missed.** The runs had 3 + 3 servers with TLS and 64 partitions on 16 cores of a quiet machine, and alternated.
A third pair of runs is left out of the table: its vCPUs waited about 1,000 s for the host, and the restart took over 30 s on both builds, which is the writes' timeout.
The script printed only the sum of failed and lost writes, which was above 0 in those two runs alone. A smaller run with a restart as long had 52,340 failed writes and no lost one.

| | `39e52b9` | `6dbdb335` | target |
| --- | --- | --- | --- |
| longest wait when all Active servers are killed and started 1 s later, at the slice's load, s | 19.1; 17.4 | 19.7; 16.7 | 8 |
| single rows/s from 4,000 clients, 8,192 in flight, on the same 16 cores | 102,800; 124,500 | 130,300; 127,600 | 6 times PostgreSQL, about 220,000 |
| µs per row: servers + generator | 76 + 43; 57 + 35 | 59 + 34; 60 + 34 | |
| p50 of a lone write on an idle pair, ms | 1.64; 1.66 | 1.65; 1.62 | no slower: met |

PostgreSQL did not run again. Its [earlier rates](earlier-peers.md) were 31,000 to 43,000.

## The restart

On `6dbdb335`:

| s after the kill | |
| --- | --- |
| 3.9 to 4.3 | The servers listen. That includes the second of waiting, `local start`, and a heap of 4 GiB. |
| 4.5 to 4.9 | They have the role record. |
| 9.6 to 9.9 | **They replace their connections to each other, which have made no progress.** |
| 16.7 to 19.7 | The last write is answered. 4.8 to 6.8 s of it are the generator's, which makes all 12,000 handshakes and holds the whole backlog. |

The servers' connections to each other probably wait behind the 4,000 clients that dial the same port. In a profile with 400 clients, a cold server spent about 3 ms on each, three fifths of it on the I/O loops.
A priority in the handshake pool alone would therefore not do. Until the first election, the compilers took about half of the CPU.

## On separate machines

**Question:** with the generator on machines of its own, which step of the restart takes the time, and what does each change save?

Three Active servers of 6 cores had the slice's load on all three paths, with TLS and default settings. Four machines ran 1,000 clients each, all with one certificate. No write was lost and no read was wrong.

| seconds after the kill, in the order of the runs | the servers listen | first election | longest wait |
| --- | --- | --- | --- |
| new | 3.7 to 4.5 | 6.3 | **11.7** |
| new, without populating the heap | 3.0 to 5.4 | 6.9 | 12.8 |
| new, without the class archive, and on the memory that the last run had left untouched | 8.2 to 14.1 | 13.2 | 19.3 |
| `bda825a6` | 3.6 to 5.4 | 12.2 | 19.5 |
| `bda825a6` | 4.6 to 8.4 | 10.3 | 15.5 |
| new | 3.1 to 5.4 | 6.7 | **13.3** |
| new; a wrong profiler option kept one server from starting | 4.6 to 5.1 | 9.1 | 15.8 |

No write failed in these runs. **The target of 8 s is missed.** The third run found that [populating the heap blocked the start](jvm-options.md#the-start-still-waited), which was fixed after these runs.
`benchmarks/main-job restart 25` runs the scenario on one machine, and prints failed and lost writes apart. It has run only at a small load.

## Changes

| change | its own effect |
| --- | --- |
| A queue starts servers' handshakes first, on the I/O loops. A server names itself by ALPN. | **It lost**, in one run each on an earlier set of machines: 24.0 s, with a profiler, against 18.9. The first clients' requests filled the loops' iterations, so the others' handshakes came later, and servers still replaced their connections. In that set, a loader of another commit than its servers failed a load. |
| Handshakes run on loops of their own (`Acceptor`), without the hops to a pool, and with that queue. | From the last server's start to the first election: 1.2 to 1.8 s in the first, second and sixth run, against 6.9 and 1.9. Not separated from the next change. |
| A starting server answers only 256 subscriptions until its replicas have leaders (`SubscriptionGate`). | Before, the slowest writes spent 3.5 to 5 s being refused by relays, and about 5 s in the generator, which sent its backlog to whichever server answered first. Now none of the first, and 0.6 s of the second, with 6 cores per generator instead of 4. |
| A class data archive, which a second JVM writes after 10 minutes | Until the server listens, on a busy machine: 2.5, 2.2 and 2.5 s without, and 1.5, 1.4 and 1.3 with. In a second series with the launcher: 3.1, 3.9 and 2.9 against 4.6, 2.2 and 2.4. Recording the classes costs nothing. |
| No certificate compression, which is Netty's default | 5 to 8% of the handshake threads' samples |

| not built | why |
| --- | --- |
| The JDK's AOT cache, with method profiles | It needs a training run, and started no faster than the archive: 1.3, 1.4 and 1.5 s. |
| Session tickets that survive a restart | They would flatter the benchmark. An application's connection is usually older than a ticket's lifetime. |
| X25519 without ML-KEM | About a fifth of the handshake's computation, for the protection of recorded traffic. The signatures are ECDSA already. |

## The backlog, oldest first

The slice ran on one quiet machine of 32 cores, with TLS and the class archive. Each Active server had six cores of its own, and the generator of the 4,000 clients had eight. No write failed or was lost.

| design | longest wait, s | |
| --- | --- | --- |
| `44710f27` | 11.2; 10.3 | |
| The JDK's AOT cache with method profiles, trained on this very restart | 10.9; 9.9 | **It lost.** The servers listened after 2.8 to 2.9 s, as with the archive, and C2 was as busy. |
| Only the C1 compiler | 8.5 | A bound on what a cheaper warm-up can gain. It cannot be the default, and a JVM cannot turn C2 on later. |
| `BacklogRamp`, and subscriptions that wait for the leaders' replay (`93a3fd02`) | 9.3; 9.6 | **Reverted**, see below. They ran in a later series, and not apart. A third run was cut off by its script's timeout, which a model had partly used. |

The first three rows alternated. The AOT runs needed only `-XX:AOTCacheOutput` and `-XX:AOTCache` in `BATON_JAVA_OPTIONS`.

Each client sends its 90 or so waiting writes at once, so the last client's oldest write queues behind the newest writes of all others. With the ramp, each connection started with its four oldest after an outage of a whole cluster,
and added one for each acknowledgement. The slowest writes then spent 0.4 to 0.8 s in the sockets, instead of 0.7 to 2.4. A wrong guess was that the preferred leaders wait for an election timeout after a crash; their campaign is only deferred.

**The ramp broke a promise, and was reverted.** A reader showed that one partition which does not answer can hold the whole window: a write to a healthy partition of that server then waited 4.9 s. My own test had accepted up to 6.
One slot per partition would move the problem to four such partitions, and no time was left to measure it. Writes that have waited for a tick would have to leave the window, but a cold server needs about as long to answer.

## What stands in the way

**The target of 8 s is missed by 2 to 3, and by about 1.5 with the ramp.** These are the two runs with the ramp. CPU is in cores of one server's six, from the threads' counters.

| seconds after the kill | phase | CPU | limit |
| --- | --- | --- | --- |
| 0 to 1 | the scenario's wait | | 1 |
| to 2.7-3.0 | The launcher and the JVM start. Of the main thread, 22% resolves classes, 22% sets up TLS, 17% recovers the log and 12% is picocli. | main thread 0.6-0.9, compilers 1-2.3 | about 0.5, by estimate |
| to 3.2-3.6 | the role store's session and documents | | 0.2: three round trips |
| to 5.0-5.6 | The disk check, its commits, and the elections. The 4,000 handshakes run meanwhile. | handshakes 2, compilers 2.2-2.5, owner 0.3-0.7; the generator uses all its 8 | 0.4 |
| to about 6.5-7.5 | the replay of 1.5 million rows | owner 0.7-0.9, compilers 2.3 | 0.5, in warm code |
| to 9.3-9.6 | 4,000 subscriptions, about 12,000 look-ups and the first 16,000 writes | owner 0.9, compilers 2 | 0.5, in warm code |

Every phase runs in cold code, and C2 takes two of the six cores throughout. No single part is over a quarter of the time. What could close the gap:

- Replay the log up to a stored commit index during the disk check and the elections, for up to 1.5 s. It changes the recovery of Raft, so it was not tried this late.
- A ramp that no partition can block, with the waiting look-ups in it too. Or let the server order its inbox by the requests' timeouts.
- Set up TLS beside the class resolution, for about 0.2 s. Two threads that initialize classes can deadlock.

Clients with certificates of their own also cost a signature check each, which the JDK caches for a shared one. That was not measured.

## Single rows

With two requests in flight per client and three servers, each request has its own packet in each direction. That costs [about 35 µs in the server and 25 in the client](socket-cost.md), and the row 13 more. So 16 cores
carry about 220,000 rows/s at best. The target needs more requests in flight per client.

**Gateways lost.** They could put a client's two requests into one packet, so `PathChoice.MAX_DIRECT_SERVER_COUNT = 0` ran alternately with `6cd3e2eb`, on 32 quiet cores with TLS. PostgreSQL did not run again.

| 4,000 clients, 8,192 in flight; three runs | direct | through gateways |
| --- | --- | --- |
| rows/s | 183,300; 179,300; 201,000 | 104,600; 96,400; 110,600 |
| µs per row: servers + generator | 63 + 44; 62 + 45; 55 + 41 | 63 + 60; 68 + 63; 61 + 57 |
| p50, ms | 44; 45; 40 | 76; 84; 72 |

The servers save nothing, and a closed loop pays for the batches' delay with its rate.


### The profile

With 1,000 clients, 2,000 in flight and TLS, on five busy cores:

| thread | system calls | TLS | the rest |
| --- | --- | --- | --- |
| a client's loop | 29% | about 16% | The library's own path is about 30%, and no method of it has over 2.3%. |
| a server's I/O loop, which takes more than its owner | 42% | about 25% | Netty's pipeline, the codec, and LZ4 for the stream |
| the owner | 9% | 4% | Applying is 23%, and admission 5%. No method has over 3%. |

So there is no large cost left but the packet of each request. The comparison's generator had only four threads, which at 30 to 40 µs a row cannot exceed about 130,000 rows/s. It now has eight.

## A lone write, and the slice's p50

`39e52b9` alternated with `41090bb2` on 32 quiet cores, with TLS, 64 partitions and 1,000 clients. The slice's load was measured from 18 to 23 s after a cold start. One client then wrote 100 rows a second.

| | `39e52b9` | `41090bb2` | target |
| --- | --- | --- | --- |
| p50 of a lone write, ms | 3.27; 3.26; 3.14 | 3.79; 3.21; 2.95 | no slower: met, but for the first run |
| p50 at the slice's load, ms | 7.5; 7.4; 7.5 | 26.1; 11.5; 8.9 | at most 3 more: **met in one run of three** |
| server µs per row | 96; 106; 94 | 168; 147; 120 | |
| seconds for which the vCPUs waited for the host | 2; 10; 9 | 128; 9; 0 | |

The first run of the new code had a starved host. The p50 follows the CPU per row, which includes the compilers and the scratch pair this early.
Measured 26 to 31 s after the start, with 300 clients, **the target is met**: 7.1, 6.8 and 7.1 ms on `39e52b9` against 7.4, 7.6 and 7.6 on `39dbd754`, at 78 to 87 µs per row against 71 to 73.

## The comparison with peers, on `39dbd754`

`benchmarks/peers` ran with `TLS=on CONNECTION_COUNT=2` on 16 cores of a quiet machine, with the peers first. There was time for two rounds instead of three, and the second had only these workloads.
BatonDB's second round had a starved host: its vCPUs waited 139 s, against at most 5 in the others. No request failed, and no answer was wrong.

| per s | BatonDB | peer | ratio | target |
| --- | --- | --- | --- | --- |
| single rows, 4,000 clients, 8,192 in flight; PostgreSQL on 256 connections | 152,418; 108,139 | 32,203; 42,258 | **4.7; 2.6** | 6: missed |
| the same with 32,768 in flight, at a p50 of 123 ms instead of 50 | 238,355 | 32,203 | 7.4 | another workload |
| single rows, 256 clients | 224,056; 153,927 | 32,203; 42,258 | 7.0; 3.6 | |
| single rows, 4 clients, 16,384 in flight | 555,881 | 32,203; Cassandra 26,422 | 17.3; 21.0 | |
| look-ups, 8,192 in flight at a p50 of 17 to 28 ms; PostgreSQL with 64, at 0.5 | 437,850; 267,999 | 123,446; 142,206 | **3.5; 1.9** | 1.5: met |
| look-ups, 64 in flight on both | 30,214 | 123,446 | 0.24 | |
| bulk rows | 1,025,638 | 274,747; Cassandra 149,622 | 3.7; 6.9 | |
| CQL, single rows; Cassandra | 243,622 | 26,422 | 9.2 | 5: met |
| CQL, look-ups, 512 in flight | 102,444 | 34,475 | 2.97 | 3: just missed |
| CQL, look-ups, 2,048 in flight | 138,706 | 35,946 | 3.9 | 3: met |

- With 4,000 clients, a row took 55 µs in the servers and 43 in the generator, which is 15 of the 16 cores. With four times as many in flight, requests share packets, and it took 36 and 28.
- PostgreSQL's look-ups reached 305,776 on another day without TLS. Against that, the ratios are 1.4 and 0.9.
- The longest write wait in a switchover, with 64 clients and 5,000 rows/s: 257 ms in PostgreSQL's one scripted switchover, without a delay between its sites. BatonDB had **910**, 204, 192, 192 and 206 with 70 ms between them, in the starved round. The first was not examined.
- Not run: PostgreSQL with 4,000 writers through PgBouncer.
