package io.batondb.verification.simulation.storage;

import io.batondb.raft.LogEntry;
import io.batondb.raft.LogPoint;
import io.batondb.raft.LogWrite;
import io.batondb.raft.RecoveredLog;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The durable log of one Raft group. Entries below the base stay visible to checks, but not to the
 * server.
 */
public final class GroupLog {
  private final List<LogEntry> entries = new ArrayList<>();
  private LogPoint base = LogPoint.ORIGIN;
  private byte @Nullable [] state;

  GroupLog copy() {
    var copy = new GroupLog();
    copy.entries.addAll(entries);
    copy.base = base;
    copy.state = state;
    return copy;
  }

  void applyWrite(LogWrite write) {
    LogPoint nextBase = write.base();
    if (nextBase != null) {
      if (!contains(nextBase)) {
        entries.clear();
      }
      base = nextBase;
    }
    for (LogEntry entry : write.entries()) {
      if (entry.index() <= base.index() || entry.index() > getLastIndex() + 1) {
        throw new AssertionError(
            "index=%d does not fit the log of groupId=%d with base=%s, lastIndex=%d"
                .formatted(entry.index(), write.groupId(), base, getLastIndex()));
      }
      while (!entries.isEmpty() && entries.getLast().index() >= entry.index()) {
        entries.removeLast();
      }
      entries.add(entry);
    }
    if (write.state() != null) {
      state = write.state();
    }
  }

  private boolean contains(LogPoint point) {
    return point.index() > base.index()
        && point.index() <= getLastIndex()
        && getEntry(point.index()).term() == point.term();
  }

  private LogEntry getEntry(long index) {
    return entries.get((int) (index - entries.getFirst().index()));
  }

  long getLastIndex() {
    return entries.isEmpty() ? base.index() : entries.getLast().index();
  }

  public long getBaseIndex() {
    return base.index();
  }

  /**
   * Returns all entries, including those that the server has truncated from the start of the log.
   */
  public List<LogEntry> getEntries() {
    return Collections.unmodifiableList(entries);
  }

  List<LogEntry> readEntries(long fromIndex, long toIndex, int maxBytes) {
    var result = new ArrayList<LogEntry>();
    long byteCount = 0;
    for (long index = fromIndex;
        index > base.index() && index <= Math.min(toIndex, getLastIndex());
        index++) {
      result.add(getEntry(index));
      byteCount += result.getLast().payload().length;
      if (byteCount >= maxBytes) {
        break;
      }
    }
    return result;
  }

  RecoveredLog recover() {
    var termStarts = new ArrayList<LogPoint>();
    for (LogEntry entry : entries) {
      if (entry.index() > base.index()
          && (termStarts.isEmpty() || termStarts.getLast().term() != entry.term())) {
        termStarts.add(new LogPoint(entry.index(), entry.term()));
      }
    }
    return new RecoveredLog(base, termStarts, getLastIndex(), state);
  }

  long getSizeBytes() {
    return entries.stream()
        .filter(entry -> entry.index() > base.index())
        .mapToLong(entry -> entry.payload().length)
        .sum();
  }
}
