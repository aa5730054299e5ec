package io.batondb.core.node;

import io.batondb.protocol.Message;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.protocol.message.CatalogNotice;
import io.batondb.protocol.message.Ping;
import io.batondb.protocol.message.ReadRequest;
import io.batondb.protocol.message.Subscribe;
import io.batondb.protocol.message.WriteRequest;
import io.batondb.protocol.runtime.Connection;
import io.batondb.protocol.schema.Catalog;
import io.batondb.protocol.schema.CatalogDelta;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Sends the changes of the catalog to subscribed clients, a few clients at a time. A client gets a
 * change from the servers that also push it the roles at once, and a {@link CatalogNotice} from the
 * others. A response never overtakes a change, because its rows may have a new column.
 */
final class CatalogFeed {
  static final int MAX_SEND_COUNT_PER_TICK = 256;

  /** A client that is further behind gets the whole catalog. */
  private static final int MAX_DELTA_COUNT = 64;

  private static final class Subscriber {
    final boolean needsChanges;

    /** The client has this version, or will have it once it has read this connection. */
    long version;

    Subscriber(Subscribe subscription) {
      needsChanges = !subscription.deferRoles();
      version = subscription.catalogVersion();
    }
  }

  private final Map<Connection, Subscriber> subscribers = new LinkedHashMap<>();
  private final SequencedSet<Connection> pendingChanges = new LinkedHashSet<>();
  private final SequencedSet<Connection> pendingNotices = new LinkedHashSet<>();
  private final Deque<CatalogDelta> deltas = new ArrayDeque<>();
  private @Nullable Catalog catalog;

  /** Sends the subscriber what it lacks, at once. */
  void addSubscriber(Connection connection, Subscribe subscription) {
    subscribers.put(connection, new Subscriber(subscription));
    sendChanges(connection, subscription.catalogVersion());
  }

  void removeSubscriber(Connection connection) {
    subscribers.remove(connection);
    pendingChanges.remove(connection);
    pendingNotices.remove(connection);
  }

  void publishCatalog(Catalog next) {
    Catalog previous = catalog;
    catalog = next;
    if (previous == null || previous.version() == next.version()) {
      return;
    }
    deltas.add(CatalogDelta.between(previous, next));
    if (deltas.size() > MAX_DELTA_COUNT) {
      deltas.removeFirst();
    }
    subscribers.forEach((connection, subscriber) ->
        (subscriber.needsChanges ? pendingChanges : pendingNotices).add(connection));
    sendPendingChanges();
  }

  /** Runs on every tick. Notices come last, when most clients need not act on them. */
  void sendPendingChanges() {
    for (int count = 0; count < MAX_SEND_COUNT_PER_TICK; count++) {
      if (!pendingChanges.isEmpty()) {
        sendChanges(pendingChanges.removeFirst(), 0);
      } else if (!pendingNotices.isEmpty()) {
        pendingNotices
            .removeFirst()
            .send(new CatalogNotice(Objects.requireNonNull(catalog).version()));
      } else {
        return;
      }
    }
  }

  /** Sends the changes that must precede {@code response}, and returns what to respond with. */
  Message prepareResponse(Connection connection, Message request, Message response) {
    if (request instanceof WriteRequest write) {
      sendChanges(connection, write.catalogVersion());
    } else if (request instanceof ReadRequest read) {
      sendChanges(connection, read.catalogVersion());
    } else if (!(request instanceof Ping)) {
      sendChanges(connection, 0);
    }
    return request instanceof AdminRequest.GetCatalog
            && response instanceof Catalog current
            && subscribers.containsKey(connection)
        ? new CatalogNotice(current.version())
        : response;
  }

  /** The client is known to have {@code knownVersion}, perhaps from another server. */
  private void sendChanges(Connection connection, long knownVersion) {
    if (catalog == null || knownVersion >= catalog.version()) {
      return;
    }
    Subscriber subscriber = subscribers.get(connection);
    if (subscriber == null || subscriber.version >= catalog.version()) {
      return;
    }
    long version = Math.max(knownVersion, subscriber.version);
    subscriber.version = catalog.version();
    if (deltas.isEmpty() || version < deltas.getFirst().baseVersion()) {
      connection.send(catalog);
    } else {
      deltas.stream().filter(delta -> delta.version() > version).forEach(connection::send);
    }
  }
}
