# A restored source sent a dropped table's rows

**Found by** an independent tester (a model) of the connectors.

**How it showed.** After a backup of the source, a linked table was created again on both sides. The source was then restored, with
its role store. The link ran, and sent the dropped table's rows into the target's new table.

**Cause.** The restored binding named the old target table, so the new one counted as never linked. The cursors that would have
shown the restore belong to a producer whose id contains the lost source table's id.

**Fix.** Before the first binding of a target table is stored, the source lists the inbound producers that have written to it
(`FirstBindingCheck`). One from a later table of this source shows a restore, and the table stalls as after any other.

A producer id is a hash, and other sources may write to the same table, so the source tries its own table ids and the next 256.
A restore that undoes more than 256 table creations before the one in question is not detected. A readable id would have restarted every existing link.

**Cost.** A table's first rows wait for one read of every target partition.

**Test.** `RecreatedSourceScenarioTest#restoredSourceDoesNotSendATableThatItHadDropped`.
