package io.batondb.core.partition.snapshot;

import io.batondb.core.message.MemberIds;
import io.batondb.core.message.PeerMessage;
import io.batondb.core.partition.ShardContext;
import io.batondb.core.partition.log.AppliedLog;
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

/** Offers a leader's snapshots to those who need one. */
public final class SnapshotSender {
  private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotSender.class);
  private static final long IDLE_TIMEOUT_MILLIS = 120_000;
  private static final long RESPONSE_TIMEOUT_MILLIS = 10_000;

  private final ShardContext context;
  private final RaftNode raft;
  private final AppliedLog log;
  private final SnapshotSlots slots;
  private final DamagedMembers damagedMembers;
  private final Map<Receiver, SnapshotSession> sessions = new LinkedHashMap<>();
  private final Map<Receiver, Long> respondedAtNanos = new LinkedHashMap<>();

  /** A member of this group, or with {@code memberId} 0, the other cluster's leader. */
  private record Receiver(int serverId, long memberId) {
    boolean isRemote() {
      return memberId == 0;
    }
  }

  public SnapshotSender(
      ShardContext context,
      RaftNode raft,
      AppliedLog log,
      SnapshotSlots slots,
      DamagedMembers damagedMembers) {
    this.damagedMembers = damagedMembers;
    this.context = context;
    this.raft = raft;
    this.log = log;
    this.slots = slots;
  }

  /**
   * Opens and closes sessions, and repeats the offers. {@code remoteServerId} is 0 unless the other
   * cluster needs one.
   */
  public void offerSnapshots(int remoteServerId) {
    // After a restart, a recovered group's leader applies the old group's entries again. Every
    // member refuses a snapshot of another incarnation.
    if (log.isDamaged()
        || Incarnations.getIncarnation(log.getAppliedPoint().term())
            != Incarnations.getIncarnation(raft.getTerm())) {
      close();
      return;
    }
    respondedAtNanos.replaceAll((receiver, timeNanos) ->
        raft.hasRecentResponse(receiver.memberId()) ? context.getNanoTime() : timeNanos);
    List<Receiver> receivers =
        Stream.concat(
                Stream.concat(
                        raft.getMembersNeedingSnapshot().stream(),
                        damagedMembers.listRepairable(log.getAppliedIndex()).stream())
                    .distinct()
                    .map(memberId -> new Receiver(MemberIds.getServerId(memberId), memberId))
                    .filter(this::isResponding),
                remoteServerId == 0 ? Stream.empty() : Stream.of(new Receiver(remoteServerId, 0)))
            .toList();
    new LinkedHashMap<>(sessions)
        .forEach((receiver, session) -> {
          if (!receivers.contains(receiver) || isObsolete(receiver, session)) {
            closeSession(receiver);
          }
        });
    for (Receiver receiver : receivers) {
      // A silent member whose session has just become obsolete must not start a new timeout.
      if (!sessions.containsKey(receiver)
          && !log.isMerging()
          && (receiver.isRemote() || isResponding(receiver))
          && slots.hasFreeSlot(receiver.isRemote(), receiver.serverId())) {
        LOGGER.info(
            "sending a snapshot of partition={} at position={} to serverId={}",
            log.getPartition(),
            log.getHead().position(),
            receiver.serverId());
        var session =
            new SnapshotSession(
                context,
                log,
                createHeader(receiver),
                receiver.serverId(),
                receiver.isRemote(),
                slots);
        slots.acquire(session);
        sessions.put(receiver, session);
        respondedAtNanos.put(receiver, context.getNanoTime());
      }
    }
    sessions.values().forEach(SnapshotSession::sendProbe);
    sessions.forEach((receiver, session) ->
        context
            .peers()
            .send(
                receiver.serverId(),
                Lane.CONTROL,
                new PeerMessage.SnapshotOffer(
                    log.getPartition(), session.getId(), receiver.memberId())));
  }

  /**
   * A server's former member never answers, and must not hold a slot. An open session outlasts a
   * pause of its receiver, because the next session would start from the first row.
   */
  private boolean isResponding(Receiver receiver) {
    Long timeNanos = respondedAtNanos.get(receiver);
    return timeNanos == null
        ? raft.hasRecentResponse(receiver.memberId())
        : context.getElapsedMillis(timeNanos) < RESPONSE_TIMEOUT_MILLIS;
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
            && (session.isReceived() || session.getIdleMillis() > RESPONSE_TIMEOUT_MILLIS));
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

  public void handleRequest(PeerMessage.SnapshotRequest request) {
    sessions.values().stream()
        .filter(session -> session.getId() == request.snapshotId())
        .forEach(session -> session.handleRequest(request));
  }

  private void closeSession(Receiver receiver) {
    Objects.requireNonNull(sessions.remove(receiver)).close();
    respondedAtNanos.remove(receiver);
  }

  public void close() {
    List.copyOf(sessions.keySet()).forEach(this::closeSession);
  }
}
