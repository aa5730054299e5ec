package io.batondb.core.control.admin;

import io.batondb.core.control.ControlContext;
import io.batondb.core.control.disk.ServerRecord;
import io.batondb.protocol.cluster.ServerInfo;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * Bounds the time at which another server last renewed its lease in the role store. Each renewal
 * writes the server's record, so it is no later than the first read of the record's current
 * version.
 */
final class StoreRenewals {
  private final ControlContext context;
  private final Map<Integer, Observation> observations = new HashMap<>();

  private record Observation(long version, long firstReadMillis) {}

  StoreRenewals(ControlContext context) {
    this.context = context;
  }

  /**
   * Passes the id of each of {@code servers} whose record can be read to {@code onTime}, with a
   * time of the wait clock in milliseconds. It bounds every renewal before this server's last
   * transaction.
   */
  void readRenewalTimes(List<ServerInfo> servers, BiConsumer<Integer, Long> onTime) {
    observations.keySet().removeIf(id -> context.metadata().getTopology().findServer(id) == null);
    ServerRecord.readDocuments(
        context.roleStore(),
        servers,
        (server, document) -> {
          if (document != null) {
            Observation observation =
                observations.merge(
                    server.id(),
                    new Observation(document.version(), context.waitClock().getMillis()),
                    (known, read) -> read.version() > known.version() ? read : known);
            onTime.accept(server.id(), observation.firstReadMillis());
          }
        },
        () -> {});
  }
}
