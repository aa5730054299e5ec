package io.batondb.core.partition.replication;

import io.batondb.core.message.PeerMessage;
import io.batondb.core.partition.ShardContext;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Finds the last moment up to which a replica has every write that the other cluster had
 * acknowledged. A progress report was sent after the heartbeat that it echoes, so the proof needs
 * only this server's monotonic clock, and no time in the stream.
 */
final class CatchUpProof {
  private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final int MAX_SAMPLE_COUNT = 1024;

  private final ShardContext context;

  /** At each time, the other cluster had applied at most its position. */
  private final NavigableMap<Long, Long> nanosByPosition = new TreeMap<>();

  private long sampledAtNanos = Long.MIN_VALUE;

  CatchUpProof(ShardContext context) {
    this.context = context;
  }

  void recordProgress(PeerMessage.StreamProgress progress) {
    long nanos = progress.echo().nanos();
    if (!context.peers().isOwnStamp(progress.echo())
        || nanos < sampledAtNanos + SAMPLE_INTERVAL_NANOS) {
      return;
    }
    long position = progress.applied().position();
    // A stream that has been rewound reuses the later positions.
    nanosByPosition.tailMap(position, false).clear();
    // Every later leader has what this cluster has reported as applied.
    Long reachedPosition = nanosByPosition.floorKey(progress.witnessed().position());
    if (reachedPosition != null) {
      nanosByPosition.headMap(reachedPosition, false).clear();
    }
    if (nanosByPosition.size() < MAX_SAMPLE_COUNT) {
      nanosByPosition.put(position, nanos);
      sampledAtNanos = nanos;
    }
  }

  /** Returns that moment for {@code position} in the present agreed time, or null if unknown. */
  @Nullable Long findTimeMillis(long position) {
    Map.Entry<Long, Long> sample = nanosByPosition.floorEntry(position);
    return sample == null || !context.clock().isSynchronized()
        ? null
        : context.getTimeMillis() - context.getElapsedMillis(sample.getValue());
  }
}
