package io.batondb.core.partition.link;

import io.batondb.core.message.BranchHistory;
import io.batondb.core.partition.stream.TableState;
import io.batondb.producer.Destination;
import io.batondb.producer.Router;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.message.Consistency;
import io.batondb.protocol.message.CursorRequest;
import io.batondb.protocol.message.CursorResponse;
import io.batondb.protocol.message.LinkSequence;
import io.batondb.protocol.message.LostHorizon;
import io.batondb.protocol.message.ProducerId;
import io.batondb.protocol.runtime.Scheduler;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Reads one producer's cursor in a range of target partitions. At most one scan is in progress. */
final class CursorScan {
  private final Router router;
  private final ProducerId producer;
  private final TargetRange range;
  private final List<Scheduler.Cancellable> calls = new ArrayList<>();
  private final long[] branchIds;
  private final LostHorizon[] lostHorizons;
  private int pendingCount;
  private long maxClock;
  private long maxRoleVersion;

  CursorScan(Router router, ProducerId producer, TargetRange range) {
    this.router = router;
    this.producer = producer;
    this.range = range;
    branchIds = new long[range.size()];
    lostHorizons = new LostHorizon[range.size()];
  }

  boolean isRunning() {
    return pendingCount > 0;
  }

  /** Retries until every partition has answered. An error that is not retryable ends the scan. */
  void start(
      Destination destination,
      Consistency consistency,
      Consumer<long[]> onCursors,
      Consumer<BatonException> onFailure) {
    cancel();
    var cursors = new long[range.size()];
    pendingCount = cursors.length;
    maxClock = 0;
    maxRoleVersion = 0;
    for (int index = 0; index < cursors.length; index++) {
      int cursorIndex = index;
      calls.add(
          router.call(
              destination,
              new CursorRequest(range.firstPartition() + index, producer, consistency),
              CursorResponse.class,
              Router.NO_DEADLINE,
              response -> {
                cursors[cursorIndex] = response.sequence();
                branchIds[cursorIndex] = response.digest();
                lostHorizons[cursorIndex] = response.lostHorizon();
                maxClock = Math.max(maxClock, response.clock());
                maxRoleVersion = Math.max(maxRoleVersion, response.roleVersion());
                if (--pendingCount == 0) {
                  onCursors.accept(cursors);
                }
              },
              failure -> {
                cancel();
                onFailure.accept(failure);
              }));
    }
  }

  /**
   * Returns a position of the last scan's {@code cursors} that the target has received from a
   * stream without {@code branches}.
   */
  OptionalLong findForkedPosition(long[] cursors, BranchHistory branches) {
    return IntStream.range(0, cursors.length)
        .filter(index ->
            branches.isOnOtherBranch(LinkSequence.getPosition(cursors[index]), branchIds[index]))
        .mapToLong(index -> LinkSequence.getPosition(cursors[index]))
        .findFirst();
  }

  /**
   * Returns whether the source may have collected a tombstone of {@code table} that follows one of
   * the last scan's {@code cursors}. It collects only below a horizon whose record all cursors have
   * passed, so this needs a cursor that has gone back.
   *
   * @param mayHaveRowsWithoutCursor false if a cursor at position 0 shows that the target partition
   *     has no row of the source
   */
  boolean precedesCollectedTombstones(
      long[] cursors, TableState table, boolean mayHaveRowsWithoutCursor) {
    return Arrays.stream(cursors)
        .anyMatch(cursor -> {
          long position = LinkSequence.getPosition(cursor);
          if (position == 0) {
            return mayHaveRowsWithoutCursor;
          }
          // Among the pages of a backfill, the target may lack any row up to its snapshot.
          boolean hasAllRows =
              LinkSequence.isComplete(cursor) || LinkSequence.isAnnouncement(cursor);
          return position
              < (hasAllRows ? table.getLastCollectedPosition() : table.getReclaimPosition());
        });
  }

  /** Returns the lost horizon of each partition at the last scan. */
  List<LostHorizon> copyLostHorizons() {
    return List.of(lostHorizons);
  }

  /** Returns the highest {@link CursorResponse#clock} of the last scan. */
  long getMaxClock() {
    return maxClock;
  }

  /** Returns the highest {@link CursorResponse#roleVersion} of the last scan. */
  long getMaxRoleVersion() {
    return maxRoleVersion;
  }

  /** Returns the lowest source position of {@code cursors}. */
  static long getMinimumPosition(long[] cursors) {
    return LinkSequence.getPosition(Arrays.stream(cursors).min().orElseThrow());
  }

  /** Returns whether none of {@code cursors} is inside a backfill. */
  static boolean isComplete(long[] cursors) {
    return Arrays.stream(cursors).allMatch(LinkSequence::isComplete);
  }

  void cancel() {
    calls.forEach(Scheduler.Cancellable::cancel);
    calls.clear();
    pendingCount = 0;
  }
}
