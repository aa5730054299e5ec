package io.batondb.transport;

import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Message;
import io.batondb.protocol.Release;
import io.batondb.protocol.message.Failure;
import io.batondb.protocol.runtime.Lane;
import io.batondb.protocol.wire.MalformedRequestException;
import io.batondb.transport.security.RefusalLog;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.DecoderException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The socket's side of a connection: it decodes frames for the owner and writes the owner's output.
 * Confined to its worker's loop, except for the counts of queued bytes and of reads, and the peer's
 * release.
 */
final class FrameChannel extends ByteToMessageDecoder {
  private static final Logger LOGGER = LoggerFactory.getLogger(FrameChannel.class);

  /** How long a closed connection may take to send its queue and see the peer's end of stream. */
  private static final long LINGER_SECONDS = 5;

  /** A client with more unsent responses gets no more requests served. */
  private static final long MAX_UNREAD_RESPONSE_BYTES = 2 << 20;

  /**
   * What the owner sent in one iteration: either encoded {@code frames} or {@code messages}.
   *
   * @param bytes what the owner has added to the count of queued bytes
   * @param last whether the owner has closed the connection
   */
  record Output(
      FrameChannel channel,
      @Nullable ByteBuf frames,
      List<Message> messages,
      long bytes,
      boolean last)
      implements Runnable {
    @Override
    public void run() {
      channel.writeOutput(this);
    }
  }

  private final NettyConnection connection;
  private final Lane lane;
  private final boolean accepted;
  private final IoWorker worker;
  private final FrameCodec frames;
  private final FrameGate gate;
  private final Keepalive keepalive;
  private final ResponseQueue responses = new ResponseQueue();
  private final BufferBudget.Account responseAccount;
  private final AtomicLong queuedBytes = new AtomicLong();
  private final AtomicLong readCount = new AtomicLong();
  private @Nullable SocketChannel socket;
  private volatile Release peerRelease = Release.CURRENT;
  private int writesInFlight;
  private boolean writingResponses;
  private boolean paused;
  private boolean closing;

  FrameChannel(
      NettyConnection connection, Lane lane, boolean accepted, IoWorker worker, FrameCodec frames) {
    this.connection = connection;
    this.lane = lane;
    this.accepted = accepted;
    this.worker = worker;
    this.frames = frames;
    keepalive = new Keepalive(accepted);
    gate =
        new FrameGate(
            frameBytes -> worker.getInbox().findFrameBudget(lane, frameBytes),
            readCount::get,
            worker.getLoop(),
            this::updateAutoRead,
            this::handleError);
    responseAccount =
        worker
            .getInbox()
            .getResponseBudget()
            .createAccount(() -> worker.getLoop().runInLoop(this::evictConnection));
  }

  /** Returns whether messages on {@code lane} bypass the I/O loops and the inbox. */
  static boolean isOwnerLane(Lane lane) {
    return lane == Lane.RAFT || lane == Lane.CONTROL;
  }

  long getQueuedBytes() {
    return queuedBytes.get();
  }

  long getReadCount() {
    return readCount.get();
  }

  long addQueuedBytes(long bytes) {
    return queuedBytes.addAndGet(bytes);
  }

  /** Queues the preface on {@code newSocket}, which is registered but may not be connected yet. */
  void startWriting(SocketChannel newSocket) {
    socket = newSocket;
    if (Keepalive.isNeeded(lane, accepted)) {
      worker.startKeepalives(this);
    }
    newSocket
        .closeFuture()
        .addListener(future -> {
          closing = true;
          gate.releaseFrame();
          responses.clear();
          responseAccount.setBytes(0, /* progressed= */ false);
          worker.stopKeepalives(this);
          // TLS closes the socket first, and then reports the reason.
          worker.getLoop().executeUnlessShutDown(this::reportClose);
        });
    newSocket.write(Preface.encode(lane));
    if (lane == Lane.STREAM) {
      Compression.addEncoder(newSocket.pipeline());
    }
  }

  Release getPeerRelease() {
    return peerRelease;
  }

  /** Decodes what follows the peer's {@code preface}. */
  void startReading(SocketChannel newSocket, Preface preface) {
    peerRelease = preface.release();
    if (preface.lane() == Lane.STREAM) {
      Compression.addDecoder(newSocket.pipeline());
    }
    if (accepted) {
      LimitedReadAllocator.setLimit(newSocket, this::getMaxReadBytes);
    }
    newSocket.pipeline().addLast(this);
    updateAutoRead();
  }

  private void writeOutput(Output output) {
    ByteBuf buffer = output.frames();
    if (isFromClient()) {
      if (!closing) {
        responses.addMessages(output.messages());
        writeResponses(/* progressed= */ false);
      }
    } else if (!output.messages().isEmpty()) {
      buffer = ByteBufAllocator.DEFAULT.ioBuffer(lane == Lane.COPY ? (int) output.bytes() : 256);
      long available = NettyConnection.MAX_QUEUED_BYTES - getQueuedBytes() + output.bytes();
      for (Message message : output.messages()) {
        if (buffer.readableBytes() > available) {
          LOGGER.warn(
              "closing the {}: its send queue exceeds limit={}",
              connection,
              NettyConnection.MAX_QUEUED_BYTES);
          closeAfterWrites();
          break;
        }
        frames.encode(message, buffer);
      }
      addQueuedBytes(buffer.readableBytes() - output.bytes());
    }
    if (buffer != null) {
      writeBuffer(buffer);
    }
    if (output.last()) {
      closeAfterWrites();
    }
  }

  /** Writes responses for as long as the kernel takes them, and counts the rest in their budget. */
  private void writeResponses(boolean progressed) {
    // A write may complete within its flush.
    if (writingResponses || socket == null) {
      return;
    }
    writingResponses = true;
    while (writesInFlight == 0 && !responses.isEmpty()) {
      ByteBuf buffer = ByteBufAllocator.DEFAULT.ioBuffer();
      long estimatedBytes = responses.encodePart(frames, buffer);
      addQueuedBytes(buffer.readableBytes() - estimatedBytes);
      startWrite(socket, buffer);
    }
    writingResponses = false;
    responseAccount.setBytes(
        writesInFlight > 0 && socket.isOpen() ? getQueuedBytes() : 0, progressed);
    updateAutoRead();
  }

  private void continueResponses() {
    worker.getOwner().runTask(() -> writeResponses(/* progressed= */ true));
  }

  private void evictConnection() {
    RefusalLog.logRefusal(
        "closing the %s: the responses that clients have not read exceed capacityBytes=%d"
            .formatted(connection, worker.getInbox().getResponseBudget().getCapacityBytes()));
    closeSocket();
  }

  /** Output that is still in flight shows the same progress once it arrives. */
  void sendKeepaliveIfDue() {
    if (keepalive.advanceTick(paused || gate.isWaiting()) && writesInFlight == 0) {
      ByteBuf frame = FrameCodec.encodeKeepalive(ByteBufAllocator.DEFAULT.ioBuffer());
      addQueuedBytes(frame.readableBytes());
      writeBuffer(frame);
    }
  }

  private void writeBuffer(ByteBuf buffer) {
    SocketChannel target = socket;
    if (target == null || closing) {
      buffer.release();
      return;
    }
    startWrite(target, buffer);
  }

  private void startWrite(SocketChannel target, ByteBuf buffer) {
    writesInFlight++;
    keepalive.recordWrite();
    var listener = new WriteListener(buffer.readableBytes());
    target.write(buffer).addListener(listener);
    if (target.isActive()) {
      target.flush();
    }
  }

  private final class WriteListener implements ChannelFutureListener {
    private final int byteCount;

    WriteListener(int byteCount) {
      this.byteCount = byteCount;
    }

    @Override
    public void operationComplete(ChannelFuture future) {
      addQueuedBytes(-byteCount);
      writesInFlight--;
      if (!future.isSuccess()) {
        closeSocket();
      } else if (closing && writesInFlight == 0 && responses.isEmpty()) {
        Objects.requireNonNull(socket).shutdownOutput();
      } else if (isFromClient() && !writingResponses) {
        continueResponses();
      }
    }
  }

  /**
   * Sends the queue and then the end of the stream. Input is read and discarded meanwhile, because
   * closing a socket with unread input resets it, which can drop the last messages.
   */
  private void closeAfterWrites() {
    if (closing) {
      return;
    }
    closing = true;
    gate.releaseFrame();
    reportClose();
    if (socket == null
        || (writesInFlight == 0 && !socket.isActive())
        || worker.getLoop().isShuttingDown()) {
      closeSocket();
      return;
    }
    var timer = worker.getLoop().schedule(this::closeSocket, LINGER_SECONDS, TimeUnit.SECONDS);
    socket.closeFuture().addListener(future -> timer.cancel(false));
    updateAutoRead();
    if (writesInFlight == 0) {
      socket.shutdownOutput();
    }
  }

  void closeSocket() {
    if (socket == null) {
      reportClose();
    } else if (socket.isOpen()) {
      // Starting at the head of the pipeline skips the LZ4 trailer, which would wait for the peer.
      var first = socket.pipeline().firstContext();
      (first == null ? socket : first).close();
    }
  }

  /** Tells the listener of a dialed connection why it is about to close. */
  void reportTlsFailure(BatonException failure) {
    RefusalLog.logRefusal("closing the %s: %s".formatted(connection, failure.getMessage()));
    deliverMessage(new Failure(failure.getCode(), failure.getMessage()), 0);
  }

  /**
   * Responses that the owner reads itself do not wait in the inbox: a client that falls behind must
   * not keep sending instead. Nor do a gateway's requests, which it paces and bounds by itself.
   */
  private boolean bypassesInbox() {
    return isOwnerLane(lane)
        || ((accepted ? lane == Lane.GATEWAY : lane.isClient()) && worker.isOwnerLoop());
  }

  private void reportClose() {
    if (bypassesInbox() || lane == Lane.COPY) {
      worker.getOwner().execute(connection::close);
    } else {
      worker.addEvent(new Inbox.Event(connection, null), 0);
    }
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused) {
    while (!closing) {
      if (isFromClient() && (paused || pauseBeforeFrame(input))) {
        return;
      }
      int start = input.readerIndex();
      Message message;
      try {
        message = frames.decode(input, lane, isFromClient());
      } catch (MalformedRequestException e) {
        if (!isFromClient()) {
          throw e;
        }
        releaseFrame();
        writeRefusal(e.toResponse());
        continue;
      }
      if (message == null) {
        reserveFrame(FrameCodec.peekLength(input));
        return;
      }
      deliverMessage(message, input.readerIndex() - start);
      if (!paused) {
        releaseFrame();
      }
    }
    input.skipBytes(input.readableBytes());
  }

  /** Returns whether a whole frame must wait, undecoded, because the inbox is full. */
  private boolean pauseBeforeFrame(ByteBuf input) {
    if (worker.isInboxFull() && FrameCodec.countMissingBytes(input) == 0) {
      gate.stopTimeout();
      pauseReading();
    }
    return paused;
  }

  private void pauseReading() {
    paused = true;
    updateAutoRead();
    worker.resumeWhenInboxDrains(this);
  }

  /** During a backlog, a client's socket reads little more than the frame that it has reserved. */
  private int getMaxReadBytes() {
    if (!isFromClient() || closing || !worker.isInputBacklogged()) {
      return Integer.MAX_VALUE;
    }
    long missingBytes = gate.isWaiting() ? 0 : FrameCodec.countMissingBytes(internalBuffer());
    return (int)
        Math.min(Math.max(missingBytes, FrameBudget.MAX_UNRESERVED_BYTES), Integer.MAX_VALUE);
  }

  private void writeRefusal(Message refusal) {
    long byteCount = ResponseQueue.estimateBytes(refusal);
    addQueuedBytes(byteCount);
    writeOutput(new Output(this, null, List.of(refusal), byteCount, false));
  }

  private boolean isFromClient() {
    return accepted && lane.isClient();
  }

  private void reserveFrame(long frameBytes) {
    if ((isFromClient() || lane == Lane.STREAM) && !paused) {
      gate.reserveFrame(frameBytes);
      if (gate.isWaiting()) {
        updateAutoRead();
      }
    }
  }

  /** A decoded frame keeps its reservation until the inbox has capacity for it. */
  private void releaseFrame() {
    boolean wasWaiting = gate.isWaiting();
    gate.releaseFrame();
    if (wasWaiting) {
      updateAutoRead();
    }
  }

  private void deliverMessage(Message message, int frameBytes) {
    if (message instanceof FrameCodec.DeferredMessage deferred) {
      worker.decodeInBackground(deferred, connection);
      return;
    }
    if (bypassesInbox()) {
      connection.deliverEvent(message);
      return;
    }
    if (lane == Lane.COPY) {
      // In the inbox, pages would take the capacity of requests, and cut their rounds short.
      worker.getOwner().execute(() -> connection.deliverEvent(message));
      return;
    }
    worker.addEvent(
        new Inbox.Event(connection, message),
        isFromClient() ? FrameCodec.estimateDecodedBytes(message, frameBytes) : frameBytes);
    if (!isFromClient() && !paused && worker.isInboxFull()) {
      pauseReading();
    }
  }

  void resumeReading() {
    paused = false;
    if (!isFromClient()) {
      gate.releaseFrame();
    } else if (!closing) {
      decodeInput(Unpooled.EMPTY_BUFFER);
      shrinkInput();
    }
    updateAutoRead();
  }

  /** Decodes the undecoded input, followed by {@code added}. */
  private void decodeInput(ByteBuf added) {
    try {
      channelRead(Objects.requireNonNull(socket).pipeline().context(this), added);
    } catch (Exception e) {
      handleError(e);
    }
  }

  /** Keeps a few undecoded bytes from retaining the buffer of a large read or frame. */
  private void shrinkInput() {
    ByteBuf input = internalBuffer();
    int byteCount = input.readableBytes();
    if (!closing && input.capacity() > 3L * byteCount + FrameBudget.MAX_UNRESERVED_BYTES) {
      decodeInput(ByteBufAllocator.DEFAULT.ioBuffer(byteCount).writeBytes(input));
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    // TLS and LZ4 pass this event on even if they have only a part of a record or block.
    readCount.lazySet(readCount.get() + 1);
    keepalive.recordRead();
    // The superclass would also request another read, which defeats backpressure.
    discardSomeReadBytes();
    if (isFromClient()) {
      shrinkInput();
    }
  }

  private void updateAutoRead() {
    // After the end of the stream, Netty's epoll transport fails a read by closing the socket.
    if (socket != null && !socket.isInputShutdown()) {
      // A client that does not read its responses gets no more requests served. Only one side of
      // a connection may apply this rule, or both could wait for each other.
      boolean clientBehind = isFromClient() && getQueuedBytes() > MAX_UNREAD_RESPONSE_BYTES;
      boolean reading = closing || !(paused || clientBehind || gate.isWaiting());
      if (lane == Lane.STREAM && reading && !socket.config().isAutoRead()) {
        var pipeline = socket.pipeline();
        worker.getLoop().executeUnlessShutDown(() -> Compression.resumeDecoder(pipeline));
      }
      socket.config().setAutoRead(reading);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
    handleError(error);
  }

  /** Closes the connection. If its input was malformed, the side that dialed is told why. */
  void handleError(Throwable error) {
    Throwable cause =
        error instanceof DecoderException && error.getCause() != null ? error.getCause() : error;
    if (cause instanceof Error) {
      worker.getOwner().reportFatal(cause);
    }
    if (!(error instanceof DecoderException || error instanceof BatonException)) {
      LOGGER.debug("the {} failed: {}", connection, error.toString());
      closeSocket();
    } else if (!closing) {
      ErrorCode code =
          cause instanceof BatonException known ? known.getCode() : ErrorCode.INVALID_REQUEST;
      var failure =
          new Failure(code, Objects.requireNonNullElse(cause.getMessage(), cause.toString()));
      RefusalLog.logRefusal("closing the %s: %s".formatted(connection, failure.message()));
      if (accepted) {
        writeRefusal(failure);
      } else {
        deliverMessage(failure, 0);
      }
      closeAfterWrites();
    }
  }
}
