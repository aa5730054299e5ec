package io.batondb.transport;

import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.compression.Lz4FrameDecoder;
import java.util.List;

/**
 * Decompresses the STREAM lane under backpressure. LZ4 expands up to 255 times, so while the socket
 * does not read, the blocks that it has already read stay compressed.
 */
final class BlockDecoder extends Lz4FrameDecoder {
  private static final long MAGIC = 0x4c5a34426c6f636bL; // "LZ4Block"
  private static final int HEADER_BYTES = 21;
  private static final int COMPRESSED_LENGTH_OFFSET = 9;
  private static final int DECOMPRESSED_LENGTH_OFFSET = 13;

  /** The encoder's block size. The format allows 32 MiB. */
  private static final int MAX_BLOCK_BYTES = 64 << 10;

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output)
      throws Exception {
    if (isPaused(context) || !input.isReadable(HEADER_BYTES)) {
      return;
    }
    if (input.getLong(input.readerIndex()) != MAGIC) {
      // The superclass reports it.
      super.decode(context, input, output);
      return;
    }
    long compressedLength = input.getUnsignedIntLE(input.readerIndex() + COMPRESSED_LENGTH_OFFSET);
    long length =
        Math.max(
            compressedLength,
            input.getUnsignedIntLE(input.readerIndex() + DECOMPRESSED_LENGTH_OFFSET));
    if (length > MAX_BLOCK_BYTES) {
      input.skipBytes(input.readableBytes());
      throw new BatonException(
          ErrorCode.TOO_LARGE,
          "LZ4 block length=%d exceeds limit=%d".formatted(length, MAX_BLOCK_BYTES));
    }
    // The superclass gets only whole blocks, so that the input always starts with a header.
    if (input.isReadable(HEADER_BYTES + (int) compressedLength)) {
      super.decode(context, input, output);
    }
  }

  /** A socket whose stream ended while it moved between loops never reads again. */
  private static boolean isPaused(ChannelHandlerContext context) {
    return !context.channel().config().isAutoRead()
        && !(context.channel() instanceof SocketChannel socket
            && socket.isOpen()
            && socket.isInputShutdown());
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    // The superclass would also request another read, which defeats backpressure.
    discardSomeReadBytes();
    context.fireChannelReadComplete();
  }

  /** Decodes the blocks that have waited for the socket to read again. */
  void resumeDecoding(ChannelHandlerContext context) {
    try {
      channelRead(context, Unpooled.EMPTY_BUFFER);
    } catch (Exception e) {
      context.fireExceptionCaught(e);
    }
  }
}
