package io.batondb.core.partition.shard;

import io.batondb.core.common.ServerScope;
import io.batondb.core.message.SwitchoverMessage.MarkerTime;
import java.util.List;
import java.util.function.Consumer;

/** One marker in each open partition that a server leads. A marker takes the path of a fence. */
public final class MarkerRound {
  private final ServerScope context;
  private final Consumer<MarkerTime> onConfirmed;
  private final long startNanos;
  private int markerCount;
  private int confirmedCount;

  private MarkerRound(ServerScope context, Consumer<MarkerTime> onConfirmed) {
    this.context = context;
    this.onConfirmed = onConfirmed;
    startNanos = context.getNanoTime();
  }

  /**
   * Calls {@code onConfirmed} once the other cluster has applied all markers. It is never called if
   * there is no marker, or if a leader loses its term.
   */
  public static void sendMarkers(
      ServerScope context, List<Replica> replicas, Consumer<MarkerTime> onConfirmed) {
    var round = new MarkerRound(context, onConfirmed);
    for (Replica replica : replicas) {
      round.markerCount += replica.sendMarker(round::confirmMarker) ? 1 : 0;
    }
  }

  private void confirmMarker() {
    if (++confirmedCount == markerCount) {
      onConfirmed.accept(new MarkerTime(markerCount, context.getElapsedMillis(startNanos)));
    }
  }
}
