# Ageing

## Problem

No run had lasted more than minutes, and the state that grows was known only from reading the code.

## A simulated year

A simulated second costs about 25 ms, so a year must skip its idle time. `EventQueue.skipTime` advances every wall clock and no monotonic
one, as a suspension of all machines would. The agreed clock accepts that, since all sites agree. Timers that count ticks therefore
run late, which can only delay a release. A year is 907 simulated seconds, with 22,000 checked writes.

Asserting on the exported metrics would find only what somebody had thought of. `HeapCensus` instead walks each `Node` by reflection and sums
the elements per field, which gives about 180 series. Two servers of each cluster never restart, because a restart hides a leak. It found
that `DiskWitness` and `DefinitionExchange` kept every removed server; reading then found the same in `StoreRenewals` and `AutomaticFailover`.
The twelve pauses were 113 to 122 ms. Six series grow all year, towards bounds of 10,000 loads and about 500 role changes.

Wrong first attempts:

- Skipping a day while requests were pending. A named producer's retry was applied twice, and a client got an unknown outcome. Both are
  the documented results of a retry that is a day late, so the test now skips only idle time.
- Counting all pending events. 618 of 679 were timers of killed clients.
- Calling a series growing if its last quarter was above its second. Bounded copies of a disk's identity met that by chance. A series
  must now also rise from each quarter to the next, so a small leak in a noisy series can pass.

## Loss reports

| option | result |
| --- | --- |
| Refuse a failover at the limit | The worst moment for a refusal. |
| Keep only the cuts of old reports | `isLost` stays exact, but they still grow. |
| Merge old cuts into their minimum | Calls safe writes lost, and an application would write them again over newer rows. |
| Keep 128, and the epoch of the last retired one (built) | An older receipt gets an error and never a wrong answer. |

## Role store members

A member has no HTTP port. A new listener would need an address, a certificate check and a scrape target, so the servers read its usage
through their idle sessions. The first version reported one value for ever: ZooKeeper caches a response while the node's stat is unchanged.

## Real processes

`benchmarks/ageing` keeps a class histogram of each process per cycle. The heap's total hid a leak that the histograms showed:
RocksDB's binding kept the handle of every dropped column family, 59 per cycle. Its own method of removal also deletes the files, and
would need a lock that a flush waits for, so closed handles are removed from its list by reflection.

The first run was of commit `2a03228`, before these fixes. Its native memory rose from 367 to 536 MiB,
ever more slowly. `jcmd System.native_heap_info` showed 188 to 195 MiB allocated from minute 45 to 65, beside about 400 MiB of free chunks in
136 arenas. `-XX:TrimNativeHeapInterval=60000` gave 297 MiB in place of 367 after one cycle of a later build, but each trim took 8 to 51 ms and
locks the arenas. With an interval of 30 s, which is now the default, a second run had 396 MiB at minute 18 and 408 at minute 55. Its 672 trims
took 12 ms in the median and at most 75 ms, on a thread of their own. Their effect on write latency was not measured. `MALLOC_ARENA_MAX` was not tried.

The first run was meant to pass the client cursors' retention of one hour, and 68 minutes were too few: an expired cursor is only marked, and its block
is rewritten once it is sparse.

The second run, of `2d0e568`, is in [the manual](feature-measurements.md#long-runs). Its cursors were level from minute 65. By then the largest live heap had
doubled to about 90 MiB, of which 72 were byte arrays, and it stayed there. The machine was overloaded at that time, so a buffer that keeps its
peak size is the first suspect. No heap dump was taken.
