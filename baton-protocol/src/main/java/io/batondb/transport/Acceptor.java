package io.batondb.transport;

import io.batondb.protocol.BatonException;
import io.batondb.protocol.Caller;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Permission;
import io.batondb.protocol.runtime.ConnectionListener;
import io.batondb.protocol.runtime.Lane;
import io.batondb.transport.security.RefusalLog;
import io.netty.channel.ChannelHandler;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.socket.SocketChannel;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Takes an accepted socket of the binary protocol through TLS, its preface and the check of its
 * caller. That runs on loops of its own, so that neither handshakes nor requests wait for the
 * other.
 */
final class Acceptor {
  private static final int CORES_PER_LOOP = 2;

  private static final long MAX_UNFINISHED_HANDSHAKE_COUNT =
      NettyRuntime.MAX_CLIENT_CONNECTION_COUNT / 2;

  /** Where the connections of a lane are served. */
  record Target(IoWorker worker, ConnectionListener listener) {}

  private final TransportSecurity security;
  private final FrameCodec frames;
  private final EventLoopGroup group;
  private final Map<Loop, HandshakeQueue> queuesByLoop = new HashMap<>();
  private final AtomicInteger clientConnectionCount = new AtomicInteger();

  Acceptor(String threadName, TransportSecurity security, FrameCodec frames) {
    this.security = security;
    this.frames = frames;
    int loopCount =
        security.getTlsDirectory() == null
            ? 1
            : Math.max(1, Runtime.getRuntime().availableProcessors() / CORES_PER_LOOP);
    group = Loop.createGroup(threadName, loopCount, () -> 0);
    group.forEach(loop ->
        queuesByLoop.put(
            (Loop) loop,
            new HandshakeQueue((Loop) loop, MAX_UNFINISHED_HANDSHAKE_COUNT / loopCount)));
  }

  EventLoopGroup getGroup() {
    return group;
  }

  List<Loop> getLoops() {
    return List.copyOf(queuesByLoop.keySet());
  }

  int getClientConnectionCount() {
    return clientConnectionCount.get();
  }

  /** Returns the handler for the sockets of a listener on {@link #getGroup}. */
  ChannelHandler createInitializer(Function<Lane, Target> selectTarget) {
    return Sockets.createInitializer(socket -> {
      HandshakeQueue queue = Objects.requireNonNull(queuesByLoop.get((Loop) socket.eventLoop()));
      socket
          .config()
          .setRecvByteBufAllocator(
              new LimitedReadAllocator(() -> FrameBudget.MAX_UNRESERVED_BYTES));
      if (security.getTlsDirectory() != null) {
        socket.pipeline().addLast(queue.createHandler());
      }
      security.secureOnAcceptorLoop(socket);
      socket.pipeline().addLast(new PrefaceHandler(new AcceptedHost(socket, queue, selectTarget)));
    });
  }

  private void admitClient(SocketChannel socket) {
    String refusal = DescriptorBudget.PROCESS.findClientRefusal();
    if (refusal != null) {
      throw new BatonException(ErrorCode.OVERLOADED, refusal);
    }
    int count = clientConnectionCount.incrementAndGet();
    socket.closeFuture().addListener(future -> clientConnectionCount.decrementAndGet());
    if (count > NettyRuntime.MAX_CLIENT_CONNECTION_COUNT) {
      throw new BatonException(
          ErrorCode.OVERLOADED,
          "the server has reached its limit of %d client connections; share one client in each process, or give the server a larger heap"
              .formatted(NettyRuntime.MAX_CLIENT_CONNECTION_COUNT));
    }
  }

  private final class AcceptedHost implements PrefaceHandler.Host {
    private final SocketChannel socket;
    private final HandshakeQueue queue;
    private final Function<Lane, Target> selectTarget;
    private final String address;
    private Caller caller = Caller.ANONYMOUS;
    private @Nullable Target target;

    AcceptedHost(SocketChannel socket, HandshakeQueue queue, Function<Lane, Target> selectTarget) {
      this.socket = socket;
      this.queue = queue;
      this.selectTarget = selectTarget;
      address = String.valueOf(socket.remoteAddress());
    }

    @Override
    public void admitLane(Lane lane) {
      caller = security.authenticate(socket);
      // The other lanes have larger frames, a decompressor, and direct access to the owner thread.
      Permission required = lane.isClient() ? Permission.MONITOR : Permission.SERVER;
      if (!caller.hasPermission(required)) {
        throw caller.createRefusal(required, "lane=" + lane);
      }
      if (lane.isClient()) {
        admitClient(socket);
      }
    }

    @Override
    public Loop selectLoop(Lane lane) {
      queue.finishHandshake(socket);
      target = selectTarget.apply(lane);
      return target.worker().getLoop();
    }

    @Override
    public FrameChannel openChannel(Lane lane) {
      Target selected = Objects.requireNonNull(target);
      FrameChannel channel =
          new NettyConnection(address, lane, caller, selected.worker(), frames, selected.listener())
              .getChannel();
      channel.startWriting(socket);
      return channel;
    }

    @Override
    public void onTlsFailure(BatonException failure) {
      RefusalLog.logRefusal(
          "closing the connection from address=%s: %s".formatted(address, failure.getMessage()));
    }
  }
}
