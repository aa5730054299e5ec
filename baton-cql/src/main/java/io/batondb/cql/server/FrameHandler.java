package io.batondb.cql.server;

import com.datastax.oss.protocol.internal.Compressor;
import com.datastax.oss.protocol.internal.Frame;
import com.datastax.oss.protocol.internal.FrameCodec;
import com.datastax.oss.protocol.internal.Message;
import com.datastax.oss.protocol.internal.ProtocolConstants;
import com.datastax.oss.protocol.internal.ProtocolV4ServerCodecs;
import io.batondb.cql.syntax.CqlException;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import io.batondb.transport.BufferBudget;
import io.batondb.transport.security.RefusalLog;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads and writes the frames of one connection. The responses of one iteration share a write. */
final class FrameHandler extends ByteToMessageDecoder {
  static final int VERSION = ProtocolConstants.Version.V4;

  private static final FrameCodec<ByteBuf> CODEC =
      new FrameCodec<>(BufferCodec.INSTANCE, Compressor.none(), new ProtocolV4ServerCodecs());
  private static final int HEADER_BYTES = FrameCodec.V3_ENCODED_HEADER_SIZE;
  private static final int FLAGS_OFFSET = 1;
  private static final int STREAM_OFFSET = 2;
  private static final int LENGTH_OFFSET = 5;
  private static final int INITIAL_OUTPUT_BYTES = 2 << 10;

  /** One TLS record. The driver decodes it while the next responses are encoded. */
  private static final int FLUSH_BYTES = 16 << 10;

  /** Gets the requests of a connection. */
  interface Listener {
    /** Must answer on the stream of {@code frame}, now or later. */
    void onRequest(Frame frame);

    /** Must answer on {@code streamId}. */
    void onInvalidFrame(int streamId, RuntimeException failure);
  }

  private final Channel socket;
  private final Listener listener;
  private final int maxFrameBytes;
  private final BufferBudget.Account account;
  private @Nullable ByteBuf output;
  private long unsentBytes;

  /** What remains of a frame that is too large. */
  private long skippedBytes;

  private boolean closing;

  FrameHandler(Channel socket, Listener listener, int maxFrameBytes, BufferBudget budget) {
    this.socket = socket;
    this.listener = listener;
    this.maxFrameBytes = maxFrameBytes;
    account =
        budget.createAccount(() -> {
          RefusalLog.logRefusal(
              "closing the CQL connection from address=%s, whose buffers have been idle longest: capacityBytes=%d"
                  .formatted(socket.remoteAddress(), budget.getCapacityBytes()));
          closing = true;
          socket.close();
        });
    socket.closeFuture().addListener(_ -> account.setBytes(0, true));
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) throws Exception {
    super.channelRead(context, message);
    updateAccount(unsentBytes == 0);
  }

  private void updateAccount(boolean progressed) {
    if (socket.isOpen()) {
      account.setBytes(internalBuffer().capacity() + unsentBytes, progressed);
    }
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused) {
    while (input.isReadable()) {
      if (closing) {
        input.skipBytes(input.readableBytes());
      } else if (skippedBytes > 0) {
        int byteCount = (int) Math.min(skippedBytes, input.readableBytes());
        input.skipBytes(byteCount);
        skippedBytes -= byteCount;
      } else if (!decodeFrame(input)) {
        return;
      }
    }
  }

  /** Returns false if it needs more input. */
  private boolean decodeFrame(ByteBuf input) {
    int start = input.readerIndex();
    int version = input.getUnsignedByte(start);
    // Versions 1 and 2 have a shorter header.
    boolean hasHeader = version >= ProtocolConstants.Version.V3;
    if (hasHeader && input.readableBytes() < HEADER_BYTES) {
      return false;
    }
    int streamId = hasHeader ? input.getShort(start + STREAM_OFFSET) : 0;
    if (version != VERSION) {
      // The drivers search for these words, and then offer a lower version.
      refuseConnection(
          streamId,
          CqlException.protocol(
              "Invalid or unsupported protocol version (%d); the lowest supported version is 4 and the greatest is 4",
              version));
      return true;
    }
    int bodyBytes = input.getInt(start + LENGTH_OFFSET);
    if (bodyBytes < 0 || streamId < 0) {
      refuseConnection(
          Math.max(0, streamId),
          CqlException.protocol(
              "length=%d and stream=%d must not be negative", bodyBytes, streamId));
    } else if (bodyBytes > maxFrameBytes) {
      skippedBytes = (long) HEADER_BYTES + bodyBytes;
      listener.onInvalidFrame(
          streamId,
          new BatonException(
              ErrorCode.TOO_LARGE,
              "the request has %d bytes; this server's limit is %d"
                  .formatted(bodyBytes, maxFrameBytes)));
    } else if (input.readableBytes() < HEADER_BYTES + bodyBytes) {
      return false;
    } else {
      // The values of the request may outlive this call, and refer to these bytes.
      byte[] bytes = new byte[HEADER_BYTES + bodyBytes];
      input.readBytes(bytes);
      deliverFrame(streamId, bytes);
    }
    return true;
  }

  private void deliverFrame(int streamId, byte[] bytes) {
    Frame frame;
    try {
      if ((bytes[FLAGS_OFFSET] & ProtocolConstants.FrameFlag.COMPRESSED) != 0) {
        throw new IllegalArgumentException("it is compressed");
      }
      frame = CODEC.decode(Unpooled.wrappedBuffer(bytes));
    } catch (RuntimeException e) {
      listener.onInvalidFrame(
          streamId,
          CqlException.protocol(
              "malformed frame: %s",
              e instanceof IndexOutOfBoundsException
                  ? "a field exceeds its body"
                  : e.getMessage()));
      return;
    }
    listener.onRequest(frame);
  }

  private void refuseConnection(int streamId, RuntimeException failure) {
    listener.onInvalidFrame(streamId, failure);
    closeAfterOutput();
  }

  /** Queues a response, or with a negative {@code streamId} an event. */
  void sendFrame(
      int streamId, Message message, Map<String, ByteBuffer> payload, List<String> warnings) {
    if (closing || !socket.isOpen()) {
      return;
    }
    if (output == null) {
      // Many small writes and one copy cost less than small writes to direct memory.
      output = socket.alloc().heapBuffer(INITIAL_OUTPUT_BYTES);
      socket.eventLoop().execute(this::flushOutput);
    }
    int start = output.writerIndex();
    try {
      CODEC.encodeInto(
          Frame.forResponse(VERSION, streamId, null, payload, warnings, message), 0, output);
      if (message instanceof EncodedRows rows) {
        rows.appendRows(output);
      }
    } catch (IllegalArgumentException e) {
      Message error =
          ErrorResponses.createError(
              CqlException.invalid("the response cannot be encoded: %s", e.getMessage()));
      CODEC.encodeInto(
          Frame.forResponse(VERSION, streamId, null, Map.of(), List.of(), error),
          0,
          output.writerIndex(start));
    }
    output.setInt(start + LENGTH_OFFSET, output.writerIndex() - start - HEADER_BYTES);
    if (output.readableBytes() >= FLUSH_BYTES) {
      flushOutput();
    }
  }

  private void flushOutput() {
    ByteBuf buffer = output;
    if (buffer == null) {
      return;
    }
    output = null;
    int byteCount = buffer.capacity();
    unsentBytes += byteCount;
    socket
        .writeAndFlush(buffer)
        .addListener(_ -> {
          unsentBytes -= byteCount;
          updateAccount(true);
          if (closing && unsentBytes == 0) {
            socket.close();
          }
        });
    updateAccount(false);
  }

  /** Ignores all further input, and closes once the queued responses have been sent. */
  void closeAfterOutput() {
    closing = true;
    flushOutput();
    if (unsentBytes == 0) {
      socket.close();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (!(cause instanceof IOException)) {
      RefusalLog.logRefusal(
          "closing the CQL connection from address=%s: %s"
              .formatted(socket.remoteAddress(), cause));
    }
    context.close();
  }
}
