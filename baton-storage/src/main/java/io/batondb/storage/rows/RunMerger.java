package io.batondb.storage.rows;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Visits the keys of several runs in order, and finds the winning mutation of each. */
final class RunMerger {
  private final int direction;

  /** Whether removals are rows like any other, because they are being merged themselves. */
  private final boolean keepsRemovals;

  /** The cursors at the current key. Before the first key, all cursors. */
  private final List<RunCursor> currentCursors;

  /** The other cursors that have a row, as a binary heap. */
  private final RunCursor[] heap;

  private int heapSize;

  /** The current key has been removed from the runs with a lower sequence. */
  private long minSequence;

  RunMerger(List<RunCursor> cursors, boolean reverse, boolean keepsRemovals) {
    this.keepsRemovals = keepsRemovals;
    direction = reverse ? -1 : 1;
    currentCursors = new ArrayList<>(cursors);
    heap = new RunCursor[cursors.size()];
  }

  /** Moves to the next key, and returns false if there is none. */
  boolean advanceKey() throws IOException {
    // The first cursor replaces the root, which costs one pass through the heap instead of two.
    RunCursor first = null;
    for (int index = 0; index < currentCursors.size(); index++) {
      RunCursor cursor = currentCursors.get(index);
      if (cursor.advance()) {
        if (first != null) {
          pushCursor(first);
        }
        first = cursor;
      } else {
        cursor.releaseBuffers();
      }
    }
    currentCursors.clear();
    if (first == null && heapSize == 0) {
      return false;
    }
    if (first == null) {
      first = popCursor();
    } else if (heapSize > 0 && precedes(heap[0], first)) {
      first = replaceRoot(first);
    }
    currentCursors.add(first);
    while (heapSize > 0 && heap[0].compareKey(first) == 0) {
      currentCursors.add(popCursor());
    }
    minSequence = Long.MIN_VALUE;
    for (int index = 0; index < currentCursors.size(); index++) {
      if (isRemoval(currentCursors.get(index))) {
        minSequence = Math.max(minSequence, currentCursors.get(index).getRow().getVersion());
      }
    }
    return true;
  }

  private boolean isRemoval(RunCursor cursor) {
    return !keepsRemovals && cursor.getRun().getLabel().removals();
  }

  /** Returns whether the current key has been removed from the run of {@code cursor}. */
  boolean isRemoved(RunCursor cursor) {
    return cursor.getRun().getLabel().sequence() < minSequence;
  }

  /** Returns the cursor with the winning mutation of the current key, or null if none is left. */
  @Nullable RunCursor findWinner() throws IOException {
    RunCursor winner = null;
    for (int index = 0; index < currentCursors.size(); index++) {
      RunCursor cursor = currentCursors.get(index);
      if (!isRemoval(cursor)
          && !isRemoved(cursor)
          && (winner == null || cursor.supersedes(winner))) {
        winner = cursor;
      }
    }
    return winner;
  }

  /** Returns the size of all mutations of the current key, without removals. */
  long sumRowBytes() {
    long byteCount = 0;
    for (int index = 0; index < currentCursors.size(); index++) {
      RunCursor cursor = currentCursors.get(index);
      byteCount += isRemoval(cursor) ? 0 : cursor.getRowBytes();
    }
    return byteCount;
  }

  private boolean precedes(RunCursor left, RunCursor right) {
    return Integer.signum(left.compareKey(right)) * direction < 0;
  }

  private void pushCursor(RunCursor cursor) {
    int index = heapSize++;
    for (; index > 0 && precedes(cursor, heap[(index - 1) / 2]); index = (index - 1) / 2) {
      heap[index] = heap[(index - 1) / 2];
    }
    heap[index] = cursor;
  }

  private RunCursor popCursor() {
    return replaceRoot(heap[--heapSize]);
  }

  private RunCursor replaceRoot(RunCursor cursor) {
    RunCursor root = heap[0];
    int index = 0;
    for (int child = 1; child < heapSize; child = 2 * index + 1) {
      if (child + 1 < heapSize && precedes(heap[child + 1], heap[child])) {
        child++;
      }
      if (!precedes(heap[child], cursor)) {
        break;
      }
      heap[index] = heap[child];
      index = child;
    }
    heap[index] = cursor;
    return root;
  }
}
