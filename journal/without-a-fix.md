# Bugs without a fix

**Found by** auditors (models) of the lease, the clocks and the last resorts. In each case, a run with the fault is the same, to every process that must decide, as a run
without it in which the opposite decision is required.

| fault | the run without it | what the product does |
| --- | --- | --- |
| `--powered-off` is untrue. | The servers are off. They are silent in both runs, and the option exists to continue without hearing them. | It waits for them unless the option is given. |
| A hypervisor freezes the old Active, and hides that from both clocks. | The Active was cut off a moment ago, and its lease is valid. Only a round trip to another site before each answer tells the two apart, which is synchronous replication's cost. | A freeze that either clock shows ends the lease. The report covers the writes. |
| All sites' clocks are wrong alike. | That time has really come, after a suspension or a downtime, and rows must expire. | One wrong site is outvoted. `repair-time` mends the versions afterwards. |
| The old cluster's disks are gone. | The Active wrote nothing after its last message. The survivors have the same bytes in both runs. | The cut decides every receipt, so applications can still find their lost writes. |

## Two restores that leave no trace

Both need [old copies of most of a partition's disks](restored-majority.md#what-remains), and are expected failures of `RestoredMajorityScenarioTest`.

| fault | the run without it | what the product does |
| --- | --- | --- |
| The copies lack writes that never reached the Standby, the role store or a server that still runs (`writesOfWhichNoTrace*`). | The power failed at the time of the copy, and returned at the time of the restore. Every disk, record and clock is the same, and nothing was lost. | It waits for the Standby, and reports whatever that has seen. |
| The disks and the role store are restored from one backup of a stopped cluster, and the Standby is unreachable (`activeOnCopiesOf*`). | The cluster has stayed stopped since the backup. Only the Standby's disks differ, and it is silent in both runs. | It continues in a new epoch, so no receipt repeats, and stops the partition when the streams meet. |

A rule can only treat both runs of a row alike. For the first, that is a loss report after every power loss, which was tried: it calls every loss listener for no loss. For the
second, it is that every clean restart waits for the other site or for `--accept-data-loss`, also beside an Offline cluster. So these two can be traded for a false report
and for the Active's independence of the Standby, but not fixed.
