package io.batondb.protocol.cluster;

import io.batondb.protocol.Message;
import io.batondb.protocol.schema.Catalog;
import java.util.function.Consumer;

/**
 * The latest role record, topology and catalog that a client or server has seen. Any of them may be
 * stale.
 */
public record PairView(RoleRecord roles, Topology topology, Catalog catalog) {
  /** Passes each document whose version is above the given one to {@code receiver}. */
  public void forEachNewerDocument(
      long roleVersion, long topologyVersion, long catalogVersion, Consumer<Message> receiver) {
    if (topology.version() > topologyVersion) {
      receiver.accept(topology);
    }
    if (catalog.version() > catalogVersion) {
      receiver.accept(catalog);
    }
    if (roles.version() > roleVersion) {
      receiver.accept(roles);
    }
  }
}
