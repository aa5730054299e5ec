package io.batondb.protocol.routing;

import io.batondb.protocol.cluster.PairView;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.cluster.Topology;
import io.batondb.protocol.message.Message;
import io.batondb.protocol.message.Subscribe;
import io.batondb.protocol.schema.Catalog;
import org.jspecify.annotations.Nullable;

/** Keeps the newest role record, topology and catalog of the first pair that it hears of. */
final class ViewTracker {
  private static final long NO_VERSION = -1;

  private @Nullable String pairId;
  private @Nullable RoleRecord roles;
  private @Nullable Topology topology;
  private @Nullable Catalog catalog;
  private @Nullable PairView view;

  /** Returns null until all three documents have arrived. */
  @Nullable PairView getView() {
    return view;
  }

  Subscribe createSubscription(boolean deferRoles) {
    return new Subscribe(
        pairId,
        roles == null ? NO_VERSION : roles.version(),
        topology == null ? NO_VERSION : topology.version(),
        catalog == null ? NO_VERSION : catalog.version(),
        deferRoles);
  }

  /** Returns why {@code message} must be rejected, if it is a document of another pair. */
  @Nullable String findMismatch(Message message) {
    String documentPairId = findPairId(message);
    return pairId == null || documentPairId == null || pairId.equals(documentPairId)
        ? null
        : "has pairId=%s, expected pairId=%s".formatted(documentPairId, pairId);
  }

  /** Takes {@code message} if it is a newer document, and returns whether the view has changed. */
  boolean mergeDocument(Message message) {
    Subscribe known = createSubscription(false);
    if (message instanceof RoleRecord next && next.version() > known.roleVersion()) {
      roles = next;
    } else if (message instanceof Topology next && next.version() > known.topologyVersion()) {
      topology = next;
    } else if (message instanceof Catalog next && next.version() > known.catalogVersion()) {
      catalog = next;
    } else {
      return false;
    }
    pairId = findPairId(message);
    if (roles != null && topology != null && catalog != null) {
      view = new PairView(roles, topology, catalog);
    }
    return view != null;
  }

  private static @Nullable String findPairId(Message message) {
    if (message instanceof RoleRecord document) {
      return document.pairId();
    }
    if (message instanceof Topology document) {
      return document.pairId();
    }
    return message instanceof Catalog document ? document.pairId() : null;
  }

  void requirePair(String expectedPairId) {
    pairId = expectedPairId;
  }
}
