package io.batondb.verification.simulation.check;

import io.batondb.core.common.TimeSource;
import io.batondb.core.control.clock.AgreedClock;
import io.batondb.core.node.Node;
import io.batondb.core.partition.log.AppliedLog;
import io.batondb.core.partition.stream.PartitionState;
import io.batondb.protocol.message.Envelope;
import io.batondb.protocol.message.ReadResponse;
import io.batondb.verification.simulation.cluster.Deployment;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.runtime.EventQueue;
import io.batondb.verification.simulation.runtime.Machine;
import java.time.Duration;
import java.util.List;

/**
 * No stream time, version or horizon is far ahead of the true time, and no confirmed time or
 * reported staleness is far from it. The bound includes each {@link Machine#setClockOffset}, which
 * may hit a majority of all clocks, and no {@link Machine#addClockError}.
 */
public final class TimeCheck {
  private static final Duration INTERVAL = Duration.ofMillis(250);

  /** More than the number of writes in a simulation. */
  private static final long MAX_VERSION_INCREMENTS = 100_000;

  /** The most that a simulated monotonic clock gains while the wall clocks disagree. */
  private static final double MAX_MONOTONIC_DRIFT_RATE = 0.024;

  private final Deployment deployment;
  private final List<SimulatedPair> pairs;
  private final EventQueue events;

  private TimeCheck(Deployment deployment) {
    this.deployment = deployment;
    pairs = List.of(deployment.getPair(), deployment.getThirdCluster());
    events = deployment.getEvents();
  }

  public static void install(Deployment deployment) {
    var check = new TimeCheck(deployment);
    check.checkServers();
    deployment
        .getNetwork()
        .addObserver((source, _, message) -> {
          if (message instanceof Envelope(long _, ReadResponse response)) {
            // No stream is older than the simulation. A staleness is the difference of two times.
            check.requireWithinBound(
                "the staleness that " + source + " reported",
                response.stalenessMillis() * 1000 - check.events.getNanoTime() / 1000,
                2);
          }
        });
  }

  private void checkServers() {
    for (SimulatedPair pair : pairs) {
      for (SimulatedServer server : pair.getServers()) {
        Node node = server.findNode();
        if (node != null) {
          checkServer(server, node, pair.getPartitionCount());
        }
      }
    }
    events.schedule(INTERVAL, this::checkServers);
  }

  private void checkServer(SimulatedServer server, Node node, int partitionCount) {
    long trueMicros = Machine.getTrueMicros(events);
    AgreedClock clock = node.findClock();
    if (clock != null && clock.isSynchronized()) {
      long errorMicros = clock.getTimeMicros() - trueMicros;
      requireWithinBound(
          "the agreed time of " + server,
          clock.isConfirmed() ? Math.abs(errorMicros) : errorMicros,
          1);
    }
    for (int partition = 0; partition < partitionCount; partition++) {
      AppliedLog log = node.findLog(partition);
      if (log != null) {
        requireWithinBound(
            "a time of partition=" + partition + " on " + server,
            getLatestMicros(log.getState()) - trueMicros,
            1);
      }
    }
  }

  /**
   * The partition's clock is above every version and every tombstone horizon. It may count up from
   * a version that a workload has requested.
   */
  private long getLatestMicros(PartitionState state) {
    long clock =
        state.getClock() <= deployment.getMaxRequestedVersion() + MAX_VERSION_INCREMENTS
            ? 0
            : state.getClock();
    return state.getTableIds().stream()
        .mapToLong(tableId -> state.getHorizon(tableId).reclaimTimeMillis() * 1000)
        .reduce(Math.max(clock, state.getHead().timeMillis() * 1000), Math::max);
  }

  /**
   * Returns the most that the injected clock faults let a value be off that combines {@code
   * timeCount} agreed times. A single clock moves it by at most the skew.
   */
  private long computeMaxErrorMicros(int timeCount) {
    List<Machine> clocks = pairs.stream().flatMap(SimulatedPair::streamClocks).toList();
    long maxOffsetMicros =
        clocks.stream().mapToLong(Machine::getMaxClockOffsetMicros).max().orElseThrow();
    long wrongClockCount = clocks.stream().filter(Machine::hasHadWrongClock).count();
    if (wrongClockCount <= 1) {
      return TimeSource.MAX_SKEW_MICROS;
    }
    // One site alone can move the time by the skew, once from each side of a small step.
    return 2 * TimeSource.MAX_SKEW_MICROS
        + timeCount * maxOffsetMicros
        + (long) (MAX_MONOTONIC_DRIFT_RATE * (double) events.getNanoTime() / 1000);
  }

  private void requireWithinBound(String description, long errorMicros, int timeCount) {
    if (errorMicros <= TimeSource.MAX_SKEW_MICROS) {
      return;
    }
    long boundMicros = computeMaxErrorMicros(timeCount);
    if (errorMicros > boundMicros) {
      throw new AssertionError(
          "%s is off by errorMicros=%d, above boundMicros=%d"
              .formatted(description, errorMicros, boundMicros));
    }
  }
}
