package io.batondb.core.control.transition;

import io.batondb.core.control.ControlContext;
import io.batondb.core.message.SwitchoverMessage.MarkerRequest;
import io.batondb.core.message.SwitchoverMessage.MarkerResponse;
import io.batondb.core.message.SwitchoverMessage.MarkerTime;
import io.batondb.protocol.runtime.Lane;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * Measures how long a drain would take: every leader of the Active appends a marker, and times it
 * until the Standby has confirmed it. Callers that arrive during a round share its result.
 */
final class MarkerProbe {
  /** The result of a round in which a partition has not confirmed its marker. */
  static final long TIMED_OUT = Long.MAX_VALUE;

  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  private final ControlContext context;
  private final Consumer<Consumer<MarkerTime>> sendMarkers;
  private List<LongConsumer> waiters = new ArrayList<>();
  private long roundId;
  private int partitionCount;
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
  void measureRoundTrip(LongConsumer onResult) {
    waiters.add(onResult);
    if (waiters.size() > 1) {
      return;
    }
    long id = context.scheduler().getRandom().nextLong();
    roundId = id;
    partitionCount = 0;
    maxRoundTripMillis = 0;
    String owner = context.metadata().getRoles().getOwner();
    context.peers().getPeers(owner).forEach(peer -> peer.send(Lane.CONTROL, new MarkerRequest(id)));
    sendMarkers.accept(time -> receiveResponse(new MarkerResponse(id, time)));
    context.scheduler().schedule(TIMEOUT, () -> finishRound(id, TIMED_OUT));
  }

  void respondToRequest(int serverId, MarkerRequest request) {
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
    if (partitionCount >= context.metadata().getTopology().partitionCount()) {
      finishRound(roundId, maxRoundTripMillis);
    }
  }

  private void finishRound(long id, long roundTripMillis) {
    if (id == roundId) {
      List<LongConsumer> finished = waiters;
      waiters = new ArrayList<>();
      finished.forEach(waiter -> waiter.accept(roundTripMillis));
    }
  }
}
