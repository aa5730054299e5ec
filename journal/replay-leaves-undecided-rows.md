# A replay left rows undecided whose order could be known

**Found by** the developers (models), who [documented it as a limit](replay-order.md).

**How it showed.** If another load with the same `--as-of` had written to the table, or the lost row came from the row store, a lost row
that met a stored row of its version was `undecided`. The replay left it, and exited with 1.

**Cause.** A position above the cut proved nothing, because an incremental snapshot gives its rows the snapshot's position.

**Fix.** A replica records the highest position that a snapshot may have given to a row. Above it, positions are exact.

| stored row of the same version | state |
| --- | --- |
| has the value of an earlier lost mutation of the key, in any export | `missing`: a load has sent it again |
| any other with an exact position above the cut, if the export is complete | `superseded`: the other load wrote it later |

A row from the row store is [attributed to its load](resumed-load-undoes-replay.md), whose cursor then decides.

**Left open.** A row stays undecided if two loads share its version and a snapshot has copied the stored row or the export is incomplete,
or if the cursors have expired after 30 days. The order is then recorded nowhere: it would need a producer and a sequence in every stored row.

**Rejected.** The start of the log also bounds the exact positions, and needs no stored field. It moves on after a rejoin, so a row
that was superseded would become undecided again.

**Cost.** A replica's checkpoint has version 3, with 8 more bytes. All positions of an earlier checkpoint count as inexact.

**Tests.** `LoadLossScenarioTest#replayKeepsRowsThatAnotherLoadOfTheirVersionHasWrittenSince` and
`#replayReplacesAResentChunkAlthoughAnotherLoadHasItsVersion`. `#replayNamesRowsThatAnotherLoadOfTheirVersionMayHaveReplaced` now copies the rows first.
