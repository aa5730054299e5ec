package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.cluster.Deployment.EAST;
import static io.batondb.verification.simulation.cluster.Deployment.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.operator.Operator;
import java.time.Duration;

/** A last resort in the target of an inbound link loses rows that the source has released. */
class RecoveredTargetScenarioTest {
  @SeededTest
  void idleLinkSendsTheRowsThatAPromotionHasLost(long seed) {
    LinkFixture fixture = loseDeliveredRows(seed);
    fixture.verifyTarget();
  }

  @SeededTest
  void busyLinkSendsTheRowsThatAPromotionHasLost(long seed) {
    LinkFixture fixture = loseDeliveredRows(seed);
    fixture.putRows(10, 10);
    fixture.verifyTarget();
  }

  private static LinkFixture loseDeliveredRows(long seed) {
    var fixture = new LinkFixture(seed);
    fixture.createTargetTable();
    fixture.createLink();
    fixture.putRows(20, 10);
    fixture.verifyTarget();
    Operator operator = fixture.createOperator();
    fixture.awaitResult(operator.startOffline());
    fixture.target.pair().getServers(WEST).forEach(SimulatedServer::kill);
    fixture.putRows(60, 10);
    fixture.deleteRow(15);
    fixture.verifyTarget();
    fixture.waitForTruncation();
    fixture.waitForTruncation();

    fixture.target.pair().getServers(EAST).forEach(SimulatedServer::cutPower);
    fixture.target.pair().getServers(WEST).forEach(SimulatedServer::start);
    fixture.events.runFor(Duration.ofSeconds(10));
    assertThat(fixture.awaitResult(operator.promoteCluster(WEST, true)).started()).isTrue();
    fixture.events.runFor(Duration.ofSeconds(20));
    return fixture;
  }
}
