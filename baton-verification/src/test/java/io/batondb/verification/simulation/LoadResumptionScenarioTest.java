package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.cluster.Deployment.EAST;
import static io.batondb.verification.simulation.cluster.Deployment.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.producer.Destination;
import io.batondb.producer.load.ChunkSource;
import io.batondb.producer.load.LoadChunk;
import io.batondb.producer.load.LoadListener;
import io.batondb.producer.load.LoadProducer;
import io.batondb.producer.load.LoadProgress;
import io.batondb.producer.load.LoadSettings;
import io.batondb.producer.loss.MarkedRow;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Limits;
import io.batondb.protocol.cluster.LossReport;
import io.batondb.protocol.message.Batch;
import io.batondb.protocol.message.BatchAttributes;
import io.batondb.protocol.message.LostRow;
import io.batondb.protocol.message.ProducerId;
import io.batondb.protocol.message.SkipRequest;
import io.batondb.protocol.message.WriteRequest;
import io.batondb.protocol.message.WriteResponse;
import io.batondb.protocol.runtime.Lane;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.protocol.schema.RowBlock;
import io.batondb.protocol.schema.RowKeys;
import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.cluster.Deployment;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.runtime.Machine;
import io.batondb.verification.simulation.runtime.PathFilter;
import io.batondb.verification.simulation.storage.DiskImage;
import io.batondb.verification.simulation.workload.SideTableClient;
import io.batondb.verification.simulation.workload.SideTableClient.Mutation;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A load that another caller, server or cluster continues gets all rows of exactly one input. */
final class LoadResumptionScenarioTest {
  private static final String LOAD_ID = "nightly";
  private static final int CHUNK_ROW_COUNT = 8;
  private static final int CHUNK_COUNT = 6;

  private Simulation simulation;
  private SideTableClient client;

  private void startSimulation(long seed) {
    simulation = new Simulation(seed);
    client = new SideTableClient(simulation.getDeployment(), simulation.getPair(), "depot");
    simulation.awaitResult(client.createTable(Destination.ANY_SERVER));
  }

  private static List<Mutation> createRows(long chunkNumber, String value) {
    return IntStream.range(0, CHUNK_ROW_COUNT)
        .mapToObj(index -> new Mutation((int) chunkNumber * CHUNK_ROW_COUNT + index, value))
        .toList();
  }

  private void putChunks(int firstChunk, int lastChunk) {
    for (int chunkNumber = firstChunk; chunkNumber <= lastChunk; chunkNumber++) {
      simulation.awaitResult(
          client.putChunk(LOAD_ID, chunkNumber, createRows(chunkNumber, "loaded")));
    }
  }

  private void assertValues(int chunkNumber, String expected) {
    assertThat(createRows(chunkNumber, expected))
        .map(row -> simulation.awaitResult(client.readValue(row.key())))
        .as("the rows of chunk=%d", chunkNumber)
        .containsOnly(Optional.of(expected));
  }

  private void assertFailure(CompletableFuture<?> result, ErrorCode expectedCode) {
    assertThat(simulation.<Throwable>awaitResult(result.handle((_, cause) -> cause)))
        .isInstanceOfSatisfying(
            BatonException.class, failure -> assertThat(failure.getCode()).isEqualTo(expectedCode));
  }

  private void loseChunks(int firstChunk, int lastChunk) {
    simulation.runFor(Duration.ofSeconds(1));
    Scheduler.Cancellable cut = Scenario.blockStream(simulation);
    putChunks(firstChunk, lastChunk);
    Scenario.completeFailover(simulation);
    cut.cancel();
  }

  @SeededTest
  void completionWithoutACountIsRefusedAfterALoss(long seed) {
    startSimulation(seed);
    putChunks(1, 2);
    loseChunks(3, 5);

    assertFailure(client.completeLoad(LOAD_ID, null), ErrorCode.CONFLICT);

    putChunks(3, 5);
    assertFailure(client.completeLoad(LOAD_ID, null), ErrorCode.CONFLICT);
    assertThat(simulation.awaitResult(client.completeLoad(LOAD_ID, 5L)).nextChunk()).isEqualTo(6);
    assertValues(5, "loaded");
  }

  /** No server can tell a stalled attempt of chunk 3 from its caller's return to that chunk. */
  @SeededTest
  void stalledAttemptOfALostChunkDoesNotCloseTheLoadShort(long seed) {
    startSimulation(seed);
    putChunks(1, 2);
    loseChunks(3, 5);
    putChunks(3, 3);

    assertFailure(client.completeLoad(LOAD_ID, null), ErrorCode.CONFLICT);

    putChunks(4, 5);
    assertValues(5, "loaded");
  }

  @SeededTest
  void loadThatOpenedAfterTheLossCompletesWithoutACount(long seed) {
    startSimulation(seed);
    Scenario.completeFailover(simulation);
    putChunks(1, 2);

    assertThat(simulation.awaitResult(client.completeLoad(LOAD_ID, null)).nextChunk()).isEqualTo(3);
  }

  @SeededTest
  void loadThatLostNothingInAFailoverCompletesWithItsCount(long seed) {
    startSimulation(seed);
    putChunks(1, 2);
    loseChunks(3, 2);

    assertThat(simulation.awaitResult(client.completeLoad(LOAD_ID, 2L)).nextChunk()).isEqualTo(3);
  }

  @SeededTest
  void openLoadContinuesOnAnyServerWithoutTheRoleStore(long seed) {
    startSimulation(seed);
    putChunks(1, 1);
    simulation.runFor(Duration.ofSeconds(1));
    var _ =
        simulation
            .getNetwork()
            .block(PathFilter.around(simulation.getPair().getRoleStore().getMachine()::equals));

    // Each chunk has a service of its own, which has not cached the load's record.
    putChunks(2, 3);

    assertValues(3, "loaded");
  }

  @SeededTest
  void loaderWhoseChunkNumberAnotherHasTakenAppliesNothingMore(long seed) {
    startSimulation(seed);
    var first = new GatedLoader(CHUNK_COUNT, chunkNumber -> chunkNumber < 3 ? "shared" : "first");
    first.saveChunks(2);
    // Chunk 4 is equal in both inputs, so the hash of its predecessor would admit chunk 5.
    var second =
        new GatedLoader(
            CHUNK_COUNT,
            chunkNumber -> chunkNumber < 3 ? "shared" : chunkNumber == 4 ? "first" : "second");
    second.saveChunks(4);

    first.allowChunks(Long.MAX_VALUE);
    assertFailure(first.result, ErrorCode.CHUNK_MISMATCH);
    simulation.runFor(Duration.ofSeconds(1));
    second.allowChunks(Long.MAX_VALUE);

    assertThat(simulation.awaitResult(second.result).nextChunk()).isEqualTo(CHUNK_COUNT + 1);
    List.of(3, 5, 6).forEach(chunkNumber -> assertValues(chunkNumber, "second"));
  }

  @SeededTest
  void completeLoadThatARecoveryLostRunsAgainAndKeepsLaterWrites(long seed) {
    startSimulation(seed);
    putChunks(1, 1);
    simulation.runFor(Duration.ofSeconds(1));
    Scheduler.Cancellable cut = Scenario.blockStream(simulation);
    putChunks(2, 3);
    simulation.awaitResult(client.completeLoad(LOAD_ID, 3L));
    for (SimulatedServer server : simulation.getPair().getServers(EAST)) {
      server.cutPower();
      server.getDisk().restoreImage(new DiskImage());
      server.start();
    }
    simulation.runFor(Duration.ofSeconds(3));
    cut.cancel();
    Scenario.recoverEast(simulation);
    createRows(3, "client").forEach(row -> simulation.awaitResult(client.writeRow(row)));
    assertThat(simulation.awaitResult(client.getLoadProgress(LOAD_ID)).nextChunk()).isEqualTo(2);

    putChunks(1, 3);

    assertValues(2, "loaded");
    assertValues(3, "client");
  }

  @ParameterizedTest(name = "hasHash={0}")
  @ValueSource(booleans = {false, true})
  void lostChunkCannotBeSkippedBeforeItsReplay(boolean hasHash) {
    startSimulation(1);
    putChunks(1, 1);
    loseChunks(2, 2);
    LossReport report = Scenario.awaitFinalReport(simulation);
    LostRow row =
        simulation.awaitResult(simulation.getOperator().scanLoss(report, false)).stream()
            .map(MarkedRow::row)
            .filter(lost -> lost.chunk() != null && lost.isMutation())
            .findFirst()
            .orElseThrow();
    var skip =
        new SkipRequest(
            RowKeys.getPartition(row.key(), 0, simulation.getPair().getPartitionCount()),
            report.epoch(),
            0,
            LostRow.getExportTableId(report.epoch()),
            row.getExportKey(),
            row.version(),
            hasHash ? row.chunk().contentHash() : 7,
            /* previous= */ 2);

    assertFailure(
        client.callServer(Destination.OWNER_LEADER, skip, WriteResponse.class),
        hasHash ? ErrorCode.CONFLICT : ErrorCode.INVALID_REQUEST);

    putChunks(2, 2);
    assertValues(2, "loaded");
  }

  /** See journal/chunk-without-its-rows.md. */
  @ParameterizedTest(name = "hasPath={0}")
  @ValueSource(booleans = {false, true})
  void chunkWithTheHashOfAnotherCallersRowsDoesNotReplaceThem(boolean hasPath) {
    startSimulation(1);
    putChunks(1, 1);
    long rowVersion = simulation.awaitResult(client.openLoad(LOAD_ID, 1)).rowVersion();
    LoadChunk chunk = client.createChunk(createRows(2, "loaded"));
    for (int partition = 0; partition < simulation.getPair().getPartitionCount(); partition++) {
      var batch =
          new Batch(
              ProducerId.forLoad(client.getTableId(), LOAD_ID),
              /* previous= */ 2,
              /* sequence= */ 3,
              /* confirmed= */ 0,
              client.getTableId(),
              BatchAttributes.forChunk(rowVersion, chunk.tree().getRoot())
                  .withHashPath(hasPath ? chunk.tree().getPath(partition) : List.of()),
              RowBlock.EMPTY);
      var request = new WriteRequest(partition, simulation.getPair().getRoles().epoch(), 0, batch);
      if (chunk.blocks().get(partition).rowCount() > 0) {
        assertFailure(
            client.callServer(Destination.OWNER_LEADER, request, WriteResponse.class),
            ErrorCode.INVALID_REQUEST);
      }
    }

    putChunks(2, 2);

    assertValues(2, "loaded");
  }

  /** The anchor partition's leader replicates nothing after the first chunk. */
  @Test
  void inputIsComparedByItsDigestIfThePartitionsAreFurtherApartThanTheirHashes() {
    startSimulation(1);
    int chunkCount = Limits.CHUNK_HASH_WINDOW + 10;
    var first = new GatedLoader(chunkCount, _ -> "first");
    first.saveChunks(1);
    simulation.runFor(Duration.ofSeconds(1));
    int anchor =
        ProducerId.forLoad(client.getTableId(), LOAD_ID)
            .getAnchorPartition(simulation.getPair().getPartitionCount());
    Machine leader = simulation.getPair().getReplicas(EAST, anchor).getFirst().getMachine();
    Scheduler.Cancellable cut =
        simulation
            .getNetwork()
            .block(
                PathFilter.between(leader::equals, Deployment.selectSite(WEST))
                    .restrictToLane(Lane.STREAM));
    first.saveChunks(chunkCount);
    first.producer.stop();
    simulation.runFor(Duration.ofMillis(500));
    Scheduler.Cancellable fullCut = Scenario.blockStream(simulation);
    Scenario.completeFailover(simulation);
    cut.cancel();
    fullCut.cancel();

    assertFailure(client.putChunk(LOAD_ID, 2, createRows(2, "other")), ErrorCode.CONFLICT);
    var changed = new GatedLoader(chunkCount, chunkNumber -> chunkNumber == 2 ? "other" : "first");
    changed.allowChunks(Long.MAX_VALUE);
    assertFailure(changed.result, ErrorCode.CHUNK_MISMATCH);

    var resumed = new GatedLoader(chunkCount, _ -> "first");
    resumed.allowChunks(chunkCount);
    resumed.waitForChunk(2);
    assertValues(2, "first");
  }

  /** A loader whose input arrives only as far as the test allows, as through a pipe. */
  private final class GatedLoader implements ChunkSource, LoadListener {
    final CompletableFuture<LoadProgress> result = new CompletableFuture<>();
    private final int chunkCount;
    private final LongFunction<String> values;
    private final LoadProducer producer;
    private long lastAllowedChunk;
    private Runnable pendingRead = () -> {};

    GatedLoader(int chunkCount, LongFunction<String> values) {
      this.chunkCount = chunkCount;
      this.values = values;
      producer =
          new LoadProducer(
              client.getRouter(), client.createTarget(LOAD_ID), LoadSettings.DEFAULT, this, this);
      producer.start();
    }

    void allowChunks(long lastChunk) {
      lastAllowedChunk = lastChunk;
      pendingRead.run();
    }

    void saveChunks(long lastChunk) {
      allowChunks(lastChunk);
      waitForChunk(lastChunk);
    }

    void waitForChunk(long lastChunk) {
      simulation.runUntil(
          "the chunks were saved", () -> producer.getProgress().nextChunk() > lastChunk);
    }

    @Override
    public void readChunk(
        long chunkNumber,
        Consumer<@Nullable LoadChunk> onChunk,
        Consumer<BatonException> onFailure) {
      if (chunkNumber > lastAllowedChunk) {
        pendingRead = () -> readChunk(chunkNumber, onChunk, onFailure);
      } else {
        onChunk.accept(
            chunkNumber > chunkCount
                ? null
                : client.createChunk(createRows(chunkNumber, values.apply(chunkNumber))));
      }
    }

    @Override
    public void onCompleted(LoadProgress progress) {
      result.complete(progress);
    }

    @Override
    public void onFailure(BatonException exception) {
      result.completeExceptionally(exception);
    }
  }
}
