package io.batondb.core.partition.loss;

import io.batondb.core.partition.ShardContext;
import io.batondb.core.partition.log.AppliedLog;
import io.batondb.core.partition.log.EntryDecoder;
import io.batondb.core.partition.stream.StreamRecord;
import io.batondb.protocol.cluster.LossReport;
import io.batondb.protocol.message.ProducerId;
import io.batondb.raft.LogEntry;
import io.batondb.raft.RaftNode;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The log of a replica whose group has continued without entries that the replica knows as
 * committed, because another voter's disk was an undetected image. Its rows get a loss report and
 * an export. See journal/intact-majority.md.
 */
public final class OverruledLog {
  private static final int READ_BYTES = 1 << 20;

  /** An idle stream has a record every second, so the last one that survives is not older. */
  private static final long MAX_RECORD_GAP_MILLIS = 2000;

  private final ShardContext context;
  private final RaftNode raft;
  private final AppliedLog log;
  private long nextIndex;
  private boolean reading;

  /** Whether the records at {@link #nextIndex} were written by this cluster. */
  private boolean ownsStream;

  private boolean hasAcknowledgedRows;
  private @Nullable StreamRecord firstRecord;
  private @Nullable StreamRecord lastRecord;
  private long maxVersion;

  /** {@code raft} has an {@link RaftNode#getOverruledIndex}. */
  public OverruledLog(ShardContext context, RaftNode raft, AppliedLog log) {
    this.context = context;
    this.raft = raft;
    this.log = log;
    nextIndex = Math.min(raft.getOverruledIndex(), log.getAppliedIndex() + 1);
    ownsStream = context.getCluster().equals(log.getHead().role().cluster());
  }

  /**
   * Scans the log, and passes its report to {@code advanceExport} once there is one. Returns
   * whether the replica may be deleted.
   */
  public boolean advance(Predicate<LossReport> advanceExport) {
    if (!isScanned()) {
      readEntries();
      return false;
    }
    if (!hasAcknowledgedRows) {
      return true;
    }
    LossReport report = findReport();
    return report != null
        && (Boolean.TRUE.equals(report.exportComplete()) || advanceExport.test(report));
  }

  private boolean isScanned() {
    return nextIndex > raft.getLastIndex();
  }

  private void readEntries() {
    if (!reading) {
      reading = true;
      nextIndex = Math.max(nextIndex, raft.getBaseIndex() + 1);
      raft.readEntries(nextIndex, raft.getLastIndex(), READ_BYTES, this::scanEntries);
    }
  }

  /** {@code entries} is empty if the next one is damaged, which is then skipped. */
  private void scanEntries(List<LogEntry> entries) {
    reading = false;
    nextIndex += Math.max(1, entries.size());
    entries.forEach(entry ->
        EntryDecoder.parseRecords(entry).forEach(record -> scanRecord(entry.index(), record)));
  }

  private void scanRecord(long index, StreamRecord record) {
    if (record.getType() == StreamRecord.Type.ACTIVATE) {
      ownsStream = context.getCluster().equals(record.getCluster());
    }
    if (index < raft.getOverruledIndex()) {
      return;
    }
    firstRecord = firstRecord == null ? record : firstRecord;
    lastRecord = record;
    maxVersion = Math.max(maxVersion, record.getTimeMillis() * 1000);
    if (record.getType() == StreamRecord.Type.ROWS) {
      hasAcknowledgedRows |= ownsStream && index <= raft.getKnownCommitIndex();
      record.getBatches().forEach(batch -> maxVersion = Math.max(maxVersion, batch.version()));
    }
  }

  /** The group may have found the loss first, and fetched a part of it from the Standby. */
  private @Nullable LossReport findReport() {
    StreamRecord first = Objects.requireNonNull(firstRecord);
    StreamRecord last = Objects.requireNonNull(lastRecord);
    return context.getView().getRoles().lossEpochs().stream()
        .filter(epoch -> epoch > last.getEpoch())
        .map(context.getView()::findLossReport)
        .filter(Objects::nonNull)
        .filter(report -> {
          LossReport.Range range = report.partitions().get(log.getPartition());
          return range.cutPosition() <= first.getPreviousPosition()
              || (range.isRepair() && range.cutTimeMillis() <= last.getTimeMillis());
        })
        .findFirst()
        .orElse(null);
  }

  /**
   * Returns the range that needs a report, or null. The group has used the positions again, so only
   * their versions exempt the later writes.
   */
  public LossReport.@Nullable Range findUnreportedRange() {
    if (!isScanned()
        || !hasAcknowledgedRows
        || findReport() != null
        || context.getView().getRoles().lossEpochs().stream()
            .anyMatch(epoch -> context.getView().findLossReport(epoch) == null)) {
      return null;
    }
    StreamRecord first = Objects.requireNonNull(firstRecord);
    return new LossReport.Range(
        log.getPartition(),
        first.getPreviousPosition(),
        first.getTimeMillis() - MAX_RECORD_GAP_MILLIS,
        Objects.requireNonNull(lastRecord).getEndPosition(),
        maxVersion + 1,
        log.getState().getCursors().getCount(ProducerId.Kind.INBOUND) > 0,
        null,
        null,
        new LossReport.KeptWrites(null, Long.MAX_VALUE, maxVersion + 1, Long.MAX_VALUE),
        Long.MAX_VALUE,
        null,
        null);
  }
}
