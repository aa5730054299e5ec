package io.batondb.protocol.wire;

import io.batondb.protocol.BatonException;
import io.batondb.protocol.Release;
import io.netty.buffer.ByteBuf;

/** Unsigned LEB128 numbers, and signed ones in zigzag order. Readers throw on malformed input. */
public final class Varints {
  private Varints() {}

  /** Takes 10 bytes for a negative {@code value}. */
  public static void writeLong(long value, ByteBuf buffer) {
    long bits = value;
    for (; bits >>> 7 != 0; bits >>>= 7) {
      buffer.writeByte((int) bits | 0x80);
    }
    buffer.writeByte((int) bits);
  }

  public static long readLong(ByteBuf buffer) {
    long bits = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      byte next = buffer.readByte();
      bits |= (next & 0x7fL) << shift;
      if (next >= 0) {
        return bits;
      }
    }
    throw BatonException.invalid("a varint has more than 10 bytes");
  }

  public static void writeInt(int value, ByteBuf buffer) {
    writeLong(Integer.toUnsignedLong(value), buffer);
  }

  public static int readInt(ByteBuf buffer) {
    long value = readLong(buffer);
    if (value >>> Integer.SIZE != 0) {
      throw BatonException.invalid("varint=%s has more than 32 bits", Long.toUnsignedString(value));
    }
    return (int) value;
  }

  public static void writeSigned(long value, ByteBuf buffer) {
    writeLong((value << 1) ^ (value >> 63), buffer);
  }

  public static long readSigned(ByteBuf buffer) {
    long bits = readLong(buffer);
    return (bits >>> 1) ^ -(bits & 1);
  }

  /** Reads a set of flags, each of which announces a field, so that an unknown one is an error. */
  public static int readFlags(ByteBuf buffer, int knownFlags) {
    int flags = readInt(buffer);
    if ((flags & ~knownFlags) != 0) {
      throw BatonException.invalid(
          "flags=0x%x has bits beyond knownFlags=0x%x of %s",
          flags, knownFlags, Release.CURRENT.describe());
    }
    return flags;
  }
}
