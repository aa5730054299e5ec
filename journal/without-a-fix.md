# Four bugs without a fix

**Found by** auditors (models) of the lease, the clocks and the last resorts. In each case, a run with the fault is the same, to every process that must decide, as a run
without it in which the opposite decision is required.

| fault | the run without it | what the product does |
| --- | --- | --- |
| `--powered-off` is untrue. | The servers are off. They are silent in both runs, and the option exists to continue without hearing them. | It waits for them unless the option is given. |
| A hypervisor freezes the old Active, and hides that from both clocks. | The Active was cut off a moment ago, and its lease is valid. Only a round trip to another site before each answer tells the two apart, which is synchronous replication's cost. | A freeze that either clock shows ends the lease. The report covers the writes. |
| All sites' clocks are wrong alike. | That time has really come, after a suspension or a downtime, and rows must expire. | One wrong site is outvoted. `repair-time` mends the versions afterwards. |
| The old cluster's disks are gone. | The Active wrote nothing after its last message. The survivors have the same bytes in both runs. | The cut decides every receipt, so applications can still find their lost writes. |

A restore of several disks that leaves no trace is [a fifth such case](restored-majority.md#what-remains), but a report after every crash would cover it.
