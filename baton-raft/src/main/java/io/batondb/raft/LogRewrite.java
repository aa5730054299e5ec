package io.batondb.raft;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Writes a group's retained entries to the store again, unchanged and in one write. A store that
 * frees space in the order of its writes can then free everything before that write.
 */
final class LogRewrite {
  private final RaftLog log;
  private final LogPoint base;
  private final LogPoint last;
  private final Consumer<Boolean> onFinished;
  private final List<LogEntry> entries = new ArrayList<>();
  private int remainingBytes;

  /** See {@link RaftNode#rewriteEntries}. */
  LogRewrite(RaftLog log, int maxBytes, Consumer<Boolean> onFinished) {
    this.log = log;
    this.onFinished = onFinished;
    base = log.getTerms().getBase();
    last = log.getLastPoint();
    remainingBytes = maxBytes;
  }

  void advance() {
    long nextIndex = base.index() + 1 + entries.size();
    if (hasLogChanged()) {
      onFinished.accept(true);
    } else if (nextIndex > last.index()) {
      log.overwriteEntries(entries, () -> onFinished.accept(true));
    } else if (remainingBytes <= 0) {
      onFinished.accept(false);
    } else {
      log.readEntries(nextIndex, last.index(), remainingBytes, this::addEntries);
    }
  }

  private boolean hasLogChanged() {
    TermIndex terms = log.getTerms();
    return !base.equals(terms.getBase())
        || !last.equals(log.getLastPoint())
        || !entries.stream().allMatch(entry -> terms.contains(entry.index(), entry.term()));
  }

  private void addEntries(List<LogEntry> read) {
    if (read.isEmpty()) {
      onFinished.accept(hasLogChanged());
      return;
    }
    entries.addAll(read);
    remainingBytes -= RaftMessageCodec.getEntriesSize(read);
    advance();
  }
}
