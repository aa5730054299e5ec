package io.batondb.core.partition.retention;

import io.batondb.core.partition.stream.Cursor;
import io.batondb.core.partition.stream.CursorMemory;
import io.batondb.core.partition.stream.CursorRelease;
import io.batondb.core.partition.stream.CursorTable;
import io.batondb.core.partition.stream.PartitionState;
import io.batondb.protocol.cluster.LoadRecord;
import io.batondb.protocol.cluster.LossReport;
import io.batondb.protocol.message.ProducerId;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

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

  /** The end of a load and the cut of a partition are timed by different servers. */
  private static final long MAX_CLOCK_SKEW_MILLIS = 5000;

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
   * @param hasPendingBatch whether a load has a batch that is not applied yet
   * @param findRecord returns null for a retired load
   * @param lossReports the reports that this server has
   */
  public CursorRelease planRelease(
      PartitionState state,
      Predicate<ProducerId> hasPendingBatch,
      Function<ProducerId, @Nullable LoadRecord> findRecord,
      Collection<LossReport> lossReports) {
    if (++callCount % CALLS_PER_RELEASE != 0) {
      return CursorRelease.NONE;
    }
    long latestMillis = state.getHead().timeMillis() - minIdleMillis;
    List<Cursor> loads =
        memory.isReleaseDue(ProducerId.Kind.LOAD)
            ? selectLoads(
                state,
                latestMillis,
                selectPartlyLost(state, findRecord, lossReports)
                    .or(load ->
                        hasPendingBatch.test(load.producer())
                            || expectsChunks(load, findRecord.apply(load.producer()))))
            : List.of();
    return new CursorRelease(
        memory.isReleaseDue(ProducerId.Kind.CLIENT) ? computeClientCutoff(state, latestMillis) : 0,
        loads.stream().map(Cursor::producer).collect(Collectors.toCollection(LinkedHashSet::new)),
        loads.stream()
            .mapToLong(load -> computeLoadCutoff(load, findRecord.apply(load.producer())))
            .max()
            .orElse(0));
  }

  /** Returns whether a load is open, or is complete and has lost chunks in this partition. */
  private static boolean expectsChunks(Cursor cursor, @Nullable LoadRecord load) {
    if (load == null || load.cancelled()) {
      return false;
    }
    Long chunkCount = load.chunkCount();
    return chunkCount == null || cursor.sequence() <= chunkCount;
  }

  /**
   * Selects the complete loads of which another partition may have lost chunks, because they ended
   * after its cut. To run again, they need this partition's hashes. Selects none if they are the
   * majority of the cursors, which would keep new loads out until they expire.
   */
  private static Predicate<Cursor> selectPartlyLost(
      PartitionState state,
      Function<ProducerId, @Nullable LoadRecord> findRecord,
      Collection<LossReport> lossReports) {
    var minCutMillisByEpoch = new TreeMap<Long, Long>();
    for (LossReport report : lossReports) {
      report.partitions().stream()
          .filter(LossReport.Range::isAffected)
          .forEach(
              range -> minCutMillisByEpoch.merge(report.epoch(), range.cutTimeMillis(), Math::min));
    }
    Predicate<Cursor> isPartlyLost =
        cursor -> {
          Collection<Long> laterCuts =
              minCutMillisByEpoch.tailMap(cursor.receipt().epoch(), false).values();
          LoadRecord load = laterCuts.isEmpty() ? null : findRecord.apply(cursor.producer());
          return load != null
              && load.chunkCount() != null
              && load.endedAtMillis() + MAX_CLOCK_SKEW_MILLIS >= Collections.min(laterCuts);
        };
    CursorTable cursors = state.getCursors();
    long selectedCount =
        minCutMillisByEpoch.isEmpty()
            ? 0
            : cursors.streamCursors(ProducerId.Kind.LOAD).filter(isPartlyLost).count();
    return 2 * selectedCount <= cursors.getCount(ProducerId.Kind.LOAD) ? isPartlyLost : _ -> false;
  }

  private static long computeLoadCutoff(Cursor cursor, @Nullable LoadRecord load) {
    return (load == null ? cursor.usedAtMillis() : load.openedAtMillis()) + 1;
  }

  private static long computeClientCutoff(PartitionState state, long latestMillis) {
    long oldestMillis = state.getCursors().getOldestPackedMillis(ProducerId.Kind.CLIENT);
    if (oldestMillis >= latestMillis) {
      return 0;
    }
    long stepMillis = Math.max(MIN_STEP_MILLIS, (latestMillis - oldestMillis) / STEP_DIVISOR);
    return Math.min(latestMillis, oldestMillis + stepMillis);
  }

  private static List<Cursor> selectLoads(
      PartitionState state, long latestMillis, Predicate<Cursor> isLoadInUse) {
    return state
        .getCursors()
        .streamCursors(ProducerId.Kind.LOAD)
        .filter(load ->
            load.usedAtMillis() < latestMillis
                && !isLoadInUse.test(load)
                && !state.getCutVersions().mayTieWithLostRow(load))
        .limit(MAX_LOAD_COUNT)
        .sorted(Comparator.comparingLong(Cursor::usedAtMillis))
        .limit(state.getCursors().getCount(ProducerId.Kind.LOAD) / STEP_DIVISOR + 1L)
        .toList();
  }
}
