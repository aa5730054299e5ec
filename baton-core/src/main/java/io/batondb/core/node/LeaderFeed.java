package io.batondb.core.node;

import io.batondb.protocol.message.LeaderUpdate;
import io.batondb.protocol.runtime.Connection;
import io.batondb.protocol.runtime.Scheduler;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Tells subscribed clients who leads the partitions of which this server has a replica.
 *
 * <p>A client that waits for a partition learns of its new leader at once. Any other gets all the
 * changes that it lacks together: with its next response, or from the new leader's {@link
 * PushQueue}.
 */
final class LeaderFeed {
  private record Change(long sequence, int serverId, LeaderUpdate.Leadership leadership) {}

  /** The latest change of each partition, in the order of their sequences. */
  private final SequencedMap<Integer, Change> changes = new LinkedHashMap<>();

  private final Map<Connection, Long> sentSequences = new LinkedHashMap<>();
  private final PushQueue pushQueue;
  private Map<Integer, Set<Connection>> waiters = new HashMap<>();
  private Map<Integer, Set<Connection>> olderWaiters = new HashMap<>();
  private long sequence;
  private int outdatedCount;

  LeaderFeed(Scheduler scheduler) {
    pushQueue = new PushQueue(scheduler, this::sendChanges);
  }

  /** A new subscriber gets only later changes. */
  void addSubscriber(Connection connection) {
    sentSequences.putIfAbsent(connection, sequence);
  }

  void removeSubscriber(Connection connection) {
    pushQueue.removeConnection(connection);
    Long sentSequence = sentSequences.remove(connection);
    if (sentSequence != null && sentSequence < sequence) {
      outdatedCount--;
    }
  }

  /** Returns the last known leader of {@code partition}, or 0. */
  int getLeaderId(int partition) {
    Change change = changes.get(partition);
    return change == null ? 0 : change.serverId();
  }

  /** Only the new leader, whose id is {@code selfId}, pushes {@code update} to idle subscribers. */
  void publishUpdate(LeaderUpdate update, int selfId) {
    for (LeaderUpdate.Leadership leadership : update.partitions()) {
      changes.putLast(
          leadership.partition(), new Change(++sequence, update.serverId(), leadership));
      outdatedCount = sentSequences.size();
    }
    for (LeaderUpdate.Leadership leadership : update.partitions()) {
      notifyWaiters(olderWaiters, leadership.partition());
      notifyWaiters(waiters, leadership.partition());
    }
    if (update.serverId() == selfId) {
      sentSequences.keySet().forEach(pushQueue::addConnection);
      pushQueue.sendBatches();
    }
  }

  private void notifyWaiters(Map<Integer, Set<Connection>> generation, int partition) {
    Set<Connection> connections = generation.remove(partition);
    if (connections != null) {
      connections.forEach(this::sendChanges);
    }
  }

  /** Records that a request of {@code connection} for {@code partition} is late or was refused. */
  void addWaiter(Connection connection, int partition) {
    if (changes.containsKey(partition) && sentSequences.containsKey(connection)) {
      waiters.computeIfAbsent(partition, _ -> new LinkedHashSet<>()).add(connection);
    }
  }

  /** Passes a connection to {@code action} once for each time that it is recorded. */
  void forEachWaiter(Consumer<Connection> action) {
    olderWaiters.values().forEach(connections -> connections.forEach(action));
    waiters.values().forEach(connections -> connections.forEach(action));
  }

  /** Forgets the waiters that were added before the previous call. */
  void expireWaiters() {
    olderWaiters = waiters;
    waiters = new HashMap<>();
  }

  /** Sends the changes that {@code connection} lacks, in one message per leader. */
  void sendChanges(Connection connection) {
    Long sentSequence = outdatedCount == 0 ? null : sentSequences.get(connection);
    if (sentSequence == null || sentSequence == sequence) {
      return;
    }
    sentSequences.put(connection, sequence);
    outdatedCount--;
    pushQueue.removeConnection(connection);
    var leadershipsByServer = new TreeMap<Integer, List<LeaderUpdate.Leadership>>();
    for (Change change : changes.sequencedValues().reversed()) {
      if (change.sequence() <= sentSequence) {
        break;
      }
      leadershipsByServer
          .computeIfAbsent(change.serverId(), _ -> new ArrayList<>())
          .add(change.leadership());
    }
    leadershipsByServer.forEach(
        (serverId, leaderships) -> connection.send(new LeaderUpdate(serverId, leaderships)));
  }
}
