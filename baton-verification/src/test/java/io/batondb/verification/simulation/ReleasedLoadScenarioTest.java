package io.batondb.verification.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.batondb.core.common.CursorSettings;
import io.batondb.core.common.NodeSettings;
import io.batondb.producer.Destination;
import io.batondb.producer.load.ChunkSource;
import io.batondb.producer.load.LoadListener;
import io.batondb.producer.load.LoadProducer;
import io.batondb.producer.load.LoadProgress;
import io.batondb.producer.load.LoadSettings;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.protocol.message.ProducerId;
import io.batondb.protocol.runtime.Lane;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.cluster.Deployment;
import io.batondb.verification.simulation.cluster.DeploymentSettings;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.runtime.EventQueue;
import io.batondb.verification.simulation.runtime.PathFilter;
import io.batondb.verification.simulation.workload.SideTableClient;
import io.batondb.verification.simulation.workload.SideTableClient.Mutation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Chunks that are sent again after the memory for the cursors of loads has become scarce. */
final class ReleasedLoadScenarioTest {
  private static final String LOAD_ID = "load";
  private static final Mutation PUT = new Mutation(0, "loaded");
  private static final Mutation DELETE = new Mutation(0, null);
  private static final int MAX_LOAD_COUNT = 500;

  private Simulation simulation;
  private SideTableClient client;

  private void startSimulation(long seed) {
    simulation =
        new Simulation(
            new EventQueue(seed),
            DeploymentSettings.DEFAULT.withNode(
                NodeSettings.DEFAULT.withCursors(
                    new CursorSettings(48 << 10, Duration.ofSeconds(2)))));
    client = new SideTableClient(simulation.getDeployment(), simulation.getPair(), "depot");
    simulation.awaitResult(client.createTable(Destination.ANY_SERVER));
  }

  private void putChunk(String loadId, int chunkNumber, Mutation row) {
    simulation.awaitResult(client.putChunk(loadId, chunkNumber, List.of(row)));
  }

  private void completeLoad(String loadId, int chunkCount) {
    simulation.awaitResult(
        client.callServer(
            Destination.ANY_SERVER,
            new AdminRequest.CompleteLoad(client.getTableId(), loadId, chunkCount),
            AdminRequest.LoadResponse.class));
  }

  private boolean hasCursor(String loadId) {
    SimulatedPair pair = simulation.getPair();
    ProducerId producer = ProducerId.forLoad(client.getTableId(), loadId);
    return IntStream.range(0, pair.getPartitionCount())
        .boxed()
        .flatMap(partition -> pair.streamAppliedLogs(pair.getRoles().getOwner(), partition))
        .anyMatch(log -> log.getState().getCursors().findCursor(producer) != null);
  }

  /** Runs other loads until every partition has released the first of them. */
  private void releaseEarlierLoads() {
    for (int index = 0; index == 0 || hasCursor("other0"); index++) {
      assertThat(index).isLessThan(MAX_LOAD_COUNT);
      putChunk("other" + index, 1, new Mutation(1, "other"));
      completeLoad("other" + index, 1);
    }
  }

  private void loseWrites(Runnable writes) {
    simulation.runFor(Duration.ofSeconds(1));
    Scheduler.Cancellable cut = Scenario.blockStream(simulation);
    writes.run();
    Scenario.completeFailover(simulation);
    cut.cancel();
  }

  @SeededTest
  void chunkOfAReleasedLoadIsNotAppliedAgain(long seed) {
    startSimulation(seed);
    putChunk(LOAD_ID, 1, PUT);
    putChunk(LOAD_ID, 2, DELETE);
    completeLoad(LOAD_ID, 2);
    releaseEarlierLoads();
    Scenario.completeSwitchover(simulation);
    assertThat(hasCursor(LOAD_ID)).isFalse();

    Throwable refusal = catchThrowable(() -> putChunk(LOAD_ID, 1, PUT));

    assertThat(simulation.awaitResult(client.readValue(0))).isEmpty();
    assertThat(refusal).hasMessageContaining("may have been released");
  }

  @SeededTest
  void completeLoadWithALostChunkKeepsItsCursor(long seed) {
    startSimulation(seed);
    putChunk(LOAD_ID, 1, PUT);
    loseWrites(() -> {
      putChunk(LOAD_ID, 2, DELETE);
      completeLoad(LOAD_ID, 2);
    });
    releaseEarlierLoads();

    putChunk(LOAD_ID, 2, DELETE);

    assertThat(simulation.awaitResult(client.readValue(0))).isEmpty();
  }

  @SeededTest
  void completeLoadThatWasLostAfterAReleaseRunsAgain(long seed) {
    startSimulation(seed);
    releaseEarlierLoads();
    loseWrites(() -> {
      putChunk(LOAD_ID, 1, PUT);
      completeLoad(LOAD_ID, 1);
    });

    putChunk(LOAD_ID, 1, PUT);

    assertThat(simulation.awaitResult(client.readValue(0))).contains("loaded");
  }

  @SeededTest
  void completeLoadThatWasLostBeforeAReleaseRunsAgain(long seed) {
    startSimulation(seed);
    loseWrites(() -> {
      putChunk(LOAD_ID, 1, PUT);
      completeLoad(LOAD_ID, 1);
    });
    releaseEarlierLoads();
    assertThat(simulation.awaitResult(client.getLoadProgress(LOAD_ID)).nextChunk()).isEqualTo(1);

    putChunk(LOAD_ID, 1, PUT);

    assertThat(simulation.awaitResult(client.readValue(0))).contains("loaded");
  }

  @SeededTest
  void releasedLoadReportsAllItsChunks(long seed) {
    startSimulation(seed);
    putChunk(LOAD_ID, 1, PUT);
    putChunk(LOAD_ID, 2, DELETE);
    completeLoad(LOAD_ID, 2);
    releaseEarlierLoads();
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(hasCursor(LOAD_ID)).isFalse();

    var expected = new LoadProgress(3, 2L);
    assertThat(simulation.awaitResult(client.getLoadProgress(LOAD_ID))).isEqualTo(expected);
    assertThat(simulation.awaitResult(client.completeLoad(LOAD_ID, 2L))).isEqualTo(expected);
  }

  private Scheduler.Cancellable blockStreamOfServer(String serverName) {
    return simulation
        .getNetwork()
        .block(
            PathFilter.between(
                    machine -> machine.getName().equals(serverName),
                    Deployment.selectSite(Deployment.WEST))
                .restrictToLane(Lane.STREAM));
  }

  private static List<Mutation> createRows(String value) {
    return IntStream.range(2, 18).mapToObj(key -> new Mutation(key, value)).toList();
  }

  /** The partitions that {@code serverName} leads lose chunk 2, and the others release the load. */
  private void loseSecondChunkAfterARelease(String serverName) {
    startSimulation(1);
    simulation.awaitResult(client.putChunk(LOAD_ID, 1, createRows("first")));
    simulation.runFor(Duration.ofSeconds(1));
    Scheduler.Cancellable cut = blockStreamOfServer(serverName);
    simulation.awaitResult(client.putChunk(LOAD_ID, 2, createRows("second")));
    simulation.awaitResult(client.completeLoad(LOAD_ID, 2L));
    releaseEarlierLoads();
    loseWrites(() -> {});
    cut.cancel();
    assertThat(readValues()).containsOnly("first", "second");
  }

  private List<String> readValues() {
    return createRows("").stream()
        .map(row -> simulation.awaitResult(client.readValue(row.key())).orElseThrow())
        .toList();
  }

  /** Runs the load as {@code baton load} does, with one chunk for each of {@code values}. */
  private void runLoader(String... values) {
    var result = new CompletableFuture<LoadProgress>();
    ChunkSource source =
        (chunkNumber, onChunk, _) ->
            onChunk.accept(
                chunkNumber > values.length
                    ? null
                    : client.createChunk(createRows(values[(int) chunkNumber - 1])));
    var listener =
        new LoadListener() {
          @Override
          public void onCompleted(LoadProgress progress) {
            result.complete(progress);
          }

          @Override
          public void onFailure(BatonException exception) {
            result.completeExceptionally(exception);
          }
        };
    new LoadProducer(
            client.getRouter(),
            client.createTarget(LOAD_ID),
            LoadSettings.DEFAULT,
            source,
            listener)
        .start();
    simulation.awaitResult(result);
  }

  /** One of the servers leads the load's anchor partition. */
  @ParameterizedTest(name = "serverName={0}")
  @ValueSource(strings = {"east-1", "east-2", "east-3"})
  void loaderRestoresLostChunksAfterOtherPartitionsHaveReleasedTheLoad(String serverName) {
    loseSecondChunkAfterARelease(serverName);
    assertThat(catchThrowable(() -> runLoader("first", "other")))
        .hasMessageContaining("other content");
    assertThat(catchThrowable(() -> runLoader("other", "second")))
        .hasMessageContaining("other content");
    assertThat(readValues()).containsOnly("first", "second");

    runLoader("first", "second");

    assertThat(readValues()).containsOnly("second");
  }

  /** See journal/released-load-reports-first-chunk.md. */
  @Test
  @ExpectedFailure("the refusal of the lost chunk")
  void httpCallerRestoresALostChunkAfterOtherPartitionsHaveReleasedTheLoad() {
    loseSecondChunkAfterARelease("east-1");

    assertThat(
            catchThrowable(
                () -> simulation.awaitResult(client.putChunk(LOAD_ID, 2, createRows("second")))))
        .as("the refusal of the lost chunk")
        .isNull();
    assertThat(readValues()).containsOnly("second");
  }

  /** The partitions that have every chunk must keep their cursors, and with them the hashes. */
  @SeededTest
  void completeLoadThatOnlySomePartitionsLostRunsAgainAfterARelease(long seed) {
    startSimulation(seed);
    putChunk(LOAD_ID, 1, PUT);
    simulation.runFor(Duration.ofSeconds(1));
    Scheduler.Cancellable cut = blockStreamOfServer("east-1");
    putChunk(LOAD_ID, 2, DELETE);
    simulation.runFor(Duration.ofMillis(100));
    Scheduler.Cancellable fullCut = Scenario.blockStream(simulation);
    completeLoad(LOAD_ID, 2);
    Scenario.completeFailover(simulation);
    cut.cancel();
    fullCut.cancel();
    releaseEarlierLoads();
    assertThat(simulation.awaitResult(client.getLoadProgress(LOAD_ID)).nextChunk()).isEqualTo(2);

    assertThat(catchThrowable(() -> putChunk(LOAD_ID, 2, PUT)))
        .hasMessageContaining("other content");
    assertThat(catchThrowable(() -> putChunk(LOAD_ID, 2, DELETE))).isNull();
    assertThat(simulation.awaitResult(client.readValue(0))).isEmpty();
  }
}
