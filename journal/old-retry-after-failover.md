# Retries that were 33 to 36 writes old got 200 around a failover (no bug found)

**Found by:** an independent tester (a model) of the clients, who expected 409 beyond a producer's last 32 writes. There was no script.

**Explanation:** A failover that loses a producer's last writes also loses their reservations, so its window of 32 ends earlier. The simulator shows
the same answers: the retry gets 409 before such a failover, and 200 after it. That 200 has the original receipt, and writes nothing. The tester's own
run was not repeated.

**Test:** `ReusedSequenceScenarioTest#oldRetryGetsItsOriginalReceiptIfAFailoverHasLostLaterWrites`.
