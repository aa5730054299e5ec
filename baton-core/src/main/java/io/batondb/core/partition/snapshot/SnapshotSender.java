package io.batondb.core.partition.snapshot;

import io.batondb.core.message.MemberIds;
import io.batondb.core.message.PeerMessage;
import io.batondb.core.partition.ShardContext;
import io.batondb.core.partition.log.AppliedLog;
import io.batondb.core.partition.log.CopiedRows;
import io.batondb.core.partition.log.Keyspaces;
import io.batondb.core.partition.replication.RemoteLeader;
import io.batondb.protocol.runtime.Lane;
import io.batondb.raft.Incarnations;
import io.batondb.raft.RaftNode;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Offers snapshots to those who need one. The leader knows who does. Without a free slot, it
 * delegates a member's snapshot to its followers. A snapshot is a committed state whoever leads, so
 * a replica finishes a session in progress in any role.
 */
final class SnapshotSender {
  private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotSender.class);
  private static final long IDLE_TIMEOUT_MILLIS = 120_000;
  private static final long RESPONSE_TIMEOUT_MILLIS = 10_000;
  private static final long REFUSAL_TIMEOUT_MILLIS = 1000;
  private static final long DELEGATION_TIMEOUT_MILLIS = 1000;

  private final ShardContext context;
  private final RaftNode raft;
  private final AppliedLog log;
  private final RemoteLeader remoteLeader;
  private final SnapshotSlots slots;
  private final DamagedMembers damagedMembers;
  private final CopyStaging staging;
  private final Supplier<ArrivingRuns.@Nullable Copy> findArrivingCopy;
  private final Map<Receiver, SnapshotSession> sessions = new LinkedHashMap<>();
  private final Map<Receiver, Refusal> refusals = new LinkedHashMap<>();
  private final Map<Long, Delegation> delegationsByMember = new TreeMap<>();

  /**
   * A member of this group, or with {@code memberId} 0, whoever leads in the other cluster.
   *
   * @param copyId the staged copy that is relayed, or 0 for this replica's own rows
   */
  private record Receiver(long memberId, long copyId) {
    static final Receiver REMOTE = new Receiver(0, 0);

    boolean isRemote() {
      return memberId == 0;
    }

    boolean isRelay() {
      return copyId != 0;
    }
  }

  /**
   * A receiver fetches from another replica. The offer of the closed session {@code snapshotId} is
   * repeated, to learn when that ends.
   */
  private record Refusal(long snapshotId, long receivedAtNanos) {}

  private record Delegation(long minIndex, long receivedAtNanos) {}

  SnapshotSender(
      ShardContext context,
      RaftNode raft,
      AppliedLog log,
      RemoteLeader remoteLeader,
      SnapshotSlots slots,
      DamagedMembers damagedMembers,
      CopyStaging staging,
      Supplier<ArrivingRuns.@Nullable Copy> findArrivingCopy) {
    this.findArrivingCopy = findArrivingCopy;
    this.damagedMembers = damagedMembers;
    this.context = context;
    this.raft = raft;
    this.log = log;
    this.remoteLeader = remoteLeader;
    this.slots = slots;
    this.staging = staging;
  }

  /**
   * Opens and closes sessions, and repeats the offers. {@code remoteServerId} is 0 unless this
   * replica leads, and the other cluster needs a snapshot.
   */
  void offerSnapshots(int remoteServerId) {
    if (!raft.isLeader()
        && sessions.isEmpty()
        && refusals.isEmpty()
        && delegationsByMember.isEmpty()
        && staging.findHeader() == null) {
      return;
    }
    delegationsByMember
        .values()
        .removeIf(delegation ->
            context.getElapsedMillis(delegation.receivedAtNanos()) > DELEGATION_TIMEOUT_MILLIS);
    boolean intact = canSendOwnRows();
    List<Receiver> receivers = new ArrayList<>(intact ? listReceivers(remoteServerId) : List.of());
    receivers.addAll(listRelayReceivers());
    new LinkedHashMap<>(sessions)
        .forEach((receiver, session) -> {
          if (!(intact || receiver.isRelay())
              || !(isContinuable(receiver, session, receivers) || receivers.contains(receiver))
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
    sessions.forEach(this::offerSession);
    refusals.forEach(
        (receiver, refusal) -> sendOffer(getServerId(receiver), receiver, refusal.snapshotId()));
  }

  /** Opens the relays that {@link #offerSnapshots} would, without waiting for it. */
  void offerRelays() {
    if (!sessions.isEmpty() && staging.findHeader() != null) {
      new LinkedHashMap<>(sessions).forEach(this::replaceIfEarlyRelay);
    }
    for (Receiver receiver : listRelayReceivers()) {
      if (!sessions.containsKey(receiver)) {
        tryOpenSession(receiver);
        SnapshotSession session = sessions.get(receiver);
        if (session != null) {
          offerSession(receiver, session);
        }
      }
    }
  }

  /** The rest of the runs is in the staged keyspace now. It needs no free slot, as it is short. */
  private void replaceIfEarlyRelay(Receiver receiver, SnapshotSession session) {
    if (session.isEarlyRelay() && receiver.copyId() == log.getKeyspaces().getStagingId()) {
      closeSession(receiver);
      if (session.isInProgress()) {
        offerSession(receiver, openSession(receiver, getServerId(receiver)));
      }
    }
  }

  private List<Receiver> listRelayReceivers() {
    List<Long> memberIds = staging.listWaitingMembers();
    long copyId = log.getKeyspaces().getStagingId();
    return memberIds.isEmpty() || (staging.findHeader() == null && findArrivingCopy.get() == null)
        ? List.of()
        : memberIds.stream().map(memberId -> new Receiver(memberId, copyId)).toList();
  }

  /**
   * After a restart, a recovered group's leader applies the old group's entries again. Every member
   * refuses a snapshot of another incarnation.
   */
  boolean canSendOwnRows() {
    return !log.isDamaged()
        && !raft.isDiverged()
        && !raft.hasLeftGroup()
        && Incarnations.getIncarnation(log.getAppliedPoint().term())
            == Incarnations.getIncarnation(raft.getTerm());
  }

  /** A server's former member never answers, and must not hold a slot. */
  private List<Receiver> listReceivers(int remoteServerId) {
    if (!raft.isLeader()) {
      return delegationsByMember.entrySet().stream()
          .filter(entry ->
              log.hasAppliedCurrentTerm() && entry.getValue().minIndex() <= log.getAppliedIndex())
          .map(entry -> new Receiver(entry.getKey(), 0))
          .toList();
    }
    return Stream.concat(
            Stream.concat(
                    raft.getMembersNeedingSnapshot().stream(),
                    damagedMembers.listRepairable(log.getAppliedIndex()).stream())
                .distinct()
                .map(memberId -> new Receiver(memberId, 0))
                .filter(this::isResponding),
            remoteServerId != 0 ? Stream.of(Receiver.REMOTE) : Stream.empty())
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
            : receivers.stream()
                .noneMatch(other ->
                    other.memberId() != receiver.memberId()
                        && getServerId(other) == getServerId(receiver)));
  }

  private int getServerId(Receiver receiver) {
    return receiver.isRemote()
        ? remoteLeader.getServerId()
        : MemberIds.getServerId(receiver.memberId());
  }

  private void tryOpenSession(Receiver receiver) {
    boolean delegable = raft.isLeader() && !receiver.isRemote() && !receiver.isRelay();
    // A silent member whose session has just become obsolete must not start a new timeout.
    if (sessions.containsKey(receiver)
        || refusals.containsKey(receiver)
        || (delegable && !isResponding(receiver))) {
      return;
    }
    int serverId = getServerId(receiver);
    if (receiver.isRelay() && staging.findHeader() == null) {
      openEarlyRelay(receiver, serverId);
    } else if (!log.isMerging() && slots.hasFreeSlot(receiver.isRemote(), serverId)) {
      openSession(receiver, serverId);
    } else if (delegable) {
      delegateSnapshot(receiver.memberId());
    }
  }

  /** It takes no slot, because it mostly waits for the other cluster. */
  private void openEarlyRelay(Receiver receiver, int serverId) {
    ArrivingRuns.Copy copy = findArrivingCopy.get();
    if (copy != null) {
      var runs = new ArrivingRuns(copy.runs());
      sessions.put(
          receiver, new SnapshotSession(context, log, copy.header(), runs, serverId, false, slots));
    }
  }

  private SnapshotSession openSession(Receiver receiver, int serverId) {
    LOGGER.info(
        "{} of partition={} at position={} to serverId={}",
        receiver.isRelay() ? "relaying a snapshot" : "sending a snapshot",
        log.getPartition(),
        log.getHead().position(),
        serverId);
    Keyspaces keyspaces = log.getKeyspaces();
    var session =
        new SnapshotSession(
            context,
            log,
            receiver.isRelay() ? Objects.requireNonNull(staging.findHeader()) : createHeader(),
            context
                .rowStore()
                .openSnapshot(receiver.isRelay() ? keyspaces.getStaged() : keyspaces.getLive()),
            serverId,
            receiver.isRemote(),
            slots);
    slots.acquire(session);
    sessions.put(receiver, session);
    return session;
  }

  /** The receiver takes the first offer, and refuses the others. */
  private void delegateSnapshot(long memberId) {
    var delegation =
        new PeerMessage.SnapshotDelegation(
            log.getPartition(),
            memberId,
            Math.max(raft.getBaseIndex(), damagedMembers.getMinIndex(memberId)));
    raft.getMembership().voters().stream()
        .filter(voterId -> voterId != raft.getSelfId() && raft.isCaughtUp(voterId))
        .map(MemberIds::getServerId)
        .filter(serverId -> serverId != MemberIds.getServerId(memberId))
        .forEach(serverId -> context.peers().send(serverId, Lane.CONTROL, delegation));
  }

  void recordDelegation(PeerMessage.SnapshotDelegation delegation) {
    delegationsByMember.put(
        delegation.memberId(), new Delegation(delegation.minIndex(), context.getNanoTime()));
  }

  /**
   * A former leader of the other cluster finishes its transfer, unless its successor takes over.
   */
  private void offerSession(Receiver receiver, SnapshotSession session) {
    sendOffer(getServerId(receiver), receiver, session.getId());
    if (session.isInProgress() && session.getServerId() != getServerId(receiver)) {
      sendOffer(session.getServerId(), receiver, session.getId());
    }
  }

  private void sendOffer(int serverId, Receiver receiver, long snapshotId) {
    context
        .peers()
        .send(
            serverId,
            Lane.CONTROL,
            new PeerMessage.SnapshotOffer(
                log.getPartition(), snapshotId, receiver.memberId(), receiver.copyId()));
  }

  private boolean isObsolete(Receiver receiver, SnapshotSession session) {
    if (session.hasFailed() || session.getIdleMillis() > IDLE_TIMEOUT_MILLIS) {
      return true;
    }
    if (receiver.isRelay()) {
      ArrivingRuns.Copy copy = findArrivingCopy.get();
      return session.isEarlyRelay() && (copy == null || copy.id() != receiver.copyId());
    }
    // A transfer in progress outlasts the log: the next snapshot has only the rows that follow it.
    return session.getIndex() < damagedMembers.getMinIndex(receiver.memberId())
        || (isOvertaken(receiver, session)
            && (session.isReceived()
                || (!session.isInProgress() && session.getIdleMillis() > RESPONSE_TIMEOUT_MILLIS)));
  }

  private boolean isOvertaken(Receiver receiver, SnapshotSession session) {
    if (receiver.isRemote()) {
      // After a loss, the other cluster accepts only a snapshot of the new epoch.
      return Math.max(log.getFirstPosition(), log.getHead().role().position())
          > session.getPosition();
    }
    if (!raft.isLeader()) {
      Delegation delegation = delegationsByMember.get(receiver.memberId());
      return delegation != null && delegation.minIndex() > session.getIndex();
    }
    // A damaged member that follows the log has the later entries itself.
    return raft.getBaseIndex() > session.getIndex()
        && raft.getMembersNeedingSnapshot().contains(receiver.memberId());
  }

  private SnapshotHeader createHeader() {
    Keyspaces keyspaces = log.getKeyspaces();
    return new SnapshotHeader(
        raft.getLogPoint(log.getAppliedIndex()),
        log.getRecoveredIndex(),
        raft.getMembershipAt(log.getAppliedIndex()).encode(),
        log.getState().encodeParts(),
        new CopiedRows(
            0,
            keyspaces.listLiveTables(log.getState().getTableIds(), context.getView()::isDropped),
            keyspaces.getCopiedPosition(),
            keyspaces.getRaisedPosition()),
        keyspaces.getStagingId(),
        log.findSuspensionAt(log.getHead().position() - 1));
  }

  void handleRequest(int serverId, PeerMessage.SnapshotRequest request) {
    refusals.values().removeIf(refusal -> refusal.snapshotId() == request.snapshotId());
    sessions.values().stream()
        .filter(session -> session.getId() == request.snapshotId())
        .forEach(session -> session.handleRequest(serverId, request));
  }

  /** A session that a busy receiver refuses would only hold a slot and old files. */
  void handleRefusal(int serverId, PeerMessage.SnapshotRefusal message) {
    var refusal = new Refusal(message.snapshotId(), context.getNanoTime());
    if (message.busy()) {
      refusals.replaceAll((_, old) -> old.snapshotId() == message.snapshotId() ? refusal : old);
    }
    new LinkedHashMap<>(sessions)
        .forEach((receiver, session) -> {
          if (session.getId() == message.snapshotId()
              && (session.getServerId() == serverId || !session.isInProgress())) {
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

  void close() {
    refusals.clear();
    List.copyOf(sessions.keySet()).forEach(this::closeSession);
  }
}
