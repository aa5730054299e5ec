# The first write after an idle hour was not retried

**Found by:** an independent tester (a model) of the core.

**Symptom:** It failed at once with `OUTCOME_UNKNOWN` if its first attempt met a dead server or a failover.

**Cause:** The client replaced its producer id only when a server refused it. By then an attempt under the expired id was unanswered.

**Fix:** A client takes a new id before a write to a partition that it has not used for half an hour. It costs a read of the clock per
window. A cursor that a server releases earlier, for lack of memory, can still give that truthful error.

**Test:** `ProducerPipelineTest.firstWriteAfterAnIdleHourSurvivesALostResponse`.
