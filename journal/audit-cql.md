# Audit of the CQL interface

An independent auditor (a model) that wrote none of the code checked [drivers](../docs/cassandra.md), [CQL statements](../docs/cql-statements.md) and the
[guarantees](../docs/guarantees.md) on real processes, with its own recorder and checker. It found one broken promise, with two causes. One is fixed, and **one is open**.

## Method

`baton local up --tls --rtt 40ms` ran on five cores. Four processes of the unmodified Python driver had 12 threads each, two processes for each cluster.
Two had the default timeout, and two had 1 s with `baton-timeout` at 900 ms. The driver's retries were off, so each recorded operation is one attempt.

| promise | workload | check |
| --- | --- | --- |
| No acknowledged write is lost; reads are linearizable | `INSERT` and `UPDATE` of unique values; four writers of different columns of one row | Gibbons and Korach's zones for each value, with a final scan |
| `UNAVAILABLE`, `OVERLOADED` and a failed `IF` mean not applied | all writes | no read shows them |
| An abandoned write overwrites no later one | after a failure, one more write of the key, and then none | the final value |
| A claim has one winner, who is told so | `IF NOT EXISTS` by all processes | every answer names the final owner |
| Counters equal their increments | a batch with a compare-and-set and a row for that increment | the rows are 1 to n, and match the answers |
| Batches are atomic | four rows with one value | every read has one value, and is linearizable |
| Range deletes | a batch, a range delete and an update, with a descending key | the final rows |
| Pages have each unchanged row once | queries and whole-table scans, beside writes between those rows | count and duplicates; a query's order |

## Histories

| commit | servers per cluster | faults | operations | result |
| --- | --- | --- | --- | --- |
| `7dc9cbac` | 4 | 3 switchovers, 5 pauses of 1 to 3 servers, 2 kills, 1 SIGTERM, 1 empty disk | 92,256 | no violation |
| `7dc9cbac` | 6 | 4 switchovers, 4 pauses, 3 kills, 1 SIGTERM, 1 empty disk | 72,608 | **one overwrite** |
| `7dc9cbac` | 6 | a cut link, the kill of the Active, a forced failover, a rejoin | 66,919 | **one overwrite** |
| `aa357774` | 4 | as in the first | 107,015 | no violation |

`baton verify` found no difference after the first and the last. In the failover, 24,707 acknowledged writes, claims and increments were compared with the loss report:
136 were lost and reported, no reported one had survived, and one was the overwrite. Every client wrote again after the rejoin.

## Finds

Each directed case writes `v=1` until it fails, then `v=2` through another server until that is acknowledged, ends the fault, and reads.

| fault | keys that end with `v=1` | state |
| --- | --- | --- |
| The driver's server is paused for over 10 s, runs for 10 ms, and is paused for 0.4 s | 1,554 of 2,000 | fixed in `6b9445b2`: 0 of 2,000 |
| One such pause, with 24 MB of requests | 1,491 of 8,000 | fixed in `6b9445b2`: 0 of 8,000 |
| The link is cut; `v=1` goes through the Standby and gets `WRITE_TIMEOUT`; `v=2` goes through the Active; the link heals | 200 of 200 | **open**, in [known issues](../docs/known-issues.md) |

The first two came from `ArrivalClock`, which forgot a pause at the next one, or 200 ms after it, while the sockets still had requests.
The third needs a deadline that the leader checks, or the driver's timestamps, by which Cassandra orders such writes.

The two overwrites in the histories needed no cut link. One write got `WRITE_TIMEOUT` during a pause of 1.5 s of a server of the Active. The other timed out in the driver, on a server
that had just restarted. Both came from the clients with the 1 s timeout, before the fix, and neither was traced. Thirteen directed cases that paused other servers than the driver's did not reproduce them.

## Statements of tutorials

About 70 statements, as from common tutorials, were read against the pages. None was silently given another meaning, and each unsupported feature was refused by name.
The two pages do not say that a quoted column name with a space is refused, or two that differ only in case. Both errors are clear.

## Not covered

- The Java, Node.js and Go drivers, and the Python driver's own retries.
- Separate machines, power losses, overload (no request got `OVERLOADED`), permissions and malformed frames.
- A comparison with Cassandra itself; unlogged batches over several keys; schema changes and expiry under faults.
- Resumed copies of large files: the emptied disks had less than 100,000 rows.
- In the failover, lost partial updates, plain batches and range deletes were not matched with the report, linearizability was not checked, and nothing was replayed.

## The deadline, by a second reader

A reader (a model) found that held, queued, atomic, relayed, hedged and retried writes all keep the deadline of `d0a20a29`, and no false "not applied". It ran nothing. The order depends on the servers' agreed times,
which [the manual](../docs/cassandra.md) now says. No simulator scenario covers the deadline, and the histories above have not been repeated with it.
