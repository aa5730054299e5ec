package io.batondb.server.http;

import io.batondb.protocol.BatonException;
import io.batondb.protocol.Diagnostics;
import io.batondb.transport.BufferBudget;
import io.batondb.transport.LimitedReadAllocator;
import io.batondb.transport.PausableSslHandler;
import io.batondb.transport.security.RefusalLog;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One HTTP/1.1 connection. It executes one request at a time, and starts the next once the response
 * is in the socket. So pipelined requests take effect and are answered in order, and a client that
 * does not read holds one response.
 */
final class HttpConnection extends ChannelInboundHandlerAdapter {
  private static final Logger LOGGER = LoggerFactory.getLogger(HttpConnection.class);

  /** Outside a body, so that pipelined requests wait in the kernel and in the client. */
  private static final int MAX_READ_AHEAD_BYTES = 1 << 10;

  /** A connection that holds at most this much, as an idle one does, is never evicted. */
  private static final int MAX_UNCOUNTED_BYTES = 2 << 10;

  private static final int MAX_WRITE_BYTES = 256 << 10;
  private static final long IDLE_TIMEOUT_SECONDS = 120;
  private static final long LINGER_SECONDS = 5;

  /**
   * What all connections share. The futures of {@code handler} complete on the connections' event
   * loop. {@code inputBudget} bounds the input that is not yet a request with a share of {@code
   * budget}.
   */
  record Services(
      Function<Request, CompletableFuture<Response>> handler,
      ErrorRenderer errors,
      OriginPolicy originPolicy,
      AccessPolicy accessPolicy,
      MemoryBudget budget,
      BufferBudget inputBudget) {}

  private enum State {
    /** Reads a request, or discards the body of one that was refused. */
    READING,
    EXECUTING,
    WRITING,
    /** Discards all input. */
    CLOSING
  }

  private final Services services;
  private final Channel channel;
  private final MemoryBudget.Reservation reservation;
  private final BufferBudget.Account inputAccount;
  private final RequestDecoder decoder = new RequestDecoder(this::isInputAccepted);
  private State state = State.READING;
  private @Nullable RequestBuffer buffer;
  private HttpVersion version = HttpVersion.HTTP_1_1;
  private boolean keepAlive;
  private boolean omitBody;

  /** The declared length of the current body, or 0, less what has arrived. */
  private long remainingBodyBytes;

  private HttpConnection(Services services, Channel channel) {
    this.services = services;
    this.channel = channel;
    reservation = services.budget().createReservation();
    inputAccount = services.inputBudget().createAccount(this::evictConnection);
  }

  static void addHandlers(ChannelPipeline pipeline, Services services) {
    var connection = new HttpConnection(services, pipeline.channel());
    pipeline
        .channel()
        .config()
        .setRecvByteBufAllocator(new LimitedReadAllocator(connection::getMaxReadBytes));
    pipeline.addLast(
        new IdleStateHandler(0, 0, IDLE_TIMEOUT_SECONDS, TimeUnit.SECONDS),
        connection.decoder,
        new HttpResponseEncoder(),
        connection);
  }

  private int getMaxReadBytes() {
    // A chunked body has no declared length, and has reserved a multiple of what has arrived.
    long bodyBytes = buffer == null ? remainingBodyBytes : Math.abs(remainingBodyBytes);
    return Math.clamp(bodyBytes, MAX_READ_AHEAD_BYTES, Integer.MAX_VALUE);
  }

  private boolean isInputAccepted() {
    return state == State.READING || state == State.CLOSING;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (state == State.READING) {
      handleMessage((HttpObject) message);
    }
    ReferenceCountUtil.release(message);
    updateAutoRead();
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    limitInput();
  }

  private void limitInput() {
    updateAutoRead();
    long heldBytes = channel.isOpen() ? decoder.estimateHeldBytes() : 0;
    inputAccount.setBytes(heldBytes > MAX_UNCOUNTED_BYTES ? heldBytes : 0, /* progressed= */ true);
  }

  private void updateAutoRead() {
    // After the end of the stream, Netty's epoll transport fails a read by closing the socket.
    PausableSslHandler tls = findTlsHandler();
    if (!decoder.hasInputEnded() && (tls == null || !tls.hasInputEnded())) {
      boolean hasUndecodedInput =
          decoder.hasUndecodedInput() || (tls != null && tls.hasUndecodedInput());
      channel.config().setAutoRead(isInputAccepted() || !hasUndecodedInput);
    }
  }

  private @Nullable PausableSslHandler findTlsHandler() {
    return channel.pipeline().get(PausableSslHandler.class);
  }

  /** Ends the current request's input. Later input waits until its response is written. */
  private void pauseInput(State next) {
    buffer = null;
    state = next;
    PausableSslHandler tls = findTlsHandler();
    if (tls != null) {
      tls.setPaused(true);
    }
  }

  private void evictConnection() {
    RefusalLog.logRefusal(
        "closing the HTTP connection from %s: incomplete and pipelined requests exceed capacityBytes=%d"
            .formatted(channel.remoteAddress(), services.inputBudget().getCapacityBytes()));
    channel.close();
  }

  private void handleMessage(HttpObject message) {
    try {
      if (message.decoderResult().isFailure()) {
        keepAlive = false;
        throw BatonException.invalid(
            "malformed HTTP request: %s",
            Diagnostics.describeValue(message.decoderResult().cause().getMessage()));
      }
      if (message instanceof HttpRequest head) {
        startRequest(head);
      }
      if (message instanceof HttpContent content) {
        remainingBodyBytes -= content.content().readableBytes();
      }
      if (message instanceof HttpContent content && buffer != null) {
        buffer.appendContent(content.content());
        if (content instanceof LastHttpContent last) {
          RequestBuffer.validateTrailers(last.trailingHeaders());
          executeRequest(buffer.toRequest());
        }
      }
    } catch (RuntimeException e) {
      writeResponse(services.errors().renderFailure(e));
    }
  }

  private void startRequest(HttpRequest head) {
    boolean expectsContinue = HttpUtil.is100ContinueExpected(head);
    version = head.protocolVersion();
    remainingBodyBytes = HttpUtil.getContentLength(head, 0L);
    omitBody = head.method().equals(HttpMethod.HEAD);
    // If such a request is refused, the client may or may not send the body, so the next request
    // cannot be found.
    keepAlive = HttpUtil.isKeepAlive(head) && !expectsContinue;
    services.originPolicy().validateHeaders(head.headers());
    buffer =
        new RequestBuffer(
            head, services.accessPolicy().validateRequest(channel, head), reservation);
    if (expectsContinue) {
      keepAlive = HttpUtil.isKeepAlive(head);
      channel.writeAndFlush(
          new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
    }
  }

  private void executeRequest(Request request) {
    pauseInput(State.EXECUTING);
    services
        .handler()
        .apply(request)
        .thenApply(response -> reserveResponse(request, response))
        .exceptionally(services.errors()::renderFailure)
        .thenAccept(this::writeResponse)
        .whenComplete((_, failure) -> {
          if (failure != null) {
            state = State.CLOSING;
            reservation.setBytes(0);
            channel.pipeline().fireExceptionCaught(failure);
          }
        });
  }

  /** Unlike a receipt, the result of a read can be dropped if slow readers fill the budget. */
  private Response reserveResponse(Request request, Response response) {
    if (request.method().equals(HttpMethod.GET)) {
      services.budget().admitResponse(response.countBodyBytes());
    }
    return response;
  }

  private void writeResponse(Response response) {
    pauseInput(State.WRITING);
    reservation.setBytes(response.countRetainedBytes());
    channel.write(encodeHead(response));
    writeParts(omitBody ? Collections.emptyIterator() : response.parts().iterator());
  }

  /** Writes a few parts at a time, because the socket copies what it is given to native memory. */
  private void writeParts(Iterator<byte[]> parts) {
    var group = new ArrayList<byte[]>(2);
    for (int byteCount = 0; parts.hasNext() && byteCount < MAX_WRITE_BYTES; ) {
      group.add(parts.next());
      byteCount += group.getLast().length;
    }
    ByteBuf content = Unpooled.wrappedBuffer(group.toArray(byte[][]::new));
    channel
        .writeAndFlush(
            parts.hasNext() ? new DefaultHttpContent(content) : new DefaultLastHttpContent(content))
        .addListener(future -> {
          if (future.isSuccess() && parts.hasNext()) {
            channel.eventLoop().execute(() -> writeParts(parts));
          } else {
            finishResponse(future.isSuccess());
          }
        });
  }

  private HttpResponse encodeHead(Response response) {
    var message =
        new DefaultHttpResponse(
            HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(response.status()));
    message
        .headers()
        .set(HttpHeaderNames.CONTENT_TYPE, response.contentType())
        .set(HttpHeaderNames.CONTENT_LENGTH, response.countBodyBytes())
        .set(HttpHeaderNames.CACHE_CONTROL, "no-store")
        .set("x-content-type-options", "nosniff");
    response.headers().forEach(message.headers()::set);
    if (!keepAlive || !version.isKeepAliveDefault()) {
      message.headers().set(HttpHeaderNames.CONNECTION, keepAlive ? "keep-alive" : "close");
    }
    return message;
  }

  private void finishResponse(boolean written) {
    reservation.setBytes(0);
    omitBody = false;
    state = written && keepAlive ? State.READING : State.CLOSING;
    if (state == State.CLOSING) {
      closeAfterLinger(written);
    }
    if (channel.isOpen()) {
      decoder.resumeDecoding(channel.pipeline().context(decoder));
      resumeTls();
      limitInput();
    }
  }

  private void resumeTls() {
    PausableSslHandler tls = findTlsHandler();
    if (tls != null) {
      tls.setPaused(!isInputAccepted());
      // The decoder's remaining requests come first, and its caller continues with the next record.
      if (!decoder.isDecoding()) {
        tls.resumeDecoding(channel.pipeline().context(tls));
      }
    }
  }

  /**
   * Closing a socket with unread input resets it, which may discard the response before the client
   * has read it.
   */
  private void closeAfterLinger(boolean written) {
    if (written && channel instanceof DuplexChannel socket) {
      socket.shutdownOutput();
      var timer =
          channel.eventLoop().schedule(() -> channel.close(), LINGER_SECONDS, TimeUnit.SECONDS);
      channel.closeFuture().addListener(_ -> timer.cancel(false));
    } else {
      channel.close();
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    // The decoder passes the end of the input on after the last response.
    if (event instanceof ChannelInputShutdownEvent
        || (event instanceof IdleStateEvent && state != State.EXECUTING)) {
      channel.close();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    inputAccount.setBytes(0, /* progressed= */ false);
    // An executing request keeps its memory until it ends.
    if (state == State.READING) {
      state = State.CLOSING;
      buffer = null;
      reservation.setBytes(0);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    // A failure of TLS arrives as the cause of a DecoderException.
    if (!(cause instanceof IOException || cause.getCause() instanceof IOException)) {
      LOGGER.warn("closing the HTTP connection from {}", channel.remoteAddress(), cause);
    }
    channel.close();
  }
}
