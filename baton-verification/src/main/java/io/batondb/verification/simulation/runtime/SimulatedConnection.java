package io.batondb.verification.simulation.runtime;

import io.batondb.protocol.Caller;
import io.batondb.protocol.Message;
import io.batondb.protocol.runtime.Connection;
import io.batondb.protocol.runtime.ConnectionListener;
import io.batondb.protocol.runtime.Lane;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Function;
import java.util.function.LongBinaryOperator;
import org.jspecify.annotations.Nullable;

/** One end of a TCP connection, with the frames that it has sent and that have not arrived yet. */
public final class SimulatedConnection implements Connection {
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(3);
  private static final long MAX_QUEUED_BYTES = 64 << 20;
  private static final byte[] NO_DATA = {};

  private enum FrameType {
    OPEN,
    DATA,
    CLOSE
  }

  private record Frame(FrameType type, byte[] data, long arrivalNanos) {}

  /** The process and listener that own an open end. */
  private record Owner(SimulatedProcess process, ConnectionListener listener) {}

  private final Network network;
  private final EventQueue events;
  private final Machine machine;
  private final Lane lane;
  private final Deque<Frame> frames = new ArrayDeque<>();
  private final SimulatedConnection peer;
  private @Nullable Owner owner;
  private boolean established;
  private boolean closed;
  private boolean deliveryPending;
  private boolean stalled;
  private long progressCount;
  private long seenResumeCount;
  private long queuedBytes;
  private long busyUntilNanos;

  private SimulatedConnection(
      Network network,
      Lane lane,
      Machine machine,
      Function<SimulatedConnection, SimulatedConnection> getPeer) {
    this.network = network;
    this.lane = lane;
    this.machine = machine;
    events = network.getEvents();
    peer = getPeer.apply(this);
  }

  static Connection open(
      Network network,
      SimulatedProcess process,
      Machine destination,
      Lane lane,
      ConnectionListener listener) {
    var connection =
        new SimulatedConnection(
            network,
            lane,
            process.getMachine(),
            local -> new SimulatedConnection(network, lane, destination, _ -> local));
    connection.attach(process, listener);
    connection.sendFrame(FrameType.OPEN, NO_DATA);
    process.schedule(
        CONNECT_TIMEOUT,
        () -> {
          if (!connection.established
              && network.isBlocked(process.getMachine(), destination, lane)) {
            connection.frames.clear();
            connection.close();
          }
        });
    return connection;
  }

  private void attach(SimulatedProcess process, ConnectionListener listener) {
    owner = new Owner(process, listener);
    process.addConnection(this);
  }

  @Override
  public void send(Message message) {
    if (closed || network.isDropped(peer.machine, message)) {
      return;
    }
    sendFrame(FrameType.DATA, network.encodeMessage(machine, peer.machine, lane, message));
    if (queuedBytes > MAX_QUEUED_BYTES) {
      reset();
    }
  }

  @Override
  public long getQueuedBytes() {
    return queuedBytes;
  }

  @Override
  public long getProgressCount() {
    progressCount += isReceivingBytes() ? 1 : 0;
    seenResumeCount = peer.owner == null ? 0 : peer.owner.process().getResumeCount();
    return progressCount;
  }

  /** Stands in for keepalives and for the parts of a large message, which are not simulated. */
  private boolean isReceivingBytes() {
    return (!lane.isClient() || !frames.isEmpty() || !peer.frames.isEmpty())
        && peer.owner != null
        && (!peer.owner.process().isPaused()
            || peer.owner.process().getResumeCount() != seenResumeCount)
        && !peer.closed
        && !isBlocked()
        && !peer.isBlocked();
  }

  private boolean isBlocked() {
    return stalled || network.isBlocked(machine, peer.machine, lane);
  }

  /** Stops this direction for ever, if {@code filter} selects it. */
  void stallDirection(PathFilter filter) {
    stalled |= filter.matches(machine, peer.machine, lane);
  }

  @Override
  public boolean isWritable() {
    return !closed && queuedBytes <= network.getHighWatermarkBytes();
  }

  @Override
  public void close() {
    if (closed) {
      return;
    }
    closed = true;
    sendFrame(FrameType.CLOSE, NO_DATA);
    Owner lastOwner = owner;
    if (lastOwner != null) {
      lastOwner.process().removeConnection(this);
      lastOwner.process().execute(() -> lastOwner.listener().onClose(this));
    }
  }

  /** Closes the connection, and loses a random suffix of the messages in transit. */
  public void reset() {
    if (!closed) {
      network.recordReset();
      for (int count = events.getRandom().nextInt(frames.size() + 1); count > 0; count--) {
        frames.removeLast();
      }
      close();
    }
  }

  private void sendFrame(FrameType type, byte[] data) {
    queuedBytes += data.length;
    busyUntilNanos =
        Math.max(busyUntilNanos, events.getNanoTime())
            + network.computeTransferNanos(machine, peer.machine, lane, data.length);
    frames.add(
        new Frame(
            type, data, busyUntilNanos + network.drawDelayNanos(machine, peer.machine, lane)));
    scheduleDelivery();
  }

  private void scheduleDelivery() {
    if (!deliveryPending && !frames.isEmpty()) {
      deliveryPending = true;
      events.scheduleNanos(
          frames.getFirst().arrivalNanos() - events.getNanoTime(), this::deliverFrames);
    }
  }

  private void deliverFrames() {
    if (peer.closed) {
      frames.clear();
    } else if (isBlocked()) {
      network.stallDelivery(this::retransmitFrames);
      return;
    }
    while (!frames.isEmpty() && frames.getFirst().arrivalNanos() <= events.getNanoTime()) {
      peer.receiveFrame(frames.removeFirst());
    }
    deliveryPending = false;
    scheduleDelivery();
  }

  /**
   * Lets the queued frames use the bandwidth that the path has now, if {@code filter} selects it.
   */
  void expediteFrames(PathFilter filter) {
    if (frames.isEmpty() || !filter.matches(machine, peer.machine, lane)) {
      return;
    }
    long endNanos =
        retimeFrames((arrivalNanos, sentNanos) ->
            Math.min(
                arrivalNanos, sentNanos + network.drawDelayNanos(machine, peer.machine, lane)));
    busyUntilNanos = Math.min(busyUntilNanos, endNanos);
    deliveryPending = false;
    scheduleDelivery();
  }

  /** Sends the frames of a stalled connection again, at the bandwidth that the path has now. */
  private void retransmitFrames() {
    busyUntilNanos = Math.max(busyUntilNanos, retimeFrames(Math::max));
    deliverFrames();
  }

  /**
   * Sends the queued frames from now on, and returns when the last one has been sent.
   *
   * @param getArrival maps a frame's earlier arrival time and its new send time to its arrival time
   */
  private long retimeFrames(LongBinaryOperator getArrival) {
    long endNanos = events.getNanoTime();
    for (int count = frames.size(); count > 0; count--) {
      Frame frame = frames.removeFirst();
      endNanos += network.computeTransferNanos(machine, peer.machine, lane, frame.data().length);
      frames.add(
          new Frame(
              frame.type(), frame.data(), getArrival.applyAsLong(frame.arrivalNanos(), endNanos)));
    }
    return endNanos;
  }

  private void receiveFrame(Frame frame) {
    Owner receiver = owner;
    if (frame.type() == FrameType.OPEN) {
      accept();
    } else if (receiver == null) {
      close();
    } else if (frame.type() == FrameType.CLOSE) {
      receiver.process().execute(this::close);
    } else {
      receiver.process().execute(() -> readMessage(receiver.listener(), frame.data()));
    }
  }

  private void accept() {
    SimulatedProcess process = machine.findProcess();
    ConnectionListener acceptor = process == null ? null : process.findAcceptor(lane);
    if (process == null || acceptor == null) {
      close();
    } else {
      peer.established = true;
      attach(process, acceptor);
    }
  }

  private void readMessage(ConnectionListener listener, byte[] data) {
    peer.queuedBytes -= data.length;
    progressCount++;
    if (!closed) {
      listener.onMessage(this, network.decodeMessage(data));
    }
  }

  @Override
  public Caller getCaller() {
    return Caller.UNRESTRICTED;
  }
}
