package io.batondb.core.partition.replication;

import io.batondb.core.message.PeerMessage;
import io.batondb.core.partition.ShardContext;
import io.batondb.core.partition.log.AppliedLog;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Finds, for one term of a leader, the last moment up to which it has every write that the other
 * cluster had acknowledged. A progress report that echoes one of this leader's was sent later than
 * that, so the proof needs only this server's monotonic clock, and no time in the stream.
 */
public final class CatchUpProof {
  private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final int MAX_SAMPLE_COUNT = 1024;

  private final ShardContext context;
  private final AppliedLog log;
  private final long term;
  private final long startNanos;
  private final Deque<Sample> unreachedSamples = new ArrayDeque<>();
  private @Nullable Sample reachedSample;

  /** At {@code nanos}, the other cluster had applied at most {@code position}. */
  private record Sample(long nanos, long position) {}

  public CatchUpProof(ShardContext context, AppliedLog log, long term) {
    this.context = context;
    this.log = log;
    this.term = term;
    startNanos = context.getNanoTime();
  }

  public void recordProgress(PeerMessage.StreamProgress progress) {
    removeReachedSamples();
    long nanos = progress.echoedNanos();
    if (progress.echoedTerm() == term
        && nanos >= startNanos
        && nanos <= context.getNanoTime()
        && unreachedSamples.size() < MAX_SAMPLE_COUNT
        && (unreachedSamples.isEmpty()
            || nanos - unreachedSamples.getLast().nanos() >= SAMPLE_INTERVAL_NANOS)) {
      unreachedSamples.add(new Sample(nanos, progress.applied().position()));
    }
  }

  private void removeReachedSamples() {
    while (!unreachedSamples.isEmpty()
        && unreachedSamples.getFirst().position() <= log.getHead().position()) {
      reachedSample = unreachedSamples.removeFirst();
    }
  }

  /** Returns that moment in the present agreed time, or null without a proof. */
  public @Nullable Long findTimeMillis() {
    removeReachedSamples();
    return reachedSample == null || !context.clock().isSynchronized()
        ? null
        : context.getTimeMillis() - context.getElapsedMillis(reachedSample.nanos());
  }
}
