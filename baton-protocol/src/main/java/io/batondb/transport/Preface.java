package io.batondb.transport;

import io.batondb.protocol.BatonException;
import io.batondb.protocol.Release;
import io.batondb.protocol.runtime.Lane;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * The first bytes in each direction of a connection. Every later release keeps this encoding, so
 * that any two can name their versions to each other. See docs/formats/wire.md.
 */
record Preface(Lane lane, Release release) {
  static final int MAGIC = 0x4241544e; // "BATN"
  static final int PROTOCOL_VERSION = 3;

  /** The magic, the protocol version and the lane. Releases up to 39e52b9 send no more. */
  private static final int HEADER_BYTES = 8;

  private static final int VERSION_BYTES = 36;
  static final int SIZE = HEADER_BYTES + 2 * Short.BYTES + VERSION_BYTES;

  static ByteBuf encode(Lane lane) {
    return new Preface(lane, Release.CURRENT).encode();
  }

  ByteBuf encode() {
    return Unpooled.buffer(SIZE)
        .writeInt(MAGIC)
        .writeShort(PROTOCOL_VERSION)
        .writeShort(lane.ordinal())
        .writeShort(release.minLevel())
        .writeShort(release.maxLevel())
        .writeBytes(
            Arrays.copyOf(release.version().getBytes(StandardCharsets.UTF_8), VERSION_BYTES));
  }

  /** Returns whether {@code buffer} has enough bytes for {@link #decode} to return or refuse. */
  static boolean isDecodable(ByteBuf buffer) {
    int start = buffer.readerIndex();
    return buffer.isReadable(SIZE)
        || (buffer.isReadable(HEADER_BYTES)
            && (buffer.getInt(start) != MAGIC
                || buffer.getUnsignedShort(start + Integer.BYTES) != PROTOCOL_VERSION));
  }

  /**
   * Consumes the preface of a peer.
   *
   * @throws BatonException if the peer speaks another protocol, or has no level of this release
   */
  static Preface decode(ByteBuf buffer) {
    ByteBuf header = buffer.readSlice(HEADER_BYTES);
    if (header.readInt() != MAGIC) {
      throw BatonException.invalid(
          "preface=0x%s does not start with magic=0x%x; the peer does not speak BatonDB's binary protocol",
          ByteBufUtil.hexDump(header, 0, HEADER_BYTES), MAGIC);
    }
    int protocolVersion = header.readUnsignedShort();
    if (protocolVersion != PROTOCOL_VERSION) {
      throw BatonException.invalid(
          "protocolVersion=%d is not supported by %s; expected protocolVersion=%d, so upgrade the older side",
          protocolVersion, Release.CURRENT.describe(), PROTOCOL_VERSION);
    }
    int minLevel = buffer.readUnsignedShort();
    int maxLevel = buffer.readUnsignedShort();
    // trim() removes the padding.
    var release =
        new Release(
            buffer.readString(VERSION_BYTES, StandardCharsets.UTF_8).trim(), minLevel, maxLevel);
    Release.CURRENT.negotiateLevel(release);
    int ordinal = header.readUnsignedShort();
    if (ordinal >= Lane.values().length) {
      throw BatonException.invalid(
          "lane=%d must be below %d in %s",
          ordinal, Lane.values().length, Release.CURRENT.describe());
    }
    return new Preface(Lane.values()[ordinal], release);
  }
}
