package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.cluster.Deployment.EAST;
import static io.batondb.verification.simulation.cluster.Deployment.WEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.batondb.core.common.NodeSettings;
import io.batondb.producer.Destination;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.verification.simulation.cluster.DeploymentSettings;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.runtime.EventQueue;
import io.batondb.verification.simulation.storage.DiskImage;
import io.batondb.verification.simulation.workload.SideTableClient;
import io.batondb.verification.simulation.workload.SideTableClient.Mutation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Loads with an old row version, for partitions that no longer have a cursor for them. */
final class OldLoadScenarioTest {
  private static final String LOAD_ID = "monthly";
  private static final int KEY = 0;

  private Simulation simulation;
  private SideTableClient client;

  /** Completes a load of one row, and returns its row version. */
  private long completeFirstLoad(NodeSettings settings) {
    simulation = new Simulation(new EventQueue(1), DeploymentSettings.DEFAULT.withNode(settings));
    client = new SideTableClient(simulation.getDeployment(), simulation.getPair(), "depot");
    simulation.awaitResult(client.createTable(Destination.ANY_SERVER));
    putChunk(LOAD_ID, "january");
    long rowVersion = simulation.awaitResult(client.openLoad(LOAD_ID, 1)).rowVersion();
    simulation.awaitResult(client.completeLoad(LOAD_ID, 1L));
    return rowVersion;
  }

  private void putChunk(String loadId, String value) {
    simulation.awaitResult(client.putChunk(loadId, 1, List.of(new Mutation(KEY, value))));
  }

  private void deleteRowAndEmptyPartitions() {
    simulation.awaitResult(client.writeRow(new Mutation(KEY, null)));
    emptyPartitions();
  }

  private void emptyPartitions() {
    Scenario.requireCompleted(simulation.awaitResult(simulation.getOperator().startOffline()));
    simulation.getPair().getServers(WEST).forEach(SimulatedServer::kill);
    simulation.getPair().getServers(EAST).forEach(SimulatedServer::kill);
    for (SimulatedServer server : simulation.getPair().getServers(EAST)) {
      server.getDisk().restoreImage(new DiskImage());
      server.start();
    }
    simulation.runFor(Duration.ofSeconds(20));
    var request = new AdminRequest.RecoverPartitions(EAST, List.of(), null, true, true, true);
    assertThat(simulation.awaitResult(simulation.getOperator().recoverPartitions(request)))
        .matches(plan -> plan.started());
    simulation.runFor(Duration.ofSeconds(20));
  }

  private void assertRowIsDeleted() {
    assertThat(simulation.awaitResult(client.readValue(KEY))).as("the deleted row").isEmpty();
  }

  /** See journal/load-revives-rows-after-salvage.md. */
  @Test
  void completeLoadDoesNotUndoADeleteInAnEmptiedPartition() {
    completeFirstLoad(NodeSettings.DEFAULT.withTombstoneGrace(Duration.ofSeconds(2)));
    deleteRowAndEmptyPartitions();

    Throwable refusal = catchThrowable(() -> putChunk(LOAD_ID, "january"));

    assertRowIsDeleted();
    assertThat(refusal).hasMessageContaining("could undo a delete");
  }

  @Test
  void completeLoadWithinTheGracePeriodRunsAgainInAnEmptiedPartition() {
    completeFirstLoad(NodeSettings.DEFAULT);
    emptyPartitions();

    putChunk(LOAD_ID, "january");

    assertThat(simulation.awaitResult(client.readValue(KEY))).contains("january");
  }

  /** See journal/load-revives-rows-after-salvage.md. */
  @Test
  @ExpectedFailure("the deleted row")
  void newLoadWithAnOldVersionDoesNotUndoADeleteInAnEmptiedPartition() {
    long rowVersion =
        completeFirstLoad(NodeSettings.DEFAULT.withTombstoneGrace(Duration.ofSeconds(2)));
    deleteRowAndEmptyPartitions();

    var _ =
        catchThrowable(() -> {
          simulation.awaitResult(client.openLoad("backdated", rowVersion));
          putChunk("backdated", "january");
        });

    assertRowIsDeleted();
  }

  /** See journal/complete-load-id-accepts-other-file.md. */
  @Test
  void completeLoadRefusesOtherContentAfterItsCursorsHaveExpired() {
    completeFirstLoad(NodeSettings.DEFAULT);
    simulation.getDeployment().getEvents().skipTime(Duration.ofDays(31));
    simulation.runFor(Duration.ofSeconds(20));

    Throwable refusal = catchThrowable(() -> putChunk(LOAD_ID, "february"));

    assertThat(String.valueOf(refusal))
        .as("the response to other content")
        .contains("is complete", "use another id");
    assertThat(simulation.awaitResult(client.readValue(KEY))).contains("january");
  }
}
