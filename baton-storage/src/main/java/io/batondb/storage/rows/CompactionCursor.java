package io.batondb.storage.rows;

import io.batondb.core.port.Retention;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides what replaces some runs of one window. Mutations commute, so any runs can be merged, in
 * any order. Removals do not, so every merge applies all that are newer than one of its runs.
 */
final class CompactionCursor {
  private final RunMerger merger;
  private final Retention retention;
  private final RunView view;

  /** Those below the horizon. A rewind may remove a later one, and then needs its rows. */
  private final @Nullable RangeDeletes rangeDeletes;

  /** The segment's other runs, which are only searched for the keys of the inputs. */
  private final List<RunCursor> references = new ArrayList<>();

  /** Whether a key that the inputs and references lack is in no other run either. */
  private final boolean seesAllRuns;

  /**
   * @param view all runs of the segment, including {@code inputs}
   * @param searchesOtherRuns whether to drop the rows that other runs supersede, and the tombstones
   *     that hide nothing in them. It costs up to a read of the whole segment.
   */
  CompactionCursor(
      RunView view,
      List<Run> inputs,
      boolean searchesOtherRuns,
      Retention retention,
      KeyInterval interval) {
    this.view = view;
    List<Run> segmentRuns = view.runs();
    boolean mergesRemovals = inputs.getFirst().getLabel().removals();
    rangeDeletes =
        view.hasRangeDeletes() && !mergesRemovals && retention.horizon() > 0
            ? new RangeDeletes(view, List.of(), 0, retention.horizon())
            : null;
    this.retention = mergesRemovals ? Retention.NONE : retention;
    List<Run> mergedRuns = new ArrayList<>(inputs);
    List<Run> rowRuns = segmentRuns.stream().filter(run -> !run.getLabel().removals()).toList();
    if (!mergesRemovals) {
      List<Run> visitedRuns = searchesOtherRuns ? rowRuns : inputs;
      long minSequence =
          visitedRuns.stream().mapToLong(run -> run.getLabel().sequence()).min().orElseThrow();
      segmentRuns.stream()
          .filter(run -> run.getLabel().removals() && run.getLabel().sequence() > minSequence)
          .forEach(mergedRuns::add);
      visitedRuns.stream()
          .filter(run -> !inputs.contains(run))
          .forEach(run -> references.add(view.openScan(run, interval)));
    }
    seesAllRuns = !mergesRemovals && inputs.size() + references.size() == rowRuns.size();
    merger =
        new RunMerger(
            mergedRuns.stream().map(run -> view.openScan(run, interval)).toList(),
            false,
            mergesRemovals);
  }

  /** Moves to the next key, and returns false if there is none. */
  boolean advanceKey() throws IOException {
    return merger.advanceKey();
  }

  /** Returns the size of the current key's mutations in the inputs. */
  long sumInputBytes() {
    return merger.sumRowBytes();
  }

  /** Returns the mutation that replaces those of the current key, or null if none is needed. */
  @Nullable StoredRow findOutputRow() throws IOException {
    RunCursor winner = merger.findWinner();
    if (winner == null || (rangeDeletes != null && rangeDeletes.isHidden(winner.getRow(), false))) {
      return null;
    }
    boolean mayHideOtherRows = !seesAllRuns;
    for (int index = 0; index < references.size(); index++) {
      RunCursor reference = references.get(index);
      if (!merger.isRemoved(reference) && reference.advanceTo(winner)) {
        // An equal mutation stays, because a concurrent compaction may drop its duplicate.
        if (reference.supersedes(winner)) {
          return null;
        }
        mayHideOtherRows = true;
      }
    }
    StoredRow row = winner.loadRow();
    boolean tombstone = row.getKind() == RowFormat.KIND_TOMBSTONE;
    long expiryMicros = row.getExpiryMicros(retention.rule());
    Retention.Visibility visibility =
        retention.getVisibility(tombstone, row.getVersion(), expiryMicros);
    if (retention.isForgotten(expiryMicros)
        || (visibility == Retention.Visibility.ABSENT
            && !mayHideOtherRows
            && !(row.isRangeDelete() && RangeDeletes.hidesAnyRow(row, view, retention)))) {
      return null;
    }
    return tombstone || visibility == Retention.Visibility.ROW
        ? row
        : row.createTombstone(row.getVersion(), row.getPosition());
  }
}
