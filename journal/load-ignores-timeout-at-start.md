# A load that started during an outage ignored `--timeout`

**Found by.** An independent tester (a model) that checked a record of requests under random faults.

**Symptom.** With `--timeout 15m` and no server holding a lease, the load exited with 1 after 31 s.

**Cause.** The request for the catalog had the 30 s of every command, and the first connection 10 s.

**Fix.** The request has the load's timeout, and the loader says every 5 s what it waits for. The first connection has it too if the option is given.
Without it, a wrong address is still reported after 10 s.

**Cost.** None.

**Test.** `LoadTimeoutTest` covers the first connection and the progress line. The request for the catalog uses the same value, and was checked on
real processes only.
