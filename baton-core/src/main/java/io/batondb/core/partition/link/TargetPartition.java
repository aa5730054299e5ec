package io.batondb.core.partition.link;

import io.batondb.producer.PartitionWrite;
import io.batondb.producer.ProducerPipeline;
import io.batondb.producer.Router;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.schema.RowBlock;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.BiFunction;
import java.util.function.Consumer;

/**
 * One producer's rows for one partition of another cluster, in batches that each cover a range of
 * sequences.
 */
public final class TargetPartition {
  private static final int MAX_BATCH_BYTES = 1 << 20;

  private final ProducerPipeline pipeline;

  /** Takes the rows of a range, and the sequence at which it ends. */
  private final BiFunction<RowBlock, Long, PartitionWrite> createWrite;

  private final Consumer<BatonException> onFailure;
  private final Deque<Range> unsentRanges = new ArrayDeque<>();

  /** For each unconfirmed range, the sequence after which its first row follows. */
  private final Deque<Long> unconfirmedStarts = new ArrayDeque<>();

  private RowBlock.Builder openRows = new RowBlock.Builder();
  private long openStart = Long.MAX_VALUE;
  private long unconfirmedBytes;
  private long cursor;

  /** The rows with sequences in {@code (previous, sequence]}. */
  private record Range(long previous, long sequence, PartitionWrite write) {}

  public TargetPartition(
      ProducerPipeline pipeline,
      long cursor,
      BiFunction<RowBlock, Long, PartitionWrite> createWrite,
      Consumer<BatonException> onFailure) {
    this.pipeline = pipeline;
    this.cursor = cursor;
    this.createWrite = createWrite;
    this.onFailure = onFailure;
  }

  /**
   * Adds the row with {@code sequence}, unless the target has it. It may end the range at {@code
   * sequence}.
   */
  public void addRow(long sequence, Consumer<RowBlock.Builder> writeRow) {
    if (sequence <= cursor) {
      return;
    }
    openStart = Math.min(openStart, sequence - 1);
    writeRow.accept(openRows);
    if (openRows.getByteCount() >= MAX_BATCH_BYTES) {
      endRange(sequence, false);
    }
  }

  /**
   * Queues the rows up to {@code sequence}. A range without rows is queued only if {@code
   * advanceIdle} and no other is pending.
   */
  public void endRange(long sequence, boolean advanceIdle) {
    if (sequence > cursor
        && (openRows.getRowCount() > 0 || (advanceIdle && unconfirmedStarts.isEmpty()))) {
      unconfirmedBytes += openRows.getByteCount();
      unsentRanges.add(new Range(cursor, sequence, createWrite.apply(openRows.build(), sequence)));
      unconfirmedStarts.add(openStart);
      openRows = new RowBlock.Builder();
      openStart = Long.MAX_VALUE;
      cursor = sequence;
    }
  }

  /**
   * Submits queued ranges while the window has room. {@code onConfirmed} runs after each
   * acknowledgement.
   */
  public void sendRanges(Runnable onConfirmed) {
    while (!unsentRanges.isEmpty() && pipeline.hasCapacity()) {
      Range range = unsentRanges.removeFirst();
      pipeline.submit(
          range.previous(),
          range.sequence(),
          range.write(),
          Router.NO_DEADLINE,
          _ -> {
            unconfirmedStarts.removeFirst();
            unconfirmedBytes -= range.write().rows().length();
            sendRanges(onConfirmed);
            onConfirmed.run();
          },
          onFailure);
    }
  }

  /** Returns the sequence at which the last queued range ends. */
  long getCursor() {
    return cursor;
  }

  public boolean hasUnsentRanges() {
    return !unsentRanges.isEmpty();
  }

  boolean hasUnconfirmedRanges() {
    return !unconfirmedStarts.isEmpty();
  }

  long getPendingBytes() {
    return unconfirmedBytes + openRows.getByteCount();
  }

  /**
   * Returns the sequence up to which every added row is committed in the target, or {@link
   * Long#MAX_VALUE} if all are.
   */
  public long getConfirmedSequence() {
    return unconfirmedStarts.stream().mapToLong(Long::longValue).reduce(openStart, Math::min);
  }

  public void close() {
    unsentRanges.clear();
    pipeline.clear();
  }
}
