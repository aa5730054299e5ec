package io.batondb.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The log of one group. Writes and reads complete when the test says so, and a breach of the
 * contract throws.
 */
final class MemoryLogStore implements LogStore {
  private record DelayedWrite(LogWrite write, Runnable onDurable) {}

  private final ArrayDeque<DelayedWrite> pendingWrites = new ArrayDeque<>();
  private final ArrayDeque<Runnable> pendingReads = new ArrayDeque<>();
  private final List<LogEntry> entries = new ArrayList<>();
  private final Set<LogPoint> damagedPoints = new HashSet<>();
  private Runnable undoLastBatch = () -> {};
  private LogPoint base = LogPoint.ORIGIN;
  private byte @Nullable [] state;

  @Override
  public RecoveredLog getRecoveredLog(int groupId) {
    var termStarts = new ArrayList<LogPoint>();
    for (LogEntry entry : entries) {
      if (termStarts.isEmpty() || termStarts.getLast().term() != entry.term()) {
        termStarts.add(new LogPoint(entry.index(), entry.term()));
      }
    }
    return new RecoveredLog(base, termStarts, getLastIndex(), state);
  }

  @Override
  public void write(LogWrite write, Runnable onDurable) {
    pendingWrites.add(new DelayedWrite(write, onDurable));
  }

  @Override
  public void read(
      int groupId, long fromIndex, long toIndex, int maxBytes, Consumer<List<LogEntry>> onRead) {
    assertThat(toIndex)
        .as("toIndex of a read of durable entries")
        .isBetween(fromIndex, getLastIndex());
    pendingReads.add(() -> onRead.accept(readEntries(fromIndex, toIndex, maxBytes)));
  }

  private List<LogEntry> readEntries(long fromIndex, long toIndex, int maxBytes) {
    var result = new ArrayList<LogEntry>();
    long resultBytes = 0;
    for (long index = fromIndex;
        index > base.index()
            && index <= Math.min(toIndex, getLastIndex())
            && resultBytes < maxBytes;
        index++) {
      result.add(getEntry(index));
      resultBytes += result.getLast().payload().length;
    }
    return result;
  }

  @Override
  public long getPendingBytes() {
    return pendingWrites.stream()
        .flatMap(pending -> pending.write().entries().stream())
        .mapToLong(entry -> entry.payload().length)
        .sum();
  }

  int getPendingWriteCount() {
    return pendingWrites.size();
  }

  boolean hasPendingOperations() {
    return !pendingWrites.isEmpty() || !pendingReads.isEmpty();
  }

  /** Makes the oldest {@code writeCount} writes durable. */
  void completeWrites(int writeCount) {
    if (writeCount > 0) {
      List<LogEntry> previousEntries = List.copyOf(entries);
      LogPoint previousBase = base;
      byte[] previousState = state;
      undoLastBatch =
          () -> {
            entries.clear();
            entries.addAll(previousEntries);
            base = previousBase;
            state = previousState;
          };
    }
    for (int count = 0; count < writeCount; count++) {
      DelayedWrite pending = pendingWrites.remove();
      applyWrite(pending.write());
      pending.onDurable().run();
    }
  }

  void completeReads() {
    for (int count = pendingReads.size(); count > 0; count--) {
      pendingReads.remove().run();
    }
  }

  /**
   * Keeps the oldest {@code keptWriteCount} pending writes, and drops the others and all callbacks.
   */
  void crash(int keptWriteCount) {
    pendingWrites.stream().limit(keptWriteCount).forEach(pending -> applyWrite(pending.write()));
    pendingWrites.clear();
    pendingReads.clear();
  }

  /** Drops the writes of the last {@link #completeWrites}, which may have been acknowledged. */
  void damageLastBatch() {
    entries.forEach(entry -> damagedPoints.add(new LogPoint(entry.index(), entry.term())));
    undoLastBatch.run();
  }

  /** Returns whether {@code point} is durable, or was before {@link #damageLastBatch}. */
  boolean wasDurable(LogPoint point) {
    return isDurable(point) || damagedPoints.contains(point);
  }

  private void applyWrite(LogWrite write) {
    LogPoint newBase = write.base();
    if (newBase != null) {
      assertThat(newBase.index()).as("new base index").isGreaterThan(base.index());
      boolean keepSuffix = isDurable(newBase);
      entries.removeIf(entry -> !keepSuffix || entry.index() <= newBase.index());
      base = newBase;
    }
    if (!write.entries().isEmpty()) {
      long firstIndex = write.entries().getFirst().index();
      entries.subList(Math.toIntExact(firstIndex - base.index() - 1), entries.size()).clear();
      entries.addAll(write.entries());
    }
    if (write.state() != null) {
      state = write.state();
    }
  }

  long getLastIndex() {
    return base.index() + entries.size();
  }

  private LogEntry getEntry(long index) {
    return entries.get((int) (index - base.index() - 1));
  }

  /** Returns whether the durable log has {@code point}, or starts after it. */
  boolean isDurable(LogPoint point) {
    return point.index() < base.index()
        || point.equals(base)
        || (point.index() > base.index()
            && point.index() <= getLastIndex()
            && getEntry(point.index()).term() == point.term());
  }

  PersistentState getDurableState() {
    return state == null ? new PersistentState(Membership.EMPTY) : new PersistentState(0, state);
  }
}
