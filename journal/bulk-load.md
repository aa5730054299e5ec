# Bulk loads

## Problem

A loader bypasses the client library and runs for hours, across leader changes and role changes. It must apply each row
once, never overwrite a newer write, resume under the same id, and refuse that id with other content. A forced failover
can lose chunks that were acknowledged, and a different number of them in each partition.

All figures are from one 32-core AMD EPYC that other jobs kept at a load average of 12 to 34, so they are noisy. The input
is 5 million rows of six columns: 476 MB of CSV, or 801 MB of JSON Lines.

## Detecting other content

| Option | Verdict |
| --- | --- |
| Hash the files first, and store the hash in the load's record | Reads the input twice, excludes pipes and HTTP chunks, and forbids fixing a bad row before resuming. |
| Every partition keeps every chunk's hash | 8 bytes per chunk in every partition's state. Partitions that lack the chunk would still apply their part before another refuses it. |
| One anchor partition keeps the hashes and acknowledges first | Chosen. It adds a round trip of latency per chunk, which the window of 32 chunks hides. |

The anchor alone is not enough under pipelining. If chunk 5 differs and chunk 11 is new, both are in flight, and the anchor
refuses 5 but appends 11. So `ChunkWriter` pipelines the chunks below the anchor's cursor, then sends one at a time until
an acknowledgement says "not a duplicate", and only then pipelines again. Trusting the cursor alone would miss a killed
loader's uncommitted tail.

Two concurrent loaders with one id and different files can each get a chunk into the anchor behind a
refused one. That, and the limit of 128 chunks below, were [fixed later](concurrent-loaders-mix-inputs.md).

The anchor alone is not enough after a failover either. If it lost a chunk that other partitions kept, it accepted other content,
the others were skipped, and the load completed with rows of both inputs. `LoadLossScenarioTest` showed that with 3 of 3 seeds.

| Option | Verdict |
| --- | --- |
| Every partition keeps every hash | Up to 8 MB per load and replica, and a server has 77 replicas at full size. |
| Refuse every chunk that only the anchor lacks | No load could continue after a failover, even with the same files. |
| The others wait until the Standby's anchor has the chunk | A load would stop with its Standby. |
| One digest of all chunks per partition, compared before completion | Chosen. It finds every mixture, but only after it is applied. |
| The last 128 hashes per partition; one that is ahead of the anchor compares the chunk first | Also chosen: 1.3 KB at most per load and replica. It refuses before anything is applied, if the partitions are at most a million rows of a file apart. |

Chunks that version 0.1.0 saved have a hash only in the anchor, so the other partitions' digests stay unknown for such a load.
A replay now returns hashes to every partition, which costs it one more write per lost chunk and partition.

On a resume, only the anchor gets the saved chunks. Sending it the hash without rows was rejected: if its cursor went back
in between, it would save an empty chunk. The resume of the complete 5 million rows took 3.3 s, bound by parsing gzip CSV.

## Cursors that go back

Keeping every chunk until the Standby has it would need memory for the whole lag: 40 s at 100 MB/s is 4 GB. Instead the
window holds only unacknowledged chunks (32 MiB), and the source can be read again from a chunk number. Every write is
pinned to the epoch in which the cursors were read. On a new epoch the producer reads them again; it keeps its window if
no cursor went back, so a switchover reads no file twice.

The first version ended its wait as soon as no cluster had the role Standby. That is also true in the middle of a forced
failover, so the loader would have exited seconds before it could resend the lost chunks. It now waits while no cluster is
Active.

## Chunk boundaries

Boundaries cannot depend on `--rate`, threads or timing, or a resume with other options would be a mismatch. With a fixed
8,192 rows, `--rate 1000` would send one burst every 8 s. A chunk therefore has 1/32 of the records before it, from 128 to
8,192. The 5 million rows take 746 chunks instead of 611.

## Parsing

One thread splits records with FastCSV, and up to six encode them, split them by partition and hash them.

| Change | Before | After |
| --- | --- | --- |
| Thread-local Jackson buffers (alternating runs, million rows/s of JSON Lines) | 1.23, 1.07, 1.08 | 2.32, 2.46, 1.98 |

The wrong guess was that JSON tokenizing was the cost. A profile showed 45% of the encoders' samples in Jackson's default
buffer pool, one `ConcurrentLinkedDeque` that every parser takes from and returns to. CPU time fell from 28 s to 14 s.

CSV parses at 1.0 to 2.3 million rows/s, depending on the machine's other load. Its splitter thread is the limit, with 90%
of its samples inside FastCSV. The JSON Lines splitter, which only looks for line ends, takes a third of the time per byte,
so moving CSV tokenizing to the encoders could give about three times as much. It was not built: it needs a second
implementation of the quoting rules, and the servers are slower.

End to end on `local up` with 16 partitions, five runs took 10.2, 8.5, 9.3, 9.0 and 5.3 s. During the last, the sampled
server's row flush thread was at 94% of a core and its owner thread at 19%, and the disk wrote about 950 MB/s for all six
replicas.

## Files as users bring them

122 generated variants of one CSV and one JSON Lines sample were loaded into a real pair, and the export compared. None
crashed. They led to these changes:

- A file with every field quoted turned null text into empty text, the only silent difference. `""` must stay empty text for
  exports to load back, so `--empty-is-null` is an option.
- An extra column could not be loaded at all: `--ignore-unknown-columns`.
- A `.jsonl` file with a comment in its first line was taken for CSV, with a message about its header. The name now decides.
- A bare `NaN` in JSON gave Jackson's advice to enable a parser feature.
- A file of zero bytes, as a failed export leaves, now gets a warning. It cannot be an error: an empty table exports that way.

Thousands separators, `(3)`, `3-` and `n/a` stay errors that name the line, column and value.

A loader that was cut off from the Active printed `0 rows/s` for 11 minutes with no reason, and finished when the link
healed. The progress line now says what it waits for.

## Server CPU and rate

`baton bench --bulk-rate max` on `local up`, on 16 cores that other jobs shared, before and after the changes of
[flush-and-compaction.md](flush-and-compaction.md). No run lost a row.

| run | rows/s | server µs per row |
| --- | --- | --- |
| alternating, the second load of a new pair: before | 349,000; 393,000; 473,000 | 21.5; 21.8; 18.6 |
| the same: after, and with the stream compressed by zstd | 359,000; 588,000; 614,000 | 19.9; 15.2; 16.1 |
| after: the second to fifth load of one pair | 745,000; 621,000; 675,000; 490,000 | 12.1; 16.1; 14.3; 13.4 |
| an intermediate commit, the second load, one run | 765,000 | 11.7 |

The first load of a pair costs 25 to 58 µs per row in both versions: it shares the servers with JIT compilation and the
Standby's warm-up, and touches new memory. At 765,000 rows/s the disk wrote a steady 1.85 GB/s, which appears to be its
limit. Six flushes are about 7 µs of a row's cost.

Chunks sorted by the loader were not built. The sort is about 2% of a flush, and a chunk has only 512 rows per partition, so
it could not be ingested as a file of its own.

## The benchmark was the limit

Changes to the servers left the bulk rate near 500,000 rows/s, and the disk was blamed. A profile of a warm pair on 16 cores
showed 5 cores idle and the disk busy for 70% of the time. `baton bench` generated one chunk at a time, although `baton load`
encodes on six threads and PostgreSQL's driver has 32 connections. The second and third load of a pair, over 8 and 11 s:

| the benchmark generates | rows/s | server µs per row | server cores | the disk, MB/s | lag p99, ms |
| --- | --- | --- | --- | --- | --- |
| one chunk at a time | 463,872; 469,923 | 18.3; 17.5 | 8.5; 8.2 | 555; 590 | 116; 101 |
| four chunks at a time | 785,408; 790,156 | 14.8; 14.6 | 11.7; 11.5 | 990; 957 | 458; 531 |

This is a correction of the measurement, and the servers did not change. The cores are now the limit.

The profile, with one chunk at a time, as a share of one server's samples:

| thread | Active | Standby | largest parts |
| --- | --- | --- | --- |
| flushes | 42% | 53% | LZ4 15-20%, fetching rows from memory 11-12% |
| codec | 23% | 13% | zstd |
| owner | 20% | 19% | |

So 12 µs needs a cheaper flush. Without compression a flush costs half, but writes 1.7 times the bytes to a disk that is already busy
for 80-90% of the time. Building the files once per cluster would save an extrapolated 4 µs; [its costs](flush-and-compaction.md#building-the-files-once-per-cluster)
ruled it out.
