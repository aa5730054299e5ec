# A cut-off link reported no backlog for a table that it did not know

**Found by** an independent tester (a model) of the connectors.

**How it showed.** While the source was cut off, a table was created on both sides and written. `inbound list` showed `running` and
`pendingPositions` 0, and the target had none of its rows.

**Cause.** Tables were matched against the last catalog seen of the target, however old. Only a matched table noticed silence.

**Fix.** Each source server makes a strong read on the target's Active twice a second, which also returns the catalog's version
(`ActiveProbe`). The backlog is 0 only if a read that was sent within 2 s has confirmed the view. Otherwise the positions since then
count as pending, or the backlog is null. After 5 s the link is `stalled`. A listed table that only the source has makes it null too.

**Rejected.** `GetCatalog` as the probe: a server that is cut off answers it from its copy. Null during every cut: the growing
number shows how far the link is behind.

**Cost.** Two requests per second for each link and source server.

**Test.** `LinkStatusScenarioTest#tableThatIsCreatedDuringACutIsPending`.
