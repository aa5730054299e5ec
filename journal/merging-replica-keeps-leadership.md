# A replica that was elected during a merge stopped its partition

**Found by:** a reviewer (a model), by reading. A scenario confirmed it.

**How it showed:** A server had returned, and was merging an incremental snapshot when the leader died. It won the takeover, and no write
was saved until its merge had ended, although the third replica was ready.

**Cause:** A merging replica has the whole log, so it can be elected. It applies nothing, but the pages of the merge count as progress, so
the transfer after a stall never began.

**Fix:** A leader that has merged for 1 s passes the leadership to a server that accepts it. The second lets a Standby's replicas, which
merge together, refuse first.

**Rejected:** Keeping it from being elected: its log may be the only one that can win.

**Cost:** None.

**Test:** `MaintenanceScenarioTest#replicaThatIsElectedDuringAMerge*`.
