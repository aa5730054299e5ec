package io.batondb.core.peer;

import io.batondb.core.NodeSettings;
import io.batondb.core.metadata.MetadataCache;
import io.batondb.core.port.NodeEnvironment;
import io.batondb.protocol.cluster.Role;
import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.protocol.runtime.Scheduler;
import java.util.concurrent.TimeUnit;

/** The services that all parts of a running server share. */
public record NodeContext(
    ServerInfo self,
    NodeSettings settings,
    NodeEnvironment environment,
    MetadataCache metadata,
    PeerNetwork peers) {
  public String getCluster() {
    return self.cluster();
  }

  public Scheduler getScheduler() {
    return environment.scheduler();
  }

  public long getNanoTime() {
    return environment.scheduler().getNanoTime();
  }

  /** Returns the milliseconds since {@code startNanos} on the monotonic clock. */
  public long getElapsedMillis(long startNanos) {
    return TimeUnit.NANOSECONDS.toMillis(getNanoTime() - startNanos);
  }

  /** Returns this cluster's role in the server's latest role record, which is only a hint. */
  public Role getRole() {
    return metadata.getRoles().getRole(self.cluster());
  }
}
