package io.batondb.cql.server;

import com.datastax.oss.protocol.internal.PrimitiveCodec;
import com.datastax.oss.protocol.internal.ProtocolConstants;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/**
 * The protocol's primitive types on Netty's buffers. A length is checked before anything is
 * allocated for it, and a value that is read shares the memory of its source.
 */
final class BufferCodec implements PrimitiveCodec<ByteBuf> {
  static final BufferCodec INSTANCE = new BufferCodec();

  private static final int NULL_LENGTH = -1;
  private static final int UNSET_LENGTH = -2;
  private static final int MAX_SHORT = 0xffff;

  private BufferCodec() {}

  @Override
  public ByteBuf allocate(int size) {
    return Unpooled.buffer(size);
  }

  @Override
  public void release(ByteBuf buffer) {
    buffer.release();
  }

  @Override
  public int sizeOf(ByteBuf buffer) {
    return buffer.readableBytes();
  }

  @Override
  public ByteBuf concat(ByteBuf left, ByteBuf right) {
    return Unpooled.wrappedBuffer(left, right);
  }

  @Override
  public void markReaderIndex(ByteBuf source) {
    source.markReaderIndex();
  }

  @Override
  public void resetReaderIndex(ByteBuf source) {
    source.resetReaderIndex();
  }

  @Override
  public byte readByte(ByteBuf source) {
    return source.readByte();
  }

  @Override
  public int readInt(ByteBuf source) {
    return source.readInt();
  }

  @Override
  public int readInt(ByteBuf source, int offset) {
    return source.getInt(source.readerIndex() + offset);
  }

  @Override
  public InetAddress readInetAddr(ByteBuf source) {
    try {
      return InetAddress.getByAddress(
          ByteBufUtil.getBytes(source.readSlice(source.readUnsignedByte())));
    } catch (UnknownHostException e) {
      throw new IllegalArgumentException(e);
    }
  }

  @Override
  public long readLong(ByteBuf source) {
    return source.readLong();
  }

  @Override
  public int readUnsignedShort(ByteBuf source) {
    return source.readUnsignedShort();
  }

  @Override
  public @Nullable ByteBuffer readBytes(ByteBuf source) {
    int length = source.readInt();
    if (length == NULL_LENGTH) {
      return null;
    } else if (length == UNSET_LENGTH) {
      return ProtocolConstants.UNSET_VALUE;
    }
    int index = source.readerIndex();
    return source.skipBytes(length).nioBuffer(index, length);
  }

  @Override
  public byte[] readShortBytes(ByteBuf source) {
    return ByteBufUtil.getBytes(source.readSlice(source.readUnsignedShort()));
  }

  @Override
  public String readString(ByteBuf source) {
    return readText(source.readSlice(source.readUnsignedShort()));
  }

  @Override
  public String readLongString(ByteBuf source) {
    return readText(source.readSlice(source.readInt()));
  }

  private static String readText(ByteBuf text) {
    if (!ByteBufUtil.isText(text, StandardCharsets.UTF_8)) {
      throw new IllegalArgumentException("a string is not valid UTF-8");
    }
    return text.toString(StandardCharsets.UTF_8);
  }

  @Override
  public ByteBuf readRetainedSlice(ByteBuf source, int length) {
    return source.readRetainedSlice(length);
  }

  @Override
  public void updateCrc(ByteBuf source, CRC32 crc) {
    crc.update(source.nioBuffer());
  }

  @Override
  public void writeByte(byte value, ByteBuf target) {
    target.writeByte(value);
  }

  @Override
  public void writeInt(int value, ByteBuf target) {
    target.writeInt(value);
  }

  @Override
  public void writeInetAddr(InetAddress address, ByteBuf target) {
    target.writeByte(address.getAddress().length).writeBytes(address.getAddress());
  }

  @Override
  public void writeLong(long value, ByteBuf target) {
    target.writeLong(value);
  }

  @Override
  public void writeUnsignedShort(int value, ByteBuf target) {
    if (value > MAX_SHORT) {
      throw new IllegalArgumentException(
          "length=%d exceeds the limit of %d".formatted(value, MAX_SHORT));
    }
    target.writeShort(value);
  }

  @Override
  public void writeString(String value, ByteBuf target) {
    writeShortBytes(value.getBytes(StandardCharsets.UTF_8), target);
  }

  @Override
  public void writeLongString(String value, ByteBuf target) {
    writeBytes(value.getBytes(StandardCharsets.UTF_8), target);
  }

  @Override
  public void writeBytes(@Nullable ByteBuffer value, ByteBuf target) {
    if (value == null) {
      target.writeInt(NULL_LENGTH);
    } else if (value.hasArray()) {
      target
          .writeInt(value.remaining())
          .writeBytes(value.array(), value.arrayOffset() + value.position(), value.remaining());
    } else {
      target.writeInt(value.remaining()).writeBytes(value.duplicate());
    }
  }

  @Override
  public void writeBytes(byte @Nullable [] value, ByteBuf target) {
    writeBytes(value == null ? null : ByteBuffer.wrap(value), target);
  }

  @Override
  public void writeShortBytes(byte[] value, ByteBuf target) {
    writeUnsignedShort(value.length, target);
    target.writeBytes(value);
  }
}
