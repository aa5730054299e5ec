package io.batondb.core.control.status;

import io.batondb.core.control.ControlContext;
import io.batondb.protocol.cluster.ServerInfo;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs one line when a server loses or regains its peers, its lease or its disk space. */
public final class HealthLog {
  private static final Logger LOGGER = LoggerFactory.getLogger(HealthLog.class);

  /** Shorter gaps are normal during a start, a restart or a busy moment. */
  private static final long MIN_HEARTBEAT_AGE_MILLIS = 5000;

  private final ControlContext context;
  private final long startNanos;
  private List<String> unresponsiveServers = List.of();
  private boolean leaseValid = true;
  private boolean diskFull;

  public HealthLog(ControlContext context) {
    this.context = context;
    startNanos = context.getNanoTime();
  }

  /** Runs every second. */
  public void logChanges(boolean currentDiskFull) {
    logDisk(currentDiskFull);
    if (context.getElapsedMillis(startNanos) >= MIN_HEARTBEAT_AGE_MILLIS) {
      logPeers();
      logLease();
    }
  }

  private void logPeers() {
    List<String> current =
        context.metadata().getTopology().servers().stream()
            .filter(server ->
                server.id() != context.self().id()
                    && context.peers().getHeartbeatAgeMillis(server.id())
                        >= MIN_HEARTBEAT_AGE_MILLIS)
            .map(ServerInfo::name)
            .toList();
    if (current.equals(unresponsiveServers)) {
      return;
    }
    unresponsiveServers = current;
    if (current.isEmpty()) {
      LOGGER.info("all servers send heartbeats again");
    } else {
      LOGGER.warn("no heartbeat for {} ms from servers={}", MIN_HEARTBEAT_AGE_MILLIS, current);
    }
  }

  private void logLease() {
    if (leaseValid == context.lease().isValid()) {
      return;
    }
    leaseValid = !leaseValid;
    if (leaseValid) {
      LOGGER.info("the lease is valid again");
    } else {
      LOGGER.warn(
          "no lease: this server reaches neither the role store nor a majority of the grantors, and refuses writes and strong reads");
    }
  }

  private void logDisk(boolean currentDiskFull) {
    if (diskFull == currentDiskFull) {
      return;
    }
    diskFull = !diskFull;
    if (diskFull) {
      LOGGER.warn(
          "the free disk space is below diskReserveBytes={}, so writes are refused",
          context.settings().diskReserveBytes());
    } else {
      LOGGER.info(
          "the free disk space is above diskReserveBytes={} again",
          context.settings().diskReserveBytes());
    }
  }
}
