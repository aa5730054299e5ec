package io.batondb.cql.statement;

import io.batondb.client.RangeReader;
import io.batondb.cql.syntax.CqlException;
import io.batondb.cql.value.WireValues;
import io.batondb.protocol.schema.RowBlock;
import io.batondb.protocol.schema.RowCodec;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Serializes the selected columns of the rows of one page, or of a whole result. */
final class RowCollector implements RangeCursor.RowConsumer {
  /** A page ends with the row at which its cells take this much memory. */
  private static final long MAX_PAGE_BYTES = 8 << 20;

  private static final long MAX_RESULT_BYTES = 64 << 20;

  /** A cell is a buffer and its array. */
  private static final int CELL_OVERHEAD_BYTES = 80;

  private final RangeReader reader;
  private final RowCodec codec;
  private final List<TableColumn> columns;
  private final long rowLimit;
  private final boolean isPaged;
  private final Queue<List<@Nullable ByteBuffer>> rows = new ArrayDeque<>(1);
  private long byteCount;

  RowCollector(
      RangeReader reader,
      RowCodec codec,
      List<TableColumn> columns,
      long rowLimit,
      boolean isPaged) {
    this.reader = reader;
    this.codec = codec;
    this.columns = columns;
    this.rowLimit = rowLimit;
    this.isPaged = isPaged;
  }

  Queue<List<@Nullable ByteBuffer>> getRows() {
    return rows;
  }

  @Override
  public long getCapacity() {
    return isPaged && byteCount >= MAX_PAGE_BYTES ? 0 : rowLimit - rows.size();
  }

  @Override
  public void acceptRow(byte[] data, RowBlock.Reader row) {
    rows.add(serializeRow(codec.decodeValues(data, row)));
  }

  /** Returns the cells of {@code values}, which count towards the limits like any row's. */
  List<@Nullable ByteBuffer> serializeRow(@Nullable Object[] values) {
    long startBytes = byteCount;
    var cells = new ArrayList<@Nullable ByteBuffer>(columns.size());
    for (TableColumn column : columns) {
      Object value = values[column.index()];
      ByteBuffer cell = value == null ? null : WireValues.encode(column.type(), value);
      cells.add(cell);
      byteCount += cell == null ? Long.BYTES : CELL_OVERHEAD_BYTES + cell.remaining();
      if (byteCount > MAX_RESULT_BYTES) {
        throw CqlException.invalid(
            "the result takes more than %d bytes of memory; set a page size, or select less",
            MAX_RESULT_BYTES);
      }
    }
    byteCount += CELL_OVERHEAD_BYTES;
    reader.reserveBytes(byteCount - startBytes);
    return cells;
  }

  @Override
  public void reserveBytes(long responseBytes) {
    reader.reserveBytes(responseBytes);
  }
}
