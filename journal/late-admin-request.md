# A stalled attempt of a command undid a later command

**Found by** an independent tester (a model) that tried suspected bugs on real processes.

**How it showed.** A proxy stalled the connection that carried `failover --automatic on`. The command sent it again elsewhere and returned, and so did
`--automatic off`. The first attempt then arrived, and a failover ran. `inbound resume` undid `inbound pause` in the same way.

**Cause.** Administrative requests counted as idempotent. They are, but only while nothing happens between two attempts.

**Fix.** The client sends each change with a random id, and with the version of the role store's `admin-changes` log that it has just read. The server
commits an entry of that log with the change. An id in the log gets a success without a second effect. An attempt whose table, link, server or setting has
a later entry changes nothing and gets the new version, with which only a caller that still waits can continue. Refusals have entries too.

| request | guard |
| --- | --- |
| tables, links, servers, the failover policy | the log |
| a confirmed `recover` of partitions | the log's version; a late attempt could give up data in a later outage |
| a confirmed `accept-time` | the clock's acceptance count, because the command must work without the role store |
| role changes, `recover --promote`, `recover fork` | as before, the history document or the expected epoch. A `CONFLICT` of a role change or a fork after an unanswered attempt is now `OUTCOME_UNKNOWN`. |
| loads | as before: a record only advances, and its id is never reused |

**Rejected.** An expected version alone cannot tell the caller's own lost response from another caller's change. An id alone lets an attempt of a call that
timed out undo the command that the operator sent next. An entry for each `createTable` of an existing table would serialize applications that all call it at start-up.

**Cost.** One more round trip to a server for each change, and a new document of up to 9 KB. A call with an unanswered attempt that 128 other
changes overtake ends with `OUTCOME_UNKNOWN`.

**Test.** `LateRequestScenarioTest`.
