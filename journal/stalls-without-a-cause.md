# Reported stalls and verdicts without a fix

**Found by** auditors (models) of this journal, and by testers (models), each once or by reading. None has a test.

| report | what was tried | result |
| --- | --- | --- |
| A write waited 9.8 s in a failover, against a limit of 8 s. | The same fault twice, with TLS and 30,000 client writes/s. | The limit counts from the role change. The 9.8 s counted from the outage, and 5.1 s of them preceded the role change. Here, the longest writes waited 6.8 and 7.5 s, and ended 4.5 and 1.3 s after the role change. |
| A rejoin's snapshot stalled in seed 14001087. | That seed, whose schedule has changed since, and 100 others with all accidents. | No stall. |
| Snapshots and saves formed a loop after a failover at 40 + 40; waits of 5 to 25 s without a cause. | [Saturated pairs of 8 + 8](saturation.md), without a failover. | Not shown, and not excluded. |
| Elections of the role store through TCP proxies took 5 to 60 s. | Nothing new. `MemberFaultTest` elects through proxies. | Two causes have been fixed since: [a blocked leader](role-store-leader-blocks-followers.md) and [slow disks](store-slow-disk-election.md). |
| `status` can say `ready` while writes fail. | [An overloaded pair](saturation.md). | It did. Overload is no verdict, and was not made one: the verdict would flap with the load. |
| With a site cut off, `node list` and `safe-to-stop` vary between calls. | Reading. | Each shows the view of the server that answers. One that cannot see a cluster's leaders says "Do not stop", so the error is on the safe side. |
