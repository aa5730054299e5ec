# Repairing a time that is in the future

## Problem

In 4a102f6, a leader with a fast clock moved three things for good, in both clusters: the stream time, the version clock and
the horizons. Every later write got a version from the future too. The agreed clock prevents new damage, but a pair that has
it needs a way back. Lowering the three numbers is easy. The rows are the problem: the row store keeps the highest version
and never reads before a write, so after the clock is lowered, a new write would lose against the stored row.

## Options

| option | why not |
| --- | --- |
| Lower only the stream time | Expiry and staleness are right again, but loads and links lose against older rows until real time catches up. |
| Keep the stored versions, and map time to versions with an offset per repair | It rewrites no row, but every user of a version (expiry, horizons, links, replay, loads) would carry the map for ever. |
| Stop writes, and rewrite the rows | A partition has 29 GB at full size. |
| Rewrite first, and lower the clock last | Writes keep adding rows from the future, so it never ends. |
| **Lower first; until the rewrite ends, a write replaces the row unconditionally** | Chosen. It costs nothing once it has ended. |

## Why it keeps the promises

- All steps are stream records that pass the role check, so they obey the fence, and both clusters apply them at one position.
- An unconditional write is right only for a write that is the newest by definition. Loads and links therefore wait.
- The leader rewrites a row from a read. `ExclusiveRead` waits until earlier writes are applied, and leaves out keys that were
  written after it began, so a rewrite never undoes a write.
- A rewind replaces only the keys of lost rows, and would miss the keys of lost rewrites. A tail with a repair record takes a snapshot.
- A horizon is lowered to the repair's time and no further, because tombstones below the old one may be gone.

The repair is not automatic. A pair whose clocks all start in the past looks the same as a damaged one, and a repair would
then flatten every version.

## What I missed at first

- Each replica reclaims at its own pace. Under one time that is invisible, but lowering the time shows the rows that one
  replica has kept and another has not. The command therefore ends with a comparison of the tables with a time to live, and
  gives all replicas the newest copy of each differing key. That also saves every row that any of six replicas still has.
- A server went on reclaiming under the saved, wrong time until its next save, and would have destroyed rows written after the
  repair. `Reclaimer` now reclaims nothing from a state whose time is in the future, which also stops the damage at the upgrade.
- A leader that was Active, receives the repair as the Standby, and is Active again in the same term still had the old time in its
  `StreamTail`. The tail resets on any repair record, appended or received.
- A client without a cursor is refused by the creation time in its id. The repair made those times current again, so the retry of a
  client whose cursor had expired or been released under the wrong time was applied twice. Keeping the old cutoff would need ids from
  the future, whose cursors could not be released for as long as the error was. Ids now carry the number of repairs (`ClientGeneration`).
  Until real time reaches the old cutoff, a new client pays one more round trip for its first write to each partition.

Rows that every replica had reclaimed are gone. The order between rows written under the wrong time and late rows of a link is
gone too: all of the former count as written at the repair.
