package io.batondb.core.partition.snapshot;

import io.batondb.core.message.MemberIds;
import io.batondb.core.message.PeerMessage;
import io.batondb.core.partition.ShardContext;
import io.batondb.core.partition.log.AppliedLog;
import io.batondb.core.partition.replication.RemoteLeader;
import io.batondb.protocol.runtime.Lane;
import io.batondb.raft.Incarnations;
import io.batondb.raft.RaftNode;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Offers snapshots to those who need one. Only a leader opens a session. A snapshot is a committed
 * state whoever leads, so the replica finishes a session in progress as a follower too.
 */
public final class SnapshotSender {
  private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotSender.class);
  private static final long IDLE_TIMEOUT_MILLIS = 120_000;
  private static final long RESPONSE_TIMEOUT_MILLIS = 10_000;
  private static final long REFUSAL_TIMEOUT_MILLIS = 1000;

  private final ShardContext context;
  private final RaftNode raft;
  private final AppliedLog log;
  private final RemoteLeader remoteLeader;
  private final SnapshotSlots slots;
  private final DamagedMembers damagedMembers;
  private final Map<Receiver, SnapshotSession> sessions = new LinkedHashMap<>();
  private final Map<Receiver, Refusal> refusals = new LinkedHashMap<>();

  /** A member of this group, or with {@code memberId} 0, whoever leads in the other cluster. */
  private record Receiver(long memberId) {
    static final Receiver REMOTE = new Receiver(0);

    boolean isRemote() {
      return memberId == 0;
    }
  }

  /**
   * A receiver fetches from another replica. The offer of the closed session {@code snapshotId} is
   * repeated, to learn when that ends.
   */
  private record Refusal(long snapshotId, long receivedAtNanos) {}

  public SnapshotSender(
      ShardContext context,
      RaftNode raft,
      AppliedLog log,
      RemoteLeader remoteLeader,
      SnapshotSlots slots,
      DamagedMembers damagedMembers) {
    this.damagedMembers = damagedMembers;
    this.context = context;
    this.raft = raft;
    this.log = log;
    this.remoteLeader = remoteLeader;
    this.slots = slots;
  }

  /**
   * Opens and closes sessions, and repeats the offers. {@code remoteServerId} is 0 unless this
   * replica leads, and the other cluster needs a snapshot.
   */
  public void offerSnapshots(int remoteServerId) {
    if (!raft.isLeader() && sessions.isEmpty() && refusals.isEmpty()) {
      return;
    }
    // After a restart, a recovered group's leader applies the old group's entries again. Every
    // member refuses a snapshot of another incarnation.
    if (log.isDamaged()
        || raft.isDiverged()
        || raft.hasLeftGroup()
        || Incarnations.getIncarnation(log.getAppliedPoint().term())
            != Incarnations.getIncarnation(raft.getTerm())) {
      close();
      return;
    }
    List<Receiver> receivers = raft.isLeader() ? listReceivers(remoteServerId != 0) : List.of();
    new LinkedHashMap<>(sessions)
        .forEach((receiver, session) -> {
          if (!(isContinuable(receiver, session, receivers) || receivers.contains(receiver))
              || isObsolete(receiver, session)) {
            closeSession(receiver);
          }
        });
    refusals
        .values()
        .removeIf(refusal ->
            context.getElapsedMillis(refusal.receivedAtNanos()) > REFUSAL_TIMEOUT_MILLIS);
    refusals.keySet().retainAll(receivers);
    receivers.forEach(this::tryOpenSession);
    sessions.values().forEach(SnapshotSession::sendProbe);
    sessions.forEach((receiver, session) -> sendOffer(receiver, session.getId()));
    refusals.forEach((receiver, refusal) -> sendOffer(receiver, refusal.snapshotId()));
  }

  /** A server's former member never answers, and must not hold a slot. */
  private List<Receiver> listReceivers(boolean includeRemote) {
    return Stream.concat(
            Stream.concat(
                    raft.getMembersNeedingSnapshot().stream(),
                    damagedMembers.listRepairable(log.getAppliedIndex()).stream())
                .distinct()
                .map(Receiver::new)
                .filter(this::isResponding),
            includeRemote ? Stream.of(Receiver.REMOTE) : Stream.empty())
        .toList();
  }

  private boolean isResponding(Receiver receiver) {
    SnapshotSession session = sessions.get(receiver);
    return raft.hasRecentResponse(receiver.memberId())
        || (session != null && session.getIdleMillis() < RESPONSE_TIMEOUT_MILLIS);
  }

  /**
   * Returns whether a session continues without a leader's decision. The other cluster gets nothing
   * that was decided under an earlier role, and a server's new member replaces its former one.
   */
  private boolean isContinuable(
      Receiver receiver, SnapshotSession session, List<Receiver> receivers) {
    return session.isInProgress()
        && (receiver.isRemote()
            ? session.hasCurrentRole(log) && log.findSuspension() == null
            : receivers.stream().noneMatch(other -> getServerId(other) == getServerId(receiver)));
  }

  private int getServerId(Receiver receiver) {
    return receiver.isRemote()
        ? remoteLeader.getServerId()
        : MemberIds.getServerId(receiver.memberId());
  }

  private void tryOpenSession(Receiver receiver) {
    int serverId = getServerId(receiver);
    // A silent member whose session has just become obsolete must not start a new timeout.
    if (!sessions.containsKey(receiver)
        && !refusals.containsKey(receiver)
        && !log.isMerging()
        && (receiver.isRemote() || isResponding(receiver))
        && slots.hasFreeSlot(receiver.isRemote(), serverId)) {
      LOGGER.info(
          "sending a snapshot of partition={} at position={} to serverId={}",
          log.getPartition(),
          log.getHead().position(),
          serverId);
      var session =
          new SnapshotSession(
              context, log, createHeader(receiver), serverId, receiver.isRemote(), slots);
      slots.acquire(session);
      sessions.put(receiver, session);
    }
  }

  private void sendOffer(Receiver receiver, long snapshotId) {
    context
        .peers()
        .send(
            getServerId(receiver),
            Lane.CONTROL,
            new PeerMessage.SnapshotOffer(log.getPartition(), snapshotId, receiver.memberId()));
  }

  private boolean isObsolete(Receiver receiver, SnapshotSession session) {
    if (damagedMembers.contains(receiver.memberId())
        && !damagedMembers.isRepairable(receiver.memberId(), session.getIndex())) {
      return true;
    }
    boolean overtaken =
        receiver.isRemote()
            // After a loss, the other cluster accepts only a snapshot of the new epoch.
            ? Math.max(log.getFirstPosition(), log.getHead().role().position())
                > session.getPosition()
            : raft.getBaseIndex() > session.getIndex()
                // A damaged member that follows the log has the later entries itself.
                && raft.getMembersNeedingSnapshot().contains(receiver.memberId());
    // A transfer in progress outlasts the log: the next snapshot has only the rows that follow it.
    return session.isDamaged()
        || session.getIdleMillis() > IDLE_TIMEOUT_MILLIS
        || (overtaken
            && (session.isReceived()
                || (!session.isInProgress() && session.getIdleMillis() > RESPONSE_TIMEOUT_MILLIS)));
  }

  private SnapshotHeader createHeader(Receiver receiver) {
    List<Integer> tables =
        log.getKeyspaces()
            .listLiveTables(log.getState().getTableIds(), context.getView()::isDropped);
    return new SnapshotHeader(
        raft.getLogPoint(log.getAppliedIndex()),
        log.getRecoveredIndex(),
        log.getKeyspaces().getCopiedPosition(),
        raft.getMembershipAt(log.getAppliedIndex()).encode(),
        log.getState().encodeParts(),
        tables,
        receiver.isRemote() ? null : log.getKeyspaces().findStagedTables(),
        log.findSuspensionAt(log.getHead().position() - 1));
  }

  public void handleRequest(int serverId, PeerMessage.SnapshotRequest request) {
    refusals.values().removeIf(refusal -> refusal.snapshotId() == request.snapshotId());
    sessions.values().stream()
        .filter(session -> session.getId() == request.snapshotId())
        .forEach(session -> session.handleRequest(serverId, request));
  }

  /** A session that a busy receiver refuses would only hold a slot and old files. */
  public void handleRefusal(PeerMessage.SnapshotRefusal message) {
    var refusal = new Refusal(message.snapshotId(), context.getNanoTime());
    if (message.busy()) {
      refusals.replaceAll((_, old) -> old.snapshotId() == message.snapshotId() ? refusal : old);
    }
    new LinkedHashMap<>(sessions)
        .forEach((receiver, session) -> {
          if (session.getId() == message.snapshotId()) {
            session.recordRefusal();
            if (message.busy()) {
              closeSession(receiver);
              refusals.put(receiver, refusal);
            }
          }
        });
  }

  private void closeSession(Receiver receiver) {
    Objects.requireNonNull(sessions.remove(receiver)).close();
  }

  public void close() {
    refusals.clear();
    List.copyOf(sessions.keySet()).forEach(this::closeSession);
  }
}
