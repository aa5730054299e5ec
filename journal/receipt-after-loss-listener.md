# A put returned a lost receipt after the loss listener had run

**Found by:** an independent tester (a model) who tried suspected bugs on real processes.

**Symptom:** The manual's listener found nothing. The old Active's delayed response then completed the put, and the row stayed lost.

**Cause:** `ProducerPipeline` accepted the response to any earlier attempt.

**Fix:** That of [the reversed writes](failover-reverses-write-order.md).

**Test:** `FailoverReceiptTest.lateAcknowledgementOfALostWriteIsNoReceipt`.
