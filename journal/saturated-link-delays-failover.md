# The old Active could delay a forced failover

**Found by:** a tester (a model), who saw promotions take 10 to 16 s over a saturated link and named two causes by reading. Scenarios
confirmed both.

**Cause:** The start collected a status from every live server, and waited up to 4 s for the old Active's, or twice that behind another
round. And the activation waits until all received records are applied, which never happened while the old Active shipped a backlog to
slower disks.

**Fix:** With `--force`, the start polls only the target's servers. Once promoted, a leader that can activate accepts no further records.

**Wrong guess:** The first scenario for the activation passed without a fix, because the backlog had drained. It needs small pushes, 3 KB/s
and 300 ms per fsync.

**Cost:** Records that arrive after the promotion are lost and reported, as they always were after the activation. Without `--force`, and
for the command's estimate, the status still waits for the Active. So do the role store's transactions, if they cross the link.

**Tests:** `SaturatedLinkScenarioTest#forcedFailover*` and `#activationDoesNotWait*`.
