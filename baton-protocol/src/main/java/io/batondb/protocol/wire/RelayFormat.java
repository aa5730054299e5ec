package io.batondb.protocol.wire;

import io.batondb.protocol.BatonException;
import io.batondb.protocol.message.CursorRequest;
import io.batondb.protocol.message.ReadRequest;
import io.batondb.protocol.message.RelayRequest;
import io.batondb.protocol.message.WriteRequest;
import io.netty.buffer.ByteBuf;

/** The binary encoding of a {@link RelayRequest}. */
final class RelayFormat {
  private static final int WRITE_KIND = 0;
  private static final int READ_KIND = 1;
  private static final int CURSOR_KIND = 2;

  private RelayFormat() {}

  static void writeRequest(RelayRequest relayed, ByteBuf buffer) {
    buffer.writeBoolean(relayed.hedged()).writeBoolean(relayed.direct());
    if (relayed.request() instanceof WriteRequest write) {
      PartitionFormats.writeWriteRequest(write, buffer.writeByte(WRITE_KIND));
    } else if (relayed.request() instanceof ReadRequest read) {
      PartitionFormats.writeReadRequest(read, buffer.writeByte(READ_KIND));
    } else {
      PartitionFormats.writeCursorRequest(
          (CursorRequest) relayed.request(), buffer.writeByte(CURSOR_KIND));
    }
  }

  static RelayRequest readRequest(ByteBuf buffer) {
    boolean hedged = buffer.readBoolean();
    boolean direct = buffer.readBoolean();
    int kind = buffer.readByte();
    return new RelayRequest(
        hedged,
        direct,
        switch (kind) {
          case WRITE_KIND -> PartitionFormats.readWriteRequest(buffer);
          case READ_KIND -> PartitionFormats.readReadRequest(buffer);
          case CURSOR_KIND -> PartitionFormats.readCursorRequest(buffer);
          default ->
              throw BatonException.invalid("kind=%d must be from 0 to %d", kind, CURSOR_KIND);
        });
  }
}
