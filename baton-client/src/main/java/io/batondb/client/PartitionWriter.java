package io.batondb.client;

import io.batondb.producer.PartitionWrite;
import io.batondb.producer.ProducerPipeline;
import io.batondb.producer.Router;
import io.batondb.producer.WriteTracer;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Receipt;
import io.batondb.protocol.message.RowUpdate;
import io.batondb.protocol.message.UpdateOutcome;
import io.batondb.protocol.message.WriteResponse;
import io.batondb.protocol.schema.RangeKeys;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Sends a client's rows to one partition. Rows that wait behind a full window are coalesced into
 * batches.
 */
final class PartitionWriter {
  private static final long MAX_WINDOW_BYTES = 4 << 20;
  private static final int MAX_BATCH_BYTES = 256 << 10;

  /** A batch has the deadline of its last row, so this bounds how late its first row can fail. */
  private static final long MAX_DEADLINE_SPREAD_NANOS = Duration.ofMillis(100).toNanos();

  /**
   * A partition refuses an event time from the future or below its horizon, and with it the row's
   * whole batch. These limits, around its last version, avoid that.
   */
  private static final long MAX_SHARED_EVENT_LEAD_MICROS = 1_000_000;

  private static final long MAX_SHARED_EVENT_AGE_MICROS = TimeUnit.DAYS.toMicros(1);

  /** An {@code exclusive} row has a batch of its own. */
  private record QueuedRow(
      Mutation mutation,
      boolean exclusive,
      long startNanos,
      long dispatchNanos,
      long deadlineNanos,
      CompletableFuture<Receipt> result) {
    PartitionWrite write() {
      return mutation.write();
    }

    boolean isUpdate() {
      return mutation.onOutcome() != null;
    }

    void failIfRefused(UpdateOutcome outcome) {
      if (outcome.refusal() != null) {
        result.completeExceptionally(outcome.refusal().toException());
      }
    }

    boolean hasEventTime() {
      return mutation.eventTimeMicros() != Mutation.NO_EVENT_TIME;
    }
  }

  private final ProducerPipeline pipeline;
  private final @Nullable WriteTracer tracer;
  private final Deque<QueuedRow> queue = new ArrayDeque<>(1);
  private long lastVersion;

  PartitionWriter(Router router, int partition, @Nullable WriteTracer tracer) {
    this.tracer = tracer;
    pipeline = ProducerPipeline.forClient(router, partition, MAX_WINDOW_BYTES);
    pipeline.setTracer(tracer);
  }

  /** Queues {@code mutation}, which is never split, until {@link #flushQueue}. */
  void enqueueRow(
      Mutation mutation, long startNanos, long deadlineNanos, CompletableFuture<Receipt> result) {
    long dispatchNanos = tracer == null ? 0 : tracer.getDispatchDelayNanos();
    queue.add(
        new QueuedRow(
            mutation, /* exclusive= */ false, startNanos, dispatchNanos, deadlineNanos, result));
  }

  /** Submits as many rows as the window takes. The rest follow as it drains. */
  void flushQueue() {
    while (!queue.isEmpty() && pipeline.hasCapacity()) {
      List<QueuedRow> rows = pollBatch();
      pipeline.submit(
          combineRows(rows),
          rows.get(rows.size() - 1).deadlineNanos(),
          response -> {
            lastVersion = response.receipt().version();
            flushQueue();
            completeRows(rows, response);
          },
          exception -> handleFailure(rows, exception));
    }
  }

  /**
   * Rows that may have been refused for another's event time are sent again one by one, unless a
   * later write is in flight. Puts that lack a new column are sent again as partial writes.
   */
  private void handleFailure(List<QueuedRow> rows, BatonException exception) {
    ErrorCode code = exception.getCode();
    boolean lacksColumn =
        code == ErrorCode.CONFLICT && rows.get(0).write().attributes().rowWidth() != 0;
    if (lacksColumn
        || ((code == ErrorCode.CONFLICT || code == ErrorCode.INVALID_REQUEST)
            && rows.size() > 1
            && pipeline.isEmpty()
            && rows.stream().anyMatch(QueuedRow::hasEventTime))) {
      for (int index = rows.size() - 1; index >= 0; index--) {
        QueuedRow row = rows.get(index);
        queue.addFirst(
            new QueuedRow(
                lacksColumn ? row.mutation().toPartialWrite(row::failIfRefused) : row.mutation(),
                !lacksColumn,
                row.startNanos(),
                row.dispatchNanos(),
                row.deadlineNanos(),
                row.result()));
      }
      flushQueue();
      return;
    }
    flushQueue();
    for (QueuedRow row : rows) {
      reportIfSlow(row, code);
      row.result().completeExceptionally(exception);
    }
  }

  private List<QueuedRow> pollBatch() {
    QueuedRow first = queue.removeFirst();
    if (queue.isEmpty()) {
      return List.of(first);
    }
    var rows = new ArrayList<>(List.of(first));
    int byteCount = first.mutation().countBytes();
    Set<ByteBuffer> updatedKeys =
        first.isUpdate()
            ? new HashSet<>(List.of(ByteBuffer.wrap(first.mutation().copyKey())))
            : null;
    while (!queue.isEmpty()
        && byteCount < MAX_BATCH_BYTES
        && canShareBatch(first, queue.getFirst())
        && (updatedKeys == null
            || (rows.size() < RowUpdate.MAX_BATCH_SIZE
                && updatedKeys.add(ByteBuffer.wrap(queue.getFirst().mutation().copyKey()))))) {
      QueuedRow next = queue.removeFirst();
      byteCount += next.mutation().countBytes();
      rows.add(next);
    }
    return rows;
  }

  private boolean isShareable(QueuedRow row) {
    long leadMicros = row.mutation().eventTimeMicros() - lastVersion;
    return !row.exclusive()
        && !RowUpdate.isAtomic(row.write().attributes().updates())
        && (!row.hasEventTime()
            || (leadMicros <= MAX_SHARED_EVENT_LEAD_MICROS
                && leadMicros >= -MAX_SHARED_EVENT_AGE_MICROS));
  }

  private boolean canShareBatch(QueuedRow first, QueuedRow next) {
    return isShareable(first)
        && isShareable(next)
        && first.isUpdate() == next.isUpdate()
        // A replay treats all rows of a batch with a condition as conditional.
        && first.write().attributes().hasCondition() == next.write().attributes().hasCondition()
        && RangeKeys.startsWithRangeKey(first.write().rows())
            == RangeKeys.startsWithRangeKey(next.write().rows())
        && first.write().attributes().rowWidth() == next.write().attributes().rowWidth()
        && first.write().tableId() == next.write().tableId()
        && first.write().catalogVersion() == next.write().catalogVersion()
        && first.write().requiredEpoch() == next.write().requiredEpoch()
        && Math.abs(next.deadlineNanos() - first.deadlineNanos()) <= MAX_DEADLINE_SPREAD_NANOS;
  }

  private static PartitionWrite combineRows(List<QueuedRow> rows) {
    return rows.size() == 1
        ? rows.get(0).write()
        : Mutation.combineWrites(rows.stream().map(QueuedRow::write).toList());
  }

  private void reportIfSlow(QueuedRow row, @Nullable ErrorCode error) {
    if (tracer != null) {
      tracer.reportIfSlow(pipeline, row.startNanos(), row.dispatchNanos(), error);
    }
  }

  private void completeRows(List<QueuedRow> rows, WriteResponse response) {
    if (!response.outcomes().isEmpty()) {
      completeUpdates(rows, response);
      return;
    }
    int index = 0;
    for (QueuedRow row : rows) {
      reportIfSlow(row, null);
      row.result().complete(Mutation.computeRowReceipt(response.receipt(), index));
      index += row.write().rows().rowCount();
    }
  }

  /**
   * Only applied rows take positions. Any other row gets that of the next one, or the batch's last.
   */
  private void completeUpdates(List<QueuedRow> rows, WriteResponse response) {
    int lastOffset = -1;
    for (UpdateOutcome outcome : response.outcomes()) {
      lastOffset += outcome.isApplied() ? 1 : 0;
    }
    int offset = 0;
    for (int index = 0; index < rows.size(); index++) {
      QueuedRow row = rows.get(index);
      UpdateOutcome outcome = response.outcomes().get(index);
      reportIfSlow(row, null);
      Objects.requireNonNull(row.mutation().onOutcome()).accept(outcome);
      row.result()
          .complete(
              Mutation.computeRowReceipt(
                  response.receipt(), Math.max(0, Math.min(offset, lastOffset))));
      offset += outcome.isApplied() ? 1 : 0;
    }
  }
}
