package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.cluster.Deployment.EAST;
import static io.batondb.verification.simulation.cluster.Deployment.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.core.common.NodeSettings;
import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.operator.Operator;
import java.time.Duration;

/** The promotion of an old Active whose rewind has removed only a part of its lost tail. */
final class RewindPromotionScenarioTest {
  @SeededTest
  void linkSendsTheRemovedRowsAgain(long seed) {
    var fixture = new LinkFixture(seed, 1, 1, NodeSettings.DEFAULT);
    SimulatedPair pair = fixture.target.pair();
    Operator operator = fixture.createOperator();
    fixture.createTargetTable();
    fixture.createLink();
    fixture.putRows(5, 10);
    fixture.verifyTarget();
    fixture.events.runFor(Duration.ofSeconds(2));
    var cut = fixture.deployment.getNetwork().block(fixture.deployment.selectReplicationLink());
    fixture.putRows(20, 10);
    fixture.verifyTarget();
    fixture.setPaused(true);
    Scenario.requireCompleted(fixture.awaitResult(operator.startFailover(true)));
    cut.cancel();
    fixture.runUntil("the report was final", () -> pair.getLossReports().getLast().isFinal());

    var _ = operator.startRejoin(false);
    fixture.runUntil(
        "the rewind had replaced rows",
        () ->
            pair.streamAppliedLogs(EAST, 0)
                .anyMatch(log -> log.getKeyspaces().getCopiedPosition() == Long.MAX_VALUE));
    pair.getServers(WEST).forEach(SimulatedServer::cutPower);
    fixture.events.runFor(Duration.ofSeconds(5));
    assertThat(fixture.awaitResult(operator.promoteCluster(EAST, true)).started()).isTrue();
    fixture.runUntil("the promotion had a report", () -> pair.getLossReports().size() == 2);
    fixture.setPaused(false);

    fixture.verifyTarget();
    pair.getServers(WEST).forEach(SimulatedServer::start);
    fixture.runUntil("the report was final", () -> pair.getLossReports().getLast().isFinal());
    Scenario.requireCompleted(fixture.awaitResult(operator.startRejoin(false)));
    Scenario.requireCompleted(
        fixture.awaitResult(
            operator.startSwitchover(false, Duration.ofSeconds(10), Scenario.LONG_TIMEOUT)));
    fixture.verifyTarget();
  }
}
