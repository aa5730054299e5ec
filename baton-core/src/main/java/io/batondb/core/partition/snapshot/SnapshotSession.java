package io.batondb.core.partition.snapshot;

import io.batondb.core.message.PeerMessage;
import io.batondb.core.message.RoleEntry;
import io.batondb.core.message.SnapshotCursor;
import io.batondb.core.partition.ShardContext;
import io.batondb.core.partition.log.AppliedLog;
import io.batondb.core.partition.stream.EncodedState;
import io.batondb.core.partition.stream.Horizons;
import io.batondb.core.port.Retention;
import io.batondb.core.port.RowQuery;
import io.batondb.core.port.RowStore;
import io.batondb.protocol.Json;
import io.batondb.protocol.runtime.Lane;
import io.batondb.protocol.schema.RowBlock;
import io.batondb.protocol.schema.RowPage;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends one snapshot to one receiver, as many pages ahead as the receiver allows. Nothing is resent
 * on a timer, which would fill a slow link with copies: a probe shows the receiver a gap.
 */
final class SnapshotSession {
  private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotSession.class);

  private static final Duration CONGESTION_DELAY = Duration.ofMillis(5);

  private static final long MIN_STALL_TIMEOUT_MILLIS = 10_000;

  private final ShardContext context;
  private final int partition;

  private final boolean remote;
  private final SnapshotSlots slots;
  private final long id;
  private final SnapshotHeader header;
  private final long position;
  private final Horizons horizons;
  private final RowStore.Snapshot liveRows;
  private final RowStore.Snapshot stagedRows;
  private @Nullable Attempt attempt;
  private final StallTimer stallTimer;
  private final RoleEntry role;
  private final long epoch;
  private int serverId;
  private long usedAtNanos;
  private boolean accepted;

  private boolean received;
  private boolean damaged;

  /** Whether a page is being read, or waits for the rate or the connection. */
  private boolean busy;

  /** A run of consecutive pages. The receiver starts another one after a gap. */
  private static final class Attempt {
    final long id;
    final long minPosition;
    SnapshotCursor cursor;
    long pageLimit;
    long rowCount;

    Attempt(PeerMessage.SnapshotRequest request) {
      id = request.attemptId();
      minPosition = request.minPosition();
      cursor = request.cursor();
    }
  }

  /** The caller acquires a slot for the session, which releases it. */
  SnapshotSession(
      ShardContext context,
      AppliedLog log,
      SnapshotHeader header,
      int serverId,
      boolean remote,
      SnapshotSlots slots) {
    this.context = context;
    this.header = header;
    this.serverId = serverId;
    this.remote = remote;
    this.slots = slots;
    partition = log.getPartition();
    id = context.scheduler().getRandom().nextLong();
    position = log.getHead().position();
    role = log.getHead().role();
    epoch = context.getView().getRoles().epoch();
    stallTimer = new StallTimer(context, MIN_STALL_TIMEOUT_MILLIS, 0);
    horizons = log.getCopyHorizons();
    liveRows = context.rowStore().openSnapshot(log.getKeyspaces().getLive());
    stagedRows = context.rowStore().openSnapshot(log.getKeyspaces().getStaged());
    usedAtNanos = context.getNanoTime();
  }

  long getId() {
    return id;
  }

  int getServerId() {
    return serverId;
  }

  boolean isRemote() {
    return remote;
  }

  long getIndex() {
    return header.point().index();
  }

  long getPosition() {
    return position;
  }

  /** Returns whether the receiver has confirmed the last page. */
  boolean isReceived() {
    return received;
  }

  /** Returns whether the receiver is fetching the rows, or may continue to after a stall. */
  boolean isInProgress() {
    return accepted && !received && !stallTimer.isExpired();
  }

  /** Returns whether neither the stream's role nor the pair's epoch has changed since the start. */
  boolean hasCurrentRole(AppliedLog log) {
    return role.equals(log.getHead().role()) && epoch == context.getView().getRoles().epoch();
  }

  void recordRefusal() {
    accepted = false;
  }

  boolean isDamaged() {
    return damaged;
  }

  /** Returns the time since the receiver last showed that it has accepted this snapshot. */
  long getIdleMillis() {
    return context.getElapsedMillis(usedAtNanos);
  }

  /** The other cluster's next leader continues a session, so {@code fromServerId} can change. */
  void handleRequest(int fromServerId, PeerMessage.SnapshotRequest request) {
    serverId = fromServerId;
    received = header.isEnd(request.cursor());
    if (!received && !request.cursor().isHeader()) {
      usedAtNanos = context.getNanoTime();
      accepted = true;
      stallTimer.recordProgress();
    }
    if (attempt == null || attempt.id != request.attemptId()) {
      attempt = new Attempt(request);
    }
    attempt.pageLimit = Math.max(attempt.pageLimit, request.pageLimit());
    sendNextPage();
  }

  /** The probe follows the pages on their connection. */
  void sendProbe() {
    if (attempt != null && !received && context.peers().isWritable(serverId, Lane.STREAM)) {
      context
          .peers()
          .send(
              serverId,
              Lane.STREAM,
              new PeerMessage.SnapshotProbe(partition, attempt.id, attempt.cursor.pageNumber()));
    }
  }

  private void sendNextPage() {
    Attempt current = attempt;
    if (current == null
        || busy
        || current.cursor.pageNumber() >= current.pageLimit
        || header.isEnd(current.cursor)) {
      return;
    }
    busy = true;
    if (!context.peers().isWritable(serverId, Lane.STREAM)) {
      context.scheduler().schedule(CONGESTION_DELAY, this::resumeSending);
    } else if (current.cursor.isHeader()) {
      sendHeaderPage(current);
    } else {
      readPage(current);
    }
  }

  private void sendHeaderPage(Attempt current) {
    List<EncodedState> pages = header.state().splitPages(context.settings().getStatePageBytes());
    int pageIndex = (int) current.cursor.pageNumber() + 1;
    if (pageIndex < pages.size()) {
      // A last key says that the segment continues.
      sendPage(current, pages.get(pageIndex).joinParts(), new RowPage(RowBlock.EMPTY, new byte[1]));
    } else {
      sendPage(current, Json.encode(header.withState(pages.getFirst())), RowPage.EMPTY);
    }
  }

  private void resumeSending() {
    busy = false;
    sendNextPage();
  }

  private void readPage(Attempt current) {
    int tableId = header.getTableId(current.cursor.segment());
    boolean staged = header.isStaged(current.cursor.segment());
    Retention retention =
        staged ? Retention.NONE : horizons.getReclaimable(tableId, context.getView());
    (staged ? stagedRows : liveRows)
        .read(
            new RowQuery(
                tableId,
                current.cursor.getRange(),
                context.settings().getSnapshotPageRows(),
                true,
                retention,
                current.minPosition),
            // The other cluster stages rows through its log, without their positions.
            page ->
                sendWithinRate(current, remote ? new RowPage(page.rows(), page.lastKey()) : page),
            () -> damaged = true);
  }

  private void sendWithinRate(Attempt current, RowPage page) {
    Duration delay =
        slots.reservePage(
            remote,
            page.rows().length(),
            context.settings().snapshotBytesPerSecond(),
            context.getNanoTime());
    Runnable send = () -> sendPage(current, new byte[0], page);
    if (delay.isZero()) {
      send.run();
    } else {
      context.scheduler().schedule(delay, send);
    }
  }

  private void sendPage(Attempt current, byte[] encodedHeader, RowPage page) {
    if (current.equals(attempt)) {
      context
          .peers()
          .send(
              serverId,
              Lane.STREAM,
              new PeerMessage.SnapshotPage(
                  partition, current.id, current.cursor, encodedHeader, page));
      current.cursor = current.cursor.skipPage(page);
      current.rowCount += page.rows().rowCount();
      if (header.isEnd(current.cursor)) {
        LOGGER.info(
            "sent a snapshot of partition={} from minPosition={} to position={} with rowCount={} to serverId={}",
            partition,
            current.minPosition,
            position,
            current.rowCount,
            serverId);
        // The next snapshot starts while the link still carries the last pages of this one.
        slots.release(this);
      }
    }
    resumeSending();
  }

  void close() {
    attempt = null;
    liveRows.release();
    stagedRows.release();
    slots.release(this);
  }
}
