package io.batondb.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeadersFactory;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Decodes only while its connection takes input, so pipelined requests wait as bytes, and estimates
 * the memory that it holds.
 */
final class RequestDecoder extends HttpRequestDecoder {
  /** Has room for a percent-encoded partition key, both bounds and a page token. */
  private static final int MAX_REQUEST_LINE_BYTES = 16 << 10;

  private static final int MAX_HEADER_BYTES = 16 << 10;
  private static final int MAX_CONTENT_PART_BYTES = 64 << 10;

  /** The map entry, name and value of a header, which may have three bytes on the wire. */
  static final int FIELD_OVERHEAD_BYTES = 160;

  private final FieldCounter fields;
  private final BooleanSupplier isInputAccepted;

  /** What the current message has consumed besides its content. */
  private int lineBytes;

  /** At least the longest line so far. The superclass never shrinks its buffer for one. */
  private int maxLineBytes;

  private boolean decoding;
  private boolean inputEnded;

  /** Counts the headers and trailers of the current message, which Netty limits only in bytes. */
  private static final class FieldCounter {
    int count;

    HttpHeadersFactory countFields(DefaultHttpHeadersFactory factory) {
      return factory.withNameValidator(name -> {
        count++;
        factory.getNameValidator().validateName(name);
      });
    }
  }

  RequestDecoder(BooleanSupplier isInputAccepted) {
    this(new FieldCounter(), isInputAccepted);
  }

  private RequestDecoder(FieldCounter fields, BooleanSupplier isInputAccepted) {
    super(
        new HttpDecoderConfig()
            .setMaxInitialLineLength(MAX_REQUEST_LINE_BYTES)
            .setMaxHeaderSize(MAX_HEADER_BYTES)
            .setMaxChunkSize(MAX_CONTENT_PART_BYTES)
            .setHeadersFactory(fields.countFields(DefaultHttpHeadersFactory.headersFactory()))
            .setTrailersFactory(fields.countFields(DefaultHttpHeadersFactory.trailersFactory())));
    this.fields = fields;
    this.isInputAccepted = isInputAccepted;
  }

  /** Returns the memory of the undecoded input, the line buffer and the incomplete message. */
  long estimateHeldBytes() {
    return internalBuffer().capacity()
        + Math.min(2L * maxLineBytes, MAX_HEADER_BYTES)
        + lineBytes
        + (long) fields.count * FIELD_OVERHEAD_BYTES;
  }

  boolean isDecoding() {
    return decoding;
  }

  boolean hasUndecodedInput() {
    return actualReadableBytes() > 0;
  }

  /** Returns whether the peer has shut down its output, even if that event is still deferred. */
  boolean hasInputEnded() {
    return inputEnded;
  }

  /** Decodes the input that has waited. Within a read, the read's own loop does that. */
  void resumeDecoding(ChannelHandlerContext context) {
    if (decoding) {
      return;
    }
    try {
      if (hasUndecodedInput()) {
        channelRead(context, Unpooled.EMPTY_BUFFER);
      }
      if (inputEnded && isInputAccepted.getAsBoolean()) {
        // Nothing is decoded after this event.
        decoding = true;
        super.userEventTriggered(context, ChannelInputShutdownEvent.INSTANCE);
      }
    } catch (Exception e) {
      context.fireExceptionCaught(e);
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) throws Exception {
    decoding = true;
    try {
      super.channelRead(context, message);
      discardSomeReadBytes();
    } finally {
      decoding = false;
    }
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> messages)
      throws Exception {
    if (!isInputAccepted.getAsBoolean()) {
      return;
    }
    int start = input.readerIndex();
    super.decode(context, input, messages);
    int consumedBytes = input.readerIndex() - start;
    Object last = messages.isEmpty() ? null : messages.getLast();
    if (last instanceof HttpContent content) {
      consumedBytes -= content.content().readableBytes();
    }
    maxLineBytes = Math.max(maxLineBytes, consumedBytes);
    lineBytes = Math.min(lineBytes + consumedBytes, MAX_REQUEST_LINE_BYTES + MAX_HEADER_BYTES);
    if (last instanceof LastHttpContent) {
      lineBytes = 0;
      fields.count = 0;
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    // The superclass would also request another read, which defeats backpressure.
    context.fireChannelReadComplete();
  }

  /** Defers the end of the input, at which the superclass discards what it has not decoded. */
  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) throws Exception {
    if (event instanceof ChannelInputShutdownEvent) {
      inputEnded = true;
      resumeDecoding(context);
    } else {
      super.userEventTriggered(context, event);
    }
  }
}
