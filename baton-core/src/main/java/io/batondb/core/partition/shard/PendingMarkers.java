package io.batondb.core.partition.shard;

import java.util.ArrayDeque;
import java.util.Deque;

/** The markers in one leader's stream that the other cluster has not confirmed, oldest first. */
final class PendingMarkers {
  private static final int MAX_MARKER_COUNT = 16;

  private record Marker(long position, Runnable onConfirmed) {}

  private final Deque<Marker> markers = new ArrayDeque<>(0);

  /** Above the limit, drops the oldest marker without its callback. */
  void addMarker(long position, Runnable onConfirmed) {
    if (markers.size() == MAX_MARKER_COUNT) {
      markers.removeFirst();
    }
    markers.add(new Marker(position, onConfirmed));
  }

  boolean isEmpty() {
    return markers.isEmpty();
  }

  void confirmUpTo(long position) {
    while (!markers.isEmpty() && markers.getFirst().position() <= position) {
      markers.removeFirst().onConfirmed().run();
    }
  }
}
