package io.batondb.cli.proxy;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An accepted connection and its counterpart to the target. The close of either ends both; there is
 * no half-close. Confined to the thread of its {@link ProxyWorker}.
 */
final class ProxyConnection {
  private static final Logger LOGGER = LoggerFactory.getLogger(ProxyConnection.class);

  /** A target sees a connection after SYN, SYN-ACK and ACK have crossed the link. */
  private static final int HANDSHAKE_PACKET_COUNT = 3;

  private enum State {
    HANDSHAKING,
    /** The handshake was lost in a cut, and starts again when the link heals. */
    STALLED,
    /** The connection to the target is being opened, is open or has been closed. */
    FORWARDED,
    /** The client gave up during a cut, so the target never sees the connection. */
    ABANDONED
  }

  private final ProxyWorker worker;
  private final Channel client;
  private final Bootstrap targetBootstrap;
  private final Pipe toTarget;
  private final Pipe toClient;
  private State state = State.HANDSHAKING;
  private int closedChannelCount;

  ProxyConnection(
      ProxyWorker worker, Channel client, Bootstrap targetBootstrap, Pipe toTarget, Pipe toClient) {
    this.worker = worker;
    this.client = client;
    this.targetBootstrap = targetBootstrap;
    this.toTarget = toTarget;
    this.toClient = toClient;
  }

  void start() {
    worker.addConnection(this);
    client.pipeline().addLast(new EndpointHandler(toTarget, toClient));
    toTarget.setSource(client);
    toClient.setDestination(client);
    continueHandshake(HANDSHAKE_PACKET_COUNT);
  }

  void onSettingsChange() {
    if (state == State.STALLED) {
      state = State.HANDSHAKING;
      continueHandshake(HANDSHAKE_PACKET_COUNT);
    }
    toTarget.onSettingsChange();
    toClient.onSettingsChange();
  }

  private void continueHandshake(int remainingPacketCount) {
    if (worker.getSettings().cut()) {
      state = State.STALLED;
      abandonIfClientClosed();
    } else if (remainingPacketCount > 0) {
      worker.getDelayQueue().addTask(() -> continueHandshake(remainingPacketCount - 1));
    } else {
      connectToTarget();
    }
  }

  private void abandonIfClientClosed() {
    if (state == State.STALLED && closedChannelCount > 0) {
      state = State.ABANDONED;
      releaseResources();
    }
  }

  private void connectToTarget() {
    state = State.FORWARDED;
    ChannelFuture connecting =
        targetBootstrap
            .clone(worker.getEventLoop())
            .handler(new EndpointHandler(toClient, toTarget))
            .connect();
    connecting.addListener(_ -> {
      if (connecting.isSuccess()) {
        toClient.setSource(connecting.channel());
        toTarget.setDestination(connecting.channel());
      } else {
        LOGGER.debug("cannot connect to the target of {}", client, connecting.cause());
        onChannelClose(toClient);
      }
    });
  }

  private void onChannelClose(Pipe outgoing) {
    outgoing.addClose();
    if (++closedChannelCount == 2) {
      releaseResources();
    }
    abandonIfClientClosed();
  }

  private void releaseResources() {
    toTarget.discardSegments();
    toClient.discardSegments();
    worker.removeConnection(this);
  }

  /** Passes the events of one of the two channels to the pipes. */
  private final class EndpointHandler extends ChannelInboundHandlerAdapter {
    private final Pipe outgoing;
    private final Pipe incoming;

    EndpointHandler(Pipe outgoing, Pipe incoming) {
      this.outgoing = outgoing;
      this.incoming = incoming;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object data) {
      outgoing.addData((ByteBuf) data);
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
      if (context.channel().isWritable()) {
        // This event fires inside flush(), where a nested flush would be ignored.
        context.executor().execute(incoming::deliverSegments);
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      onChannelClose(outgoing);
      context.executor().execute(incoming::deliverSegments);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      if (!(cause instanceof IOException)) {
        LOGGER.warn("closing {}", context.channel(), cause);
      }
      context.close();
    }
  }
}
