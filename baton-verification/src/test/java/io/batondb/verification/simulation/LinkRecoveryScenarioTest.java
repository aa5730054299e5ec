package io.batondb.verification.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.core.common.NodeSettings;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.cluster.Deployment;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.operator.Operator;
import io.batondb.verification.simulation.storage.DiskImage;
import io.batondb.verification.simulation.workload.RowKey;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A link whose target has emptied a partition, and with it lost its tombstones and horizons. */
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
  @ExpectedFailure("the rows of the target")
  void skipTimeFromBeforeTheRecoveryDoesNotLetALinkUndoADelete() {
    deleteRowInTarget(1);
    fixture.changeLinks(new AdminRequest.UpdateLink(LinkFixture.LINK, false, 1L));

    emptyTarget();

    assertThat(fixture.readTargetValues()).as("the rows of the target").doesNotContainKey("p1");
  }

  private void emptyTarget() {
    SimulatedPair pair = fixture.target.pair();
    Operator operator = fixture.createOperator();
    Scenario.requireCompleted(fixture.awaitResult(operator.startOffline()));
    pair.getServers(Deployment.WEST).forEach(SimulatedServer::kill);
    pair.getServers(Deployment.EAST).forEach(SimulatedServer::kill);
    for (SimulatedServer server : pair.getServers(Deployment.EAST)) {
      server.getDisk().restoreImage(new DiskImage());
      server.start();
    }
    fixture.events.runFor(Duration.ofSeconds(20));
    var request =
        new AdminRequest.RecoverPartitions(Deployment.EAST, List.of(), null, true, true, true);
    assertThat(fixture.awaitResult(operator.recoverPartitions(request)))
        .matches(plan -> plan.started());
    fixture.events.runFor(Duration.ofSeconds(20));
  }
}
