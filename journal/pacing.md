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

## Wrong guesses

- BBR paces its packets, and was suspected of slowing the burst after a switchover. Changing it made no difference.
- The first collapse at high rates looked like a server problem. It was the client: it kept sending while its responses
  waited in an inbox that is meant to protect Raft, and each silence check walked every request in flight.
- A fixed cycle would make a caller that waits for each answer eight times slower. The pacer therefore compares the rate
  before and after it starts, and stops for a second if the rate falls by a quarter. That may not be enough: with 64 look-ups
  in flight, p50 is 4 ms on an almost idle machine. Whether the pacer causes that has not been tested.

## What is left

At the peak, the generator takes 7 cores, the Active 10 to 11, the Standby 3.5 and the third cluster 1.3. That is 25 of 32
vCPUs, and threads queue for a CPU. Storing rows six times takes 3.5 cores before compaction and up to 6 with it. Building
the files once per cluster is the largest saving that has not been tried.
