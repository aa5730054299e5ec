# The first strong reads after an outage returned expired rows

**Found by:** an independent tester (a model) who followed up suspected bugs.

**How it showed:** Reads that waited through an outage of 25 s returned a row whose time to live of 5 s had ended.

**Cause:** A read took the time from the stream's last record, and a new leader answers before its first heartbeat record.

**Fix:** A strong read uses the agreed time, less the permitted skew, if that is later.

**Cost:** None.

**Test:** `ExpiryScenarioTest.readsThatWait*`.

**Rejected:** Waiting for a heartbeat record, which a leader with a full disk cannot append.
