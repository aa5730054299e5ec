package io.batondb.core.partition.read;

import io.batondb.core.common.Responder;
import io.batondb.core.partition.ShardContext;
import io.batondb.core.partition.log.AppliedLog;
import io.batondb.core.partition.stream.Horizons;
import io.batondb.core.port.RowQuery;
import io.batondb.core.port.RowStore;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.message.CheckpointPage;
import io.batondb.protocol.message.CheckpointRead;
import io.batondb.protocol.schema.RowBlock;
import io.batondb.protocol.schema.RowPage;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.zip.CRC32C;

/**
 * Keeps a replica's snapshots at its latest checkpoints, and serves the pages by which replicas are
 * compared.
 */
public final class CheckpointSnapshots {
  private static final long IDLE_TIMEOUT_MILLIS = 60_000;
  private static final int MAX_SNAPSHOTS = 4;
  private static final int MAX_PENDING_READS = 16;

  private final ShardContext context;
  private final AppliedLog log;
  private final BooleanSupplier hasLeftGroup;
  private final NavigableMap<Long, OpenSnapshot> snapshotsByPosition = new TreeMap<>();
  private int pendingReadCount;

  private record OpenSnapshot(RowStore.Snapshot rows, Horizons horizons, long usedAtNanos) {}

  public CheckpointSnapshots(ShardContext context, AppliedLog log, BooleanSupplier hasLeftGroup) {
    this.context = context;
    this.log = log;
    this.hasLeftGroup = hasLeftGroup;
  }

  public void openSnapshot(long position) {
    RowStore.Snapshot rows = context.rowStore().openSnapshot(log.getKeyspaces().getLive());
    snapshotsByPosition.put(
        position, new OpenSnapshot(rows, log.getState().copyHorizons(), context.getNanoTime()));
    if (snapshotsByPosition.size() > MAX_SNAPSHOTS) {
      releaseSnapshot(snapshotsByPosition.firstKey());
    }
  }

  public void releaseIdleSnapshots() {
    for (var entry : new TreeMap<>(snapshotsByPosition).entrySet()) {
      if (context.getElapsedMillis(entry.getValue().usedAtNanos()) > IDLE_TIMEOUT_MILLIS) {
        releaseSnapshot(entry.getKey());
      }
    }
  }

  public void releaseAll() {
    List.copyOf(snapshotsByPosition.keySet()).forEach(this::releaseSnapshot);
  }

  private void releaseSnapshot(long position) {
    OpenSnapshot snapshot = snapshotsByPosition.remove(position);
    if (snapshot != null) {
      snapshot.rows().release();
    }
  }

  public void handleRead(CheckpointRead request, Responder responder) {
    RowQuery query =
        ReadPath.createQuery(
            context.getView(), request.tableId(), request.range(), request.limit(), true);
    if (hasLeftGroup.getAsBoolean()) {
      // The new group may have another checkpoint at the same position.
      throw new BatonException(
          ErrorCode.UNAVAILABLE,
          "the replica of partition=%d on server=%s is being replaced"
              .formatted(log.getPartition(), context.self().name()));
    }
    OpenSnapshot snapshot = snapshotsByPosition.get(request.position());
    if (snapshot == null) {
      long position = log.getHead().position();
      throw new BatonException(
          position < request.position() ? ErrorCode.UNAVAILABLE : ErrorCode.NOT_FOUND,
          "server=%s has no snapshot of partition=%d at position=%d; it is at position=%d"
              .formatted(context.self().name(), log.getPartition(), request.position(), position));
    }
    if (pendingReadCount >= MAX_PENDING_READS) {
      throw new BatonException(
          ErrorCode.OVERLOADED,
          "partition="
              + log.getPartition()
              + " has "
              + pendingReadCount
              + " checkpoint reads in progress");
    }
    pendingReadCount++;
    snapshotsByPosition.put(
        request.position(),
        new OpenSnapshot(snapshot.rows(), snapshot.horizons(), context.getNanoTime()));
    snapshot
        .rows()
        .read(
            query.withRetention(
                snapshot.horizons().getVisible(request.tableId(), context.getView())),
            page -> {
              pendingReadCount--;
              RowBlock rows = page.rows();
              var digest = new CRC32C();
              digest.update(rows.data(), rows.offset(), rows.length());
              responder.respond(
                  new CheckpointPage(
                      rows.rowCount(),
                      rows.length(),
                      digest.getValue(),
                      request.includeRows() ? page : new RowPage(RowBlock.EMPTY, page.lastKey())));
              if (request.release() && page.lastKey() == null) {
                releaseSnapshot(request.position());
              }
            },
            () -> {
              pendingReadCount--;
              if (!log.isDamaged()) {
                // The replica has been repaired, so the caller can continue at a new checkpoint.
                releaseSnapshot(request.position());
              }
              responder.fail(log.createDamageException());
            });
  }
}
