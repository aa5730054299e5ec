package io.batondb.core.partition.link;

import io.batondb.core.partition.ShardContext;
import io.batondb.core.partition.log.AppliedLog;
import io.batondb.core.port.Retention;
import io.batondb.core.port.RowQuery;
import io.batondb.core.port.RowStore;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.Limits;
import io.batondb.protocol.message.LinkSequence;
import io.batondb.protocol.schema.RowPage;
import io.batondb.protocol.schema.RowRange;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends one table's rows and tombstones from a snapshot of the source partition, a page at a time.
 * See {@link LinkSequence} for how its pages are fenced.
 */
final class Backfill implements Transfer {
  private static final Logger LOGGER = LoggerFactory.getLogger(Backfill.class);

  private final ShardContext context;
  private final AppliedLog log;
  private final LinkTarget target;
  private final int tableId;
  private final RowSender sender;
  private final Consumer<BatonException> onFailure;

  /**
   * The snapshot is taken beyond this position, so no earlier attempt of this or another leader had
   * the same one. Otherwise a page could be taken for the duplicate of a different page.
   */
  private final long startPosition;

  private RowStore.@Nullable Snapshot snapshot;
  private long position;

  /** Null once the last page has been read. */
  private @Nullable RowRange remainingRows = RowRange.ALL;

  private Retention retention = Retention.NONE;
  private long rowCount;
  private boolean reading;
  private boolean completionSent;

  Backfill(
      ShardContext context,
      AppliedLog log,
      LinkTarget target,
      int tableId,
      RowSender sender,
      Consumer<BatonException> onFailure) {
    this.context = context;
    this.log = log;
    this.target = target;
    this.tableId = tableId;
    this.sender = sender;
    this.onFailure = onFailure;
    startPosition = log.getHead().position();
    sender.announceBackfill();
  }

  @Override
  public void tick() {
    if (position == 0
        && log.getHead().position() > startPosition
        && sender.isIdle()
        && target.tryAcquireBackfill()) {
      position = log.getHead().position();
      snapshot = context.rowStore().openSnapshot(log.getKeyspaces().getLive());
      // Tombstones that may be collected have reached every link.
      retention = log.getCopyHorizons().getReclaimable(tableId, context.getView());
      LOGGER.info(
          "backfilling tableId={} of partition={} from position={}",
          tableId,
          log.getPartition(),
          position);
    }
    sendNextPage();
  }

  @Override
  public void onConfirmed() {
    sendNextPage();
  }

  private void sendNextPage() {
    if (snapshot == null || reading || completionSent) {
      return;
    }
    if (remainingRows != null && sender.hasCapacity()) {
      reading = true;
      snapshot.read(
          new RowQuery(tableId, remainingRows, Limits.MAX_PAGE_ROWS, true, retention),
          this::sendPage,
          () -> {
            if (snapshot != null) {
              onFailure.accept(log.createDamageException());
            }
          });
    } else if (remainingRows == null && sender.isIdle()) {
      completionSent = true;
      sender.sendUpTo(position, true);
    }
  }

  private void sendPage(RowPage page) {
    reading = false;
    if (snapshot == null) {
      return;
    }
    try {
      sender.sendSnapshotRows(page.rows(), position);
    } catch (BatonException exception) {
      onFailure.accept(exception);
      return;
    }
    rowCount += page.rows().rowCount();
    remainingRows = page.lastKey() == null ? null : RowRange.ALL.resumeAfter(page.lastKey());
    sendNextPage();
  }

  /** Returns the position of the snapshot, or 0 while the backfill waits for a free slot. */
  long getPosition() {
    return position;
  }

  long getRowCount() {
    return rowCount;
  }

  @Override
  public boolean isFinished() {
    return completionSent && sender.isIdle();
  }

  @Override
  public RowSender getSender() {
    return sender;
  }

  @Override
  public void close() {
    sender.close();
    if (snapshot != null) {
      snapshot.release();
      snapshot = null;
      target.releaseBackfill();
    }
  }
}
