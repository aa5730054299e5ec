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

/** Receives an offered snapshot, and lets its sender run a window ahead of the {@link Sink}. */
public final class SnapshotFetcher {
  /** Up to 8 MiB, which is 120 MB/s at a round trip of 70 ms. */
  private static final int MAX_WINDOW_PAGES = 8;

  private static final int MIN_WINDOW_PAGES = 2;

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
    @Nullable SnapshotHeader header;
    EncodedState statePages = EncodedState.EMPTY;
    SnapshotCursor cursor = SnapshotCursor.HEADER;
    long attemptId;
    long pageLimit;
    long offeredAtNanos;
    long storedBytes;

    Transfer(int serverId, long id) {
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
    return new SnapshotFetcher(
        context, log.getPartition(), new StandbySink(context, log, tail, isLostRangeDiscardable));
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
      return;
    }
    if (transfer == null
        || (transfer.id != offer.snapshotId()
            && (transfer.serverId == serverId || !isFetching()))) {
      transfer = new Transfer(serverId, offer.snapshotId());
      startAttempt(transfer);
    }
    if (transfer.id == offer.snapshotId()) {
      transfer.offeredAtNanos = context.getNanoTime();
      tryExtendWindow(transfer);
      sendRequest(transfer);
    }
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
    if (current.header == null && page.page().lastKey() != null) {
      current.statePages = current.statePages.appendParts(EncodedState.splitParts(page.header()));
      current.cursor = current.cursor.skipPage(page.page());
      advance();
      return;
    }
    SnapshotHeader header = current.header != null ? current.header : decodeHeader(current, page);
    if (current.header == null ? !sink.begin(header) : !sink.isValid()) {
      transfer = null;
      return;
    }
    if (current.header == null) {
      current.header = header;
      hasPartialRows = true;
      context.mergeReservations().cancelReservation(partition);
      // An attempt has one minPosition, which is known only now.
      startAttempt(current);
    } else if (page.page().rows().rowCount() > 0) {
      if (!sink.hasDiskSpace()) {
        backoff.recordFailure(current.storedBytes > 0);
        transfer = null;
        context.mergeReservations().cancelReservation(partition);
        return;
      }
      current.storedBytes += RecordCompression.estimateStoredBytes(page.page().rows());
      if (sink.getMinPosition() > 0) {
        context.mergeReservations().setReservation(partition, current.storedBytes);
      }
      int segment = current.cursor.segment();
      sink.addRows(header.isStaged(segment), header.getTableId(segment), page.page());
    }
    current.cursor = current.cursor.skipPage(page.page());
    if (header.isEnd(current.cursor)) {
      transfer = null;
      finished = current;
      current.header = null;
      hasPartialRows = false;
      backoff.reset();
      sink.finish(header);
      sendRequest(current);
    } else {
      advance();
    }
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
