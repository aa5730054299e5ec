package io.batondb.cql.statement;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** The cells of a result's rows, as the native protocol sends them: each after its length. */
public final class RowBuffer {
  private static final int NULL_LENGTH = -1;
  private static final int INITIAL_BYTES = 2048;

  private final ByteBuf cells = Unpooled.buffer(INITIAL_BYTES);
  private int rowCount;

  /** Appends the remaining bytes of {@code value}, without moving its position. */
  public void addCell(@Nullable ByteBuffer value) {
    if (value == null) {
      cells.writeInt(NULL_LENGTH);
    } else {
      addCell(value.array(), value.arrayOffset() + value.position(), value.remaining());
    }
  }

  void addCell(byte[] data, int offset, int length) {
    cells.writeInt(length).writeBytes(data, offset, length);
  }

  public void endRow() {
    rowCount++;
  }

  /** Appends the row that {@code source} has between two values of its {@link #getLength}. */
  void copyRow(RowBuffer source, int start, int end) {
    cells.writeBytes(source.cells, start, end - start);
    endRow();
  }

  int getRowCount() {
    return rowCount;
  }

  int getLength() {
    return cells.writerIndex();
  }

  int getCapacityBytes() {
    return cells.capacity();
  }

  /** Writes the number of rows, and then their cells. */
  public void writeTo(ByteBuf output) {
    output.writeInt(rowCount).writeBytes(cells, 0, getLength());
  }
}
