package io.batondb.verification.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.core.node.Node;
import io.batondb.core.node.metrics.NodeMetrics;
import io.batondb.protocol.cluster.PairStatus;
import io.batondb.protocol.cluster.Readiness.Verdict;
import io.batondb.verification.history.Write;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.workload.ClientWorkload;
import io.batondb.verification.simulation.workload.RowKey;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Compares what every running server says about writes with what happens to real writes. */
final class StatusCheck {
  /** Longer than a lease, followed by the time that the Standby needs to see its expiry. */
  static final Duration SETTLE_TIME = Duration.ofSeconds(14);

  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(8);

  private StatusCheck() {}

  /** Returns the status that {@code server} evaluates, whichever clients can reach it. */
  static PairStatus getStatus(Simulation simulation, SimulatedServer server) {
    var metrics = new CompletableFuture<Optional<NodeMetrics>>();
    Objects.requireNonNull(server.getMachine().findProcess())
        .execute(() -> getNode(server).collectMetrics(metrics::complete));
    return simulation.awaitResult(metrics).orElseThrow().status();
  }

  static int countWritablePartitions(SimulatedServer server) {
    return getNode(server).getWriteHealth().writablePartitionCount();
  }

  /**
   * Writes once to each partition from the site "office", and returns how many writes were
   * acknowledged.
   */
  static int countAcknowledgedWrites(Simulation simulation, Duration timeout) {
    ClientWorkload client = simulation.getWorkloads().addClient("office", timeout);
    List<Write> writes =
        RowKey.listKeysByPartition(simulation.getPair().getPartitionCount()).stream()
            .map(client::put)
            .toList();
    simulation.runUntil("the writes had outcomes", client::isIdle);
    return (int)
        writes.stream().filter(write -> write.getOutcome() == Write.Outcome.ACKNOWLEDGED).count();
  }

  static Node getNode(SimulatedServer server) {
    return Objects.requireNonNull(server.findNode());
  }

  /**
   * Lets the current faults take effect, checks each running server, and returns their statuses.
   */
  static List<PairStatus> verifyStatuses(Simulation simulation) {
    simulation.runFor(SETTLE_TIME);
    int partitionCount = simulation.getPair().getPartitionCount();
    int acknowledgedCount = countAcknowledgedWrites(simulation, WRITE_TIMEOUT);
    var statuses = new ArrayList<PairStatus>();
    for (SimulatedServer server : simulation.getPair().getServers()) {
      if (server.findNode() == null) {
        continue;
      }
      PairStatus status = getStatus(simulation, server);
      assertThat(status.readiness().writes())
          .as("savedCount=%d, server=%s: %s", acknowledgedCount, server, status)
          .isIn(
              Verdict.UNKNOWN,
              acknowledgedCount == partitionCount ? Verdict.READY : Verdict.BLOCKED);
      assertThat(countWritablePartitions(server))
          .as("the health of server=%s: %s", server, status)
          .isBetween(
              status.writable() && getNode(server).isActive() ? partitionCount : 0,
              acknowledgedCount);
      statuses.add(status);
    }
    return statuses;
  }
}
