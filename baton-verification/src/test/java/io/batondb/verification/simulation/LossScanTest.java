package io.batondb.verification.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.client.ClientCore;
import io.batondb.client.ReadOptions;
import io.batondb.core.loss.LossScan;
import io.batondb.core.loss.MarkedRow;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.Limits;
import io.batondb.protocol.Receipt;
import io.batondb.protocol.cluster.LossReport;
import io.batondb.protocol.cluster.Transition;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.protocol.routing.Destination;
import io.batondb.protocol.routing.Router;
import io.batondb.verification.simulation.cluster.Deployment;
import io.batondb.verification.simulation.cluster.DeploymentSettings;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.runtime.EventQueue;
import io.batondb.verification.simulation.workload.RowKey;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;

/** Compares the scan and the replay of a random lost tail with a model. */
final class LossScanTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final int KEY_COUNT = 40;
  private static final int TAIL_WRITE_COUNT = 300;

  /** A few of these fill a page, so the mutations of a hot key span pages. */
  private static final String LARGE_PADDING = "x".repeat(Limits.MAX_PAGE_BYTES / 8);

  private final Map<Long, String> expectedValues = new HashMap<>();
  private EventQueue events;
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
    pair.getServers(Deployment.EAST).forEach(SimulatedServer::start);
    runUntil(() -> awaitResult(client.getLossReports()).getFirst().isFinal());
    LossReport report = awaitResult(client.getLossReports()).getFirst();

    List<String> expectedRows =
        lastLostWrites.values().stream()
            .map(receipt -> receipt.partition() + "/" + receipt.position())
            .toList();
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

  private void startPair(long seed) {
    events = new EventQueue(seed);
    var deployment = new Deployment(events, DeploymentSettings.DEFAULT);
    pair = deployment.getPair();
    pair.getServers().forEach(SimulatedServer::start);
    router = pair.startRouter(deployment.addClientMachine("client", "office").startProcess(), null);
    client = new ClientCore(router, TIMEOUT);
    awaitResult(client.createTable(RowKey.TABLE, RowKey.SCHEMA));
  }

  private void failOverToWest() {
    pair.getServers(Deployment.EAST).forEach(SimulatedServer::kill);
    pair.getServers(Deployment.WEST).forEach(SimulatedServer::start);
    runUntil(() -> awaitResult(client.getStatus()).failoverBlockers().isEmpty());
    var started = new CompletableFuture<AdminRequest.TransitionResponse>();
    router.call(
        new Destination.AnyServer(Deployment.WEST),
        new AdminRequest.StartTransition(
            new Transition("failover", Transition.Kind.FAILOVER, Deployment.WEST, false, "test", 0),
            1),
        AdminRequest.TransitionResponse.class,
        router.computeDeadline(TIMEOUT),
        started::complete,
        started::completeExceptionally);
    awaitResult(started);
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
    assertThat(awaitResult(result)).hasSize(TAIL_WRITE_COUNT);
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
