# `putAll` returned lost receipts after the loss listener had run

**Found by:** an independent tester (a model) of the clients.

**Symptom:** A `putAll` that spanned a failover reported 100,000 successes, of which about 10,000 were lost. The listener had run before the
application had those receipts.

**Cause:** The call held the old Active's receipts until its last row ended.

**Fix:** Before it returns, the call checks each receipt from before the latest loss epoch against the reports. A row that is or may be
lost, or whose report does not come by the deadline, gets `OUTCOME_UNKNOWN`. It costs such a call a fetch of the reports.

**Test:** `FailoverReceiptTest.putAllThatSpansAFailoverReturnsNoLostReceipt`.

**Rejected:** Delaying the listener: it would still race with the thread that a blocking call wakes. Sending the rows again: they could
overwrite later writes of the caller to the same keys.
