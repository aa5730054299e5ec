package io.batondb.core.node;

import io.batondb.protocol.Diagnostics;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Message;
import io.batondb.protocol.cluster.PairView;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.cluster.Topology;
import io.batondb.protocol.cluster.Transition;
import io.batondb.protocol.message.Failure;
import io.batondb.protocol.message.LeaderUpdate;
import io.batondb.protocol.message.PartitionRequest;
import io.batondb.protocol.message.Subscribe;
import io.batondb.protocol.message.TopologyNotice;
import io.batondb.protocol.runtime.Connection;
import io.batondb.protocol.runtime.Scheduler;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Pushes the role record, topology, catalog and leaders to the clients that have subscribed. A new
 * role record or leader accompanies the next response on each connection, which costs no packet.
 */
final class Subscriptions {
  private static final int DEFERRED_ROUND_COUNT = 100;

  private final Map<Connection, Subscribe> unanswered = new LinkedHashMap<>();
  private final Map<Connection, Subscribe> subscribers = new LinkedHashMap<>();
  private final SequencedSet<Connection> deferredSubscribers = new LinkedHashSet<>();
  private final CatalogFeed catalogFeed = new CatalogFeed();
  private final LeaderFeed leaderFeed;
  private final PushQueue roleQueue;
  private @Nullable PairView publishedView;

  Subscriptions(Scheduler scheduler) {
    leaderFeed = new LeaderFeed(scheduler);
    roleQueue = new PushQueue(scheduler, this::sendRoles);
  }

  LeaderFeed getLeaderFeed() {
    return leaderFeed;
  }

  CatalogFeed getCatalogFeed() {
    return catalogFeed;
  }

  /** The subscription waits for {@link #respondToSubscriptions}. */
  void addSubscription(Connection connection, Subscribe subscription) {
    unanswered.put(connection, subscription);
  }

  /** Counts those that are unanswered too. */
  int countSubscriptions() {
    return subscribers.size() + unanswered.size();
  }

  void removeSubscription(Connection connection) {
    unanswered.remove(connection);
    catalogFeed.removeSubscriber(connection);
    leaderFeed.removeSubscriber(connection);
    roleQueue.removeConnection(connection);
    subscribers.remove(connection);
    deferredSubscribers.remove(connection);
  }

  /** Sends new subscribers what they lack. {@code leaderships} marks the end of the answer. */
  void respondToSubscriptions(PairView view, LeaderUpdate leaderships) {
    unanswered.forEach((connection, subscription) -> {
      String pairId = view.roles().pairId();
      if (subscription.pairId() == null || subscription.pairId().equals(pairId)) {
        catalogFeed.publishCatalog(view.catalog());
        catalogFeed.addSubscriber(connection, subscription);
        view.forEachNewerDocument(
            subscription.roleVersion(),
            subscription.topologyVersion(),
            view.catalog().version(),
            connection::send);
        connection.send(leaderships);
        leaderFeed.addSubscriber(connection);
        subscribers.put(connection, subscription);
      } else {
        connection.send(
            new Failure(
                ErrorCode.INVALID_REQUEST,
                "this server belongs to pairId=%s, not %s"
                    .formatted(pairId, Diagnostics.describeValue(subscription.pairId()))));
        connection.close();
      }
    });
    unanswered.clear();
  }

  void publishView(PairView view) {
    PairView previous = publishedView;
    if (previous != null && previous.roles().version() != view.roles().version()) {
      // A role listener gets each record.
      roleQueue.sendToAll();
    }
    publishedView = view;
    catalogFeed.publishCatalog(view.catalog());
    if (previous != null) {
      view.forEachNewerDocument(
          previous.roles().version(),
          previous.topology().version(),
          view.catalog().version(),
          document -> publishDocument(document, previous.roles()));
    }
  }

  private void publishDocument(Message document, RoleRecord previousRoles) {
    switch (document) {
      case Topology topology -> publish(new TopologyNotice(topology.version()));
      case RoleRecord roles -> publishRoles(roles, previousRoles);
      default -> publish(document);
    }
  }

  /**
   * The start of a switchover's catch-up changes no route, so nobody needs it at once. Everybody
   * needs a rollback and the end of a failover at once, because the servers that have a client's
   * writes may be down.
   */
  private void publishRoles(RoleRecord roles, RoleRecord previous) {
    boolean sameEpoch = roles.epoch() == previous.epoch();
    boolean catchingUp =
        sameEpoch
            && roles.hasTransition(Transition.Kind.SWITCHOVER)
            && roles.roles().equals(previous.roles());
    boolean urgent =
        !sameEpoch
            && (!previous.hasTransition(Transition.Kind.SWITCHOVER)
                || roles.getOwner().equals(previous.getOwner()));
    subscribers.forEach((connection, subscription) -> {
      if (catchingUp || (subscription.deferRoles() && !urgent)) {
        deferredSubscribers.add(connection);
      } else {
        deferredSubscribers.remove(connection);
        roleQueue.addConnection(connection);
      }
    });
    if (!catchingUp) {
      leaderFeed.forEachWaiter(this::sendDeferredRoles);
    }
    if (urgent) {
      roleQueue.sendToAll();
    } else {
      roleQueue.sendBatches();
    }
  }

  /** Sends {@code connection} the role record and the leaders that it lacks. */
  void sendRouteChanges(Connection connection) {
    sendDeferredRoles(connection);
    leaderFeed.sendChanges(connection);
  }

  /**
   * Like {@link #sendRouteChanges}, and pushes the next change that concerns {@code request} at
   * once.
   */
  void watchRoute(Connection connection, Message request) {
    sendRouteChanges(connection);
    if (request instanceof PartitionRequest addressed) {
      leaderFeed.addWaiter(connection, addressed.partition());
    }
  }

  private void sendRoles(Connection connection) {
    connection.send(Objects.requireNonNull(publishedView).roles());
  }

  /** Sends the latest role record to {@code connection} if it is still waiting for it. */
  void sendDeferredRoles(Connection connection) {
    if (roleQueue.removeConnection(connection)
        || (!deferredSubscribers.isEmpty() && deferredSubscribers.remove(connection))) {
      sendRoles(connection);
    }
  }

  /**
   * Sends {@code roles} to some of the subscribers that lack it; to all within {@link
   * #DEFERRED_ROUND_COUNT} calls.
   */
  void publishDeferredRoles(RoleRecord roles) {
    int count =
        Math.min(
            deferredSubscribers.size(), Math.ceilDiv(subscribers.size(), DEFERRED_ROUND_COUNT));
    for (int index = 0; index < count; index++) {
      deferredSubscribers.removeFirst().send(roles);
    }
  }

  private void publish(Message message) {
    subscribers.keySet().forEach(connection -> connection.send(message));
  }
}
