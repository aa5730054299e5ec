# A server with a hung disk held every snapshot slot

**Found by** an independent tester (a model) of replication inside a cluster.

**How it showed.** `node drain` of a server whose fsync hung had moved none of 12 replicas after 180 s. It ended 19 s after a SIGKILL of that server.

**Cause.** A server sends two snapshots at a time. The hung server answered heartbeats, so it was offered both, and took no page.
When a session timed out, the same call opened the next one for the same receiver.

**Fix.** A session without progress for 10 s counts only against its own receiver's two slots. It stays open, so a transfer that resumes loses nothing.

**Rejected.** Closing the session, and queueing it last: each of the hung server's partitions would take a slot for 10 s in turn.

**Cost.** When a stalled receiver resumes, more than two snapshots briefly share `snapshotBytesPerSecond`.

**Test.** `MembershipScenarioTest#serverThatTakesNoSnapshotPageIsDrained`.
