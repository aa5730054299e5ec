package io.batondb.server.http;

import io.batondb.protocol.BatonException;
import io.batondb.protocol.Diagnostics;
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
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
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
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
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

  /** Has room for a percent-encoded partition key, both bounds and a page token. */
  private static final int MAX_REQUEST_LINE_BYTES = 16 << 10;

  private static final int MAX_HEADER_BYTES = 16 << 10;
  private static final int MAX_CONTENT_PART_BYTES = 64 << 10;
  private static final int MAX_WRITE_BYTES = 256 << 10;
  private static final long IDLE_TIMEOUT_SECONDS = 120;
  private static final long LINGER_SECONDS = 5;

  /**
   * What all connections share. The futures of {@code handler} complete on the connections' event
   * loop.
   */
  record Services(
      Function<Request, CompletableFuture<Response>> handler,
      ErrorRenderer errors,
      OriginPolicy originPolicy,
      AccessPolicy accessPolicy,
      MemoryBudget budget) {}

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

  /** Holds at most one socket read, because reading stops while it is not empty. */
  private final Deque<HttpObject> backlog = new ArrayDeque<>();

  private State state = State.READING;
  private @Nullable RequestBuffer buffer;
  private HttpVersion version = HttpVersion.HTTP_1_1;
  private boolean keepAlive;
  private boolean omitBody;
  private boolean draining;
  private boolean inputEnded;

  private HttpConnection(Services services, Channel channel) {
    this.services = services;
    this.channel = channel;
    reservation = services.budget().createReservation();
  }

  static void addHandlers(ChannelPipeline pipeline, Services services) {
    pipeline.addLast(
        new IdleStateHandler(0, 0, IDLE_TIMEOUT_SECONDS, TimeUnit.SECONDS),
        new HttpRequestDecoder(
            new HttpDecoderConfig()
                .setMaxInitialLineLength(MAX_REQUEST_LINE_BYTES)
                .setMaxHeaderSize(MAX_HEADER_BYTES)
                .setMaxChunkSize(MAX_CONTENT_PART_BYTES)),
        new HttpResponseEncoder(),
        new HttpConnection(services, pipeline.channel()));
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    backlog.add((HttpObject) message);
    drainBacklog();
  }

  private void drainBacklog() {
    // A response may be written inside handleMessage, and recursion would grow with the backlog.
    if (draining) {
      return;
    }
    draining = true;
    while (!backlog.isEmpty() && (state == State.READING || state == State.CLOSING)) {
      HttpObject message = backlog.removeFirst();
      if (state == State.READING) {
        handleMessage(message);
      }
      ReferenceCountUtil.release(message);
    }
    draining = false;
    if (inputEnded && (state == State.READING || state == State.CLOSING)) {
      channel.close();
    } else if (channel.config().isAutoRead() != backlog.isEmpty()) {
      channel.config().setAutoRead(backlog.isEmpty());
    }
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
    omitBody = head.method().equals(HttpMethod.HEAD);
    // If such a request is refused, the client may or may not send the body, so the next request
    // cannot be found.
    keepAlive = HttpUtil.isKeepAlive(head) && !expectsContinue;
    services.originPolicy().validateHeaders(head.headers());
    services.accessPolicy().validateRequest(channel, head);
    buffer = new RequestBuffer(head, reservation);
    if (expectsContinue) {
      keepAlive = HttpUtil.isKeepAlive(head);
      channel.writeAndFlush(
          new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
    }
  }

  private void executeRequest(Request request) {
    buffer = null;
    state = State.EXECUTING;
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
    buffer = null;
    state = State.WRITING;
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
    drainBacklog();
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
    if (event instanceof ChannelInputShutdownEvent) {
      inputEnded = true;
      drainBacklog();
    } else if (event instanceof IdleStateEvent && state != State.EXECUTING) {
      channel.close();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    backlog.forEach(ReferenceCountUtil::release);
    backlog.clear();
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
