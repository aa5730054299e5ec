# The other interfaces

## Problem

Nobody had timed the commands, HTTP paging or large rows. `benchmarks/interfaces` does, with new random rows of about 160
bytes of which a tenth have one key. All figures here are from 16 cores of a 32-vCPU machine on which other jobs kept the load
average between 15 and 95, so only alternating runs can be compared.

The worst gap was the start of a command: `put` took 2.2 s for a write of a few milliseconds, and a `load`, `export` or `verify`
of 10 rows 3.0 to 3.5 s. The second was `export` to JSON Lines, at 110,000 rows/s against 173,000 to CSV.

## Start of a command

The guess was class loading. It was wrong: with an AOT cache, 92% of the classes were loaded after 0.16 s, and the command still
took 1.45 s. A log of class initializations showed three serial parts: picocli 0.5 s (its classes are not archived, and it builds
its model by reflection), Netty 0.2 s, and 0.4 s for Jackson's deserializers and the requests.

Medians and ranges in ms of 7 alternating runs:

| change | before | after | CPU |
| --- | --- | --- | --- |
| `put`: Netty may use `Unsafe`, and so generates no foreign call stubs | 1,723 (1,391-2,260) | 1,656 (1,295-2,034) | 1.58 to 1.44 s |
| `put`: also `Preloader`, which runs the three parts on three threads | 1,656 (1,295-2,034) | 1,288 (1,204-1,769) | 1.44 to 1.49 s |
| `put`: `Preloader` alone, in an earlier series | 1,501 (958-1,662) | 1,574 (886-1,660) | 1.88 to 1.81 s |
| `export` of one row: both, and the class archive | 2,690 (2,310-2,907) | 1,646 (1,415-2,384) | 3.33 to 2.30 s |
| `verify` of one row: those, and the quick compiler and serial collector | 2,803 (2,341-4,331) | 1,785 (1,407-2,047) | 3.62 to 1.85 s |

`Preloader` saves no CPU, so it gains only while cores are free. That probably explains the series without a gain.

An AOT cache in place of the class archive gave 1,558, 1,625 and 1,254 ms against 1,943, 1,829 and 1,264. It was not adopted: its
creation took 12 s, which the first command would pay, and it is trained for one command.

## Export

A flight recording showed a new Jackson generator for each row, with buffers from one deque that 16 threads shared. With one
generator per page, 2 million rows took 6,211 ms (5,276-6,372) instead of 8,874 (7,347-8,891), and 11.8 s of CPU instead of 20.2,
in 3 alternating runs. CSV, which has only the start-up changes, went from 6,120 (5,790-6,677) to 5,571 (4,721-6,053).

## Left

- `verify` of a large table is bound by its default `--rate` of 200,000 rows/s, on purpose.
- Opening a load takes 180 ms in the role store, and completing one over HTTP waits 1 s for the cached load records to expire.
- A server's start, 3 s until it is ready, did not depend on these amounts of data. It was not profiled.
- A release in a directory that its user cannot write to gets no class archive.

## After the changes

Three runs each, at a load average of about 18:

| interface | median ms | range ms | rows/s |
| --- | --- | --- | --- |
| server start until ready, no rows | 3,088 | 2,768-3,330 |  |
| `--help` | 868 | 843-1,001 |  |
| `status` | 924 | 898-1,032 |  |
| `put` | 1,286 | 1,282-1,317 |  |
| HTTP, 200 puts of small rows, one at a time | 1,405 | 922-1,568 | 142 |
| HTTP, 200 gets of small rows, one at a time | 727 | 603-872 | 275 |
| HTTP, 200 puts of 100 KB rows, one at a time | 1,354 | 1,174-1,965 | 148 |
| HTTP, 200 gets of 100 KB rows, one at a time | 673 | 642-767 | 297 |
| HTTP, array of 10 rows | 9 | 9-13 |  |
| HTTP, first chunk of a load, 10 rows, csv | 240 | 186-251 |  |
| HTTP, first chunk of a load, 10 rows, jsonl | 182 | 171-190 |  |
| HTTP, array of 50,000 rows | 370 | 239-506 | 134,953 |
| HTTP, first chunk of a load, 50,000 rows, csv | 357 | 299-486 | 140,212 |
| HTTP, first chunk of a load, 50,000 rows, jsonl | 428 | 403-438 | 116,832 |
| `load`, 10 rows, csv | 1,676 | 1,497-1,870 |  |
| `export`, 10 rows, csv | 1,158 | 973-1,251 |  |
| `verify`, 10 rows | 989 | 967-1,141 |  |
| `load`, 400 rows of 100 KB, csv | 2,113 | 2,084-2,211 | 189 |
| `export`, 400 rows of 100 KB, csv | 2,359 | 1,822-3,023 | 170 |
| `verify`, 400 rows of 100 KB | 1,145 | 1,134-1,175 | 349 |
| `load`, 500,000 rows, csv | 2,519 | 2,459-2,796 | 198,486 |
| `load`, 500,000 rows, jsonl | 2,811 | 2,658-3,097 | 177,883 |
| `export`, 500,000 rows, csv | 2,475 | 2,121-2,545 | 201,990 |
| `export`, 500,000 rows, jsonl | 2,315 | 1,983-2,355 | 215,946 |
| `verify`, 500,000 rows | 3,452 | 3,398-3,484 | 144,865 |
| HTTP, table in pages of 10,000 | 1,628 | 1,481-1,640 | 307,129 |
| HTTP, one key in pages of 100 | 1,219 | 894-1,242 | 41,028 |
| HTTP, the same in reverse | 820 | 747-826 | 60,978 |
| server start until ready, with all these rows | 3,304 | 3,248-3,450 |  |

## Inputs that nothing was tuned to

`benchmarks/interfaces` now covers the Java client and CQL, with 200 columns, rows of 900 KB, keys of 900 bytes, one large key, and `IN` with 5,000 values. Further loads ran once each, with 200,000 rows unless stated.
All this ran on five cores at a load average of 80 to 130, so only factors of two mean anything.

| `load` | s | CPU s |
| --- | --- | --- |
| one plain file; the same from a pipe | 2.9; 2.8 | 4.4; 4.8 |
| one key in descending order; one row, 200,000 times | 2.7; 2.2 | 4.3; 4.0 |
| quoted fields with line breaks; 40% rejected rows | 2.5; 2.9 | 4.2; 6.7 |
| UUIDs, blobs and a custom time format | 3.7 | 9.4 |
| 10,000 rows of 200 columns | 2.8 | 5.4 |
| **2,000 files of 100 rows** | **6.1** | **10.0** |

- **Many small files are the worst gap, and it mostly remains.** A chunk never spans files, and 32 are in flight, each for two commits. That gave about 600 chunks a second.
  Smaller buffers for each file took the CPU from 9.2, 9.7 and 11.2 s to 9.0, 9.4 and 9.8, in alternating runs. Chunks that span files would remove the gap, but a load that was begun by an earlier release could not be resumed.
  That needs the rule's version in the load's record.
- A load of two rows takes 1.9 s against 0.8 for `put`. The difference is the role store's two commits and the wait for the Standby, which the load promises.
- `putAll` of 40 rows of 900 KB first looked slow, at 2.3 s. That was the machine: repeats took 0.7 to 2.5 s, and the profile has only copies and the check of UTF-8.
