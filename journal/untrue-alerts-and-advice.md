# Two alerts, an advice, the tarball and the tracker misled operators

**Found by:** Independent testers (models) of the operator's tools.

**Symptom:** A planned `offline` raised the critical `BatonStandbySilent`. `BatonDiskLow` fired after writes were refused. For the Standby,
`NO_QUORUM` advised a `baton recover` that would address the Active. The manual's links to the journal were dead in the tarball. The tracker
example failed with the certificate that the manual issues for it.

**Cause:** The metric counted any other cluster as a Standby. The alert waited 2 minutes below 2 GiB, which a load fills sooner. The advice
had no `--cluster`, nor had that of `DAMAGED_REPLICA`. The tarball had no journal. The tracker always called `createTable`, which needs
`admin`.

**Fix:** `baton_unknown_lag_partitions` is 0 beside an Offline cluster. `BatonDiskLow` also fires if the last 10 minutes' trend reaches the
reserve within 30. Both advices name the cluster. The tarball has the journal. The tracker creates only a missing table.

**Cost:** An Offline cluster raises only the warning `BatonFailoverNotReady`, also after a forced failover. A load that ends before the disk
is full can raise `BatonDiskLow`.

**Test:** `MetricsTest.offlineClusterIsNoSilentStandby`, `monitoring/alerts-test.yml`,
`PairEvaluationTest.serversThatNobodyHearsCostTheQuorum`, `ReleaseIT.journalThatTheManualLinksToIsIncluded` and
`InstallationIT.parcelTrackerBuildsAndRunsOnJava17`.
