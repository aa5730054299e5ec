# A server with a wrong provisional time failed a load

**Found by:** the simulator, in a seed with clock faults.

**How it showed:** A load ended with `INVALID_REQUEST`: its version was "more than 10 minutes ahead".

**Cause:** A server had restarted while the other site was cut off and the role store's clock was two days behind. It judged the version by
that provisional time.

**Fix:** Without a confirmed time, that refusal is retryable.

**Cost:** A version that really is in the future is then retried until the deadline.

**Test:** `ClockStartScenarioTest.versionAheadOfAnUnconfirmedTime*`.
