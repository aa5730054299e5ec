package io.batondb.verification.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.cli.local.LocalSettings;
import io.batondb.cli.local.Site;
import org.junit.jupiter.api.Test;

/** Java clients of clusters of six servers, which use gateways by default. */
class GatewayProcessTest extends ProcessTestBase {
  private static final int SERVER_COUNT = 6;

  @Override
  LocalSettings getSettings() {
    return super.getSettings().withServerCount(SERVER_COUNT);
  }

  @Test
  void clientsLoseNothingWhileEachGatewayIsPausedAndTheOldActiveStops() throws Exception {
    workloads.startClient(Site.EAST);
    workloads.startClient(Site.WEST);
    for (String server : faults.listServers(Site.EAST)) {
      faults.pause(server);
      workloads.waitForClientWrites(5);
      faults.resume(server);
    }

    assertThat(switchOver(WEST).epoch()).isEqualTo(2);
    faults.stop(faults.listServers(Site.EAST));
    workloads.waitForClientWrites(20);
    faults.start(faults.listServers(Site.EAST));

    finishAndAudit();
  }
}
