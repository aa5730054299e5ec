package io.batondb.core.peer;

import io.batondb.core.NodeSettings;
import io.batondb.core.clock.AgreedClock;
import io.batondb.core.metadata.MetadataCache;
import io.batondb.core.port.NodeEnvironment;
import io.batondb.core.port.RoleStore;
import io.batondb.core.port.ServerLog;
import io.batondb.protocol.cluster.Role;
import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.protocol.message.Message;
import io.batondb.protocol.runtime.Scheduler;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * The services that all parts of a running server share. {@code generation} is that of its disk.
 */
public record NodeContext(
    ServerInfo self,
    NodeSettings settings,
    NodeEnvironment environment,
    MetadataCache metadata,
    PeerNetwork peers,
    Lease lease,
    AgreedClock clock,
    MemoryLimits memory,
    long generation) {
  public String getCluster() {
    return self.cluster();
  }

  public Scheduler getScheduler() {
    return environment.scheduler();
  }

  public long getNanoTime() {
    return environment.scheduler().getNanoTime();
  }

  /** Returns the only time of day that the core may use. See {@link AgreedClock#getTimeMicros}. */
  public long getTimeMicros() {
    return clock.getTimeMicros();
  }

  public long getTimeMillis() {
    return getTimeMicros() / 1000;
  }

  /** Returns the milliseconds since {@code startNanos} on the monotonic clock. */
  public long getElapsedMillis(long startNanos) {
    return TimeUnit.NANOSECONDS.toMillis(getNanoTime() - startNanos);
  }

  /** Returns this cluster's role in the server's latest role record, which is only a hint. */
  public Role getRole() {
    return metadata.getRoles().getRole(self.cluster());
  }

  public long getMonotonicMillis() {
    return getElapsedMillis(0);
  }

  /**
   * Returns whether this server may acknowledge a write or answer a strong read at {@code
   * streamEpoch}: no forced failover has cut that stream, and none can have promoted the other
   * cluster yet.
   */
  public boolean isAuthoritative(long streamEpoch) {
    return lease.isValid() && !metadata.getRoles().isAbandoned(self.cluster(), streamEpoch);
  }

  /**
   * Commits {@code operations} to the role store. If they commit, {@code documents} go to all
   * servers, this one included, before {@code onOutcome} runs.
   */
  public void commitAndPublish(
      List<RoleStore.Operation> operations,
      List<? extends Message> documents,
      Consumer<RoleStore.Outcome> onOutcome) {
    environment
        .roleStore()
        .commit(
            operations,
            outcome -> {
              if (outcome == RoleStore.Outcome.COMMITTED) {
                documents.forEach(peers::publish);
              }
              onOutcome.accept(outcome);
            });
  }

  /**
   * Returns the configured budget, or half of the space that is left for the log if that is less.
   */
  public long getLogBudgetBytes() {
    ServerLog log = environment.logStore();
    return Math.min(
        settings.logBudgetBytes(), log.getSizeBytes() / 2 + log.getUsableDiskBytes() / 2);
  }

  public boolean isDiskFull() {
    return environment.logStore().getUsableDiskBytes() < settings.diskReserveBytes();
  }

  /**
   * Returns whether a live replica of {@code partition} in this cluster has reached its disk's
   * reserve.
   */
  public boolean isDiskFull(int partition) {
    for (int serverId : metadata.getTopology().getReplicas(self.cluster(), partition)) {
      if (serverId != self.id() && peers.isDiskFull(serverId)) {
        return true;
      }
    }
    return isDiskFull();
  }
}
