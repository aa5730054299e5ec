package io.batondb.cql.statement;

import io.batondb.client.RangeReader;
import io.batondb.cql.syntax.CqlException;
import io.batondb.cql.value.WireValues;
import io.batondb.protocol.schema.ColumnType;
import io.batondb.protocol.schema.RowBlock;
import io.batondb.protocol.schema.RowCodec;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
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
  private final int[] fieldBounds;

  /** Null unless a key column is selected. */
  private final @Nullable Object @Nullable [] keyValues;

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
    int columnCount = codec.getSchema().columns().size();
    fieldBounds = new int[2 * columnCount];
    boolean selectsKey = false;
    for (TableColumn column : columns) {
      selectsKey |= column.isKey();
    }
    keyValues = selectsKey ? new Object[columnCount] : null;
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
    rows.add(serializeRow(data, row));
  }

  /** Returns the cells of {@code row}, which count towards the limits. */
  List<@Nullable ByteBuffer> serializeRow(byte[] data, RowBlock.Reader row) {
    codec.locateFields(data, row, fieldBounds);
    if (keyValues != null) {
      codec.decodeKey(data, row, keyValues);
    }
    long startBytes = byteCount;
    var cells = new ArrayList<@Nullable ByteBuffer>(columns.size());
    for (TableColumn column : columns) {
      ByteBuffer cell = serializeCell(data, column);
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

  private @Nullable ByteBuffer serializeCell(byte[] data, TableColumn column) {
    ColumnType type = column.type();
    if (column.isKey()) {
      return WireValues.encode(
          type, Objects.requireNonNull(Objects.requireNonNull(keyValues)[column.index()]));
    }
    int start = fieldBounds[2 * column.index()];
    int end = fieldBounds[2 * column.index() + 1];
    if (start < 0) {
      return null;
    }
    // A copy, because a slice would keep the columns that are not selected in memory.
    return type.isText() || type == ColumnType.BLOB
        ? ByteBuffer.wrap(Arrays.copyOfRange(data, start, end))
        : WireValues.encode(type, RowCodec.decodeField(type, data, start, end));
  }
}
