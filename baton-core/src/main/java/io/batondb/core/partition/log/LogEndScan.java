package io.batondb.core.partition.log;

import io.batondb.core.message.LogEnd;
import io.batondb.core.partition.stream.StreamHead;
import io.batondb.core.partition.stream.StreamRecord;
import io.batondb.raft.LogEntry;
import io.batondb.raft.LogPoint;
import io.batondb.raft.RaftNode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the last stream record of a log. A restarted replica without a quorum has applied only the
 * entries of its checkpoint, so its applied stream says nothing about the writes that it holds.
 */
public final class LogEndScan {
  private final RaftNode raft;
  private final AppliedLog log;

  /** The end of the log at which the last scan began. */
  private @Nullable LogPoint scannedPoint;

  private @Nullable LogEnd result;

  public LogEndScan(RaftNode raft, AppliedLog log) {
    this.raft = raft;
    this.log = log;
  }

  /** Returns null while entries are being read from the disk. A later call has the result. */
  public @Nullable LogEnd findEnd() {
    if (!isUnapplied(raft.getLastIndex())) {
      return getAppliedEnd();
    }
    LogPoint lastPoint = raft.getLogPoint(raft.getLastIndex());
    if (!lastPoint.equals(scannedPoint)) {
      scannedPoint = lastPoint;
      result = null;
      readEntry(lastPoint, lastPoint.index());
    }
    return result;
  }

  private void readEntry(LogPoint startPoint, long index) {
    if (!isUnapplied(index)) {
      result = getAppliedEnd();
      return;
    }
    raft.readEntries(
        index,
        index,
        1,
        entries -> {
          if (startPoint.equals(scannedPoint)) {
            checkEntry(startPoint, index, entries);
          }
        });
  }

  private boolean isUnapplied(long index) {
    return index > Math.max(log.getAppliedIndex(), raft.getBaseIndex())
        && index <= raft.getLastIndex();
  }

  /**
   * {@code entries} is empty if the entry is damaged. The scan ends at the steps of a snapshot or a
   * rewind, which replace the records before them.
   */
  private void checkEntry(LogPoint startPoint, long index, List<LogEntry> entries) {
    List<StreamRecord> records =
        entries.isEmpty() ? List.of() : EntryDecoder.parseRecords(entries.getFirst());
    if (entries.stream().anyMatch(LogEndScan::isReplacement)) {
      result = getAppliedEnd();
    } else if (records.isEmpty()) {
      readEntry(startPoint, index - 1);
    } else {
      StreamRecord last = records.getLast();
      result = new LogEnd(last.getEpoch(), last.getEndPosition(), last.getTimeMillis());
    }
  }

  private static boolean isReplacement(LogEntry entry) {
    return LocalCommand.isLocal(entry) && entry.payload()[0] != LocalCommand.SUSPEND;
  }

  private LogEnd getAppliedEnd() {
    StreamHead head = log.getHead();
    return new LogEnd(head.role().epoch(), head.position(), head.timeMillis());
  }
}
