# Bursts of catalog changes, their history, and undrop

## Problem

With 70 ms between the sites, half of 60 concurrent table creations failed. On two cores, 120 of them beside 400 tables stalled row writes for 7 s.
Each request was a compare-and-set of its own on the same two documents. One won each round trip, and every loser decoded and encoded the whole catalog again,
up to eight times, on the owner thread.

## Options

| option | result |
| --- | --- |
| More attempts, with jitter | Not built. It stays at one change per round trip, and multiplies the work on the owner thread. |
| Forward all changes to one server | Not built. It needs a second retry protocol, and one more server that must be reachable. |
| Each server commits its waiting changes in one transaction | Chosen. A burst takes about one round for each server that it reaches. |

Measured once, with six servers and the role store on two cores of a saturated machine, without delay between the sites: all 120 creations took 4.5 s,
and the longest row write 1.0 s. The 7 s are from the report of the bug, and were not measured again.
In the simulator, with 70 ms, 60 creations, 60 new columns of one table and 60 drops each end within 10 s through six servers.
Extrapolated, a burst through 80 servers takes over 10 s, which is the deadline of a request over HTTP. Forwarding would fix that.

My first version still timed out on 60 new columns of one table. Each commit invalidated the other servers' attempts, as a guard against late ones.
A late attempt to add a column undoes nothing, so it now skips that check.

## History

The latest actions are one document, which the change's own transaction appends to. A document for each action would need a pruner and a read for each entry.
Last resorts append theirs afterwards, because they must not wait for the role store.

## Undrop

I first meant to hide the table as a drop does, and only delay the removal of its rows. But snapshots, rewinds and exports skip dropped tables, so an undrop
after a rejoin would have returned other rows in each cluster. A dropped table therefore stays an ordinary one for every replica, and only reads and writes are refused.
