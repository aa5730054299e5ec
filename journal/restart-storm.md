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

PostgreSQL did not run again. Its [earlier rates](../docs/peers.md) were 31,000 to 43,000.

## The restart

`benchmarks/main-job restart` has the same steps as these runs, but has not run itself. On `6dbdb335`:

| s after the kill | |
| --- | --- |
| 3.9 to 4.3 | The servers listen. That includes the second of waiting, `local start`, and a heap of 4 GiB. |
| 4.5 to 4.9 | They have the role record. |
| 9.6 to 9.9 | **They replace their connections to each other, which have made no progress.** |
| 16.7 to 19.7 | The last write is answered. 4.8 to 6.8 s of it are the generator's, which makes all 12,000 handshakes and holds the whole backlog. |

The servers' connections to each other probably wait behind the 4,000 clients that dial the same port. In a profile with 400 clients, a cold server spent about 3 ms on each, three fifths of it on the I/O loops.
A priority in the handshake pool alone would therefore not do. Until the first election, the compilers took about half of the CPU.

**Next:** recognize a server's connection before its handshake, by ALPN for example, and leave the clients' sockets unread until the replicas have leaders. By this table that saves up to 5 s. The target also needs
the generator on machines of its own.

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

## On separate machines

**Question:** with the generator on machines of its own, which step of the restart takes the time, and what do the handshake queue and a class archive each save?
