package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.cluster.Deployment.EAST;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.core.common.NodeSettings;
import io.batondb.core.common.ResourceUsage;
import io.batondb.core.node.metrics.NodeMetrics;
import io.batondb.producer.Destination;
import io.batondb.protocol.Receipt;
import io.batondb.protocol.cluster.Problem;
import io.batondb.protocol.message.TimeRepairRequest;
import io.batondb.verification.simulation.cluster.DeploymentSettings;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A server with a small heap repairs the time of many partitions, each with a full page. */
final class TimeRepairMemoryScenarioTest extends RetentionFixture {
  private static final int PARTITION_COUNT = 64;
  private static final int NOTE_BYTES = 600_000;

  /** The log's limit, and the pages that were being read when it was reached. */
  private static final long MAX_UNSYNCED_BYTES = (16 + 4) << 20;

  private long countDamagedPartitions() {
    return Scenario.getStatus(simulation).problems().stream()
        .filter(problem -> problem.kind() == Problem.Kind.FUTURE_STREAM_TIME)
        .flatMap(Problem::splitByPartition)
        .count();
  }

  private void writeFuturePages() {
    Map<Integer, Integer> parcels = new HashMap<>();
    for (int parcel = 0; parcels.size() < PARTITION_COUNT; parcel++) {
      Receipt receipt = awaitResult(client.put(TABLE, createRow(parcel, Instant.EPOCH, getTime())));
      parcels.put(receipt.partition(), parcel);
    }
    setClockOffsets(Duration.ofHours(8));
    simulation.runFor(Duration.ofSeconds(10));
    var random = new Random(1);
    byte[] note = new byte[NOTE_BYTES];
    for (int parcel : parcels.values()) {
      Map<String, Object> row = createRow(parcel, Instant.EPOCH, getTime());
      random.nextBytes(note);
      row.put("note", Base64.getEncoder().encodeToString(note));
      awaitResult(client.put(TABLE, row));
    }
    setClockOffsets(Duration.ZERO);
    simulation.runUntil(
        "status named all partitions", () -> countDamagedPartitions() == PARTITION_COUNT);
  }

  private long getUnsyncedBytes(SimulatedServer server) {
    var metrics = new CompletableFuture<Optional<NodeMetrics>>();
    Objects.requireNonNull(server.findNode()).collectMetrics(metrics::complete);
    return awaitResult(metrics).orElseThrow().resources().stream()
        .filter(usage -> usage.name().equals("unsynced_log_bytes"))
        .mapToLong(ResourceUsage::used)
        .sum();
  }

  @Test
  void repairedPagesStayWithinTheLimitOfTheLog() {
    startSimulation(
        1,
        new DeploymentSettings(
            1,
            PARTITION_COUNT,
            1,
            1,
            Duration.ofMillis(35),
            4 << 20,
            NodeSettings.forHeap(128 << 20)));
    awaitResult(client.createTable(TABLE, SCHEMA));
    writeFuturePages();
    SimulatedServer server = simulation.getPair().getServers(EAST).getFirst();
    var latency = server.getDisk().addLatency(Duration.ofMillis(150));

    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      router.call(
          Destination.OWNER_LEADER,
          new TimeRepairRequest(partition),
          TimeRepairRequest.Response.class,
          router.computeDeadline(Scenario.LONG_TIMEOUT),
          _ -> {},
          _ -> {});
    }

    for (int count = 0; count < 100; count++) {
      simulation.runFor(Duration.ofMillis(20));
      assertThat(getUnsyncedBytes(server)).isLessThanOrEqualTo(MAX_UNSYNCED_BYTES);
    }
    latency.cancel();
    simulation.runUntil("the repair had ended", () -> countDamagedPartitions() == 0);
  }
}
