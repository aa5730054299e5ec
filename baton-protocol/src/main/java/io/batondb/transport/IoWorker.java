package io.batondb.transport;

import io.batondb.protocol.Message;
import io.batondb.protocol.message.CursorRequest;
import io.batondb.protocol.message.Envelope;
import io.batondb.protocol.message.LeaseRequest;
import io.batondb.protocol.message.Ping;
import io.batondb.protocol.runtime.Lane;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * The link between the owner and one loop that serves sockets, which may be the owner loop itself.
 * Each side collects the work of one iteration and hands it over as one batch, because waking a
 * thread costs more than serving a request.
 */
final class IoWorker {
  /** Keeps a chunk of a load from looking like a burst of requests to the {@link OwnerPacer}. */
  private static final long MAX_COUNTED_MESSAGE_BYTES = 16 << 10;

  private static final long MAX_DEFERRED_BYTES = 8 << 20;

  private final Loop loop;
  private final LoopScheduler owner;
  private final Inbox inbox;
  private final Runnable flushTask = this::flushConnections;
  private final Runnable handOverTask = this::handOverEvents;

  // Confined to the owner thread.
  private final List<NettyConnection> connectionsToFlush = new ArrayList<>();
  private long deferredBytes;

  // Confined to the thread of loop.
  private final List<FrameChannel> pausedChannels = new ArrayList<>();
  private final Set<FrameChannel> keepaliveChannels = new LinkedHashSet<>();
  private boolean keepaliveTimerStarted;
  private ArrayDeque<Inbox.Event> events = new ArrayDeque<>();
  private long eventBytes;
  private long inputBytes;
  private boolean hasStreamEvent;
  private boolean hasAwaitedRequest;

  IoWorker(Loop loop, LoopScheduler owner, Inbox inbox) {
    this.loop = loop;
    this.owner = owner;
    this.inbox = inbox;
  }

  Loop getLoop() {
    return loop;
  }

  LoopScheduler getOwner() {
    return owner;
  }

  Inbox getInbox() {
    return inbox;
  }

  boolean isOwnerLoop() {
    return loop.equals(owner.getLoop());
  }

  /** On the owner: writes the output of {@code connection} after this iteration. */
  void requestFlush(NettyConnection connection) {
    if (connectionsToFlush.isEmpty()) {
      owner.getLoop().runAfterIteration(flushTask);
    }
    connectionsToFlush.add(connection);
  }

  private void flushConnections() {
    var outputs = new ArrayList<Runnable>(connectionsToFlush.size());
    for (NettyConnection connection : connectionsToFlush) {
      outputs.add(connection.takeOutput());
    }
    connectionsToFlush.clear();
    loop.runInLoop(new OutputBatch(owner, outputs));
  }

  private record OutputBatch(LoopScheduler owner, List<Runnable> outputs) implements Runnable {
    @Override
    public void run() {
      for (Runnable output : outputs) {
        owner.runTask(output);
      }
    }
  }

  /** On the owner: delivers {@code message} later, or now if too many wait to be decoded. */
  void decodeInBackground(FrameCodec.DeferredMessage message, NettyConnection connection) {
    int byteCount = message.body().readableBytes();
    Supplier<Runnable> decodeMessage =
        () ->
            message.decodeMessage(
                connection::deliverEvent, error -> connection.getChannel().handleError(error));
    if (deferredBytes + byteCount > MAX_DEFERRED_BYTES) {
      decodeMessage.get().run();
      return;
    }
    deferredBytes += byteCount;
    owner.computeInBackground(
        decodeMessage,
        delivery -> {
          deferredBytes -= byteCount;
          delivery.run();
        });
  }

  /** On the loop: passes {@code event} to the owner after this iteration. */
  void addEvent(Inbox.Event event, long decodedBytes) {
    if (events.isEmpty()) {
      loop.runAfterIteration(handOverTask);
    }
    events.add(event);
    hasStreamEvent |= event.connection().getLane() == Lane.STREAM;
    hasAwaitedRequest |= event.message() instanceof Envelope envelope && !isPoll(envelope.body());
    if (!isOwnerLoop()) {
      loop.countMessage();
    }
    eventBytes += decodedBytes + Inbox.MESSAGE_OVERHEAD_BYTES;
    inputBytes += Math.min(decodedBytes, MAX_COUNTED_MESSAGE_BYTES);
  }

  /** Every server gets these all the time, and nobody waits for one. */
  private static boolean isPoll(Message request) {
    return request instanceof Ping
        || request instanceof LeaseRequest
        || request instanceof CursorRequest;
  }

  private void handOverEvents() {
    owner.countInput(events.size(), inputBytes);
    inputBytes = 0;
    inbox.addEvents(events, eventBytes, /* urgent= */ hasStreamEvent, hasAwaitedRequest);
    hasAwaitedRequest = false;
    hasStreamEvent = false;
    events = new ArrayDeque<>();
    eventBytes = 0;
  }

  /** On the loop: returns whether the owner is too far behind to read more. */
  boolean isInboxFull() {
    return !inbox.hasCapacity(eventBytes);
  }

  /** On the loop: returns whether the bytes of a client's next read might have to wait. */
  boolean isInputBacklogged() {
    return isInboxFull() || !pausedChannels.isEmpty() || inbox.hasWaitingFrame();
  }

  /** On the loop: resumes {@code channel} once the owner has caught up. */
  void resumeWhenInboxDrains(FrameChannel channel) {
    if (pausedChannels.isEmpty()) {
      inbox.addCapacityListener(() -> loop.executeUnlessShutDown(this::resumeChannels));
    }
    pausedChannels.add(channel);
  }

  /** On the loop: one timer serves all channels, so idle connections cause no wake-ups. */
  void startKeepalives(FrameChannel channel) {
    keepaliveChannels.add(channel);
    if (!keepaliveTimerStarted) {
      keepaliveTimerStarted = true;
      long intervalMillis = Keepalive.TICK_INTERVAL.toMillis();
      loop.scheduleWithFixedDelay(
          () -> owner.runTask(this::sendKeepalives),
          intervalMillis,
          intervalMillis,
          TimeUnit.MILLISECONDS);
    }
  }

  void stopKeepalives(FrameChannel channel) {
    keepaliveChannels.remove(channel);
  }

  private void sendKeepalives() {
    // A failed write closes its channel at once.
    List.copyOf(keepaliveChannels).forEach(FrameChannel::sendKeepaliveIfDue);
  }

  private void resumeChannels() {
    List<FrameChannel> channels = List.copyOf(pausedChannels);
    pausedChannels.clear();
    channels.forEach(FrameChannel::resumeReading);
  }
}
