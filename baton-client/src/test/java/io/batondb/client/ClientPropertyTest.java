package io.batondb.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Receipt;
import io.batondb.protocol.message.WriteRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Writes under random faults, and compares what the client reported with what the partitions
 * stored.
 */
class ClientPropertyTest {
  private static final int PARTITION_COUNT = 2;
  private static final int STEP_COUNT = 400;

  private final List<CompletableFuture<Receipt>> writes = new ArrayList<>();
  private ClientFixture fixture;
  private RandomGenerator random;

  static LongStream generateSeeds() {
    return LongStream.range(0, Long.getLong("baton.seedCount", 100));
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("generateSeeds")
  void everyWriteSucceedsOnceAndInOrderIfTheDeadlineAllows(long seed) {
    runWorkload(new ClientFixture(seed, PARTITION_COUNT, null, Duration.ofMinutes(5)), false);
    assertThat(writes).noneMatch(CompletableFuture::isCompletedExceptionally);
    verifyOutcomes();
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("generateSeeds")
  void outcomesAreTruthfulWithShortDeadlinesAndExpiringProducers(long seed) {
    runWorkload(new ClientFixture(seed, PARTITION_COUNT, null, Duration.ofMillis(300)), true);
    verifyOutcomes();
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("generateSeeds")
  void pinnedClientIsTruthfulAndNeverWritesToTheOtherCluster(long seed) {
    runWorkload(new ClientFixture(seed, PARTITION_COUNT, "east", Duration.ofSeconds(2)), true);
    verifyOutcomes();
    assertThat(fixture.pair.servers.subList(3, 6)).allMatch(server -> server.requests.isEmpty());
  }

  @Test
  void equalSeedsGiveEqualRuns() {
    var traces = new ArrayList<List<Long>>();
    for (int run = 0; run < 2; run++) {
      writes.clear();
      runWorkload(new ClientFixture(7, PARTITION_COUNT, null, Duration.ofMillis(300)), true);
      traces.add(
          fixture.pair.getRequests(WriteRequest.class).stream()
              .map(request -> request.batch().sequence())
              .toList());
    }
    assertThat(traces.get(0)).isNotEmpty().isEqualTo(traces.get(1));
  }

  private void runWorkload(ClientFixture newFixture, boolean injectPermanentErrors) {
    fixture = newFixture;
    random = fixture.scheduler.getRandom();
    fixture.pair.errorProbability = random.nextDouble(0.001, 0.1);
    fixture.router.start();
    for (int step = 0; step < STEP_COUNT; step++) {
      int burstSize = random.nextInt(50) == 0 ? 100 : random.nextInt(4);
      for (int index = 0; index < burstSize; index++) {
        writes.add(putNextValue());
      }
      if (random.nextInt(10) == 0) {
        injectFault(random.nextInt(injectPermanentErrors ? 8 : 6));
      }
      fixture.scheduler.runFor(Duration.ofMillis(random.nextInt(30)));
    }
    fixture.pair.errorProbability = 0;
    fixture.scheduler.runFor(Duration.ofSeconds(20));
    fixture.pair.activateCluster("east");
    writes.forEach(write -> fixture.scheduler.runUntil(write::isDone));
    fixture.scheduler.runFor(Duration.ofSeconds(1));
    writes.add(putNextValue());
    fixture.awaitResult(writes.get(writes.size() - 1));
  }

  private CompletableFuture<Receipt> putNextValue() {
    return fixture.core.put(
        FakePair.TABLE, ClientFixture.createRow("p" + random.nextInt(8), 0, writes.size()));
  }

  private void injectFault(int kind) {
    FakePair pair = fixture.pair;
    FakeServer server = pair.getServer(random.nextInt(1, 7));
    Duration duration = Duration.ofMillis(random.nextInt(10) == 0 ? 12_000 : random.nextInt(500));
    switch (kind) {
      case 0 -> server.closeConnections();
      case 1 -> {
        server.setPaused(true);
        fixture.scheduler.schedule(duration, () -> server.setPaused(false));
      }
      case 2 -> {
        server.setStopped(true);
        fixture.scheduler.schedule(duration, () -> server.setStopped(false));
      }
      case 3, 4 -> pair.electLeader(server, random.nextInt(PARTITION_COUNT));
      case 5 -> {
        pair.fenceOwner();
        fixture.scheduler.schedule(
            Duration.ofMillis(random.nextInt(300)),
            () -> pair.activateCluster(server.info.cluster()));
      }
      case 6 ->
          pair.clockOffset = pair.clockOffset.plus(FakePartition.CURSOR_LIFETIME.multipliedBy(2));
      default -> {
        server.forcedError = ErrorCode.INVALID_REQUEST;
        fixture.scheduler.schedule(
            Duration.ofMillis(random.nextInt(50)), () -> server.forcedError = null);
      }
    }
  }

  /** A row's value is its index in {@link #writes}. */
  private void verifyOutcomes() {
    var storedReceipts = new HashMap<Long, Receipt>();
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      List<Long> values = fixture.getStoredValues(partition);
      assertThat(values).doesNotHaveDuplicates();
      assertThat(
              values.stream()
                  .filter(value -> !writes.get(value.intValue()).isCompletedExceptionally())
                  .toList())
          .isSorted();
      for (int index = 0; index < values.size(); index++) {
        storedReceipts.put(
            values.get(index), fixture.pair.partitions.get(partition).stream.get(index).receipt());
      }
    }
    for (int index = 0; index < writes.size(); index++) {
      CompletableFuture<Receipt> write = writes.get(index);
      Receipt stored = storedReceipts.get((long) index);
      if (!write.isCompletedExceptionally()) {
        assertThat(write.join()).as("receipt of write %d", index).isEqualTo(stored);
      } else if (fixture.awaitFailure(write).getCode() != ErrorCode.OUTCOME_UNKNOWN) {
        assertThat(stored).as("write %d, reported as not applied", index).isNull();
      }
    }
  }
}
