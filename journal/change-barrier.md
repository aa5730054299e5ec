# When a change of a table, a link or a load returns

## Problem

In 4a102f6 a change returned once the role store had it. An Active that was cut off kept its lease and its old catalog: after a table
was dropped and created again through the Standby, it acknowledged 134 writes that nobody could read.

## Options

| option | why not |
| --- | --- |
| Compare the client's catalog version | A client behind the same cut has the old version too. |
| Ask the role store for each write | It adds a round trip between sites, and writes would stop without the role store. |
| Always wait for one lease duration | Every opening and end of a load would take 5 s. |
| **Let the lease prove the definitions, and wait until each server has confirmed them or has no lease** | Chosen. Only a server that has just become unreachable delays a change. |

## Evidence and cost

With `skip-change-barrier.patch`, 51 of 100 seeds of the accident `CATALOG` fail, across all six table and load changes and the pause of a link.
`CatalogProcessTest` then reads a dropped row.

A single cluster now needs leases too. That exposed a leader whose heartbeats were blocked while Raft still flowed: it lost its lease, knew no
server that accepts a leadership, and refused writes until the cut ended. It now passes its partitions to any caught-up voter.
