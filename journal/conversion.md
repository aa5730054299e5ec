# The conversion from RocksDB

## Problem

A server [converts](../docs/formats/rows.md#format-version-2) the store of an earlier release before it starts to listen. Its rate was unknown, and its tests had lost power only at random operations, and never in RocksDB's own files.

## Options

| option | result |
| --- | --- |
| convert in the background, and read both stores meanwhile | Not built. Reads, removals, range deletes and copies would each need a second path, for one start. That upgrade stops all servers anyway, and no such store above 18 GB has run. |
| block the start, with the two to four compaction threads | 57 MB/s with two threads on three cores: 43 million rows in 6.0 GB took 105 s. |
| the same on all cores, without RocksDB's block cache | Chosen. 103 MB/s on the same data and cores. The two changes were not measured separately. |

Each is one run on a busy machine. A column family has an eighth of a server's segments, and a thread copies one segment, so more than about nine cores do not help a single table.

## Power loss

`LegacyMigrationTest` now loses power at each operation on the new files, each time on a new copy of the old store. RocksDB's changes since the previous operation survive whole,
or without their deletions, or as torn appends without renames. It found nothing. RocksDB's writes are not intercepted, so the test assumes that it syncs what it says it does.

A real server of 39e52b9 was killed, and its conversion was killed twice more, each time within a later family. All 10,500 look-ups afterwards were right.

## A wrong guess

To repeat a measurement, I put the old row files back beside a log that had moved on, and every replica reported `DAMAGED_REPLICA`. That is the correct answer to rows that are older than the log's start.
The run with kills above had its own log.
