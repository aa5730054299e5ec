package io.batondb.verification.simulation;

import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.runtime.EventQueue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Liveness: after a power loss of either cluster, every stream continues without an operator and
 * without a loss report, although one server stays down. The Active may lack the Standby too.
 */
final class IntactMajorityCheck {
  private static final Duration MAX_RESUME_DELAY = Duration.ofSeconds(10);

  /** Every server updates its record in the role store within this time. */
  private static final Duration SETTLING_DELAY = Duration.ofSeconds(2);

  private IntactMajorityCheck() {}

  /** Does nothing unless every group has three intact voters. Ends with all servers started. */
  static void requireResumption(Simulation simulation, EventQueue events) {
    SimulatedPair pair = simulation.getPair();
    simulation.runFor(SETTLING_DELAY);
    // An update that a fault of the role store has caught takes longer.
    simulation.runUntil(
        "no log had the mark of a stale record",
        () ->
            pair.getServers().stream()
                .filter(SimulatedServer::isReady)
                .noneMatch(server -> server.getDisk().getImage().hasStaleRecordMark()));
    if (!isIntact(pair)) {
      return;
    }
    String cluster = events.drawElement(pair.getClusters());
    boolean losesBothClusters =
        cluster.equals(pair.getRoles().getOwner()) && events.drawChance(0.3);
    var restarted = new ArrayList<>(pair.getServers(cluster));
    restarted.remove(events.drawElement(restarted));
    events.logEvent(
        "cut the power of cluster=%s, losesBothClusters=%b, and restart %s"
            .formatted(cluster, losesBothClusters, restarted));
    for (SimulatedServer server :
        losesBothClusters ? pair.getServers() : pair.getServers(cluster)) {
      server.cutPower();
      if (events.drawChance(0.5)) {
        server.getDisk().getImage().tearBatch();
      }
    }
    List<Long> positions =
        streamPartitions(pair)
            .mapToObj(
                partition -> pair.getLogs().getLastPosition(pair.getGroup(cluster, partition)))
            .toList();
    List<Long> lossEpochs = pair.getRoles().lossEpochs();
    restarted.forEach(SimulatedServer::start);

    long deadlineNanos = events.getNanoTime() + MAX_RESUME_DELAY.toNanos();
    simulation.runUntil(
        "every stream had continued on the intact majority",
        () ->
            streamPartitions(pair)
                .allMatch(partition ->
                    pair.streamAppliedLogs(cluster, partition)
                        .anyMatch(log -> log.getHead().position() > positions.get(partition))));
    if (events.getNanoTime() > deadlineNanos
        || !lossEpochs.containsAll(pair.getRoles().lossEpochs())) {
      throw new AssertionError(
          "an intact majority must resume within maxResumeDelay=%s without a report, but lossEpochs=%s have become %s"
              .formatted(MAX_RESUME_DELAY, lossEpochs, pair.getRoles().lossEpochs()));
    }
    pair.getServers().forEach(SimulatedServer::start);
  }

  private static boolean isIntact(SimulatedPair pair) {
    return pair.getServers().stream().allMatch(SimulatedServer::isReady)
        && pair.getClusters().stream()
            .allMatch(cluster ->
                streamPartitions(pair)
                    .allMatch(partition ->
                        pair.getReplicas(cluster, partition).size() >= 3
                            && pair.getLogs().isIntact(pair.getGroup(cluster, partition))));
  }

  private static IntStream streamPartitions(SimulatedPair pair) {
    return IntStream.range(0, pair.getPartitionCount());
  }
}
