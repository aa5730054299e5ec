package io.batondb.core.snapshot;

import io.batondb.core.disk.MemberIds;
import io.batondb.core.log.AppliedLog;
import io.batondb.core.peer.NodeContext;
import io.batondb.core.peer.PeerMessage;
import io.batondb.core.port.Retention;
import io.batondb.core.port.RowQuery;
import io.batondb.core.port.RowStore;
import io.batondb.core.stream.Horizons;
import io.batondb.protocol.Json;
import io.batondb.protocol.runtime.Lane;
import io.batondb.protocol.schema.RowBlock;
import io.batondb.protocol.schema.RowPage;
import io.batondb.protocol.schema.RowRange;
import io.batondb.raft.RaftNode;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Offers a leader's snapshots to those who need one, and serves the pages that they ask for. */
public final class SnapshotSender {
  private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotSender.class);
  private static final long IDLE_TIMEOUT_MILLIS = 120_000;
  private static final long SILENCE_TIMEOUT_MILLIS = 10_000;
  private static final int PAGE_ROWS = 4096;

  private final NodeContext context;
  private final RaftNode raft;
  private final AppliedLog log;
  private final SnapshotSlots slots;
  private final DamagedMembers damagedMembers;
  private final Map<Receiver, Session> sessions = new LinkedHashMap<>();

  /** A member of this group, or with {@code memberId} 0, the other cluster's leader. */
  private record Receiver(int serverId, long memberId) {
    boolean isRemote() {
      return memberId == 0;
    }
  }

  private static final class Session {
    final long id;
    final boolean remote;
    final SnapshotHeader header;
    final long position;
    final Horizons horizons;
    final RowStore.Snapshot liveRows;
    final RowStore.Snapshot stagedRows;
    long usedAtNanos;
    long respondedAtNanos;

    /** Whether a page is being read, or waits for the rate. */
    boolean reading;

    Session(NodeContext context, SnapshotHeader header, AppliedLog log, boolean remote) {
      this.header = header;
      this.remote = remote;
      id = context.getScheduler().getRandom().nextLong();
      position = log.getHead().position();
      horizons = log.getState().copyHorizons();
      liveRows = context.environment().rowStore().openSnapshot(log.getKeyspaces().getLive());
      stagedRows = context.environment().rowStore().openSnapshot(log.getKeyspaces().getStaged());
      usedAtNanos = context.getNanoTime();
      respondedAtNanos = usedAtNanos;
    }
  }

  public SnapshotSender(
      NodeContext context,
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
    if (log.isDamaged()) {
      close();
      return;
    }
    sessions.forEach((receiver, session) -> {
      if (raft.hasRecentResponse(receiver.memberId())) {
        session.respondedAtNanos = context.getNanoTime();
      }
    });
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
          && (receiver.isRemote() || isResponding(receiver))
          && slots.tryAcquire(receiver.isRemote())) {
        LOGGER.info(
            "sending a snapshot of partition={} at position={} to serverId={}",
            log.getPartition(),
            log.getHead().position(),
            receiver.serverId());
        sessions.put(
            receiver, new Session(context, createHeader(receiver), log, receiver.isRemote()));
      }
    }
    sessions.forEach((receiver, session) ->
        context
            .peers()
            .send(
                receiver.serverId(),
                Lane.CONTROL,
                new PeerMessage.SnapshotOffer(
                    log.getPartition(), session.id, receiver.memberId())));
  }

  /**
   * A server's former member never answers, and must not hold a slot. An open session outlasts a
   * pause of its receiver, because the next session would start from the first row.
   */
  private boolean isResponding(Receiver receiver) {
    Session session = sessions.get(receiver);
    return session == null
        ? raft.hasRecentResponse(receiver.memberId())
        : context.getElapsedMillis(session.respondedAtNanos) < SILENCE_TIMEOUT_MILLIS;
  }

  private boolean isObsolete(Receiver receiver, Session session) {
    if (damagedMembers.contains(receiver.memberId())
        && !damagedMembers.isRepairable(receiver.memberId(), session.header.point().index())) {
      return true;
    }
    return context.getElapsedMillis(session.usedAtNanos) > IDLE_TIMEOUT_MILLIS
        || (receiver.isRemote()
            ? log.getFirstPosition() > session.position
            : raft.getBaseIndex() > session.header.point().index()
                // A damaged member that follows the log has the later entries itself.
                && raft.getMembersNeedingSnapshot().contains(receiver.memberId()));
  }

  private SnapshotHeader createHeader(Receiver receiver) {
    List<Integer> tables =
        log.getState().getTableIds().stream()
            .filter(tableId -> !context.metadata().isDropped(tableId))
            .toList();
    return new SnapshotHeader(
        raft.getLogPoint(log.getAppliedIndex()),
        log.getRecoveredIndex(),
        raft.getMembershipAt(log.getAppliedIndex()).encode(),
        log.getState().encode(),
        tables,
        receiver.isRemote() ? null : log.getKeyspaces().findStagedTables(),
        log.findSuspensionAt(log.getHead().position() - 1));
  }

  public void handleRequest(int serverId, PeerMessage.SnapshotRequest request) {
    Session session =
        sessions.values().stream()
            .filter(candidate -> candidate.id == request.snapshotId())
            .findFirst()
            .orElse(null);
    if (session == null || session.reading || !context.peers().isWritable(serverId, Lane.STREAM)) {
      return;
    }
    session.usedAtNanos = context.getNanoTime();
    if (request.segment() < 0) {
      sendPage(serverId, request, Json.encode(session.header), new RowPage(RowBlock.EMPTY, null));
      return;
    }
    RowRange range =
        request.lastKey() == null ? RowRange.ALL : RowRange.ALL.resumeAfter(request.lastKey());
    session.reading = true;
    int tableId = session.header.getTableId(request.segment());
    boolean staged = session.header.isStaged(request.segment());
    Retention retention =
        staged ? Retention.NONE : session.horizons.getReclaimable(tableId, context.metadata());
    (staged ? session.stagedRows : session.liveRows)
        .read(
            new RowQuery(tableId, range, PAGE_ROWS, true, retention),
            page ->
                sendWithinRate(
                    session,
                    page.rows().length(),
                    () -> {
                      session.reading = false;
                      sendPage(serverId, request, new byte[0], page);
                    }),
            this::close);
  }

  private void sendWithinRate(Session session, int byteCount, Runnable send) {
    Duration delay =
        slots.reservePage(
            session.remote,
            byteCount,
            context.settings().snapshotBytesPerSecond(),
            context.getNanoTime());
    if (delay.isZero()) {
      send.run();
    } else {
      context.getScheduler().schedule(delay, send);
    }
  }

  private void sendPage(
      int serverId, PeerMessage.SnapshotRequest request, byte[] header, RowPage page) {
    context
        .peers()
        .send(
            serverId,
            Lane.STREAM,
            new PeerMessage.SnapshotPage(
                log.getPartition(), request.snapshotId(), request.pageNumber(), header, page));
  }

  private void closeSession(Receiver receiver) {
    Session session = Objects.requireNonNull(sessions.remove(receiver));
    session.liveRows.release();
    session.stagedRows.release();
    slots.release(receiver.isRemote());
  }

  public void close() {
    List.copyOf(sessions.keySet()).forEach(this::closeSession);
  }
}
