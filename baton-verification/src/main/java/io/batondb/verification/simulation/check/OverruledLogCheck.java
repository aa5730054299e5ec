package io.batondb.verification.simulation.check;

import io.batondb.core.partition.log.AppliedLog;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.runtime.EventQueue;
import java.time.Duration;

/** P3: only a restored majority elects a leader that lacks a committed entry. */
public final class OverruledLogCheck {
  /** An overruled replica exists for at least one tick of its server. */
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  private OverruledLogCheck() {}

  /** Checks now, and again after every {@link #POLL_INTERVAL}. */
  public static void install(SimulatedPair pair, EventQueue events) {
    for (String cluster : pair.getClusters()) {
      for (int partition = 0; partition < pair.getPartitionCount(); partition++) {
        if (pair.streamAppliedLogs(cluster, partition).anyMatch(AppliedLog::isOverruled)
            && pair.streamRestores(cluster).findAny().isEmpty()) {
          throw new AssertionError(
              "P3: the leader of partition=%d of cluster=%s lacks a committed entry without a restore"
                  .formatted(partition, cluster));
        }
      }
    }
    events.schedule(POLL_INTERVAL, () -> install(pair, events));
  }
}
