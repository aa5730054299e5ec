package io.batondb.raft;

import java.util.ArrayList;
import java.util.List;

/** The extent of a log and the term of each of its entries, stored as one point per term. */
final class TermIndex {
  /** The base, followed by the first entry of each later term. */
  private final List<LogPoint> points = new ArrayList<>();

  private long lastIndex;

  TermIndex(RecoveredLog recovered) {
    points.add(recovered.base());
    points.addAll(recovered.termStarts());
    lastIndex = recovered.lastIndex();
  }

  LogPoint getBase() {
    return points.getFirst();
  }

  long getLastIndex() {
    return lastIndex;
  }

  LogPoint getPoint(long index) {
    return new LogPoint(index, getTerm(index));
  }

  private long getTerm(long index) {
    checkIndex(index);
    int position = points.size() - 1;
    while (points.get(position).index() > index) {
      position--;
    }
    return points.get(position).term();
  }

  void checkIndex(long index) {
    if (index < getBase().index() || index > lastIndex) {
      throw new IllegalArgumentException(
          "index=%d is outside the log, which has baseIndex=%d and lastIndex=%d"
              .formatted(index, getBase().index(), lastIndex));
    }
  }

  /** Returns whether the base or a retained entry has {@code index} and {@code term}. */
  boolean contains(long index, long term) {
    return index >= getBase().index() && index <= lastIndex && getTerm(index) == term;
  }

  /**
   * Returns the highest index at which this log can equal one that contains {@code other}, at or
   * before that point. The result is below the base if no retained index qualifies.
   */
  long findPossibleMatch(LogPoint other) {
    long index = Math.min(other.index(), lastIndex);
    for (int position = points.size() - 1;
        position >= 0 && points.get(position).term() > other.term();
        position--) {
      index = Math.min(index, points.get(position).index() - 1);
    }
    return index;
  }

  void append(LogEntry entry) {
    long lastTerm = points.getLast().term();
    if (entry.index() != lastIndex + 1 || entry.term() < lastTerm) {
      throw new IllegalStateException(
          "the entry with index=%d and term=%d does not follow lastIndex=%d and lastTerm=%d"
              .formatted(entry.index(), entry.term(), lastIndex, lastTerm));
    }
    if (entry.term() > lastTerm) {
      points.add(new LogPoint(entry.index(), entry.term()));
    }
    lastIndex++;
  }

  void discardAfter(long index) {
    points.removeIf(point -> point.index() > index);
    lastIndex = index;
  }

  /** Moves the base to {@code base}, which is in the log or beyond its end. */
  void setBase(LogPoint base) {
    points.removeIf(point -> point.index() <= base.index());
    points.addFirst(base);
    lastIndex = Math.max(lastIndex, base.index());
  }
}
