# A replay misordered the writes that followed a lost time repair

**Found by** a developer (a model), by reading. The simulator then showed it.

**How it showed.** A failover lost a `repair-time` and the client writes after it. The replay restored a key's write from before the repair
instead of the later one, and called a lost write `superseded` by a row that was older.

**Cause.** The export has no record of the repair, and the replay ordered the mutations by versions that the repair had lowered.

**Fix.** A client write outranks every earlier lost mutation of its key. If its version is not above the cut's, which only a lost repair explains,
it is `undecided` against any stored row that may precede the cut.

**The second fix.** Rows of loads and links, and an incomplete export, show no such sign, and were still ordered by version. Each exported
row of such a tail now has the repair's version, and whether the repair is known to precede it. A row after the repair outranks the lost rows
that the repair had lowered. It is `undecided` against a higher stored version that may precede the cut. The opposite case had been missed:
a lost row from before the repair replaced what a load wrote after the failover. That row is `undecided` too.

**Cost.** Such rows are named, not restored. Exported rows of such a tail have 9 more bytes.

**Test.** `ReplayScenarioTest#writesAfterALostTimeRepairAreRestoredOrNamed`, `#rowsOfALoadAfterALostTimeRepair*` and `#rowFromBeforeALostTimeRepair*`.
