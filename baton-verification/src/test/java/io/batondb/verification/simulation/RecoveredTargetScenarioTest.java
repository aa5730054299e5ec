package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.cluster.Deployment.EAST;
import static io.batondb.verification.simulation.cluster.Deployment.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.core.common.NodeSettings;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.operator.Operator;
import io.batondb.verification.simulation.workload.RowKey;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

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
    verifyStallAndRemedy(loseDeliveredRows(createFixture(seed), 200, 100_000), seed);
  }

  /** The promoted cluster has the table's rows, but only the previous generation's cursors. */
  @SeededTest
  void linkStallsIfAPromotionHasLostANewGenerationAndItsDelete(long seed) {
    LinkFixture fixture = createFixture(seed);
    loseDeliveredRows(fixture, 200, 100_000, () -> startNewGeneration(fixture));

    verifyStallAndRemedy(fixture, seed);
  }

  @SeededTest
  void linkStallsIfAPromotionHasLostARecreatedSourceTableAndItsDelete(long seed) {
    LinkFixture fixture = createFixture(seed);
    loseDeliveredRows(
        fixture,
        200,
        100_000,
        () -> {
          fixture.awaitResult(fixture.source.client().dropTable(LinkFixture.TABLE));
          fixture.awaitResult(
              fixture.source.client().createTable(LinkFixture.TABLE, RowKey.SCHEMA));
          fixture.waitForError("dropped and created again");
          acceptStaleRows(fixture, null);
        });

    verifyStallAndRemedy(fixture, seed);
  }

  /** See journal/old-delete-escapes-lost-delete-check.md. */
  @SeededTest
  void linkStallsIfAPromotionHasLostADeleteWithAnOldVersion(long seed) {
    LinkFixture fixture = createFixture(seed);
    long nowMicros = fixture.source.router().getScheduler().getWallMicros();
    fixture.createTargetTable();
    fixture.createLink();
    fixture.loadRows(20, 10, nowMicros - 7_200_000_000L);
    fixture.events.runFor(Duration.ofSeconds(20));
    fixture.verifyTarget();

    promoteOfflineStandby(
        fixture,
        () -> {
          fixture.loadDelete(15, nowMicros - 3_600_000_000L);
          fixture.putRows(10, 500_000);
        });

    verifyStallAndRemedy(fixture, seed);
  }

  /** The horizon's record follows the target's cursor, but no lost row is below the horizon. */
  @SeededTest
  void lossOfRowsAboveTheHorizonDoesNotStallABackfill(long seed) {
    var fixture = new LinkFixture(seed, 1 << 20, Duration.ofSeconds(20));
    fixture.createTargetTable();
    fixture.createLink();
    fixture.putRows(20, 10);
    fixture.deleteRow(15);
    fixture.verifyTarget();
    // The cursors of idle partitions advance every 10 s.
    fixture.events.runFor(Duration.ofSeconds(15));

    promoteOfflineStandby(
        fixture,
        () -> {
          fixture.putRows(10, 500_000);
          fixture.events.runFor(Duration.ofSeconds(40));
        });

    fixture.verifyTarget();
    assertThat(fixture.countBackfillPages()).isPositive();
  }

  @SeededTest
  void tombstoneThatWasCollectedBeforeANewGenerationDoesNotStallIt(long seed) {
    LinkFixture fixture = createFixture(seed);
    fixture.createTargetTable();
    fixture.createLink();
    fixture.deleteRow(1000);
    fixture.events.runFor(Duration.ofSeconds(40));
    fixture.putRows(200, 100_000);
    fixture.verifyTarget();
    fixture.waitForTruncation();
    fixture.waitForTruncation();

    startNewGeneration(fixture);

    fixture.verifyTarget();
    assertThat(fixture.countBackfillPages()).isPositive();
  }

  @SeededTest
  void skipTimeBefore1970DoesNotStallALink(long seed) {
    var fixture = new LinkFixture(seed);
    fixture.createTargetTable();
    fixture.createLink();
    fixture.putRows(10, 10);
    fixture.verifyTarget();

    fixture.changeLinks(new AdminRequest.UpdateLink(LinkFixture.LINK, false, -1_000_000L));
    fixture.putRows(20, 10);
    fixture.events.runFor(Duration.ofSeconds(2));

    assertThat(fixture.getStatus().errors()).isEmpty();
    fixture.verifyTarget();
  }

  private static void startNewGeneration(LinkFixture fixture) {
    fixture.changeLinks(new AdminRequest.UpdateLink(LinkFixture.LINK, false, 2_000_000L));
    acceptStaleRows(fixture, 1_000_000L);
    fixture.events.runFor(Duration.ofSeconds(3));
  }

  private static void acceptStaleRows(LinkFixture fixture, @Nullable Long skipBeforeMicros) {
    fixture.changeLinks(
        new AdminRequest.UpdateLink(
            LinkFixture.LINK, false, skipBeforeMicros, List.of(LinkFixture.TABLE)));
  }

  private static void verifyStallAndRemedy(LinkFixture fixture, long seed) {
    fixture.waitForError("the target has lost deletes");

    assertThat(fixture.getStatus().pendingPositions()).isNull();
    if (seed % 2 == 0) {
      fixture.awaitResult(fixture.target.client().dropTable(LinkFixture.TABLE));
      fixture.createTargetTable();
    } else {
      fixture.expectedValues.put("p15", fixture.readTargetValues().get("p15"));
      acceptStaleRows(fixture, null);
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
    verifyBackfillAfterShortResumption(
        seed,
        fixture -> {
          long rowVersion = fixture.source.router().getScheduler().getWallMicros() - 3_600_000_000L;
          fixture.loadRows(20, 10, rowVersion);
        });
  }

  /** The rows have become older than the grace period during the first pause. */
  @SeededTest
  void pauseRightAfterCatchingUpDoesNotStallABackfill(long seed) {
    verifyBackfillAfterShortResumption(
        seed,
        fixture -> {
          fixture.putRows(20, 10);
          fixture.events.runFor(Duration.ofSeconds(7));
        });
  }

  /**
   * @param writeRows writes 20 rows while the link is paused
   */
  private static void verifyBackfillAfterShortResumption(
      long seed, Consumer<LinkFixture> writeRows) {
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
    writeRows.accept(fixture);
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
    return loseDeliveredRows(fixture, keyCount, valueBytes, () -> {});
  }

  private static LinkFixture loseDeliveredRows(
      LinkFixture fixture, int keyCount, int valueBytes, Runnable onStandbyOffline) {
    fixture.createTargetTable();
    fixture.createLink();
    fixture.putRows(20, 10);
    fixture.verifyTarget();
    promoteOfflineStandby(
        fixture,
        () -> {
          onStandbyOffline.run();
          fixture.putRows(keyCount, valueBytes);
          fixture.deleteRow(15);
        });
    return fixture;
  }

  /** The target loses what {@code writeRows} has written, after the source has released it. */
  private static void promoteOfflineStandby(LinkFixture fixture, Runnable writeRows) {
    Operator operator = fixture.createOperator();
    fixture.awaitResult(operator.startOffline());
    fixture.target.pair().getServers(WEST).forEach(SimulatedServer::kill);
    writeRows.run();
    fixture.verifyTarget();
    fixture.waitForTruncation();
    fixture.waitForTruncation();

    fixture.target.pair().getServers(EAST).forEach(SimulatedServer::cutPower);
    fixture.target.pair().getServers(WEST).forEach(SimulatedServer::start);
    fixture.events.runFor(Duration.ofSeconds(10));
    assertThat(fixture.awaitResult(operator.promoteCluster(WEST, true)).started()).isTrue();
    fixture.events.runFor(Duration.ofSeconds(20));
  }
}
