package io.batondb.core.partition.admission;

import io.batondb.core.common.ClusterView;
import io.batondb.core.partition.stream.PartitionState;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.message.Batch;
import io.batondb.protocol.message.BatchAttributes;
import io.batondb.protocol.message.LostRow;

/**
 * Lets a partial write of every column be a plain put, by refusing it if its writer lacks a column.
 * See {@link BatchAttributes#rowWidth}. The stream has the width too, because a new leader's
 * catalog can be older than the one with which its predecessor has admitted a row.
 */
final class RowWidths {
  private RowWidths() {}

  /** Throws CONFLICT if the puts of {@code batch} could erase a column that its writer lacks. */
  static void requireAllColumns(Batch batch, ClusterView view, PartitionState state) {
    int writerWidth = batch.attributes().rowWidth();
    if (writerWidth != 0
        && writerWidth
            < Math.max(
                view.getCodec(batch.tableId()).getRowWidth(), state.getRowWidth(batch.tableId()))) {
      throw BatonException.conflict(
          "tableId=%d has gained a column since rowWidth=%d; send a partial write",
          batch.tableId(), writerWidth);
    }
  }

  /** Returns {@code batch} with the table's width if the stream lacks it, and else without any. */
  static Batch stampWidth(Batch batch, ClusterView view, PartitionState state) {
    int width = 0;
    if (batch.rows().rowCount() > 0 && !LostRow.isExportTable(batch.tableId())) {
      int tableWidth = view.getCodec(batch.tableId()).getRowWidth();
      width = tableWidth > state.getRowWidth(batch.tableId()) ? tableWidth : 0;
    }
    return width == batch.attributes().rowWidth()
        ? batch
        : batch.withRows(batch.attributes().withRowWidth(width), batch.rows());
  }
}
