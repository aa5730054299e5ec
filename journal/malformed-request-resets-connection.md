# An invalid schema reset connections until its deadline

**Found by.** An independent tester (a model), as a lead.

**Symptom.** `createTable` with a null `sortKey` or a negative time to live closed one connection after another, with the other requests on them, and
ended in a timeout.

**Cause.** The decoder refused the field, and every error of decoding closed the connection. The client takes that for a failed server, and retries.

**Fix.** A client's envelope with a valid checksum and a malformed body is answered with a `Failure` under its request id. The connection stays open.

**Cost.** None.

**Test.** `ClientMemoryTest.malformedRequestFailsAloneAndKeepsItsConnection`.
