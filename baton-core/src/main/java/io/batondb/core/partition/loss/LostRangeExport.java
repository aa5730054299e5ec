package io.batondb.core.partition.loss;

import io.batondb.core.common.TimeSource;
import io.batondb.core.partition.ShardContext;
import io.batondb.core.partition.link.TargetPartition;
import io.batondb.core.partition.log.AppliedLog;
import io.batondb.core.partition.log.StreamReader;
import io.batondb.producer.Destination;
import io.batondb.producer.PartitionWrite;
import io.batondb.producer.ProducerPipeline;
import io.batondb.producer.Router;
import io.batondb.protocol.cluster.LossReport;
import io.batondb.protocol.message.Consistency;
import io.batondb.protocol.message.CursorRequest;
import io.batondb.protocol.message.CursorResponse;
import io.batondb.protocol.message.LostRow;
import io.batondb.protocol.message.ProducerId;
import io.batondb.protocol.runtime.Scheduler;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Counts the rows of one partition's lost tail, and saves them in the Active. It runs once; a
 * failure needs a new one.
 */
final class LostRangeExport {
  private static final int READ_BYTES = 1 << 20;
  private static final long WINDOW_BYTES = 4 << 20;

  private final ShardContext context;
  private final AppliedLog log;
  private final Router router;
  private final int tableId;
  private final long cutPosition;
  private final @Nullable Long forkPosition;
  private final boolean rolledBack;
  private final StreamReader reader;
  private final LostRowExtractor extractor;
  private final StoredTailScan storedRows;
  private final EarlierExports earlierExports;
  private final boolean complete;
  private final Scheduler.Cancellable cursorCall;
  private List<LossReport.Count> counts = List.of();
  private @Nullable TargetPartition target;
  private long storedRowCount;
  private long stepCount;
  private boolean failed;

  /** {@code forkPosition} replaces the cut of {@code report} unless it is null. */
  LostRangeExport(
      ShardContext context,
      AppliedLog log,
      Router router,
      LossReport report,
      @Nullable Long forkPosition) {
    this.forkPosition = forkPosition;
    this.context = context;
    this.log = log;
    this.router = router;
    tableId = LostRow.getExportTableId(report.epoch());
    cutPosition =
        forkPosition != null
            ? forkPosition
            : report.partitions().get(log.getPartition()).cutPosition();
    extractor =
        new LostRowExtractor(
            log.getPartition(),
            context.getView().getTopology().partitionCount(),
            LostRepairs.findRepairs(log.getState(), cutPosition));
    // A stream that has gone back has lost rows that no log has any longer.
    rolledBack =
        forkPosition != null
            || !log.getHead().role().cluster().equals(context.getCluster())
            || log.findSuspensionAt(log.getHead().position() - 1) != null;
    complete = log.getFirstPosition() <= cutPosition && cutPosition <= log.getHead().position();
    reader = Objects.requireNonNull(log.openReader(Math.max(cutPosition, log.getFirstPosition())));
    storedRows = new StoredTailScan(context, log, cutPosition, reader.getPosition());
    earlierExports = new EarlierExports(context, router, log.getPartition(), this::close);
    // The cursor of an export that began later than this one would hide the rows before its start.
    // Stored rows have no sequence that replicas share, so their export never resumes another.
    RandomGenerator random = context.scheduler().getRandom();
    ProducerId producer =
        storedRows.isFinished()
            ? ProducerId.forInboundLink(
                context.getView().getRoles().pairId(),
                log.getPartition(),
                Long.hashCode(reader.getPosition()),
                tableId)
            : new ProducerId(ProducerId.Kind.INBOUND, random.nextLong(), random.nextLong());
    cursorCall =
        router.call(
            Destination.OWNER_LEADER,
            new CursorRequest(log.getPartition(), producer, Consistency.STRONG),
            CursorResponse.class,
            Router.NO_DEADLINE,
            response -> resumeAt(producer, response.sequence()),
            failure -> close());
  }

  private void resumeAt(ProducerId producer, long cursor) {
    target =
        new TargetPartition(
            ProducerPipeline.forProducer(
                router, log.getPartition(), producer, WINDOW_BYTES, gapCursor -> close()),
            cursor,
            (rows, _) -> new PartitionWrite(tableId, 0, rows),
            failure -> close());
    readRows();
  }

  private void readRows() {
    stepCount++;
    TargetPartition current = target;
    if (current == null || current.hasUnsentRanges() || !earlierExports.isConfirmed()) {
      return;
    }
    if (reader.getPosition() >= log.getHead().position() && storedRows.canRead()) {
      storedRows.readPage(rows -> addStoredRows(current, rows), this::close);
    } else if (reader.canRead()) {
      readRecords(current);
    }
  }

  /** Stored rows take the sequences after the seal. */
  private void addStoredRows(TargetPartition current, List<LostRow> page) {
    if (!failed) {
      List<LostRow> rows = earlierExports.divertRows(page, this::readRows);
      rows.forEach(row -> current.addRow(reader.getPosition() + ++storedRowCount, row::addTo));
      sendRows(current, rows);
    }
  }

  private void readRecords(TargetPartition current) {
    reader.read(
        READ_BYTES,
        records -> {
          if (failed || reader.isTruncated()) {
            close();
            return;
          }
          List<LostRow> rows =
              earlierExports.divertRows(extractor.extractRows(records), this::readRows);
          rows.forEach(row -> current.addRow(row.position() + storedRowCount, row::addTo));
          sendRows(current, rows);
        });
  }

  /** Counts and sends {@code rows}, which were added to {@code current}, and continues reading. */
  private void sendRows(TargetPartition current, List<LostRow> rows) {
    counts =
        LossReport.sumCounts(
            Stream.concat(
                counts.stream(),
                rows.stream()
                    .filter(LostRow::isMutation)
                    .map(row -> new LossReport.Count(row.tableId(), row.getPathName(), 1))));
    current.endRange(reader.getPosition() + storedRowCount, false);
    current.sendRanges(this::readRows);
    context.scheduler().execute(this::readRows);
  }

  /** Returns a number that grows with each read and each acknowledgement. */
  long getStepCount() {
    return stepCount;
  }

  boolean isFinished() {
    return target != null
        && reader.getPosition() >= log.getHead().position()
        && storedRows.isFinished()
        && earlierExports.isConfirmed()
        && target.getConfirmedSequence() == Long.MAX_VALUE;
  }

  /**
   * Returns null until the Active has saved every row. The seal, which is the last record, is not
   * part of the tail.
   */
  LossReport.@Nullable Tail findResult() {
    return isFinished()
        ? new LossReport.Tail(
            rolledBack ? null : Math.max(cutPosition, log.getHead().position() - 1),
            complete && !rolledBack,
            counts,
            complete && counts.isEmpty() ? null : forkPosition,
            log.getState()
                .getBranches()
                .getMinVersionAfter(
                    cutPosition, context.getTimeMillis(), TimeSource.MAX_SKEW_MICROS))
        : null;
  }

  boolean hasFailed() {
    return failed;
  }

  void close() {
    failed = true;
    cursorCall.cancel();
    earlierExports.close();
    if (target != null) {
      target.close();
      target = null;
    }
  }
}
