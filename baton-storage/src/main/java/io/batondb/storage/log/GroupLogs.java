package io.batondb.storage.log;

import io.batondb.raft.LogEntry;
import io.batondb.raft.LogPoint;
import io.batondb.raft.LogWrite;
import io.batondb.raft.RecoveredLog;
import java.util.ArrayList;
import java.util.List;

/** The effect of a {@link LogWrite} on the summary of a group's log, as a pure function. */
final class GroupLogs {
  private GroupLogs() {}

  /**
   * Returns {@code log} after {@code write}.
   *
   * @throws IllegalArgumentException if the entries of {@code write} leave a gap
   */
  static RecoveredLog applyWrite(RecoveredLog log, LogWrite write) {
    LogPoint base = write.base();
    RecoveredLog rebased = base == null ? log : applyBase(log, base);
    byte[] state = write.state() == null ? log.state() : write.state();
    List<LogEntry> entries = write.entries();
    if (entries.isEmpty()) {
      return new RecoveredLog(rebased.base(), rebased.termStarts(), rebased.lastIndex(), state);
    }
    validateIndexes(rebased, write);
    return new RecoveredLog(
        rebased.base(),
        appendTerms(rebased.termStarts(), entries),
        entries.getLast().index(),
        state);
  }

  private static RecoveredLog applyBase(RecoveredLog log, LogPoint base) {
    List<LogPoint> termStarts = log.termStarts();
    int headCount = countBefore(termStarts, base.index() + 1);
    boolean matches = headCount > 0 && termStarts.get(headCount - 1).term() == base.term();
    if (!matches || base.index() >= log.lastIndex()) {
      return new RecoveredLog(base, List.of(), base.index(), log.state());
    }
    List<LogPoint> retained = new ArrayList<>(termStarts.subList(headCount, termStarts.size()));
    if (retained.isEmpty() || retained.getFirst().index() > base.index() + 1) {
      retained.addFirst(new LogPoint(base.index() + 1, base.term()));
    }
    return new RecoveredLog(base, List.copyOf(retained), log.lastIndex(), log.state());
  }

  private static void validateIndexes(RecoveredLog log, LogWrite write) {
    long firstIndex = write.entries().getFirst().index();
    if (firstIndex <= log.base().index() || firstIndex > log.lastIndex() + 1) {
      throw new IllegalArgumentException(
          "firstIndex=%d of groupId=%d must be above baseIndex=%d and at most one above lastIndex=%d"
              .formatted(firstIndex, write.groupId(), log.base().index(), log.lastIndex()));
    }
    long expectedIndex = firstIndex;
    for (LogEntry entry : write.entries()) {
      if (entry.index() != expectedIndex) {
        throw new IllegalArgumentException(
            "index=%d of groupId=%d differs from expectedIndex=%d"
                .formatted(entry.index(), write.groupId(), expectedIndex));
      }
      expectedIndex++;
    }
  }

  /** Returns {@code termStarts} itself in the common case that no term starts or is cut off. */
  private static List<LogPoint> appendTerms(List<LogPoint> termStarts, List<LogEntry> entries) {
    int keptCount = countBefore(termStarts, entries.getFirst().index());
    List<LogPoint> result =
        keptCount == termStarts.size() ? termStarts : List.copyOf(termStarts.subList(0, keptCount));
    for (LogEntry entry : entries) {
      if (result.isEmpty() || result.getLast().term() != entry.term()) {
        List<LogPoint> extended = new ArrayList<>(result);
        extended.add(new LogPoint(entry.index(), entry.term()));
        result = List.copyOf(extended);
      }
    }
    return result;
  }

  private static int countBefore(List<LogPoint> termStarts, long index) {
    int count = termStarts.size();
    while (count > 0 && termStarts.get(count - 1).index() >= index) {
      count--;
    }
    return count;
  }
}
