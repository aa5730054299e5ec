# Disk bandwidth at the peak

**Problem.** The peak did not hold on one machine, and the first roofline counted only CPU. In runs at the peak, writes fell
to 140,000-160,000/s with a p50 of 1-2 s as soon as compactions began, while look-ups kept a p50 of 32-39 ms. A look-up waits
for the applied index but not for an fsync, so the disk was the suspect. `dd` gave 530-770 MB/s for the machine's one virtual
disk. The per-thread `write_bytes` at 310,000 rows/s were 426 MB/s for the six logs, 58 for zero-filled spares and 289 for
flushes, before any compaction.

## Options

One thread on a loaded machine, one run, on the benchmark's rows. A client row has a batch header of 69 bytes. At the peak a
record has about 12 client rows, or 400 bulk rows. Trust the bytes more than the times.

| rows per record | bytes per row | LZ4 | zstd -1 | zstd 1 |
| --- | --- | --- | --- | --- |
| 4 | 284 | 218 B, 0.9 + 0.4 µs | 197 B, 1.8 + 0.8 µs | 182 B, 2.8 + 1.1 µs |
| 12 | 284 | 191 B, 0.7 + 0.2 µs | **162 B, 0.8 + 0.3 µs** | 142 B, 2.0 + 1.0 µs |
| 40 | 284 | 174 B, 1.0 + 0.4 µs | 144 B, 1.2 + 0.5 µs | 124 B, 1.9 + 0.8 µs |
| 400 | 215 | 125 B, 0.6 + 0.1 µs | 112 B, 0.9 + 0.3 µs | **88 B, 0.6 + 0.2 µs** |

The times are per row, to compress and to decompress.

| change | alone, at 60,000 client and 250,000 bulk rows/s | kept |
| --- | --- | --- |
| The leader compresses each Rows record with zstd | the logs: 426 to 172 MB/s. The six owner threads: 1.8 to 2.4 cores. | yes |
| The log keeps up to 16 freed segments instead of 4 | spares: 58 to 16 MB/s, in the same pair of runs, so partly through the smaller log | yes |
| Compressing in each log | not built: six times the compression, and the log could no longer read one entry | no |
| A zstd dictionary between the regions | not built: the link now carries compressed records, and a dictionary must be versioned in the stream for ever | no |
| Not zero-filling a growing log | not built: recycling covers the steady state, and an append shares the file system's journal with the flushes | no |

With both changes and the cheaper flush of `flush-and-compaction.md`, the disk takes 430-510 MB/s at the peak, and the peak
held for the first time.

Compression would let 1 MiB of records hold gigabytes of rows, and every memory limit counts record bytes. So a compressed
body is padded to a quarter of its size. Tests that filled the log with one repeated character had to use random content.

The compression made the owner thread the limit; see `owner-thread.md`.
