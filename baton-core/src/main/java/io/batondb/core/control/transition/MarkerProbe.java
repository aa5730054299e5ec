package io.batondb.core.control.transition;

import io.batondb.core.control.ControlContext;
import io.batondb.core.control.peer.Peer;
import io.batondb.core.message.SwitchoverMessage.MarkerPurpose;
import io.batondb.core.message.SwitchoverMessage.MarkerRequest;
import io.batondb.core.message.SwitchoverMessage.MarkerResponse;
import io.batondb.core.message.SwitchoverMessage.MarkerTime;
import io.batondb.protocol.runtime.Lane;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * Measures how long a drain would take: every leader of the Active appends a marker, and times it
 * until the Standby has confirmed it. Callers that arrive during a round share its result.
 */
final class MarkerProbe {
  /** The result of a round in which a server has not responded, or many markers are missing. */
  static final long TIMED_OUT = Long.MAX_VALUE;

  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  /** Among many servers, some leadership moves during every round. One in this many may. */
  private static final int PARTITIONS_PER_MISSING_MARKER = 16;

  private final ControlContext context;
  private final Consumer<Consumer<MarkerTime>> sendMarkers;
  private List<LongConsumer> waiters = new ArrayList<>();
  private long roundId;
  private int partitionCount;
  private int pendingServerCount;
  private long maxRoundTripMillis;

  /** {@code sendMarkers} times the partitions that this server leads, and need not respond. */
  MarkerProbe(ControlContext context, Consumer<Consumer<MarkerTime>> sendMarkers) {
    this.context = context;
    this.sendMarkers = sendMarkers;
  }

  /**
   * Passes the slowest marker's round trip in milliseconds, or {@link #TIMED_OUT}, to {@code
   * onResult}.
   */
  void measureRoundTrip(MarkerPurpose purpose, LongConsumer onResult) {
    waiters.add(onResult);
    if (waiters.size() > 1) {
      return;
    }
    long id = context.scheduler().getRandom().nextLong();
    roundId = id;
    partitionCount = 0;
    maxRoundTripMillis = 0;
    String owner = context.metadata().getRoles().getOwner();
    List<Peer> peers = context.peers().getPeers(owner).toList();
    pendingServerCount = peers.size() + 1;
    var request = new MarkerRequest(id, purpose);
    peers.forEach(peer -> peer.send(Lane.CONTROL, request));
    context.pauseWindow().followMarkers(context.self().id(), purpose);
    String target = Objects.requireNonNull(context.metadata().getRoles().getPeer(owner));
    context.peers().getPeers(target).forEach(peer -> peer.send(Lane.CONTROL, request));
    sendMarkers.accept(time -> receiveResponse(new MarkerResponse(id, time)));
    context.scheduler().schedule(TIMEOUT, () -> finishRound(id, TIMED_OUT));
  }

  void respondToRequest(int serverId, MarkerRequest request) {
    context.pauseWindow().followMarkers(serverId, request.purpose());
    if (!context.getRole().isOwner()) {
      return;
    }
    sendMarkers.accept(time ->
        context
            .peers()
            .send(serverId, Lane.CONTROL, new MarkerResponse(request.requestId(), time)));
  }

  void receiveResponse(MarkerResponse response) {
    if (response.requestId() != roundId) {
      return;
    }
    partitionCount += response.time().partitionCount();
    maxRoundTripMillis = Math.max(maxRoundTripMillis, response.time().roundTripMillis());
    int expectedCount = context.metadata().getTopology().partitionCount();
    if (--pendingServerCount == 0) {
      expectedCount -= expectedCount / PARTITIONS_PER_MISSING_MARKER;
    }
    if (partitionCount >= expectedCount) {
      finishRound(roundId, maxRoundTripMillis);
    } else if (pendingServerCount == 0) {
      // Leaderships have moved, and no further response can come.
      finishRound(roundId, TIMED_OUT);
    }
  }

  /** Returns whether every partition has confirmed a marker of the latest round. */
  boolean isRoundComplete() {
    return partitionCount >= context.metadata().getTopology().partitionCount();
  }

  private void finishRound(long id, long roundTripMillis) {
    if (id == roundId) {
      List<LongConsumer> finished = waiters;
      waiters = new ArrayList<>();
      finished.forEach(waiter -> waiter.accept(roundTripMillis));
    }
  }
}
