package io.batondb.verification.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.protocol.runtime.Lane;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.verification.simulation.Scenario.SeededTest;
import java.time.Duration;

/** A link reports no pending position only while the target's Active has every row. */
final class LinkStatusScenarioTest {
  @SeededTest
  void tableThatIsCreatedDuringACutIsPending(long seed) {
    var fixture = new LinkFixture(seed);
    fixture.createLink();
    fixture.runUntil("the link ran", () -> fixture.getStatus().describeState().equals("running"));
    Scheduler.Cancellable cut = fixture.deployment.getNetwork().block(fixture.selectLinkTraffic());
    fixture.createTargetTable();
    fixture.putRows(20, 10);
    fixture.events.runFor(Duration.ofSeconds(6));

    assertThat(fixture.getStatus().pendingPositions()).isPositive();
    assertThat(fixture.getStatus().describeState()).isEqualTo("stalled");
    cut.cancel();
    fixture.verifyTarget();
  }

  @SeededTest
  void rowsThatAFailoverLosesDuringACutArePending(long seed) {
    LinkFixture fixture = deliverRowsToTheActiveOnly(seed);
    Scheduler.Cancellable cut = fixture.deployment.getNetwork().block(fixture.selectLinkTraffic());

    assertPendingAfterFailover(fixture);

    cut.cancel();
    fixture.verifyTarget();
  }

  private static LinkFixture deliverRowsToTheActiveOnly(long seed) {
    var fixture = new LinkFixture(seed);
    fixture.createTargetTable();
    fixture.createLink();
    fixture.verifyTarget();
    fixture
        .deployment
        .getNetwork()
        .block(fixture.deployment.selectReplicationLink().restrictToLane(Lane.STREAM));
    fixture.putRows(20, 10);
    fixture.verifyTarget();
    return fixture;
  }

  private static void assertPendingAfterFailover(LinkFixture fixture) {
    Scenario.requireCompleted(fixture.awaitResult(fixture.createOperator().startFailover(true)));
    for (int sample = 0; sample < 20; sample++) {
      assertThat(fixture.getStatus().pendingPositions()).isNotEqualTo(Long.valueOf(0));
      fixture.events.runFor(Duration.ofMillis(300));
    }
    assertThat(fixture.readTargetValues()).isEmpty();
  }
}
