package io.batondb.core.partition.log;

import io.batondb.core.partition.stream.StreamRecord;
import io.batondb.raft.LogEntry;
import io.batondb.raft.RaftNode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Reads a partition's applied stream records in order, from memory or from disk. */
public final class StreamReader {
  private final AppliedLog log;
  private final RaftNode raft;
  private long index;
  private long position;
  private boolean reading;
  private boolean truncated;

  /**
   * Starts after the entry at {@code index}, and skips the records that end at or before {@code
   * position}.
   */
  StreamReader(AppliedLog log, RaftNode raft, long index, long position) {
    this.log = log;
    this.raft = raft;
    this.index = index;
    this.position = position;
  }

  /** Returns the position up to which records have been returned or skipped. */
  public long getPosition() {
    return position;
  }

  /** Returns whether there are unread records and no read is in progress. */
  public boolean canRead() {
    return !reading && !truncated && position < log.getHead().position();
  }

  /** Returns whether the log was truncated beyond this reader, which is then of no further use. */
  public boolean isTruncated() {
    return truncated;
  }

  /**
   * Passes about {@code maxBytes} of records, possibly none, to {@code onRead}, now or later. Needs
   * {@link #canRead}.
   */
  public void read(int maxBytes, Consumer<List<StreamRecord>> onRead) {
    var records = new ArrayList<StreamRecord>();
    readWhile(maxBytes, records::add, () -> onRead.accept(records));
  }

  /**
   * Like {@link #read}, one record at a time. Once {@code visitor} has returned false, the later
   * records are left for the next read.
   */
  public void readWhile(int maxBytes, Predicate<StreamRecord> visitor, Runnable onFinished) {
    reading = true;
    raft.readEntries(
        index + 1,
        log.getAppliedIndex(),
        maxBytes,
        entries -> {
          truncated = entries.isEmpty();
          visitRecords(entries, visitor);
          reading = false;
          onFinished.run();
        });
  }

  private void visitRecords(List<LogEntry> entries, Predicate<StreamRecord> visitor) {
    for (LogEntry entry : entries) {
      // A visited record is released, since it keeps its decoded rows.
      var records = new ArrayDeque<>(EntryDecoder.parseRecords(entry));
      while (!records.isEmpty()) {
        StreamRecord record = records.remove();
        if (record.getEndPosition() > position) {
          position = record.getEndPosition();
          if (!visitor.test(record)) {
            index = records.isEmpty() ? entry.index() : index;
            return;
          }
        }
      }
      index = entry.index();
    }
  }
}
