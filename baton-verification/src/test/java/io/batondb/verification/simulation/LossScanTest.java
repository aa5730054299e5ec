package io.batondb.verification.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.client.ClientCore;
import io.batondb.client.ReadOptions;
import io.batondb.producer.Destination;
import io.batondb.producer.Router;
import io.batondb.producer.loss.LossScan;
import io.batondb.producer.loss.MarkedRow;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.Limits;
import io.batondb.protocol.Message;
import io.batondb.protocol.Receipt;
import io.batondb.protocol.cluster.LossReport;
import io.batondb.protocol.cluster.Transition;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.protocol.schema.Column;
import io.batondb.protocol.schema.ColumnType;
import io.batondb.protocol.schema.TableSchema;
import io.batondb.verification.simulation.cluster.Deployment;
import io.batondb.verification.simulation.cluster.DeploymentSettings;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.runtime.EventQueue;
import io.batondb.verification.simulation.runtime.Network;
import io.batondb.verification.simulation.runtime.PathFilter;
import io.batondb.verification.simulation.workload.RowKey;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Compares the scan and the replay of a random lost tail with a model. */
final class LossScanTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final Duration TTL = Duration.ofSeconds(60);
  private static final int KEY_COUNT = 40;
  private static final int TAIL_WRITE_COUNT = 300;

  /** A few of these fill a page, so the mutations of a hot key span pages. */
  private static final String LARGE_PADDING = "x".repeat(Limits.MAX_PAGE_BYTES / 8);

  private final Map<Long, String> expectedValues = new HashMap<>();
  private EventQueue events;
  private Network network;
  private SimulatedPair pair;
  private Router router;
  private ClientCore client;
  private int writeCount;

  @Scenario.SeededTest
  void replayRestoresTheLastLostMutationOfEachKeyUnlessItWasWrittenSince(long seed) {
    startPair(seed);
    var reports = new ArrayList<LossReport>();
    client.addLossListener(reports::add);
    List<Receipt> replicated = LongStream.range(0, KEY_COUNT / 2).mapToObj(this::putRow).toList();
    events.runFor(Duration.ofSeconds(2));

    pair.getServers(Deployment.WEST).forEach(SimulatedServer::kill);
    var lastLostWrites = new HashMap<Long, Receipt>();
    for (int count = 0; count < TAIL_WRITE_COUNT; count++) {
      long key = events.drawChance(0.2) ? 0 : events.getRandom().nextLong(KEY_COUNT);
      lastLostWrites.put(key, events.drawChance(0.2) ? deleteRow(key) : putRow(key));
    }
    failOverToWest();

    assertThat(replicated).noneMatch(receipt -> awaitResult(client.isLost(receipt)));
    assertThat(lastLostWrites.values()).allMatch(receipt -> awaitResult(client.isLost(receipt)));
    assertThat(reports).extracting(LossReport::isFinal).containsExactly(false);
    for (long key = 1; key < KEY_COUNT; key += 3) {
      assertThat(awaitResult(client.isLost(putRow(key)))).isFalse();
      lastLostWrites.remove(key);
    }
    LossReport report = awaitFinalReport();
    assertThat(report.lostRowCount()).isEqualTo(TAIL_WRITE_COUNT);

    List<String> expectedRows = formatPositions(lastLostWrites.values().toArray(Receipt[]::new));
    assertThat(selectRows(scanRows(report, false), MarkedRow.State.MISSING))
        .containsExactlyInAnyOrderElementsOf(expectedRows);
    assertThat(selectRows(scanRows(report, true), MarkedRow.State.MISSING))
        .containsExactlyInAnyOrderElementsOf(expectedRows);
    List<MarkedRow> replayedRows = scanRows(report, true);
    assertThat(selectRows(replayedRows, MarkedRow.State.MISSING)).isEmpty();
    assertThat(selectRows(replayedRows, MarkedRow.State.RECOVERED))
        .containsExactlyInAnyOrderElementsOf(expectedRows);
    for (long key = 0; key < KEY_COUNT; key++) {
      assertThat(
              awaitResult(client.get(RowKey.TABLE, createKey(key), ReadOptions.STRONG))
                  .map(row -> row.get("value")))
          .as("key=%d", key)
          .isEqualTo(Optional.ofNullable(expectedValues.get(key)));
    }
  }

  @Scenario.SeededTest
  void expiredRowIsMissingOnlyWhileItWouldHideAnOlderRow(long seed) {
    startPair(seed);
    var schema =
        new TableSchema(
            List.of(new Column("id", ColumnType.TEXT), new Column("at", ColumnType.TIMESTAMP)),
            "id",
            List.of());
    awaitResult(client.createTable("by_write", schema.withTtl(TTL)));
    awaitResult(client.createTable("by_column", schema.withTtl(TTL, "at")));
    Instant now = Instant.ofEpochMilli(router.getScheduler().getWallMillis());
    Instant future = now.plus(Duration.ofDays(1));
    awaitResult(client.put("by_column", Map.of("id", "replaced", "at", future)));
    events.runFor(Duration.ofSeconds(2));
    pair.getServers(Deployment.WEST).forEach(SimulatedServer::kill);
    List<String> expiredRows =
        formatPositions(
            awaitResult(client.put("by_write", Map.of("id", "put"))),
            awaitResult(client.delete("by_write", Map.of("id", "deleted"))),
            awaitResult(client.put("by_column", Map.of("id", "new", "at", now))));
    Receipt replacing = awaitResult(client.put("by_column", Map.of("id", "replaced", "at", now)));
    Receipt live = awaitResult(client.put("by_column", Map.of("id", "live", "at", future)));
    failOverToWest();
    LossReport report = awaitFinalReport();
    assertThat(scanRows(report, false)).hasSize(5).allMatch(MarkedRow::isReplayable);
    events.runFor(TTL.multipliedBy(2));

    List<MarkedRow> rows = scanRows(report, true);

    assertThat(selectRows(rows, MarkedRow.State.EXPIRED)).hasSameElementsAs(expiredRows);
    assertThat(selectRows(rows, MarkedRow.State.MISSING))
        .hasSameElementsAs(formatPositions(replacing, live));
    assertThat(awaitResult(client.scan("by_column", ReadOptions.STRONG)).rows())
        .extracting(row -> row.get("id"))
        .containsExactly("live");
    assertThat(scanRows(report, false)).hasSize(5).noneMatch(MarkedRow::isReplayable);
  }

  @Scenario.SeededTest
  void serverWithAnOldCopyNeverAnswersThatAFinalReportIsNotFinal(long seed) {
    startPair(seed);
    failOverToWest();
    runUntil(() -> !awaitResult(client.getLossReports()).isEmpty());
    events.runFor(Duration.ofSeconds(1));
    pair.getRoleStore().addReadLag(_ -> true, Duration.ofSeconds(5));
    pair.getServers(Deployment.EAST).forEach(SimulatedServer::start);
    runUntil(() -> pair.getLossReports().getLast().isFinal());

    assertThat(fetchConfirmedReport().isFinal()).isTrue();
  }

  @Scenario.SeededTest
  void reportThatIsNotFinalIsAnsweredWithoutTheRoleStore(long seed) {
    startPair(seed);
    failOverToWest();
    runUntil(() -> !awaitResult(client.getLossReports()).isEmpty());
    events.runFor(Duration.ofSeconds(1));
    network.block(PathFilter.around(pair.getRoleStore().getMachine()::equals));

    assertThat(fetchConfirmedReport().isFinal()).isFalse();
  }

  private LossReport fetchConfirmedReport() {
    return callServer(
        Destination.ANY_SERVER, new AdminRequest.GetLossReport(2, true), LossReport.class);
  }

  private <T extends Message> T callServer(
      Destination destination, AdminRequest request, Class<T> type) {
    var result = new CompletableFuture<T>();
    router.call(
        destination,
        request,
        type,
        router.computeDeadline(TIMEOUT),
        result::complete,
        result::completeExceptionally);
    return awaitResult(result);
  }

  private LossReport awaitFinalReport() {
    runUntil(() -> !awaitResult(client.getLossReports()).isEmpty());
    pair.getServers(Deployment.EAST).forEach(SimulatedServer::start);
    runUntil(() -> awaitResult(client.getLossReports()).getFirst().isFinal());
    return awaitResult(client.getLossReports()).getFirst();
  }

  private static List<String> formatPositions(Receipt... receipts) {
    return Stream.of(receipts)
        .map(receipt -> receipt.partition() + "/" + receipt.position())
        .toList();
  }

  private void startPair(long seed) {
    events = new EventQueue(seed);
    var deployment = new Deployment(events, DeploymentSettings.DEFAULT);
    pair = deployment.getPair();
    network = deployment.getNetwork();
    pair.getServers().forEach(SimulatedServer::start);
    router = pair.startRouter(deployment.addClientMachine("client", "office").startProcess(), null);
    client = new ClientCore(router, TIMEOUT);
    awaitResult(client.createTable(RowKey.TABLE, RowKey.SCHEMA));
  }

  private void failOverToWest() {
    pair.getServers(Deployment.EAST).forEach(SimulatedServer::kill);
    pair.getServers(Deployment.WEST).forEach(SimulatedServer::start);
    runUntil(() -> awaitResult(client.getStatus()).failoverBlockers().isEmpty());
    callServer(
        new Destination.AnyServer(Deployment.WEST),
        new AdminRequest.StartTransition(
            new Transition("failover", Transition.Kind.FAILOVER, Deployment.WEST, false, "test", 0),
            1),
        AdminRequest.TransitionResponse.class);
  }

  private static Map<String, Object> createKey(long key) {
    return Map.of("parcel", "parcel-" + key / 2, "hop", key % 2);
  }

  private Receipt putRow(long key) {
    String value = ++writeCount + (key == 0 ? LARGE_PADDING : "");
    expectedValues.put(key, value);
    var row = new HashMap<>(createKey(key));
    row.put("value", value);
    return awaitResult(client.put(RowKey.TABLE, row));
  }

  private Receipt deleteRow(long key) {
    expectedValues.remove(key);
    return awaitResult(client.delete(RowKey.TABLE, createKey(key)));
  }

  private List<MarkedRow> scanRows(LossReport report, boolean replay) {
    var rows = new ArrayList<MarkedRow>();
    var result = new CompletableFuture<List<MarkedRow>>();
    var listener =
        new LossScan.Listener() {
          @Override
          public void onRows(List<MarkedRow> page) {
            rows.addAll(page);
          }

          @Override
          public void onCompleted() {
            result.complete(rows);
          }

          @Override
          public void onFailure(BatonException exception) {
            result.completeExceptionally(exception);
          }
        };
    new LossScan(router, report, replay, TIMEOUT, listener).start();
    assertThat(awaitResult(result))
        .hasSize(Math.toIntExact(Objects.requireNonNull(report.lostRowCount())));
    return rows;
  }

  private static List<String> selectRows(List<MarkedRow> rows, MarkedRow.State state) {
    return rows.stream()
        .filter(marked -> marked.state() == state)
        .map(marked -> marked.partition() + "/" + marked.row().position())
        .toList();
  }

  private <T> T awaitResult(CompletableFuture<T> future) {
    runUntil(future::isDone);
    return future.join();
  }

  private void runUntil(BooleanSupplier condition) {
    long deadlineNanos = events.getNanoTime() + 2 * TIMEOUT.toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(events.getNanoTime()).as("the simulated time").isLessThan(deadlineNanos);
      events.runFor(Duration.ofMillis(10));
    }
  }
}
