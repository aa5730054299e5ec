package io.batondb.core.partition.retention;

import io.batondb.core.partition.stream.Cursor;
import io.batondb.core.partition.stream.CursorMemory;
import io.batondb.core.partition.stream.CursorRelease;
import io.batondb.core.partition.stream.PartitionState;
import io.batondb.protocol.message.ProducerId;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Decides which cursors a leader releases while their memory is scarce: the clients and the ended
 * loads that have been idle longest. A named producer's or a link's cursor is never released,
 * because nothing else would identify its retry.
 */
public final class CursorReleasePlanner {
  private static final int CALLS_PER_RELEASE = 4;

  /** Each release takes about this share of the cursors. */
  private static final int STEP_DIVISOR = 8;

  private static final long MIN_STEP_MILLIS = 10_000;
  private static final int MAX_LOAD_COUNT = 16_384;

  private final CursorMemory memory;
  private final long minIdleMillis;
  private int callCount;

  /** {@code partition} staggers the releases of a server's replicas. */
  public CursorReleasePlanner(CursorMemory memory, Duration minIdleTime, int partition) {
    this.memory = memory;
    minIdleMillis = minIdleTime.toMillis();
    callCount = partition;
  }

  /**
   * Runs once per second, on the applied {@code state}.
   *
   * @param isLoadInUse whether a load is open, or has a batch that is not applied yet
   */
  public CursorRelease planRelease(PartitionState state, Predicate<ProducerId> isLoadInUse) {
    if (++callCount % CALLS_PER_RELEASE != 0) {
      return CursorRelease.NONE;
    }
    long latestMillis = state.getHead().timeMillis() - minIdleMillis;
    return new CursorRelease(
        memory.isReleaseDue(ProducerId.Kind.CLIENT) ? computeClientCutoff(state, latestMillis) : 0,
        memory.isReleaseDue(ProducerId.Kind.LOAD)
            ? selectLoads(state, latestMillis, isLoadInUse)
            : Set.of());
  }

  private static long computeClientCutoff(PartitionState state, long latestMillis) {
    long oldestMillis = state.getCursors().getOldestPackedMillis(ProducerId.Kind.CLIENT);
    if (oldestMillis >= latestMillis) {
      return 0;
    }
    long stepMillis = Math.max(MIN_STEP_MILLIS, (latestMillis - oldestMillis) / STEP_DIVISOR);
    return Math.min(latestMillis, oldestMillis + stepMillis);
  }

  private static Set<ProducerId> selectLoads(
      PartitionState state, long latestMillis, Predicate<ProducerId> isLoadInUse) {
    return state
        .getCursors()
        .streamCursors(ProducerId.Kind.LOAD)
        .filter(load ->
            load.usedAtMillis() < latestMillis
                && !isLoadInUse.test(load.producer())
                && !state.getCutVersions().mayTieWithLostRow(load))
        .limit(MAX_LOAD_COUNT)
        .sorted(Comparator.comparingLong(Cursor::usedAtMillis))
        .limit(state.getCursors().getCount(ProducerId.Kind.LOAD) / STEP_DIVISOR + 1L)
        .map(Cursor::producer)
        .collect(Collectors.toCollection(LinkedHashSet::new));
  }
}
