# CPU per row

**Problem.** The baseline needed about 140 µs of server CPU per row at a quarter of the peak, and could not run the peak at
all. The limit of the design is about 48 µs for a client row and 25 µs for a bulk row, or 39 µs for the peak's mix.

All runs are on a 32-vCPU virtual machine whose host was shared. Its CPUs waited for the host between 0.4 and 440 s per run
of about 50 s. Runs with more than 40 s of waiting count as disturbed, so most comparisons are single pairs.

| change | alone | kept |
| --- | --- | --- |
| Event loops poll every 1 ms under load, and are not woken | half the peak, all processes: kernel 8.4 to 6.6 and 5.7 cores; the Active's owner threads 2.2 to 1.4 and 1.3; the generator 5.3 to 4.1 and 3.7; write p50 6 to 11 and 9 ms | yes |
| A cycle of 2 ms | 40 against 46 to 50 µs per row, but in a disturbed run that was working off a backlog | no |
| 2 ms between syncs of the log | the log threads 0.4 to 0.3 cores per cluster | no |
| Cursors in one open-addressing array | look-up and receipts: 20% of the owner's samples before, 11% after | yes |
| A client reads responses without the inbox, caches its route, and scans its requests only near a timeout | 60,000 writes/s from 4,000 clients: before, the generator spent 23% of its time in the silence check and requests timed out; after, none did | yes |
| Flushes and compactions at a lower priority; a third I/O thread | not separated from the noise | yes |
| Parallel collector | 0.6 against 1.6 cores of collection at the peak, p50 34 against 278 ms; its full collections could outlast an election timeout | no |
| ZGC | no pause above 30 ms, but no run with it kept up with the load; all were disturbed | no |
| Reno instead of the system's BBR on all but the replication sockets | half the peak, ten switchovers, one pair: 69 against 72 µs per row, longest wait 657 against 534 ms | no |

An owner with I/O loops has since stopped pacing its loop: see [commit rounds](commit-rounds.md).

## Wrong guesses

- BBR paces its packets, and was suspected of slowing the burst after a switchover. Changing it made no difference.
- The first collapse at high rates looked like a server problem. It was the client: it kept sending while its responses
  waited in an inbox that is meant to protect Raft, and each silence check walked every request in flight.
- A fixed cycle would make a caller that waits for each answer eight times slower. The first pacer therefore compared the
  rate before and after it started, once. A cold JVM is so slow that pacing makes no difference, so the loops started and
  never stopped. Trying the other mode every 1 to 1.5 s raised look-ups from 15,000 to 59,000/s with 64 in flight, and from
  103,000 to 162,000/s with 512 (one run each, on a loaded machine).
- The peak looked limited by CPU alone. The disk came first: see `disk-bandwidth.md`.
- A cold JVM took the full rate from the first second, and the backlog lasted into the measurement. The benchmark's rates now
  rise during the warm-up.

## JVM options

At the peak, one run each. The machine is close to saturation there, so a disturbed host changes latency tenfold.

| option | result | kept |
| --- | --- | --- |
| G1 with a pause goal of 10 ms | 0.5 cores of collection and 194 safepoints; 1.4 cores and 333 in an overloaded run | no |
| G1 with a young generation of 400 MiB, or a goal of 40 ms | under 0.3 cores; 88 to 175 safepoints with a median of 6-10 ms. The survivors are the cached log entries, so a pause is as long with a small generation as with a large one. | 40 ms |
| ZGC | no pause above 6 ms, but more CPU on the request threads: p99 1.2 s against 87 ms, and switchover waits of 2.0-4.3 s against 0.6-1.1 s | no |
| Compact object headers | not separated from the noise | yes |
| Transparent huge pages | not separated from the noise with a heap whose memory the host has backed. Without that, on 6 overloaded cores: pauses of up to 2.9 s against 0.25 s, Raft terms of 6 to 16 against 1 to 2, and 32,968 failed writes against none. They were the default for 17 minutes. | no |
| 2 I/O loops instead of 3, and 8 generator threads instead of 12 | less waiting for a CPU, no better latency | no |

## Elections under overload

Nine servers on 6 cores were offered 200,000 writes/s, on a loaded host, one run each. With the default options no term
changed, and the longest safepoint was 187 ms. With one I/O loop per server (`-XX:ActiveProcessorCount=4`, which also adds
collector threads), the Active's terms stayed, but the Standby had 23 new ones, beside safepoints of 815 and 1,147 ms. So a
pause above the election timeout is the likely cause of the new terms, and more threads do not help.
With a reserved heap, and the changes of `owner-thread.md`, no term changed during two overloaded runs.

## What is left

At the peak the machine uses about 23 of 32 vCPUs: the generator 7.5, the Active's I/O loops 4.5, the owners 2.3 and 1.3,
flushes 2.2, look-ups 1.4 and the third cluster 1.2. The kernel has 70% of an I/O loop's samples and 50% of the generator's,
spread over the TCP code with no function above 5%: each request touches two of 24,000 cold sockets. `io_uring` would save the
entry into the kernel, which is a small part of that, and was not tried.
