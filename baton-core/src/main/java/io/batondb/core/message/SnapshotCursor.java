package io.batondb.core.message;

import io.batondb.protocol.schema.RowPage;
import io.batondb.protocol.schema.RowRange;
import io.batondb.protocol.wire.WireFields;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The start of a page of a snapshot: the rows of {@code segment} after {@code lastKey}, or the
 * header if {@code segment} is -1.
 */
@SuppressWarnings("ArrayRecordComponent") // Compared only by isSameAs.
public record SnapshotCursor(long pageNumber, int segment, byte @Nullable [] lastKey) {
  public static final SnapshotCursor HEADER = new SnapshotCursor(0, -1, null);

  public boolean isHeader() {
    return segment < 0;
  }

  public boolean isSameAs(SnapshotCursor other) {
    return pageNumber == other.pageNumber
        && segment == other.segment
        && Arrays.equals(lastKey, other.lastKey);
  }

  public RowRange getRange() {
    return lastKey == null ? RowRange.ALL : RowRange.ALL.resumeAfter(lastKey);
  }

  /** Returns the start of the successor of {@code page}, which starts here. */
  public SnapshotCursor skipPage(RowPage page) {
    return new SnapshotCursor(
        pageNumber + 1, page.lastKey() == null ? segment + 1 : segment, page.lastKey());
  }

  public void writeTo(ByteBuf output) {
    WireFields.writeNullable(
        lastKey, output.writeLong(pageNumber).writeInt(segment), WireFields::writeBytes);
  }

  public static SnapshotCursor readFrom(ByteBuf input) {
    return new SnapshotCursor(
        input.readLong(), input.readInt(), WireFields.readNullable(input, WireFields::readBytes));
  }
}
