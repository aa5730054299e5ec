package io.batondb.producer;

import io.batondb.protocol.Message;
import io.batondb.protocol.PairDocument;
import io.batondb.protocol.cluster.PairView;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.cluster.Topology;
import io.batondb.protocol.message.Subscribe;
import io.batondb.protocol.schema.Catalog;
import io.batondb.protocol.schema.CatalogDelta;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps the newest role record, topology and catalog of the first pair that it hears of. */
public final class ViewTracker {
  private static final long NO_VERSION = -1;

  private @Nullable String pairId;
  private @Nullable RoleRecord roles;
  private @Nullable Topology topology;
  private @Nullable Catalog catalog;
  private @Nullable PairView view;

  /** Returns null until all three documents have arrived. */
  public @Nullable PairView getView() {
    return view;
  }

  /** Returns the documents that have arrived. */
  List<Message> getDocuments() {
    return Stream.<@Nullable Message>of(roles, topology, catalog).filter(Objects::nonNull).toList();
  }

  Subscribe createSubscription(boolean deferRoles) {
    return new Subscribe(
        pairId, getVersion(roles), getVersion(topology), getVersion(catalog), deferRoles);
  }

  /** Returns why {@code message} must be rejected, if it is a document of another pair. */
  public @Nullable String findMismatch(Message message) {
    return pairId != null
            && message instanceof PairDocument document
            && !pairId.equals(document.pairId())
        ? "has pairId=%s, expected pairId=%s".formatted(document.pairId(), pairId)
        : null;
  }

  /**
   * Takes {@code message} if it is a newer document of this pair, and returns whether the view has
   * changed.
   */
  public boolean mergeDocument(Message message) {
    if (!(message instanceof PairDocument document) || findMismatch(document) != null) {
      return false;
    }
    if (document instanceof RoleRecord next && next.version() > getVersion(roles)) {
      roles = next;
    } else if (document instanceof Topology next && next.version() > getVersion(topology)) {
      topology = next;
    } else if (document instanceof Catalog next && next.version() > getVersion(catalog)) {
      catalog = next;
    } else if (document instanceof CatalogDelta delta
        && catalog != null
        && delta.appliesTo(catalog.version())) {
      catalog = delta.applyTo(catalog);
    } else {
      return false;
    }
    pairId = document.pairId();
    if (roles != null && topology != null && catalog != null) {
      view = new PairView(roles, topology, catalog);
    }
    return view != null;
  }

  private static long getVersion(@Nullable PairDocument document) {
    return document == null ? NO_VERSION : document.version();
  }

  void requirePair(String expectedPairId) {
    pairId = expectedPairId;
  }
}
