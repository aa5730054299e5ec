package io.batondb.core.partition.snapshot;

import io.batondb.core.message.PeerMessage;
import io.batondb.core.message.SnapshotCursor;
import io.batondb.core.message.SnapshotCursor.Part;
import io.batondb.core.partition.CopyReservations;
import io.batondb.core.partition.ShardContext;
import io.batondb.core.partition.stream.EncodedState;
import io.batondb.core.port.CopyFailure;
import io.batondb.protocol.Json;
import io.batondb.protocol.runtime.Lane;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Receives one replica's snapshots, one at a time, and lets the sender run a window ahead of the
 * disk. It stays with that sender through leader changes, and takes another offer only after a
 * stall.
 */
final class SnapshotFetcher {
  private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotFetcher.class);

  /** The sender repeats its offer until it has seen that the snapshot is installed. */
  private static final long OFFER_TIMEOUT_MILLIS = 2000;

  /** After this long without an offer, the runs of an unfinished snapshot are discarded. */
  private static final long ABANDON_TIMEOUT_MILLIS = 60_000;

  private final ShardContext context;
  private final int partition;
  private final BooleanSupplier canTakePages;
  private final FetchWindow window;
  private final SpaceBackoff backoff;
  private @Nullable Transfer transfer;
  private @Nullable Transfer finished;
  private @Nullable ReceivedRuns runs;
  private long runsOfferedAtNanos;

  private enum Phase {
    FETCHING,
    RECOVERING,
    SYNCING,
    INSTALLING
  }

  private static final class Transfer {
    final int serverId;
    final long id;
    final SnapshotSink sink;
    final StallTimer stallTimer;
    EncodedState statePages = EncodedState.EMPTY;
    ByteBuf listingPages = Unpooled.buffer();
    SnapshotCursor cursor = SnapshotCursor.HEADER;
    Phase phase = Phase.FETCHING;
    long endOffset;
    long attemptId;
    long pageLimit;
    long offeredAtNanos;
    boolean hasStoredRuns;
    @Nullable ReceivedRuns runs;

    Transfer(int serverId, long id, SnapshotSink sink, StallTimer stallTimer) {
      this.serverId = serverId;
      this.id = id;
      this.sink = sink;
      this.stallTimer = stallTimer;
    }

    /** Returns whether all bytes that it has asked for have arrived. */
    boolean isAtEndOfRange() {
      return cursor.part() == Part.RUNS && cursor.offset() == endOffset;
    }
  }

  SnapshotFetcher(
      ShardContext context, int partition, SnapshotSlots slots, BooleanSupplier canTakePages) {
    window = new FetchWindow(context, slots.getThrottle(), this::advance);
    runs = slots.getInterruptedImports().takeRuns(partition);
    runsOfferedAtNanos = context.getNanoTime();
    this.context = context;
    this.partition = partition;
    this.canTakePages = canTakePages;
    backoff = new SpaceBackoff(context);
  }

  boolean isInstalling() {
    return transfer != null && transfer.phase == Phase.INSTALLING;
  }

  /** Returns whether the last snapshot did not fit on the disk. */
  boolean lacksDiskSpace() {
    return backoff.hasRecentFailure();
  }

  boolean hasTransfer(long snapshotId) {
    return (transfer != null && transfer.id == snapshotId)
        || (finished != null && finished.id == snapshotId);
  }

  /** Returns the sink whose runs are arriving, or null. */
  @Nullable SnapshotSink findProgressingSink() {
    return transfer != null && transfer.cursor.part() == Part.RUNS && !isStalled(transfer)
        ? transfer.sink
        : null;
  }

  /**
   * Returns the copy of the other cluster that the group is staging, if this replica fetches it.
   */
  ArrivingRuns.@Nullable Copy findArrivingCopy() {
    return transfer != null
            && transfer.runs != null
            && transfer.sink instanceof StandbySink sink
            && !sink.isRelay()
            && sink.isReady()
        ? new ArrivingRuns.Copy(sink.getCopyId(), sink.getHeader(), transfer.runs)
        : null;
  }

  /** Returns the server whose runs have outlasted a restart and have had no offer since, or 0. */
  int getInterruptedSenderId() {
    return runs == null || transfer != null ? 0 : runs.getInterruptedSenderId();
  }

  /** Returns whether a part of the next snapshot may have arrived already. */
  boolean hasRuns() {
    return runs != null;
  }

  /** Returns whether an offer is needed to make progress. */
  boolean isAvailable() {
    return !backoff.isWaiting() && findProgressingSink() == null;
  }

  private static boolean isStalled(Transfer current) {
    return current.phase == Phase.FETCHING && current.stallTimer.isExpired();
  }

  /**
   * Each offer is answered, which repeats a lost request and keeps the sender's session open.
   *
   * @param createSink returns null if the replica needs no new transfer now
   */
  void receiveOffer(
      int serverId, PeerMessage.SnapshotOffer offer, Supplier<@Nullable SnapshotSink> createSink) {
    if (finished != null && finished.id == offer.snapshotId() && finished.sink.isInstalled()) {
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
            && current.phase == Phase.FETCHING
            && (current.serverId == serverId || isStalled(current)))) {
      SnapshotSink sink = createSink.get();
      if (sink == null) {
        sendRefusal(serverId, offer.snapshotId(), true);
        return;
      }
      current = startTransfer(serverId, offer.snapshotId(), sink);
    }
    if (current.id == offer.snapshotId()) {
      repeatRequest(current);
    } else if (!current.cursor.isHeader()) {
      sendRefusal(serverId, offer.snapshotId(), true);
    }
  }

  private Transfer startTransfer(int serverId, long snapshotId, SnapshotSink sink) {
    endTransfer();
    long maxStallMillis =
        sink.isRelay() ? CopyStaging.MAX_RELAY_WAIT_MILLIS : StallTimer.MAX_TIMEOUT_MILLIS;
    var stallTimer = new StallTimer(context, OFFER_TIMEOUT_MILLIS, maxStallMillis);
    var started = new Transfer(serverId, snapshotId, sink, stallTimer);
    started.attemptId = context.scheduler().getRandom().nextLong();
    transfer = started;
    return started;
  }

  private void repeatRequest(Transfer current) {
    current.offeredAtNanos = context.getNanoTime();
    if (current.cursor.part() == Part.RUNS) {
      runsOfferedAtNanos = current.offeredAtNanos;
    }
    if (current.cursor.pageNumber() >= current.pageLimit || current.isAtEndOfRange()) {
      // The sender waits for this server.
      current.stallTimer.recordProgress();
    }
    tryExtendWindow(current);
    sendRequest(current);
  }

  private void endTransfer() {
    transfer = null;
    context.copyReservations().cancelReservation(partition);
  }

  private void cancelTransfer() {
    if (transfer != null) {
      sendRefusal(transfer.serverId, transfer.id, false);
    }
    endTransfer();
  }

  private void discardRuns() {
    if (runs != null) {
      runs.takeImport().close();
      runs = null;
    }
  }

  /** A partial copy that waited for space would block the writes of all other partitions. */
  private void abortTransfer(CopyFailure failure) {
    if (failure == CopyFailure.NO_SPACE) {
      backoff.recordFailure(transfer != null && transfer.hasStoredRuns);
    }
    cancelTransfer();
    discardRuns();
  }

  private void sendRefusal(int serverId, long snapshotId, boolean busy) {
    context
        .peers()
        .send(serverId, Lane.CONTROL, new PeerMessage.SnapshotRefusal(partition, snapshotId, busy));
  }

  void receivePage(PeerMessage.SnapshotPage page) {
    Transfer current = transfer;
    if (current == null
        || current.attemptId != page.attemptId()
        || current.isAtEndOfRange()
        || current.phase != Phase.FETCHING) {
      return;
    }
    if (!current.cursor.equals(page.cursor())) {
      startAttempt(current, current.cursor.part(), current.cursor.offset());
      return;
    }
    if (!current.cursor.isHeader() && !current.sink.isValid()) {
      cancelTransfer();
      return;
    }
    current.stallTimer.recordProgress();
    current.cursor = current.cursor.skipPage(page.data().length);
    switch (page.cursor().part()) {
      case HEADER -> receiveHeaderPage(current, page);
      case LISTING -> receiveListingPage(current, page);
      case RUNS -> receiveRunsPage(current, page);
      case END -> cancelTransfer();
    }
    advance();
  }

  private void receiveHeaderPage(Transfer current, PeerMessage.SnapshotPage page) {
    if (!page.last()) {
      current.statePages = current.statePages.appendParts(EncodedState.splitParts(page.data()));
      return;
    }
    SnapshotHeader header = Json.decode(page.data(), SnapshotHeader.class);
    EncodedState state = header.state().appendParts(current.statePages);
    current.statePages = EncodedState.EMPTY;
    if (!current.sink.acceptHeader(header.withState(state))) {
      cancelTransfer();
    } else if (current.sink.needsRuns()) {
      startAttempt(current, Part.LISTING, 0);
    } else {
      finishTransfer(current);
    }
  }

  private void receiveListingPage(Transfer current, PeerMessage.SnapshotPage page) {
    current.listingPages.writeBytes(page.data());
    if (!page.last()) {
      return;
    }
    RunListing listing = RunListing.tryDecode(ByteBufUtil.getBytes(current.listingPages));
    current.listingPages = Unpooled.buffer();
    ReceivedRuns received =
        runs != null ? runs : new ReceivedRuns(context.rowStore().openImport(partition));
    runs = received;
    runsOfferedAtNanos = context.getNanoTime();
    if (listing == null || !received.trySetListing(current.serverId, listing)) {
      LOGGER.warn(
          "the list of runs of partition={} from serverId={} is damaged",
          partition,
          current.serverId);
      cancelTransfer();
    } else if (received.getInterruptedSenderId() == 0) {
      beginRuns(current, received);
    } else {
      current.phase = Phase.RECOVERING;
      received.recoverRuns(
          () -> finishRecovery(current, received), () -> abortTransfer(CopyFailure.NO_SPACE));
    }
  }

  private void finishRecovery(Transfer current, ReceivedRuns received) {
    LOGGER.info(
        "continuing the snapshot of partition={} after a restart, with keptBytes={} of sizeBytes={}",
        partition,
        received.countReceivedBytes(),
        received.getListing().getSizeBytes());
    current.phase = Phase.FETCHING;
    current.stallTimer.recordProgress();
    runsOfferedAtNanos = context.getNanoTime();
    if (current.sink.isValid()) {
      beginRuns(current, received);
      advance();
    } else {
      cancelTransfer();
    }
  }

  private void beginRuns(Transfer current, ReceivedRuns received) {
    CopyReservations reservations = context.copyReservations();
    reservations.setReservation(partition, received.getMissingDiskBytes());
    if (!hasDiskSpace(current, reservations.getTotalBytes())) {
      abortTransfer(CopyFailure.NO_SPACE);
      return;
    }
    current.runs = received;
    current.sink.beginRuns(received.getListing().getMinPosition());
    startRange(
        current,
        Objects.requireNonNullElse(received.findMissingRange(), new ReceivedRuns.Range(0, 0)));
  }

  private boolean hasDiskSpace(Transfer current, long byteCount) {
    return context.getDiskSpace().canStoreCopy(current.sink.isForNewReplica(), byteCount);
  }

  private void receiveRunsPage(Transfer current, PeerMessage.SnapshotPage page) {
    ReceivedRuns received = Objects.requireNonNull(runs);
    if (current.cursor.offset() > current.endOffset) {
      cancelTransfer();
    } else if (!hasDiskSpace(current, received.getMissingDiskBytes())) {
      // Writes have priority, and have taken the reserved space.
      abortTransfer(CopyFailure.NO_SPACE);
    } else {
      current.hasStoredRuns = true;
      received.storePage(
          page.cursor().offset(),
          page.data(),
          corruptIds -> onPageStored(current.serverId, corruptIds),
          () -> abortTransfer(CopyFailure.NO_SPACE));
      context.copyReservations().setReservation(partition, received.getMissingDiskBytes());
      window.recordPage(page.data().length);
    }
  }

  private void onPageStored(int serverId, List<Long> corruptIds) {
    if (!corruptIds.isEmpty()) {
      LOGGER.warn(
          "runIds={} of partition={} from serverId={} have a wrong checksum, and are fetched again",
          corruptIds,
          partition,
          serverId);
    }
    advance();
  }

  /** Asks again for the pages that were sent before {@code probe} and have not arrived. */
  void receiveProbe(PeerMessage.SnapshotProbe probe) {
    Transfer current = transfer;
    if (current == null
        || current.attemptId != probe.attemptId()
        || current.phase == Phase.RECOVERING) {
      return;
    }
    if (probe.listing()) {
      current.stallTimer.recordProgress();
    }
    if (current.cursor.pageNumber() < probe.nextPageNumber()) {
      startAttempt(current, current.cursor.part(), current.cursor.offset());
    }
  }

  /** Allows more pages, installs a complete snapshot, and frees the runs of an abandoned one. */
  void advance() {
    Transfer current = transfer;
    if (current != null && current.phase == Phase.FETCHING) {
      current.stallTimer.advance();
      long silentMillis = context.getElapsedMillis(current.offeredAtNanos);
      if (silentMillis > ABANDON_TIMEOUT_MILLIS) {
        endTransfer();
      } else if (!current.cursor.isHeader() && !current.sink.isValid()) {
        cancelTransfer();
      } else if (current.isAtEndOfRange()) {
        continueAfterRange(current, Objects.requireNonNull(runs));
      } else if (silentMillis < OFFER_TIMEOUT_MILLIS && tryExtendWindow(current)) {
        sendRequest(current);
      }
    }
    if (runs != null
        && (transfer == null || transfer.cursor.isHeader())
        && context.getElapsedMillis(runsOfferedAtNanos) > ABANDON_TIMEOUT_MILLIS) {
      discardRuns();
    }
  }

  private void continueAfterRange(Transfer current, ReceivedRuns received) {
    ReceivedRuns.Range range = received.findMissingRange();
    if (range != null) {
      startRange(current, range);
    } else if (received.getPendingPageCount() == 0 && current.sink.isReady()) {
      current.phase = Phase.SYNCING;
      received
          .getImport()
          .syncRuns(
              received.getListing().getRuns(),
              () -> installRuns(current, received),
              this::abortTransfer);
    }
  }

  private void installRuns(Transfer current, ReceivedRuns received) {
    if (!current.sink.isValid()) {
      cancelTransfer();
      return;
    }
    current.phase = Phase.INSTALLING;
    runs = null;
    current.sink.installRuns(received.takeImport(), () -> finishTransfer(current));
  }

  private void finishTransfer(Transfer current) {
    endTransfer();
    finished = current;
    current.runs = null;
    backoff.reset();
    startAttempt(current, Part.END, 0);
  }

  private void startRange(Transfer current, ReceivedRuns.Range range) {
    current.endOffset = range.endOffset();
    startAttempt(current, Part.RUNS, range.startOffset());
  }

  private void startAttempt(Transfer current, Part part, long offset) {
    current.attemptId = context.scheduler().getRandom().nextLong();
    current.cursor = current.cursor.moveTo(part, offset);
    tryExtendWindow(current);
    sendRequest(current);
  }

  private boolean tryExtendWindow(Transfer current) {
    long pageLimit =
        window.computePageLimit(
            current.cursor, current.pageLimit, runs == null ? 0 : runs.getPendingPageCount());
    if (pageLimit == current.pageLimit || !canTakePages.getAsBoolean()) {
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
                current.sink.getMinPosition(),
                current.cursor,
                current.endOffset,
                current.pageLimit));
  }

  /** No snapshot may be {@linkplain #isInstalling being installed}. */
  void close() {
    endTransfer();
    discardRuns();
  }
}
