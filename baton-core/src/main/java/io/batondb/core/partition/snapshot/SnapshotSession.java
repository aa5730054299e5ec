package io.batondb.core.partition.snapshot;

import io.batondb.core.message.PeerMessage;
import io.batondb.core.message.RoleEntry;
import io.batondb.core.message.SnapshotCursor;
import io.batondb.core.message.SnapshotCursor.Part;
import io.batondb.core.partition.ShardContext;
import io.batondb.core.partition.log.AppliedLog;
import io.batondb.core.partition.stream.EncodedState;
import io.batondb.core.port.CopyFailure;
import io.batondb.core.port.RunInfo;
import io.batondb.core.port.RunSource;
import io.batondb.protocol.Json;
import io.batondb.protocol.runtime.Lane;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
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

  /** The listing may wait for a flush, and rewrite the largest run. Beyond this, it has hung. */
  private static final long LISTING_TIMEOUT_MILLIS = 600_000;

  /** A busy owner thread takes each completion a few milliseconds late. */
  private static final int MAX_PENDING_READS = 8;

  private final ShardContext context;
  private final int partition;
  private final boolean remote;
  private final SnapshotSlots slots;
  private final long id;
  private final SnapshotHeader header;
  private final long position;
  private final RunSource rows;
  private final StallTimer stallTimer;
  private final RoleEntry role;
  private final long epoch;

  /** What the receiver has asked to be listed, and when. */
  private @Nullable Long minPosition;

  private long listingStartNanos;
  private long listingMillis;
  private @Nullable RunListing listing;
  private byte[] encodedListing = {};
  private @Nullable Attempt attempt;
  private int serverId;
  private long usedAtNanos;
  private long sentBytes;
  private int pendingReadCount;
  private boolean accepted;
  private boolean received;
  private boolean failed;

  /** Whether the next page waits for the rate or the connection. */
  private boolean waiting;

  /** Consecutive pages of one part. The receiver starts another attempt after them or a gap. */
  private static final class Attempt {
    final long id;
    final long endOffset;

    /** The next page to read. */
    SnapshotCursor cursor;

    long sentPageNumber;
    long pageLimit;
    boolean finished;

    Attempt(PeerMessage.SnapshotRequest request) {
      id = request.attemptId();
      endOffset = request.endOffset();
      cursor = request.cursor();
      sentPageNumber = cursor.pageNumber();
    }
  }

  /** The session releases {@code rows}, and any slot that the caller acquires for it. */
  SnapshotSession(
      ShardContext context,
      AppliedLog log,
      SnapshotHeader header,
      RunSource rows,
      int serverId,
      boolean remote,
      SnapshotSlots slots) {
    this.context = context;
    this.header = header;
    this.rows = rows;
    this.serverId = serverId;
    this.remote = remote;
    this.slots = slots;
    partition = log.getPartition();
    id = context.scheduler().getRandom().nextLong();
    position = log.getHead().position();
    role = log.getHead().role();
    epoch = context.getView().getRoles().epoch();
    stallTimer = new StallTimer(context, MIN_STALL_TIMEOUT_MILLIS, StallTimer.MAX_TIMEOUT_MILLIS);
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

  /** Returns whether it relays runs that this replica has not staged yet. */
  boolean isEarlyRelay() {
    return rows instanceof ArrivingRuns;
  }

  long getIndex() {
    return header.point().index();
  }

  long getPosition() {
    return position;
  }

  /** Returns whether the receiver has installed the snapshot. */
  boolean isReceived() {
    return received;
  }

  /** Returns whether the receiver is fetching the runs, or may continue to after a stall. */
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

  /** Returns whether the runs are damaged, or are not those that the receiver now needs. */
  boolean hasFailed() {
    return failed;
  }

  /** Returns the time since the receiver last showed that it has accepted this snapshot. */
  long getIdleMillis() {
    return context.getElapsedMillis(usedAtNanos);
  }

  /** The other cluster's next leader may take a session over, so {@code fromServerId} changes. */
  void handleRequest(int fromServerId, PeerMessage.SnapshotRequest request) {
    serverId = fromServerId;
    Part part = request.cursor().part();
    if (part == Part.END) {
      finishSending();
      return;
    }
    if (part != Part.HEADER) {
      received = false;
      usedAtNanos = context.getNanoTime();
      accepted = true;
      stallTimer.recordProgress();
      requestListing(request.minPosition());
    }
    if (attempt == null || attempt.id != request.attemptId()) {
      attempt = new Attempt(request);
    }
    attempt.pageLimit = Math.max(attempt.pageLimit, request.pageLimit());
    sendPages();
  }

  private void finishSending() {
    if (!received && listing != null) {
      LOGGER.info(
          "sent a snapshot of partition={} from minPosition={} to serverId={}: runCount={}, sizeBytes={}, listingMillis={}, sentBytes={}, durationMillis={}",
          partition,
          listing.getMinPosition(),
          serverId,
          listing.getRuns().size(),
          listing.getSizeBytes(),
          listingMillis,
          sentBytes,
          context.getElapsedMillis(listingStartNanos) - listingMillis);
    }
    received = true;
    attempt = null;
    slots.release(this);
  }

  /** Offsets refer to the listing, so a session has only one. */
  private void requestListing(long requestedPosition) {
    if (minPosition == null) {
      minPosition = requestedPosition;
      listingStartNanos = context.getNanoTime();
      listRuns(requestedPosition);
    }
    failed |= minPosition != requestedPosition;
  }

  private void listRuns(long fromPosition) {
    rows.listRuns(
        fromPosition,
        runs -> {
          Set<Integer> tableIds = Set.copyOf(header.rows().tableIds());
          listing =
              new RunListing(
                  fromPosition,
                  runs.stream().filter(run -> tableIds.contains(run.tableId())).toList());
          encodedListing = listing.encode();
          listingMillis = context.getElapsedMillis(listingStartNanos);
          sendPages();
        },
        failure -> {
          if (failure == CopyFailure.NO_SPACE && fromPosition > 0) {
            // All runs can be sent as they are.
            listRuns(0);
          } else {
            failed = true;
          }
        });
  }

  /** The probe follows the pages on their connection. */
  void sendProbe() {
    if (attempt != null && context.peers().isWritable(serverId, Lane.COPY)) {
      boolean isListing =
          minPosition != null
              && listing == null
              && context.getElapsedMillis(listingStartNanos) < LISTING_TIMEOUT_MILLIS;
      context
          .peers()
          .send(
              serverId,
              Lane.COPY,
              new PeerMessage.SnapshotProbe(
                  partition, attempt.id, attempt.sentPageNumber, isListing));
    }
  }

  private void sendPages() {
    for (Attempt current = attempt; current != null && canStartPage(current); current = attempt) {
      if (!context.peers().isWritable(serverId, Lane.COPY)) {
        pauseSending(CONGESTION_DELAY, () -> {});
      } else if (current.cursor.isHeader()) {
        sendHeaderPage(current);
      } else if (current.cursor.part() == Part.LISTING) {
        sendListingPage(current);
      } else {
        readPageWithinRate(current);
      }
    }
  }

  private boolean canStartPage(Attempt current) {
    SnapshotCursor cursor = current.cursor;
    if (waiting
        || failed
        || current.finished
        || pendingReadCount >= MAX_PENDING_READS
        || cursor.pageNumber() >= current.pageLimit) {
      return false;
    }
    return switch (cursor.part()) {
      case HEADER -> true;
      case LISTING -> cursor.offset() < encodedListing.length;
      case RUNS ->
          listing != null
              && cursor.offset() < current.endOffset
              && current.endOffset <= listing.getSizeBytes();
      case END -> false;
    };
  }

  private void pauseSending(Duration delay, Runnable firstAction) {
    waiting = true;
    context
        .scheduler()
        .schedule(
            delay,
            () -> {
              waiting = false;
              firstAction.run();
              sendPages();
            });
  }

  private void sendHeaderPage(Attempt current) {
    List<EncodedState> pages = header.state().splitPages(context.settings().getStatePageBytes());
    int pageIndex = (int) current.cursor.offset() + 1;
    boolean last = pageIndex >= pages.size();
    byte[] data =
        last ? Json.encode(header.withState(pages.getFirst())) : pages.get(pageIndex).joinParts();
    sendPage(current, skipPage(current, data.length, last), data, last);
  }

  private void sendListingPage(Attempt current) {
    int start = (int) current.cursor.offset();
    int end = Math.min(start + context.settings().getStatePageBytes(), encodedListing.length);
    boolean last = end == encodedListing.length;
    byte[] data = Arrays.copyOfRange(encodedListing, start, end);
    sendPage(current, skipPage(current, data.length, last), data, last);
  }

  /** Returns the start of the page. */
  private static SnapshotCursor skipPage(Attempt current, int byteCount, boolean last) {
    SnapshotCursor start = current.cursor;
    current.cursor = start.skipPage(byteCount);
    current.finished = last;
    return start;
  }

  private void readPageWithinRate(Attempt current) {
    int length =
        (int)
            Math.min(
                context.settings().getSnapshotPageBytes(),
                current.endOffset - current.cursor.offset());
    Duration delay =
        slots
            .getThrottle()
            .reservePage(
                remote
                    ? CopyThrottle.Direction.TO_OTHER_CLUSTER
                    : CopyThrottle.Direction.TO_OWN_CLUSTER,
                length,
                context.settings().snapshotBytesPerSecond(),
                context.getNanoTime());
    if (delay.isZero()) {
      readPage(current, length);
    } else {
      pauseSending(delay, () -> readPage(current, length));
    }
  }

  private void readPage(Attempt current, int length) {
    RunListing listed = listing;
    if (listed == null || !current.equals(attempt)) {
      return;
    }
    long endOffset = current.cursor.offset() + length;
    boolean last = endOffset == current.endOffset;
    SnapshotCursor start = skipPage(current, length, last);
    List<RunInfo.Slice> slices = listed.listSlices(start.offset(), length);
    pendingReadCount++;
    rows.readRuns(
        slices,
        data -> {
          pendingReadCount--;
          sentBytes += length;
          sendPage(current, start, data, last);
          if (endOffset == listed.getSizeBytes()) {
            // The next snapshot starts while the link still carries the last pages of this one.
            slots.release(this);
          }
          sendPages();
        },
        () -> failed = true);
  }

  private void sendPage(Attempt current, SnapshotCursor start, byte[] data, boolean last) {
    if (current.equals(attempt) && !failed) {
      current.sentPageNumber = start.pageNumber() + 1;
      context
          .peers()
          .send(
              serverId,
              Lane.COPY,
              new PeerMessage.SnapshotPage(partition, current.id, start, data, last));
    }
  }

  void close() {
    attempt = null;
    rows.release();
    slots.release(this);
  }
}
