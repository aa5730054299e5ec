package io.batondb.transport;

import io.batondb.protocol.Caller;
import io.batondb.protocol.Message;
import io.batondb.protocol.Release;
import io.batondb.protocol.runtime.Connection;
import io.batondb.protocol.runtime.ConnectionListener;
import io.batondb.protocol.runtime.Lane;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The owner's side of a connection. {@link FrameChannel} is the socket's side. */
final class NettyConnection implements Connection {
  private static final Logger LOGGER = LoggerFactory.getLogger(NettyConnection.class);

  private static final long HIGH_WATERMARK_BYTES = 8 << 20;
  static final long MAX_QUEUED_BYTES = 128 << 20;

  private final String description;
  private final Lane lane;
  private volatile Caller caller;
  private final IoWorker worker;
  private final FrameCodec frames;
  private final ConnectionListener listener;
  private final FrameChannel channel;

  /**
   * Whether the socket's loop encodes. Messages on the other lanes are large and are sent for as
   * long as {@link #isWritable} holds, so their exact size is needed at once; encoding them is one
   * copy.
   */
  private final boolean encodingDeferred;

  private List<Message> pendingMessages = List.of();
  private @Nullable ByteBuf pendingFrames;
  private long pendingBytes;
  private boolean flushRequested;
  private boolean closed;

  /** {@code caller} is null for a dialed connection. */
  NettyConnection(
      String address,
      Lane lane,
      @Nullable Caller caller,
      IoWorker worker,
      FrameCodec frames,
      ConnectionListener listener) {
    boolean accepted = caller != null;
    this.caller = Objects.requireNonNullElse(caller, Caller.ANONYMOUS);
    description = "%s connection %s address=%s".formatted(lane, accepted ? "from" : "to", address);
    this.lane = lane;
    this.worker = worker;
    this.frames = frames;
    this.listener = listener;
    encodingDeferred =
        lane == Lane.COPY || (lane.isClient() && (accepted || !worker.isOwnerLoop()));
    channel = new FrameChannel(this, lane, accepted, worker, frames);
  }

  Lane getLane() {
    return lane;
  }

  /** Sets who has answered a dialed connection, before its first message is delivered. */
  void setCaller(Caller server) {
    caller = server;
  }

  FrameChannel getChannel() {
    return channel;
  }

  @Override
  public void send(Message message) {
    if (closed) {
      return;
    }
    if (getQueuedBytes() > MAX_QUEUED_BYTES) {
      LOGGER.warn(
          "closing the {}: queuedBytes={} exceeds limit={}",
          this,
          getQueuedBytes(),
          MAX_QUEUED_BYTES);
      close();
      return;
    }
    requestFlush();
    if (encodingDeferred) {
      if (pendingMessages.isEmpty()) {
        pendingMessages = new ArrayList<>(8);
      }
      pendingMessages.add(message);
      pendingBytes += ResponseQueue.estimateBytes(message);
    } else {
      if (pendingFrames == null) {
        pendingFrames = ByteBufAllocator.DEFAULT.ioBuffer();
      }
      frames.encode(message, pendingFrames);
      pendingBytes = pendingFrames.readableBytes();
    }
  }

  @Override
  public boolean isWritable() {
    return !closed && getQueuedBytes() <= HIGH_WATERMARK_BYTES;
  }

  @Override
  public Caller getCaller() {
    return caller;
  }

  @Override
  public Release getPeerRelease() {
    return channel.getPeerRelease();
  }

  @Override
  public void close() {
    if (!closed) {
      closed = true;
      requestFlush();
      worker.getOwner().execute(() -> listener.onClose(this));
    }
  }

  @Override
  public long getQueuedBytes() {
    return pendingBytes + channel.getQueuedBytes();
  }

  @Override
  public long getProgressCount() {
    return channel.getReadCount();
  }

  private void requestFlush() {
    if (!flushRequested) {
      flushRequested = true;
      worker.requestFlush(this);
    }
  }

  /** Returns the task that writes this iteration's output on the socket's loop. */
  Runnable takeOutput() {
    var output =
        new FrameChannel.Output(channel, pendingFrames, pendingMessages, pendingBytes, closed);
    channel.addQueuedBytes(pendingBytes);
    pendingFrames = null;
    pendingMessages = List.of();
    pendingBytes = 0;
    flushRequested = false;
    return output;
  }

  /** Passes {@code message} to the listener, or closes the connection if it is null. */
  void deliverEvent(@Nullable Message message) {
    if (message == null) {
      close();
    } else if (!closed) {
      worker.getOwner().getLoop().countMessage();
      try {
        listener.onMessage(this, message);
      } catch (Throwable e) {
        worker.getOwner().reportFatal(e);
      }
    }
  }

  @Override
  public String toString() {
    return description;
  }
}
