# Serving Cassandra's drivers

The problem: only Java applications went through a switchover unnoticed. [The page](../docs/cassandra.md) has the behavior. The statements have their own entry.
A CQL port is one thread with a `ClientCore`, so sequences, routing and retries are the client's. Its router is created at the first connection, and
a server without `cqlAddress` has no such thread.

## Stopping a server without an error

Version 4 has no graceful close. These findings are from the drivers' sources, and each is exercised by `DriverSwitchoverTest`.

| driver | after `REMOVED_NODE` | a request on a closed connection | so it gets |
| --- | --- | --- | --- |
| Java 4.19 | closes after the last response | fails, unless marked idempotent | the removal |
| Node.js 4.10 | the same, but never removes the host of its control connection | fails | the removal, and another data center in `system.local` |
| Python 3.29 | closes at once | is repeated elsewhere, so a conditional write runs twice | `IS_BOOTSTRAPPING`, and the removal only afterwards |
| gocql 1.3.2 | closes at once | fails; there is no retry policy | an alias: its policy drops hosts by IP address, and its pools by host id |

The long form has eight processes with four writers each, ten switchovers with pauses of 106 to 152 ms, six restarts and a stop of the Standby, on four cores.

| design | failed writes, in one run each |
| --- | --- |
| new servers are announced, and the stopping one closes each connection once it is idle | 9, among Go, Node.js and Python |
| the table above | 0 of 85,237 |

A short run at a load average of 112 on 32 cores failed: one write of gocql exceeded its 600 ms, in a switchover whose held writes were answered after 420 ms.
`.ci/run` therefore starts this test after the other process tests, and the page tells users of that release to raise the timeout.

**A bug that the short form found later:** while a whole cluster stopped, a conditional write of Python failed against its own row. Its control connection had closed first and moved to the other cluster. That list lacked the stopping servers, so the driver dropped them and repeated their requests.
Control connections now close 2.5 s after the others, and the other cluster lists the servers that a moving driver may still use.
With four Python processes and 0.5 s between the stops, 5 writes failed before that change and none after it.

The first design also showed that a busy connection is never idle, so a server now refuses every driver's new requests before it closes.
The alias depends on gocql's internals. A release without them falls back on that refusal, which is an error but a definite one.

| decision | alternative | reason |
| --- | --- | --- |
| A stopping server tells all others (`CqlNotice`) | watch `GatewayStatus` | A driver's control connection is often elsewhere. That status also means "no majority", which must not move drivers. |
| A crashed server stays in the list | remove what this server cannot reach | An isolated server would leave its drivers with only itself. |
| Only the contacted cluster is shown | both, as one or as two data centers | As one, half of the requests cross the regions twice. gocql uses both even as two. The price is a new session after a forced failover. |
| Local servers have their own loopback addresses | distinct ports | Node.js reads no port from `system.peers`, and gocql treats hosts with one address as equal. |
| A server that has returned is removed and added | `DOWN` and `UP` | gocql sleeps 10 s after `UP` for a release x.0, and Python acts on `NEW_NODE` only within 10 s. Both events are sent. |
| The timeout follows `DRIVER_NAME` | 1.6 s for all | Python and Node.js can then wait through a slow switchover. |
| The timeout includes a pause of the CQL thread | the driver's timestamp | That would trust the application's clock. |
| An expired request closes its connection | only backdate the requests of the 200 ms after a pause | An audit overwrote 1,491 of 8,000 acknowledged rows that way: the backlog took longer to read, and a second pause hid the first. |
| A write has a deadline in the agreed time, which the leader checks | the relative timeout of other writes | That omits the network and a paused receiver. An audit saw timed-out writes overwrite later ones after a cut link and after a leader's pause. Wall clocks would let one wrong clock refuse all writes. |
| A table in a keyspace is named `KEYSPACE.TABLE` | a field of `Table` | Every other interface, links and backups work unchanged. |
| `DROP KEYSPACE` drops table by table | one change | Each drop keeps its guard against late attempts, and its `undrop`. |

## Speed

[The comparison](../docs/performance.md#other-databases) has the final rates. These are single runs on 16 cores with TLS, in thousands per second.

| connections per server | requests in flight | writes | writes, merged per iteration of the loop | look-ups |
| --- | --- | --- | --- | --- |
| 1 | 2,048 writes, 512 look-ups | 229 | 201 | 80 |
| 2 | the same | 226 | 241 | 80 |
| 2 | 8,192 writes, 2,048 look-ups | 332 | 351 | 123 |

- **A wrong guess:** that deferring `PartitionWriter.flushQueue` to the end of an iteration would make writes much cheaper. A full window already merges them. It was dropped.
- At 512 look-ups nothing is saturated: the CQL thread is busy for 55 to 65% of the time, the owner thread for 30%, and the driver's three threads for 65%. The requests move as a
  convoy through these stages, so the rate is 512 divided by the sum of their times.
- At 2,048 the CQL thread is busy for 89%. Of its Java samples, 44% were converting rows, 21% encoding the response, and 10% decoding and binding the request.
  A heap buffer for the responses lowered the 21% to 16%.
- **One buffer for a result's cells** replaced an object for each cell, which the library's codec needs. With `CONNECTION_COUNT=2`, TLS and 2,048 in flight, three alternating runs
  gave 123,400 to 128,100 look-ups/s before (`bdda99a7`) and 137,500 to 141,400 after (`6a3484fc`), at 51-55 and 47-51 µs. One connection had reached 113,000 to 118,000, on another machine.

## Next steps

- A write that waits between the driver and its server, or whose server crashes, can still follow the next one. Only the driver's own timestamp could order those.
- One thread serves about 40,000 look-ups or 115,000 writes a second. A server with many cores needs several, each with its own `Backend`.
- Nothing was measured at full size. Above five servers, a port sends through a gateway until it is busy, which was tried only with six.
- A contact point stays in its drivers' lists, so few contact points get more load than the others.
- Drivers that have moved to the other cluster do not return by themselves.
- `init` and `node add` record `cqlAddress` apart from the server's own file, and nothing reports a difference.
