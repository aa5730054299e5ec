package io.batondb.transport;

import io.batondb.protocol.BatonException;
import io.batondb.protocol.runtime.Lane;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;

/** The first bytes in each direction of a connection. See docs/formats/wire.md. */
final class Preface {
  static final int SIZE = 8;
  static final int MAGIC = 0x4241544e; // "BATN"
  static final int PROTOCOL_VERSION = 2;

  private Preface() {}

  static ByteBuf encode(Lane lane) {
    return Unpooled.buffer(SIZE)
        .writeInt(MAGIC)
        .writeShort(PROTOCOL_VERSION)
        .writeShort(lane.ordinal());
  }

  /**
   * Consumes {@link #SIZE} bytes and returns the lane that they name.
   *
   * @throws BatonException if the peer speaks another protocol or another version
   */
  static Lane decode(ByteBuf buffer) {
    ByteBuf preface = buffer.readSlice(SIZE);
    if (preface.readInt() != MAGIC) {
      throw BatonException.invalid(
          "preface=0x%s does not start with magic=0x%x; the peer does not speak BatonDB's binary protocol",
          ByteBufUtil.hexDump(preface, 0, SIZE), MAGIC);
    }
    int version = preface.readUnsignedShort();
    if (version != PROTOCOL_VERSION) {
      throw BatonException.invalid(
          "protocolVersion=%d is not supported; expected protocolVersion=%d",
          version, PROTOCOL_VERSION);
    }
    int ordinal = preface.readUnsignedShort();
    if (ordinal >= Lane.values().length) {
      throw BatonException.invalid("lane=%d must be below %d", ordinal, Lane.values().length);
    }
    return Lane.values()[ordinal];
  }
}
