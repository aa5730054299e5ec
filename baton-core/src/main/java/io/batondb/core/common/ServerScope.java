package io.batondb.core.common;

import io.batondb.protocol.cluster.Role;
import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.protocol.runtime.Scheduler;
import java.util.concurrent.TimeUnit;

/** The identity, the clocks and the view that both the shards and the control of a server read. */
public interface ServerScope {
  ServerInfo self();

  Scheduler scheduler();

  TimeSource clock();

  /** Returns the latest view. A caller that keeps it does not see later changes. */
  ClusterView getView();

  default String getCluster() {
    return self().cluster();
  }

  /** Returns this cluster's role in the server's latest role record, which is only a hint. */
  default Role getRole() {
    return getView().getRoles().getRole(getCluster());
  }

  default long getNanoTime() {
    return scheduler().getNanoTime();
  }

  /** Returns the milliseconds since {@code startNanos} on the monotonic clock. */
  default long getElapsedMillis(long startNanos) {
    return TimeUnit.NANOSECONDS.toMillis(getNanoTime() - startNanos);
  }

  default long getMonotonicMillis() {
    return getElapsedMillis(0);
  }

  /** See {@link TimeSource#getTimeMicros}. */
  default long getTimeMicros() {
    return clock().getTimeMicros();
  }

  default long getTimeMillis() {
    return getTimeMicros() / 1000;
  }
}
