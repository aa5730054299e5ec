# After a restart, versions ran ahead of correct clocks

**Found by** an independent tester (a model) that checked recorded histories.

**How it showed.** After the Active's servers restarted, receipts had versions up to 97 ms ahead, so a direct write beat a later inbound row.

**Cause.** A starting server reads other clocks with a large error. It took the middle of such a reading, although its own clock was within the error.

**Fix.** A server prefers its own clock wherever the reading allows it, up to the tolerance of 500 ms: when it adopts a peer's time, and for its cluster's median.

**Cost.** A clock that is wrong by less than a reading's error is corrected only by a better reading.

**Test.** `TimeRulesTest.startingServerKeepsItsOwnClockWithinTheErrorOfAPeersTime`.
