# `status` did not show the loss of a partition whose stream was old or empty

**Found by:** A developer (a model) of `salvage`, by reading.

**How it showed:** After `recover --allow-empty`, `status` had no `POSSIBLE_LOSS`.

**Cause:** The problem lasts for an hour, which was counted from the time of the stream's last record. That of an empty stream is 1970, and
that of a restored one is the backup's.

**Fix:** A report stores `createdAtMillis`, and the hour counts from there.

**Cost:** One more optional field in the stored report. A report from before the upgrade is no problem in `status`.

**Test:** `LossReportScenarioTest#recoveryWithoutACopyIsAPossibleLoss`.
