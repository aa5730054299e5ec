package io.batondb.core.partition.stream;

import io.batondb.protocol.wire.WireFields;
import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/**
 * One entry of a {@link StreamRecord.Type#HORIZON} record.
 *
 * @param horizon the table's next horizon, or null if the table has been dropped
 */
public record HorizonChange(int tableId, @Nullable TableHorizon horizon) {
  void writeTo(ByteBuf output) {
    WireFields.writeNullable(horizon, output.writeInt(tableId), TableHorizon::writeTo);
  }

  static HorizonChange readFrom(ByteBuf input) {
    return new HorizonChange(
        input.readInt(), WireFields.readNullable(input, TableHorizon::readFrom));
  }
}
