package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.cluster.Deployment.EAST;
import static io.batondb.verification.simulation.cluster.Deployment.WEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.batondb.core.common.CursorSettings;
import io.batondb.core.common.NodeSettings;
import io.batondb.core.message.BranchHistory;
import io.batondb.producer.Destination;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.protocol.message.ProducerId;
import io.batondb.protocol.runtime.Lane;
import io.batondb.verification.simulation.cluster.DeploymentSettings;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.runtime.EventQueue;
import io.batondb.verification.simulation.storage.DiskImage;
import io.batondb.verification.simulation.workload.SideTableClient;
import io.batondb.verification.simulation.workload.SideTableClient.Mutation;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Loads with an old row version, for partitions that no longer have a cursor for them. */
final class OldLoadScenarioTest {
  private static final String LOAD_ID = "monthly";
  private static final int KEY = 0;
  private static final int MAX_LOAD_COUNT = 500;
  private static final NodeSettings SHORT_GRACE =
      NodeSettings.DEFAULT.withTombstoneGrace(Duration.ofSeconds(2));

  private Simulation simulation;
  private SideTableClient client;

  private void startSimulation(NodeSettings settings) {
    simulation = new Simulation(new EventQueue(1), DeploymentSettings.DEFAULT.withNode(settings));
    client = new SideTableClient(simulation.getDeployment(), simulation.getPair(), "depot");
    simulation.awaitResult(client.createTable(Destination.ANY_SERVER));
  }

  /** Completes a load of one row, and returns its row version. */
  private long completeFirstLoad(NodeSettings settings) {
    startSimulation(settings);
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

  private void expireCursors() {
    simulation.getDeployment().getEvents().skipTime(Duration.ofDays(31));
    simulation.runFor(Duration.ofSeconds(20));
  }

  private void assertRowIsDeleted() {
    assertThat(simulation.awaitResult(client.readValue(KEY))).as("the deleted row").isEmpty();
  }

  /** See journal/load-revives-rows-after-salvage.md. */
  @Test
  void completeLoadDoesNotUndoADeleteInAnEmptiedPartition() {
    completeFirstLoad(SHORT_GRACE);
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
  void newLoadWithAnOldVersionDoesNotUndoADeleteInAnEmptiedPartition() {
    long rowVersion = completeFirstLoad(SHORT_GRACE);
    deleteRowAndEmptyPartitions();

    var _ =
        catchThrowable(() -> {
          simulation.awaitResult(client.openLoad("backdated", rowVersion));
          putChunk("backdated", "january");
        });

    assertRowIsDeleted();
  }

  @Test
  void tableThatIsCreatedAfterTheRecoveryTakesAnOldLoad() {
    long rowVersion = completeFirstLoad(SHORT_GRACE);
    deleteRowAndEmptyPartitions();
    client = new SideTableClient(simulation.getDeployment(), simulation.getPair(), "depot");
    simulation.awaitResult(client.createTable(Destination.ANY_SERVER));

    assertOldLoadIsSaved(rowVersion);
  }

  @Test
  void pairThatFailsOverBeforeItsFirstRecordTakesAnOldLoad() {
    simulation =
        new Simulation(
            new EventQueue(1),
            DeploymentSettings.DEFAULT,
            deployment ->
                deployment
                    .getNetwork()
                    .block(deployment.selectReplicationLink().restrictToLane(Lane.STREAM)));
    client = new SideTableClient(simulation.getDeployment(), simulation.getPair(), "depot");
    simulation.awaitResult(client.createTable(Destination.ANY_SERVER));
    Scenario.completeFailover(simulation);

    assertOldLoadIsSaved(client.getTimeMicros() - Duration.ofDays(30).toMillis() * 1000);
  }

  private void assertOldLoadIsSaved(long rowVersion) {
    simulation.awaitResult(client.openLoad("backdated", rowVersion));
    putChunk("backdated", "january");
    assertThat(simulation.awaitResult(client.readValue(KEY))).contains("january");
  }

  @Test
  void loadThatWasOpenAtTheRecoveryRunsAgainInAnEmptiedPartition() {
    startSimulation(SHORT_GRACE);
    putChunk(LOAD_ID, "january");
    emptyPartitions();

    putChunk(LOAD_ID, "january");

    assertThat(simulation.awaitResult(client.readValue(KEY))).contains("january");
  }

  @Test
  void emptiedPartitionRefusesAnOldVersionAfterItsBranchHistoryHasMovedOn() {
    long rowVersion = completeFirstLoad(SHORT_GRACE);
    deleteRowAndEmptyPartitions();
    for (int index = 0; index <= BranchHistory.MAX_BRANCH_COUNT; index++) {
      simulation.getDeployment().getEvents().skipTime(Duration.ofSeconds(3));
      simulation.runFor(Duration.ofSeconds(3));
    }
    Scenario.stopGracefully(simulation, simulation.getPair().getServers(EAST));
    simulation.getPair().getServers(EAST).forEach(SimulatedServer::start);
    simulation.awaitResult(client.openLoad("backdated", rowVersion));

    Throwable refusal = catchThrowable(() -> putChunk("backdated", "january"));

    assertRowIsDeleted();
    assertThat(refusal).hasMessageContaining("could undo a delete");
  }

  /** The leader gives a cursor to each load that the release of a later one would pass. */
  @Test
  void completeLoadDoesNotUndoADeleteInAnEmptiedPartitionAfterARelease() {
    completeFirstLoad(SHORT_GRACE.withCursors(new CursorSettings(48 << 10, Duration.ofSeconds(2))));
    deleteRowAndEmptyPartitions();
    for (int index = 0; !hasCursorInEveryPartition(); index++) {
      assertThat(index).isLessThan(MAX_LOAD_COUNT);
      simulation.awaitResult(
          client.putChunk("other" + index, 1, List.of(new Mutation(KEY + 1, "other"))));
      simulation.awaitResult(client.completeLoad("other" + index, 1L));
    }

    Throwable refusal = catchThrowable(() -> putChunk(LOAD_ID, "january"));

    assertRowIsDeleted();
    assertThat(refusal).hasMessageContaining("could undo a delete");
  }

  private boolean hasCursorInEveryPartition() {
    ProducerId producer = ProducerId.forLoad(client.getTableId(), LOAD_ID);
    return IntStream.range(0, simulation.getPair().getPartitionCount())
        .boxed()
        .flatMap(partition -> simulation.getPair().streamAppliedLogs(EAST, partition))
        .allMatch(log -> log.getState().getCursors().findCursor(producer) != null);
  }

  /** See journal/complete-load-id-accepts-other-file.md. */
  @Test
  void openLoadRefusesOtherContentAfterItsCursorsHaveExpired() {
    startSimulation(NodeSettings.DEFAULT);
    putChunk(LOAD_ID, "january");
    expireCursors();

    Throwable refusal = catchThrowable(() -> putChunk(LOAD_ID, "february"));

    assertThat(simulation.awaitResult(client.readValue(KEY))).contains("january");
    assertThat(refusal).hasMessageContaining("use another id");
  }

  @Test
  void openLoadDoesNotCompleteWithoutChunksAfterItsCursorsHaveExpired() {
    startSimulation(NodeSettings.DEFAULT);
    putChunk(LOAD_ID, "january");
    expireCursors();

    assertThat(catchThrowable(() -> simulation.awaitResult(client.completeLoad(LOAD_ID, null))))
        .as("the failure of the completion")
        .hasMessageContaining("its progress is no longer kept");
  }

  /** See journal/complete-load-id-accepts-other-file.md. */
  @Test
  void completeLoadRefusesOtherContentAfterItsCursorsHaveExpired() {
    completeFirstLoad(NodeSettings.DEFAULT);
    expireCursors();

    Throwable refusal = catchThrowable(() -> putChunk(LOAD_ID, "february"));

    assertThat(String.valueOf(refusal))
        .as("the response to other content")
        .contains("is complete", "use another id");
    assertThat(simulation.awaitResult(client.readValue(KEY))).contains("january");
  }
}
