package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.cluster.Deployment.EAST;
import static io.batondb.verification.simulation.cluster.Deployment.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.core.common.NodeSettings;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.operator.Operator;
import java.time.Duration;
import java.util.List;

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

  @SeededTest
  void linkStallsIfAPromotionHasLostADeleteWhoseTombstoneIsCollected(long seed) {
    LinkFixture fixture = loseDeliveredRows(createFixture(seed), 200, 100_000);

    fixture.waitForError("the target has lost deletes");

    assertThat(fixture.getStatus().pendingPositions()).isNull();
    if (seed % 2 == 0) {
      fixture.awaitResult(fixture.target.client().dropTable(LinkFixture.TABLE));
      fixture.createTargetTable();
    } else {
      fixture.expectedValues.put("p15", fixture.readTargetValues().get("p15"));
      fixture.changeLinks(
          new AdminRequest.UpdateLink(LinkFixture.LINK, false, null, List.of(LinkFixture.TABLE)));
    }
    fixture.verifyTarget();
  }

  @SeededTest
  void collectedTombstoneThatTheTargetHasDoesNotStallABackfill(long seed) {
    LinkFixture fixture = createFixture(seed);
    fixture.createTargetTable();
    fixture.createLink();
    fixture.deleteRow(1000);
    fixture.events.runFor(Duration.ofSeconds(40));
    fixture.setPaused(true);
    fixture.deleteRow(1001);
    fixture.putRows(200, 100_000);
    fixture.waitForTruncation();
    fixture.waitForTruncation();

    fixture.setPaused(false);

    fixture.verifyTarget();
    assertThat(fixture.countBackfillPages()).isPositive();
  }

  /**
   * The partition without the delete gets only old rows, in a batch that passes the horizon's
   * record.
   */
  @SeededTest
  void oldRowsInTheLastBatchDoNotStallABackfill(long seed) {
    var fixture =
        new LinkFixture(
            seed,
            1,
            2,
            NodeSettings.DEFAULT
                .withDiskLimits(1 << 20, 1 << 20)
                .withTombstoneGrace(Duration.ofSeconds(4)));
    fixture.createTargetTable();
    fixture.createLink();
    fixture.verifyTarget();
    fixture.setPaused(true);
    long rowVersion = fixture.source.router().getScheduler().getWallMicros() - 3_600_000_000L;
    fixture.loadRows(20, 10, rowVersion);
    fixture.deleteRow(1000);
    fixture.events.runFor(Duration.ofSeconds(10));
    fixture.changeLinks(new AdminRequest.UpdateLink(LinkFixture.LINK, false, null));
    fixture.runUntil("the target had the rows", () -> fixture.readTargetValues().size() == 20);
    fixture.setPaused(true);
    fixture.events.runFor(Duration.ofSeconds(40));
    fixture.deleteRow(1001);
    fixture.putRows(200, 100_000);
    fixture.waitForTruncation();
    fixture.waitForTruncation();

    fixture.setPaused(false);

    assertThat(fixture.getStatus().errors()).isEmpty();
    fixture.verifyTarget();
    assertThat(fixture.countBackfillPages()).isPositive();
  }

  private static LinkFixture createFixture(long seed) {
    return new LinkFixture(seed, 1 << 20, Duration.ofSeconds(4));
  }

  private static LinkFixture loseDeliveredRows(long seed) {
    return loseDeliveredRows(new LinkFixture(seed), 60, 10);
  }

  private static LinkFixture loseDeliveredRows(LinkFixture fixture, int keyCount, int valueBytes) {
    fixture.createTargetTable();
    fixture.createLink();
    fixture.putRows(20, 10);
    fixture.verifyTarget();
    Operator operator = fixture.createOperator();
    fixture.awaitResult(operator.startOffline());
    fixture.target.pair().getServers(WEST).forEach(SimulatedServer::kill);
    fixture.putRows(keyCount, valueBytes);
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
