package io.batondb.cql.statement;

import io.batondb.client.RangeReader;
import io.batondb.cql.syntax.CqlException;
import io.batondb.cql.value.WireValues;
import io.batondb.protocol.schema.ColumnType;
import io.batondb.protocol.schema.RowBlock;
import io.batondb.protocol.schema.RowCodec;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Serializes the selected columns of the rows of one page, or of a whole result. */
final class RowCollector implements RangeCursor.RowConsumer {
  /** A page ends with the row at which its cells have this size. */
  private static final long MAX_PAGE_BYTES = 8 << 20;

  private static final long MAX_RESULT_BYTES = 64 << 20;

  private final RangeReader reader;
  private final RowCodec codec;
  private final List<TableColumn> columns;
  private final long rowLimit;
  private final boolean isPaged;
  private final RowBuffer rows = new RowBuffer();
  private final int[] fieldBounds;

  /** Null unless a key column is selected. */
  private final @Nullable Object @Nullable [] keyValues;

  private long byteCount;
  private int countedCapacityBytes;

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
    countCapacity();
  }

  RowBuffer getRows() {
    return rows;
  }

  @Override
  public long getCapacity() {
    return isPaged && rows.getLength() >= MAX_PAGE_BYTES ? 0 : rowLimit - rows.getRowCount();
  }

  @Override
  public void acceptRow(byte[] data, RowBlock.Reader row) {
    codec.locateFields(data, row, fieldBounds);
    if (keyValues != null) {
      codec.decodeKey(data, row, keyValues);
    }
    for (TableColumn column : columns) {
      addCell(data, column);
      countCapacity();
    }
    rows.endRow();
  }

  private void countCapacity() {
    if (rows.getCapacityBytes() > countedCapacityBytes) {
      addMemory(rows.getCapacityBytes() - countedCapacityBytes);
      countedCapacityBytes = rows.getCapacityBytes();
    }
  }

  /** Counts {@code addedBytes} towards the limits of the result and of the server. */
  void addMemory(long addedBytes) {
    byteCount += addedBytes;
    if (byteCount > MAX_RESULT_BYTES) {
      throw CqlException.invalid(
          "the result takes more than %d bytes of memory; set a page size, or select less",
          MAX_RESULT_BYTES);
    }
    reader.reserveBytes(addedBytes);
  }

  private void addCell(byte[] data, TableColumn column) {
    ColumnType type = column.type();
    int start = fieldBounds[2 * column.index()];
    int end = fieldBounds[2 * column.index() + 1];
    if (column.isKey()) {
      rows.addCell(
          WireValues.encode(
              type, Objects.requireNonNull(Objects.requireNonNull(keyValues)[column.index()])));
    } else if (start < 0) {
      rows.addCell(null);
    } else if (type.isText() || type == ColumnType.BLOB) {
      rows.addCell(data, start, end - start);
    } else {
      rows.addCell(WireValues.encode(type, RowCodec.decodeField(type, data, start, end)));
    }
  }
}
