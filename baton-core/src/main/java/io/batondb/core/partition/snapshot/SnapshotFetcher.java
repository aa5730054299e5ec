package io.batondb.core.partition.snapshot;

import io.batondb.core.message.PeerMessage;
import io.batondb.core.message.SnapshotCursor;
import io.batondb.core.partition.ShardContext;
import io.batondb.core.partition.log.AppliedLog;
import io.batondb.core.partition.log.StreamTail;
import io.batondb.core.partition.stream.EncodedState;
import io.batondb.core.partition.stream.RecordCompression;
import io.batondb.protocol.Json;
import io.batondb.protocol.Limits;
import io.batondb.protocol.runtime.Lane;
import io.batondb.protocol.schema.RowPage;
import io.batondb.raft.RaftNode;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Receives an offered snapshot, and lets its sender run a window ahead of the {@link Sink}. It
 * stays with that sender through leader changes, and takes another offer only after a stall.
 */
public final class SnapshotFetcher {
  /** Up to 8 MiB, which is 120 MB/s at a round trip of 70 ms. */
  private static final int MAX_WINDOW_PAGES = 8;

  private static final int MIN_WINDOW_PAGES = 2;
  private static final int PAGES_PER_SAVED_PROGRESS = 4;

  /** The sender repeats its offer until it has seen that the snapshot is installed. */
  private static final long OFFER_TIMEOUT_MILLIS = 2000;

  /** After this long without an offer, the rows of an unfinished snapshot are discarded. */
  private static final long ABANDON_TIMEOUT_MILLIS = 60_000;

  private final ShardContext context;
  private final int partition;
  private final Sink sink;
  private final SpaceBackoff backoff;

  /** Whether the sink may have rows of an unfinished snapshot, also from before a restart. */
  private boolean hasPartialRows = true;

  private @Nullable Transfer transfer;
  private @Nullable Transfer finished;

  /** Where a snapshot goes. */
  interface Sink {
    /** Returns whether the snapshot is accepted. */
    boolean begin(SnapshotHeader header);

    /**
     * Removes the rows of earlier snapshots, before the first ones of the snapshot that has begun.
     */
    void clearRows();

    /** Returns whether the rows that an earlier leader has stored are still there. */
    default boolean hasRows() {
      return false;
    }

    /**
     * Records {@code progress} for a successor that takes over the stored rows, if there can be
     * one.
     */
    default void saveProgress(StagingProgress progress) {}

    /** Returns whether the snapshot that has begun may still be installed. */
    boolean isValid();

    boolean hasCapacity();

    /** Returns how many of {@code pageCount} pages may be in flight, given the free space. */
    default int limitWindow(int pageCount) {
      return pageCount;
    }

    /** Returns whether the disks have space for further rows, beside the reserved merges. */
    boolean hasDiskSpace();

    /** Frees the rows of an unfinished snapshot. */
    void discardRows();

    /** Returns whether a finished snapshot is still being made durable. */
    default boolean isInstalling() {
      return false;
    }

    /**
     * Returns whether the installed rows are damaged, so that the same snapshot is needed again.
     */
    default boolean isDamaged() {
      return false;
    }

    /** Returns the lowest position of the rows that are needed of the snapshot that has begun. */
    long getMinPosition();

    void addRows(boolean staged, int tableId, RowPage page);

    void finish(SnapshotHeader header);
  }

  private static final class Transfer {
    final int serverId;
    final long id;
    final StallTimer stallTimer;

    /**
     * Where to continue after the header, if an earlier leader has stored rows of this snapshot.
     */
    @Nullable StagingProgress inherited;

    @Nullable SnapshotHeader header;
    EncodedState statePages = EncodedState.EMPTY;
    SnapshotCursor cursor = SnapshotCursor.HEADER;
    long attemptId;
    long pageLimit;
    long offeredAtNanos;
    long storedBytes;

    Transfer(int serverId, long id, StallTimer stallTimer) {
      this.stallTimer = stallTimer;
      this.serverId = serverId;
      this.id = id;
    }
  }

  private SnapshotFetcher(ShardContext context, int partition, Sink sink) {
    this.context = context;
    this.partition = partition;
    this.sink = sink;
    backoff = new SpaceBackoff(context);
  }

  /**
   * Returns a fetcher of snapshots from the group's leader. {@code requestCheckpoint} must
   * checkpoint the state and then run its argument.
   */
  public static SnapshotFetcher forFollower(
      ShardContext context, RaftNode raft, AppliedLog log, Consumer<Runnable> requestCheckpoint) {
    return new SnapshotFetcher(
        context, log.getPartition(), new FollowerSink(context, raft, log, requestCheckpoint));
  }

  /** Returns a leader's fetcher of snapshots from the other cluster. */
  public static SnapshotFetcher forStandby(
      ShardContext context,
      AppliedLog log,
      StreamTail tail,
      BooleanSupplier isLostRangeDiscardable) {
    var fetcher =
        new SnapshotFetcher(
            context,
            log.getPartition(),
            new StandbySink(context, log, tail, isLostRangeDiscardable));
    byte[] encodedProgress = log.findStagingProgress();
    if (encodedProgress != null) {
      var progress = Json.decode(encodedProgress, StagingProgress.class);
      fetcher.startTransfer(progress.serverId(), progress.snapshotId(), progress.durationMillis())
              .inherited =
          progress;
    }
    return fetcher;
  }

  public boolean isInstalling() {
    return sink.isInstalling();
  }

  /** Returns whether the last snapshot did not fit on the disk. */
  public boolean lacksDiskSpace() {
    return backoff.hasRecentFailure();
  }

  private boolean isFetching() {
    return transfer != null
        && context.getElapsedMillis(transfer.offeredAtNanos) < OFFER_TIMEOUT_MILLIS;
  }

  /** Each offer is answered, which repeats a lost request and keeps the sender's session open. */
  public void receiveOffer(int serverId, PeerMessage.SnapshotOffer offer) {
    if (finished != null && finished.id == offer.snapshotId() && !sink.isDamaged()) {
      sendRequest(finished);
      return;
    }
    if (backoff.isWaiting()) {
      sendRefusal(serverId, offer.snapshotId(), false);
      return;
    }
    Transfer current = transfer;
    if (current == null
        || (current.id != offer.snapshotId()
            && (current.serverId == serverId || current.stallTimer.isExpired()))) {
      current = startTransfer(serverId, offer.snapshotId(), 0);
    }
    if (current.id == offer.snapshotId()) {
      current.offeredAtNanos = context.getNanoTime();
      if (current.cursor.pageNumber() >= current.pageLimit) {
        // The sender waits for this server.
        current.stallTimer.recordProgress();
      }
      tryExtendWindow(current);
      sendRequest(current);
    } else if (current.header != null || current.inherited != null) {
      sendRefusal(serverId, offer.snapshotId(), true);
    }
  }

  private Transfer startTransfer(int serverId, long snapshotId, long durationMillis) {
    var started =
        new Transfer(
            serverId, snapshotId, new StallTimer(context, OFFER_TIMEOUT_MILLIS, durationMillis));
    started.offeredAtNanos = context.getNanoTime();
    startAttempt(started);
    transfer = started;
    return started;
  }

  private void cancelTransfer(Transfer current) {
    transfer = null;
    sendRefusal(current.serverId, current.id, false);
  }

  private void sendRefusal(int serverId, long snapshotId, boolean busy) {
    context
        .peers()
        .send(serverId, Lane.CONTROL, new PeerMessage.SnapshotRefusal(partition, snapshotId, busy));
  }

  public void receivePage(PeerMessage.SnapshotPage page) {
    Transfer current = transfer;
    if (current == null || current.attemptId != page.attemptId()) {
      return;
    }
    if (!current.cursor.isSameAs(page.cursor())) {
      startAttempt(current);
      sendRequest(current);
      return;
    }
    current.stallTimer.recordProgress();
    if (current.header == null && page.page().lastKey() != null) {
      current.statePages = current.statePages.appendParts(EncodedState.splitParts(page.header()));
      current.cursor = current.cursor.skipPage(page.page());
      advance();
      return;
    }
    SnapshotHeader header = current.header != null ? current.header : decodeHeader(current, page);
    if (current.header == null ? !sink.begin(header) : !sink.isValid()) {
      cancelTransfer(current);
      return;
    }
    SnapshotCursor pageCursor = current.cursor;
    current.cursor = pageCursor.skipPage(page.page());
    if (current.header == null) {
      beginRows(current, header);
    } else if (page.page().rows().rowCount() > 0) {
      if (!sink.hasDiskSpace()) {
        backoff.recordFailure(current.storedBytes > 0);
        cancelTransfer(current);
        context.mergeReservations().cancelReservation(partition);
        return;
      }
      current.storedBytes += RecordCompression.estimateStoredBytes(page.page().rows());
      if (sink.getMinPosition() > 0) {
        context.mergeReservations().setReservation(partition, current.storedBytes);
      }
      int segment = pageCursor.segment();
      sink.addRows(header.isStaged(segment), header.getTableId(segment), page.page());
    }
    if (header.isEnd(current.cursor)) {
      transfer = null;
      finished = current;
      current.header = null;
      hasPartialRows = false;
      backoff.reset();
      sink.finish(header);
      sendRequest(current);
    } else {
      saveProgressIfDue(current);
      advance();
    }
  }

  private void saveProgressIfDue(Transfer current) {
    if (current.cursor.pageNumber() % PAGES_PER_SAVED_PROGRESS == 0) {
      sink.saveProgress(
          new StagingProgress(
              current.serverId,
              current.id,
              sink.getMinPosition(),
              current.cursor,
              current.storedBytes,
              current.stallTimer.getDurationMillis()));
    }
  }

  private void beginRows(Transfer current, SnapshotHeader header) {
    current.header = header;
    hasPartialRows = true;
    context.mergeReservations().cancelReservation(partition);
    StagingProgress inherited = current.inherited;
    if (inherited != null && sink.hasRows() && inherited.minPosition() == sink.getMinPosition()) {
      current.cursor = inherited.cursor();
      current.storedBytes = inherited.storedBytes();
    } else {
      sink.clearRows();
    }
    // An attempt has one minPosition, which is known only now.
    startAttempt(current);
  }

  /** Asks again for the pages that were sent before {@code probe} and have not arrived. */
  public void receiveProbe(PeerMessage.SnapshotProbe probe) {
    if (transfer != null
        && transfer.attemptId == probe.attemptId()
        && transfer.cursor.pageNumber() < probe.nextPageNumber()) {
      startAttempt(transfer);
      sendRequest(transfer);
    }
  }

  /** Allows more pages if the sink has capacity, and frees the rows of an abandoned snapshot. */
  public void advance() {
    if (transfer != null) {
      transfer.stallTimer.advance();
    }
    if (transfer != null
        && context.getElapsedMillis(transfer.offeredAtNanos) > ABANDON_TIMEOUT_MILLIS) {
      transfer = null;
    }
    if (hasPartialRows && transfer == null) {
      hasPartialRows = false;
      sink.discardRows();
    }
    if (transfer != null && isFetching() && tryExtendWindow(transfer)) {
      sendRequest(transfer);
    }
  }

  private static SnapshotHeader decodeHeader(Transfer current, PeerMessage.SnapshotPage page) {
    SnapshotHeader header = Json.decode(page.header(), SnapshotHeader.class);
    EncodedState state = header.state().appendParts(current.statePages);
    current.statePages = EncodedState.EMPTY;
    return header.withState(state);
  }

  private void startAttempt(Transfer current) {
    current.attemptId = context.scheduler().getRandom().nextLong();
  }

  private boolean tryExtendWindow(Transfer current) {
    // A window takes at most an eighth of the memory for log entries.
    int windowPages =
        Math.clamp(
            context.settings().cacheBytes() / 8 / Limits.MAX_PAGE_BYTES,
            MIN_WINDOW_PAGES,
            MAX_WINDOW_PAGES);
    long pageLimit =
        current.cursor.pageNumber() + (current.header == null ? 1 : sink.limitWindow(windowPages));
    if (pageLimit <= current.pageLimit || !sink.hasCapacity()) {
      return false;
    }
    current.pageLimit = pageLimit;
    return true;
  }

  private void sendRequest(Transfer current) {
    context
        .peers()
        .send(
            current.serverId,
            Lane.CONTROL,
            new PeerMessage.SnapshotRequest(
                partition,
                current.id,
                current.attemptId,
                sink.getMinPosition(),
                current.cursor,
                current.pageLimit));
  }
}
