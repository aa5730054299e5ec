package io.batondb.core.snapshot;

import io.batondb.core.log.AppliedLog;
import io.batondb.core.log.StreamTail;
import io.batondb.core.peer.NodeContext;
import io.batondb.core.peer.PeerMessage;
import io.batondb.protocol.Json;
import io.batondb.protocol.runtime.Lane;
import io.batondb.protocol.schema.RowBlock;
import io.batondb.raft.RaftNode;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Pulls an offered snapshot page by page, at the pace of its {@link Sink}. */
public final class SnapshotFetcher {
  private static final long MIN_TIMEOUT_MILLIS = 2000;
  private static final long MAX_TIMEOUT_MILLIS = 60_000;

  /** The sender repeats its offer until it has seen that the snapshot is installed. */
  private static final long OFFER_TIMEOUT_MILLIS = 2000;

  private final NodeContext context;
  private final int partition;
  private final Sink sink;
  private @Nullable Transfer transfer;
  private long finishedId;

  /** Where a snapshot goes. */
  interface Sink {
    /** Returns whether the snapshot is accepted. */
    boolean begin(SnapshotHeader header);

    /** Returns whether the snapshot that has begun may still be installed. */
    boolean isValid();

    boolean hasCapacity();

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

    void addRows(boolean staged, int tableId, RowBlock rows);

    void finish(SnapshotHeader header);
  }

  private static final class Transfer {
    final int serverId;
    final long id;
    @Nullable SnapshotHeader header;
    int segment = -1;
    byte @Nullable [] lastKey;
    long pageNumber;
    boolean requested;
    long requestedAtNanos;
    long offeredAtNanos;
    long timeoutMillis = MIN_TIMEOUT_MILLIS;

    Transfer(int serverId, long id) {
      this.serverId = serverId;
      this.id = id;
    }
  }

  private SnapshotFetcher(NodeContext context, int partition, Sink sink) {
    this.context = context;
    this.partition = partition;
    this.sink = sink;
  }

  /**
   * Returns a fetcher of snapshots from the group's leader. {@code requestSave} must save the state
   * and then run its argument.
   */
  public static SnapshotFetcher forFollower(
      NodeContext context, RaftNode raft, AppliedLog log, Consumer<Runnable> requestSave) {
    return new SnapshotFetcher(
        context, log.getPartition(), new FollowerSink(context, raft, log, requestSave));
  }

  /** Returns a leader's fetcher of snapshots from the other cluster. */
  public static SnapshotFetcher forStandby(
      NodeContext context, AppliedLog log, StreamTail tail, BooleanSupplier isTailDiscardable) {
    return new SnapshotFetcher(
        context, log.getPartition(), new StandbySink(context, log, tail, isTailDiscardable));
  }

  public boolean isInstalling() {
    return sink.isInstalling();
  }

  private boolean isFetching() {
    return transfer != null
        && context.getElapsedMillis(transfer.offeredAtNanos) < OFFER_TIMEOUT_MILLIS;
  }

  public void receiveOffer(int serverId, PeerMessage.SnapshotOffer offer) {
    if (offer.snapshotId() == finishedId && !sink.isDamaged()) {
      return;
    }
    if (transfer == null
        || (transfer.id != offer.snapshotId()
            && (transfer.serverId == serverId || !isFetching()))) {
      transfer = new Transfer(serverId, offer.snapshotId());
    }
    if (transfer.id == offer.snapshotId()) {
      transfer.offeredAtNanos = context.getNanoTime();
      advance();
    }
  }

  public void receivePage(PeerMessage.SnapshotPage page) {
    Transfer current = transfer;
    if (current == null
        || current.id != page.snapshotId()
        || current.pageNumber != page.pageNumber()) {
      return;
    }
    SnapshotHeader header =
        current.header != null ? current.header : Json.decode(page.header(), SnapshotHeader.class);
    if (current.header == null ? !sink.begin(header) : !sink.isValid()) {
      transfer = null;
      return;
    }
    current.header = header;
    if (page.page().rows().rowCount() > 0) {
      sink.addRows(
          header.isStaged(current.segment), header.getTableId(current.segment), page.page().rows());
    }
    current.lastKey = page.page().lastKey();
    if (current.lastKey == null) {
      current.segment++;
    }
    current.pageNumber++;
    current.requested = false;
    current.timeoutMillis =
        Math.clamp(
            2 * context.getElapsedMillis(current.requestedAtNanos),
            Math.max(MIN_TIMEOUT_MILLIS, current.timeoutMillis / 2),
            MAX_TIMEOUT_MILLIS);
    if (current.segment == header.getSegmentCount()) {
      transfer = null;
      finishedId = current.id;
      sink.finish(header);
    } else {
      advance();
    }
  }

  /** Asks for the next page, or again for one that is overdue. */
  public void advance() {
    Transfer current = transfer;
    if (current == null || !isFetching() || !sink.hasCapacity()) {
      return;
    }
    if (current.requested) {
      if (context.getElapsedMillis(current.requestedAtNanos) < current.timeoutMillis) {
        return;
      }
      current.timeoutMillis = Math.min(2 * current.timeoutMillis, MAX_TIMEOUT_MILLIS);
    }
    current.requested = true;
    current.requestedAtNanos = context.getNanoTime();
    context
        .peers()
        .send(
            current.serverId,
            Lane.CONTROL,
            new PeerMessage.SnapshotRequest(
                partition, current.id, current.pageNumber, current.segment, current.lastKey));
  }
}
