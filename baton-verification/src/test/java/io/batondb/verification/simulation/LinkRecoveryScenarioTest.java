package io.batondb.verification.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.core.common.NodeSettings;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.protocol.message.Envelope;
import io.batondb.protocol.message.LinkSequence;
import io.batondb.protocol.message.WriteRequest;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.cluster.Deployment;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.operator.Operator;
import io.batondb.verification.simulation.storage.DiskImage;
import io.batondb.verification.simulation.workload.RowKey;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A link whose target has used a last resort. An emptied partition has lost its tombstones and
 * horizons too.
 */
final class LinkRecoveryScenarioTest {
  private static final Duration GRACE_PERIOD = Duration.ofSeconds(2);

  private LinkFixture fixture;

  /** Returns a time between the target's delete of the key p1 and the last write of p0. */
  private long deleteRowInTarget(long seed) {
    fixture = new LinkFixture(seed, 1, 1, NodeSettings.DEFAULT.withTombstoneGrace(GRACE_PERIOD));
    fixture.createTargetTable();
    fixture.createLink();
    fixture.putRows(2, 10);
    fixture.verifyTarget();
    fixture.awaitResult(
        fixture.target.client().delete(LinkFixture.TABLE, new RowKey("p1", 0).toColumns()));
    fixture.expectedValues.remove("p1");
    fixture.events.runFor(Duration.ofSeconds(1));
    long horizon = fixture.target.router().getScheduler().getWallMicros();
    fixture.events.runFor(Duration.ofSeconds(1));
    fixture.putRows(1, 10);
    return horizon;
  }

  @SeededTest
  void linkSendsOldRowsToAnEmptiedPartitionOnlyFromTheTimeThatTheOperatorNames(long seed) {
    long horizon = deleteRowInTarget(seed);

    emptyTarget();

    assertThat(fixture.readTargetValues()).doesNotContainKey("p1");
    fixture.waitForError("--skip-before");
    fixture.changeLinks(new AdminRequest.UpdateLink(LinkFixture.LINK, false, horizon));
    fixture.verifyTarget();
  }

  @Test
  void skipTimeFromBeforeTheRecoveryDoesNotLetALinkUndoADelete() {
    long horizon = deleteRowInTarget(1);
    fixture.changeLinks(new AdminRequest.UpdateLink(LinkFixture.LINK, false, 1L));

    emptyTarget();

    assertThat(fixture.readTargetValues()).as("the rows of the target").doesNotContainKey("p1");
    fixture.waitForError("--skip-before");
    fixture.setPaused(true);
    fixture.setPaused(false);
    fixture.events.runFor(Duration.ofSeconds(5));
    assertThat(fixture.readTargetValues()).doesNotContainKey("p1");
    fixture.changeLinks(new AdminRequest.UpdateLink(LinkFixture.LINK, false, horizon));
    fixture.verifyTarget();
  }

  @Test
  void skipTimeThatIsRepeatedAfterTheRecoveryResumesTheLink() {
    var request = new AdminRequest.UpdateLink(LinkFixture.LINK, false, deleteRowInTarget(1));
    fixture.changeLinks(request);
    emptyTarget();
    fixture.waitForError("--skip-before");

    fixture.changeLinks(request);

    fixture.verifyTarget();
  }

  @Test
  void tableThatIsCreatedAfterTheRecoveryTakesOldRows() {
    fixture = new LinkFixture(1, 1, 1, NodeSettings.DEFAULT.withTombstoneGrace(GRACE_PERIOD));
    fixture.putRows(2, 10);
    emptyTarget();

    fixture.createTargetTable();
    fixture.createLink();

    fixture.verifyTarget();
  }

  /** The skip time that precedes the recovery has a later time than the repair. */
  @Test
  void recoveryUnderFastClocksRefusesOnlyRowsFromBeforeTheTimeRepair() {
    long horizon = deleteRowInTarget(1);
    fixture.setClockOffsets(Duration.ofHours(1));
    fixture.events.runFor(Duration.ofSeconds(10));
    fixture.changeLinks(new AdminRequest.UpdateLink(LinkFixture.LINK, true, 1L));
    emptyTarget();
    List<SimulatedServer> servers =
        fixture.deployment.getServers().stream()
            .filter(server -> server.findNode() != null)
            .toList();
    servers.forEach(SimulatedServer::kill);
    fixture.setClockOffsets(Duration.ZERO);
    servers.forEach(SimulatedServer::start);
    repairTime(fixture.target);
    repairTime(fixture.source);

    fixture.setPaused(false);

    fixture.waitForError("--skip-before");
    assertThat(fixture.readTargetValues()).doesNotContainKey("p1");
    fixture.changeLinks(new AdminRequest.UpdateLink(LinkFixture.LINK, false, horizon));
    fixture.verifyTarget();
  }

  private void repairTime(LinkFixture.Side side) {
    assertThat(fixture.requestRepair(side, 0)).as("the time needs a repair").isTrue();
    fixture.runUntil("the repair had ended", () -> !fixture.requestRepair(side, 0));
  }

  /** The first batch continues the cursor 0, which an emptied partition has too. */
  @ParameterizedTest(name = "backfill={0}")
  @ValueSource(booleans = {false, true})
  void transferThatBeganBeforeTheRecoveryDoesNotUndoADelete(boolean backfill) {
    fixture = new LinkFixture(1, 1, 1, NodeSettings.DEFAULT.withTombstoneGrace(GRACE_PERIOD));
    fixture.createTargetTable();
    fixture.putRows(backfill ? 600 : 2, 10_000);
    fixture.awaitResult(
        fixture.target.client().delete(LinkFixture.TABLE, new RowKey("p1", 0).toColumns()));
    fixture.waitForTruncation();
    var cuts = new ArrayList<Scheduler.Cancellable>();
    var firstSequence = new CompletableFuture<Long>();
    fixture
        .deployment
        .getNetwork()
        .addObserver((_, _, message) -> {
          if (message instanceof Envelope envelope
              && envelope.body() instanceof WriteRequest write
              && firstSequence.complete(write.batch().sequence())) {
            cuts.add(fixture.deployment.getNetwork().block(fixture.selectLinkTraffic()));
          }
        });
    fixture.createLink();
    assertThat(LinkSequence.isComplete(fixture.awaitResult(firstSequence))).isEqualTo(!backfill);

    emptyTarget();
    cuts.forEach(Scheduler.Cancellable::cancel);
    fixture.events.runFor(Duration.ofSeconds(20));

    assertThat(fixture.readTargetValues().keySet()).doesNotContain("p1");
    fixture.waitForError("a recovery has emptied");
  }

  /** The source releases its log for rows that only a last resort can take from the target. */
  @Test
  void rowsAndDeletesThatALastResortHasLostAreBackfilled() {
    fixture = new LinkFixture(1, 1, 1, NodeSettings.DEFAULT);
    fixture.createTargetTable();
    fixture.createLink();
    fixture.putRows(601, 10);
    fixture.verifyTarget();
    stopStandby();
    List<SimulatedServer> servers = fixture.target.pair().getServers(Deployment.EAST);
    servers.getLast().kill();
    fixture.deleteRow(600);
    fixture.putRows(600, 10_000);
    fixture.verifyTarget();
    fixture.waitForTruncation();
    fixture.waitForTruncation();
    servers.subList(0, 2).forEach(SimulatedServer::kill);
    servers.getLast().start();

    recoverTarget(false);

    fixture.verifyTarget();
    assertThat(fixture.countBackfillPages()).isPositive();
  }

  private void stopStandby() {
    Scenario.requireCompleted(fixture.awaitResult(fixture.createOperator().startOffline()));
    fixture.target.pair().getServers(Deployment.WEST).forEach(SimulatedServer::kill);
  }

  private void emptyTarget() {
    SimulatedPair pair = fixture.target.pair();
    stopStandby();
    pair.getServers(Deployment.EAST).forEach(SimulatedServer::kill);
    for (SimulatedServer server : pair.getServers(Deployment.EAST)) {
      server.getDisk().restoreImage(new DiskImage());
      server.start();
    }
    recoverTarget(true);
  }

  private void recoverTarget(boolean allowEmpty) {
    Operator operator = fixture.createOperator();
    fixture.events.runFor(Duration.ofSeconds(20));
    var request =
        new AdminRequest.RecoverPartitions(
            Deployment.EAST, List.of(), null, true, true, allowEmpty);
    assertThat(fixture.awaitResult(operator.recoverPartitions(request)))
        .matches(plan -> plan.started());
    fixture.events.runFor(Duration.ofSeconds(20));
  }
}
