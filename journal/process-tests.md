# Tests on real processes

The simulator finds races, but runs neither sockets, disks, ZooKeeper, HTTP nor the commands. These tests
run all of them, record every request in the same `History`, and check it with the same rules.

## Decisions

- **Blocking workloads of their own.** The simulator's workloads are callbacks on its event queue and drive
  `ClientCore` and `LoadProducer`. Reusing them would have skipped `BatonClient`, the HTTP gateway and
  `baton load`. The two share the table, the key distribution, the recording of writes and reads (`RowKey`),
  and the checker.
- **Half of the keys are written once.** On the 96 shared keys, the next overwrite hides a lost write within
  milliseconds unless a read happens to see it.
- **Lag comes from a capped link, not a cut.** A cut makes the lag unknown, so a switchover refuses to start.
  With 24 MB of incompressible rows behind a cap of 1 Mbit/s, the lag grows by a second per second while
  heartbeats pass. The same backlog holds a switchover in its catch-up or drain for as long as a test needs, so
  a kill lands in a known step with no hook in production code.
- **One deployment per test**, so that faults cannot leak. Servers get 384 MiB and only the client compiler.
  JUnit runs one test per 4 cores and 6 GiB, on a plain thread pool: a fork-join pool adds threads when one blocks.
- **A shell per process kills it when the JVM ends.** A shutdown hook misses SIGKILL, and a child that watches its
  own input misses the end while it is under SIGSTOP.

## What failed

- A leader that was paused for only the 3 s of a switchover logged the new role record 13 ms after SIGCONT,
  because its peers had left the record in its sockets. The test now waits until they have replaced those
  connections. The leader then answered all requests with its old epoch.
- The loader workload failed when all servers were down as a new `baton load` began. A command that reaches no
  server at its start gives up by design, so the workload repeats it in that case only. A load that has begun
  must still succeed.
- Pinned to 2 cores that a machine with a load average of 60 to 200 also used, the first switchover was correctly
  refused, because partitions had no leader for 5 s. With priority on the 2 cores the same test passes.

## Measurements

`pauseMillis` as the switchover reports it, with all write paths running, 3 servers per cluster, 8 partitions and
a round trip of 70 ms. The 32-core machine was shared, with a load average of 30 to 200. These are small JVMs
under a light load, not a benchmark.

| test | cores | pause in ms |
| --- | --- | --- |
| ten switchovers, run 1 | 32 | 360, 246, 257, 233, 206, 202, 206, 154, 190, 161 |
| ten switchovers, run 2 | 32 | 481, 374, 304, 243, 236, 209, 207, 281, 262, 192 |
| ten switchovers, run 3 | 32 | 631, 565, 249, 351, 366, 331, 488, 575, 360, 335 |
| ten switchovers | 2 | 981, 1023, 410, 416, 407, 281, 287, 267, 315, 291 |
| catch-up from 46 s of lag, three runs | 32 | 235, 237, 246 |
| catch-up from 48 s of lag | 2 | 418 |

## A load that the demo did not show

On 2 cores of a busy machine, `DemoCommandTest` found no `bulk rows` in the summary. Writes took seconds there, and no chunk was
acknowledged during the 6 s of the measurement, probably because a load waits for a switchover. The summary left out every path with
a rate of 0, so a starved load looked like no load. It now has a row whenever a load ran. That alone would have weakened the unchanged test, as an
independent reader found: a load without rows would have passed. So every load of `bench` now sends at least one chunk, and once it
completes, the final check must find every row that was sent.

The summary later got a row for every offered path, which weakened the same test for the other paths; a reviewer noticed, and it now requires their
rates to be positive. The reviewer also saw it fail because a process test started servers beside it, and it counts all children of the JVM. It now runs alone.
