package io.batondb.verification.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.core.common.NodeSettings;
import io.batondb.producer.Destination;
import io.batondb.protocol.message.TimeRepairRequest;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import java.time.Duration;

/** A link whose source was written while its clocks were ahead, and is then repaired. */
final class LinkTimeRepairScenarioTest {
  private static final Duration OFFSET = Duration.ofSeconds(60);

  private LinkFixture fixture;
  private Scheduler.Cancellable cut;

  @SeededTest
  void writesAfterTheRepairReplaceTheRowsFromTheFuture(long seed) {
    startLink(seed);
    fixture.putRows(3, 10);
    restartSource(Duration.ZERO);
    cut.cancel();

    repairAndVerify();
  }

  /** The target accepts a version that is up to 5 s ahead, which the repair must not undercut. */
  @SeededTest
  void repairBeginsOnlyOnceEveryDeliveredVersionIsInThePast(long seed) {
    startLink(seed);
    fixture.putRows(3, 10);
    restartSource(Duration.ZERO);
    long correctedAtNanos = fixture.events.getNanoTime();

    assertThat(requestRepair()).as("the source needs a repair").isTrue();

    assertThat(Duration.ofNanos(fixture.events.getNanoTime() - correctedAtNanos))
        .isGreaterThan(Duration.ofSeconds(5));
  }

  private void startLink(long seed) {
    fixture = new LinkFixture(seed, 1, 2, NodeSettings.DEFAULT);
    fixture.createTargetTable();
    fixture.createLink();
    fixture.putRows(4, 10);
    fixture.verifyTarget();
    // The source would take its time from the target.
    cut = fixture.deployment.getNetwork().block(fixture.selectLinkTraffic());
    restartSource(OFFSET);
  }

  private void restartSource(Duration clockOffset) {
    SimulatedPair source = fixture.source.pair();
    source.getServers().forEach(SimulatedServer::kill);
    source.getServers().forEach(server -> server.getMachine().setClockOffset(clockOffset));
    source.getRoleStore().getMachine().setClockOffset(clockOffset);
    source.getServers().forEach(SimulatedServer::start);
  }

  private void repairAndVerify() {
    assertThat(requestRepair()).as("the source needs a repair").isTrue();
    fixture.runUntil("the repair had ended", () -> !requestRepair());
    fixture.putRows(1, 10);
    fixture.deleteRow(1);

    fixture.verifyTarget();
  }

  private boolean requestRepair() {
    return fixture
        .call(
            fixture.source,
            Destination.OWNER_LEADER,
            new TimeRepairRequest(0),
            TimeRepairRequest.Response.class)
        .repairing();
  }
}
