package io.batondb.core.partition.loss;

import io.batondb.core.partition.ShardContext;
import io.batondb.core.partition.log.AppliedLog;
import io.batondb.core.port.RowQuery;
import io.batondb.protocol.Limits;
import io.batondb.protocol.message.LostRow;
import io.batondb.protocol.schema.RowBlock;
import io.batondb.protocol.schema.RowPage;
import io.batondb.protocol.schema.RowRange;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads the part of a sealed tail that has left the log from the row store, which has only the last
 * mutation of each key. The markers of {@link StoredChunkScan} follow.
 */
final class StoredTailScan {
  private final ShardContext context;
  private final AppliedLog log;
  private final long cutPosition;
  private final long lastPosition;
  private final long dropCount;
  private final @Nullable LostRepairs repairs;
  private final Deque<Integer> tableIds = new ArrayDeque<>();
  private final StoredChunkScan chunks;
  private RowRange range = RowRange.ALL;
  private boolean reading;

  /** Selects the rows above {@code cutPosition}, up to {@code lastPosition}. */
  StoredTailScan(ShardContext context, AppliedLog log, long cutPosition, long lastPosition) {
    this.context = context;
    this.log = log;
    this.cutPosition = cutPosition;
    this.lastPosition = lastPosition;
    repairs = LostRepairs.findRepairs(log.getState(), cutPosition);
    dropCount = log.getKeyspaces().getDropCount();
    chunks = new StoredChunkScan(log, context.getView().getTopology().partitionCount());
    if (lastPosition > cutPosition) {
      chunks.selectLoads(cutPosition);
      tableIds.addAll(log.getState().getTableIds());
    }
  }

  boolean isFinished() {
    return tableIds.isEmpty() && chunks.isFinished();
  }

  boolean canRead() {
    return !reading && !isFinished();
  }

  /** {@code onFailure} runs if the rows are damaged, or are being replaced. */
  void readPage(Consumer<List<LostRow>> onRows, Runnable onFailure) {
    if (log.isMerging() || log.getKeyspaces().getDropCount() != dropCount) {
      onFailure.run();
      return;
    }
    if (tableIds.isEmpty()) {
      onRows.accept(chunks.readPage());
      return;
    }
    reading = true;
    int tableId = tableIds.getFirst();
    context
        .rowStore()
        .read(
            log.getKeyspaces().getLive(),
            new RowQuery(
                tableId,
                range,
                Limits.MAX_PAGE_ROWS,
                true,
                log.getCopyHorizons().getReclaimable(tableId, context.getView()),
                repairs == null ? cutPosition + 1 : 0),
            page -> {
              reading = false;
              byte[] lastKey = page.lastKey();
              range = lastKey == null ? RowRange.ALL : RowRange.ALL.resumeAfter(lastKey);
              if (lastKey == null) {
                tableIds.removeFirst();
              }
              onRows.accept(selectRows(tableId, page));
            },
            onFailure);
  }

  private List<LostRow> selectRows(int tableId, RowPage page) {
    var rows = new ArrayList<LostRow>();
    Iterator<Long> positions = page.positions().iterator();
    for (RowBlock.Reader row = page.rows().createReader(); row.advance(); ) {
      long position = positions.next();
      long version = row.getVersion(RowBlock.NO_VERSION);
      // A repaired row has no position, so it may be from either side of the cut.
      if (position == 0 && repairs != null && repairs.mayHaveAssigned(version)) {
        position = cutPosition + 1;
      }
      if (position > cutPosition && position <= lastPosition) {
        rows.add(
            LostRow.forStoredRow(
                tableId, position, row, repairs == null ? null : repairs.describeForRow(version)));
      }
    }
    return rows;
  }
}
