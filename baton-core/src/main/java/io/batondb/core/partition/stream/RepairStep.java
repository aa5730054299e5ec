package io.batondb.core.partition.stream;

import io.batondb.protocol.schema.RowBlock;
import io.batondb.protocol.wire.WireFields;
import io.netty.buffer.ByteBuf;

/** The body of a {@link StreamRecord.Type#REPAIR} record. */
public sealed interface RepairStep {
  int BEGIN = 0;
  int REPLACE_ROWS = 1;
  int END = 2;

  /**
   * Lowers the stream time, the version clock and the horizons to the record's time. Until {@link
   * End}, a write replaces the stored row whatever its version.
   */
  record Begin() implements RepairStep {}

  /** Replaces the stored rows with {@code rows}, whatever their versions. */
  record ReplaceRows(int tableId, RowBlock rows) implements RepairStep {}

  /** No stored version is above the partition's clock any more. */
  record End() implements RepairStep {}

  default void writeTo(ByteBuf output) {
    switch (this) {
      case Begin _ -> output.writeByte(BEGIN);
      case ReplaceRows(int tableId, RowBlock rows) ->
          WireFields.writeRows(rows, output.writeByte(REPLACE_ROWS).writeInt(tableId));
      case End _ -> output.writeByte(END);
    }
  }

  static RepairStep readFrom(ByteBuf input) {
    int code = input.readByte();
    return switch (code) {
      case BEGIN -> new Begin();
      case REPLACE_ROWS -> new ReplaceRows(input.readInt(), WireFields.readRows(input));
      case END -> new End();
      default -> throw new IllegalArgumentException("unknown repair step code=" + code);
    };
  }
}
