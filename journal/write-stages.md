# Where a write's time goes

**Problem.** At full size, writes waited for 3 to 23 s while the median server was healthy. The benchmark had one latency per write,
and the server one sampled histogram that began on the owner thread. A starved client machine looked like a slow server. A Standby
server once stalled for about 5 s in a process test, and its log said nothing about why.

## Options

Only the chosen one was built; the costs of the others are calculated.

| option | result |
| --- | --- |
| a trace object and a clock read per write and stage | 6 reads of 30 ns and an allocation per write |
| sampled traces | misses the slowest write, which is the one in question |
| timestamps per record | a write in the open record waits for earlier commits, so a slow disk would appear as batching |
| per partition, the sum of the time in each stage; a write keeps the sums at its admission | chosen: writes complete in order, so all wait for what the oldest entry waits for |

The sums are copied into a `long[]` queue beside the pending writes. The client's state is five fields of `InFlightWrite`.

**Pauses.** A paused process would blame the stage that it was in, and a request in its socket would look like the network.
`LoopStallClock` sums the time for which a periodic timer is overdue, and every other stage omits that time. A server also reports a
stall that ended just before it read the request, and the client moves as much of it as its round trip allows out of `network`.
Servers use their existing 50 ms tick. A client's timer belongs to its event loop: one per client would be 200,000 timers a second in the benchmark.

**Servers without clients.** Each replica follows one entry at a time through fsync, quorum and apply. These three are independent,
because a follower with a hung disk keeps applying. Waits of a second are logged, since a process test keeps only logs.

## Results

In the simulator, with three seeds each, the injected stage and server got at least 82% of the write's time for: a slow leader disk,
slow followers, delayed client or Raft packets, a paused leader, a paused client, stalled compression, stalled apply and a full disk.
A slow leader disk needs a second fault to delay a single write: two followers commit without it.

On real processes with TLS, at 1,000 writes a second, on a machine with a load average of 150 to 230:

| injected | reported |
| --- | --- |
| east-1 paused for 0.3 s | `server_busy 170 ms on east-1, network 143 ms on east-1`; see below |
| east-2 paused for 2 s | `no_response 752 ms on east-2` |
| one of two generator processes paused for 1.2 s | `client_busy 1208 ms`, and only that process listed as starved |
| west-3, a Standby server, paused for 5 s | its log: `stage=server_busy took 5037 ms` |
| a first switchover, which refused writes for 322 ms | 802 ms, of which `server_busy 592 ms on west-2` |

**Wrong guess: pings give the round trip.** The first row is half wrong. The client left its shortest ping in `network`, but a busy
connection may have only the ping from its start. It now also uses its fastest write. The simulator's scenarios start with slow pings
for that reason; the run on real processes was not repeated.

The earlier 5 s stall and the waits at full size predate this, and remain unexplained until they recur.

## Cost

`WriteTimer` alone, in thread CPU time: 47, 62 and 55 ns per write in records of one write, and 15, 16 and 17 ns in records of 32.
A first round, with compilation, took 73 and 41 ns. A round of 4 million writes allocated at most 9 KB.

Alternating runs at 15,000 writes a second, with TLS, 1 + 1 servers and 4 cores that other work shared. CPU in µs per row:

| run | servers, before | after | generator, before | after |
| --- | --- | --- | --- | --- |
| 1, not warm yet | 167.9 | 127.1 | 42.4 | 42.5 |
| 2 | 80.9 | 80.5 | 41.3 | 43.0 |
| 3 | 77.3 | 79.2 | 39.7 | 41.4 |

The servers' difference is within the noise. The generator, which has the listener, may pay up to 4%. Its three further clock reads
explain only 0.1 µs of that.
