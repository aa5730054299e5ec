# Releases with different messages and files had one version

**Found by:** an independent tester (a model) of upgrades.

**How it showed:** A command of the earlier release passed the handshake, and failed 10 s later with "malformed RoleRecord". That release
also opened an upgraded directory, and `--version` printed the same for both.

**Cause:** Nobody had raised the versions with the formats.

**Fix:** The protocol and the data directory have version 2, and the release has its own number. A server raises the version of its
directory before it writes anything else.

**Cost:** No way back to an earlier release after the first start.

**Tests:** `NettyRuntimeTest` and `DataDirectoryTest.directoryOfAnEarlierRelease*`.
