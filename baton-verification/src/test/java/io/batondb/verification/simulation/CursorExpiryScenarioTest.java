package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.cluster.Deployment.EAST;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.protocol.Receipt;
import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.operator.Operator;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** A cursor expires while the leader still counts a batch of its producer as pending. */
class CursorExpiryScenarioTest extends ClockFixture {
  private static final Duration STEP = Duration.ofHours(2);
  private static final int MAX_WRITE_COUNT = 20_000;

  private final List<CompletableFuture<Receipt>> writes = new ArrayList<>();

  private void writeUntil(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      assertThat(writes.size()).isLessThan(MAX_WRITE_COUNT);
      writes.add(client.put(TABLE, createRow(0, Instant.EPOCH, Instant.EPOCH)));
      simulation.runFor(Duration.ofNanos(500_000));
    }
  }

  private void assertWritesContinue() {
    simulation.runUntil("the writes had ended", () -> writes.getLast().isDone());
    putRows(Instant.EPOCH);
    assertThat(countVisibleRows()).isEqualTo(PARCEL_COUNT);
  }

  /** The client's clock stays, so that it keeps its producer id. */
  private void stepPairClocks() {
    stepClocks(simulation.getPair().getServers(), STEP);
    stepRoleStoreClock(STEP);
  }

  private boolean hasTimeStepped() {
    return haveTime(simulation.getPair().getServers(), STEP);
  }

  @SeededTest
  void timeStepBeyondTheRetentionDuringWritesEndsNoServer(long seed) {
    startWithRows(seed);
    // A batch must stay pending while the servers compare their clocks after the step.
    getServers(EAST).forEach(server -> server.getDisk().addLatency(Duration.ofMillis(250)));
    writeUntil(() -> writes.size() > 20);

    stepPairClocks();
    writeUntil(this::hasTimeStepped);
    int writeCount = writes.size() + 20;
    writeUntil(() -> writes.size() > writeCount);

    assertWritesContinue();
  }

  @SeededTest
  void writeAnHourAfterAnAbortedFailoverEndsNoServer(long seed) {
    startWithRows(seed);
    Operator operator = simulation.getOperator();
    operator.startFailover(true);
    // With one write at a time, the last one is only retried, as a duplicate.
    while (router.getView().roles().getActive() != null) {
      if (writes.isEmpty() || writes.getLast().isDone()) {
        writes.add(client.put(TABLE, createRow(0, Instant.EPOCH, Instant.EPOCH)));
      }
      simulation.runFor(Duration.ofNanos(20_000));
    }
    simulation.runFor(Duration.ofSeconds(1));
    awaitResult(operator.abortTransition(operator.getLastTransitionId()));
    awaitResult(writes.getLast());

    stepPairClocks();
    simulation.runUntil("the time had stepped", this::hasTimeStepped);

    assertWritesContinue();
  }
}
