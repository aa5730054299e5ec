package io.batondb.storage.log;

import io.batondb.raft.LogEntry;
import io.batondb.raft.LogPoint;
import io.batondb.raft.LogWrite;
import io.batondb.raft.RecoveredLog;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/** A direct, immutable implementation of the contract of {@link LogWrite} for one group. */
record GroupModel(LogPoint base, List<LogEntry> entries, byte @Nullable [] state) {
  static final GroupModel EMPTY = new GroupModel(LogPoint.ORIGIN, List.of(), null);

  long getLastIndex() {
    return base.index() + entries.size();
  }

  GroupModel applyWrite(LogWrite write) {
    List<LogEntry> next = new ArrayList<>(entries);
    LogPoint nextBase = write.base() == null ? base : write.base();
    if (write.base() != null) {
      boolean matches = entries.stream().map(GroupModel::toPoint).anyMatch(nextBase::equals);
      next.removeIf(entry -> !matches || entry.index() <= nextBase.index());
    }
    if (!write.entries().isEmpty()) {
      next.removeIf(entry -> entry.index() >= write.entries().getFirst().index());
      next.addAll(write.entries());
    }
    return new GroupModel(nextBase, next, write.state() == null ? state : write.state());
  }

  static LogPoint toPoint(LogEntry entry) {
    return new LogPoint(entry.index(), entry.term());
  }

  /** Returns a text that is equal for equal logs. */
  String describe() {
    List<LogPoint> termStarts = new ArrayList<>();
    for (LogEntry entry : entries) {
      if (termStarts.isEmpty() || termStarts.getLast().term() != entry.term()) {
        termStarts.add(toPoint(entry));
      }
    }
    return describeLog(new RecoveredLog(base, termStarts, getLastIndex(), state), entries);
  }

  static String describeLog(RecoveredLog log, List<LogEntry> entries) {
    return "base=%s termStarts=%s lastIndex=%d state=%s entries=%s"
        .formatted(
            log.base(),
            log.termStarts(),
            log.lastIndex(),
            Arrays.toString(log.state()),
            describeEntries(entries));
  }

  static List<String> describeEntries(List<LogEntry> entries) {
    return entries.stream()
        .map(e -> e.index() + "/" + e.term() + "/" + e.type() + "/" + Arrays.hashCode(e.payload()))
        .toList();
  }

  /** Returns a valid write: an append, an overwrite, a compaction, a reset or a combination. */
  LogWrite generateWrite(int groupId, Random random) {
    LogPoint nextBase = random.nextInt(6) == 0 ? generateBase(random) : null;
    GroupModel rebased = applyWrite(new LogWrite(groupId, nextBase, List.of(), null));
    int overwrittenCount = random.nextInt(8) == 0 ? random.nextInt(rebased.entries.size() + 1) : 0;
    long index = rebased.getLastIndex() + 1 - overwrittenCount;
    long term = rebased.entries.isEmpty() ? rebased.base.term() : rebased.entries.getLast().term();
    List<LogEntry> added = new ArrayList<>();
    for (int i = random.nextInt(5); i > 0; i--) {
      term += random.nextInt(8) == 0 ? 1 : 0;
      int maxPayloadBytes = random.nextInt(20) == 0 ? 40_000 : 600;
      LogEntry.Type type = LogEntry.Type.values()[random.nextInt(LogEntry.Type.values().length)];
      added.add(new LogEntry(index++, term, type, generateBytes(random, maxPayloadBytes)));
    }
    return new LogWrite(
        groupId, nextBase, added, random.nextInt(5) == 0 ? generateBytes(random, 6) : null);
  }

  private LogPoint generateBase(Random random) {
    if (!entries.isEmpty() && random.nextInt(4) > 0) {
      return toPoint(entries.get(random.nextInt(entries.size())));
    }
    return switch (random.nextInt(4)) {
      case 0 -> LogPoint.ORIGIN;
      case 1 -> base;
      default -> new LogPoint(random.nextLong(getLastIndex() + 10), random.nextInt(10));
    };
  }

  private static byte[] generateBytes(Random random, int maxLength) {
    byte[] bytes = new byte[random.nextInt(maxLength)];
    random.nextBytes(bytes);
    return bytes;
  }
}
