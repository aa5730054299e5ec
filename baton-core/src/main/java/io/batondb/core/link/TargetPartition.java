package io.batondb.core.link;

import io.batondb.protocol.BatonException;
import io.batondb.protocol.routing.PartitionWrite;
import io.batondb.protocol.routing.ProducerPipeline;
import io.batondb.protocol.routing.Router;
import io.batondb.protocol.schema.RowBlock;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import java.util.function.Function;

/** The rows of one source partition and table that are bound for one partition of the target. */
public final class TargetPartition {
  private static final int MAX_BATCH_BYTES = 1 << 20;

  private final ProducerPipeline pipeline;
  private final Function<RowBlock, PartitionWrite> createWrite;
  private final Consumer<BatonException> onFailure;
  private final Deque<Range> unsentRanges = new ArrayDeque<>();

  /** For each unconfirmed range, the position after which its first row follows. */
  private final Deque<Long> unconfirmedStarts = new ArrayDeque<>();

  private RowBlock.Builder openRows = new RowBlock.Builder();
  private long openStart;
  private long cursor;

  /** The rows with source positions in {@code (previous, sequence]}. */
  private record Range(long previous, long sequence, RowBlock rows) {}

  public TargetPartition(
      ProducerPipeline pipeline,
      long cursor,
      Function<RowBlock, PartitionWrite> createWrite,
      Consumer<BatonException> onFailure) {
    this.pipeline = pipeline;
    this.cursor = cursor;
    this.createWrite = createWrite;
    this.onFailure = onFailure;
  }

  /** Adds the source row at {@code position}, unless the target has it. */
  public void addRow(long position, Consumer<RowBlock.Builder> writeRow) {
    if (position <= cursor) {
      return;
    }
    if (openRows.getRowCount() == 0) {
      openStart = position - 1;
    }
    writeRow.accept(openRows);
    if (openRows.getByteCount() >= MAX_BATCH_BYTES) {
      endRange(position, false);
    }
  }

  /**
   * Queues the rows up to {@code position}. A range without rows is queued only if {@code
   * advanceIdle}.
   */
  public void endRange(long position, boolean advanceIdle) {
    boolean hasRows = openRows.getRowCount() > 0;
    if (position > cursor && (hasRows || (advanceIdle && unconfirmedStarts.isEmpty()))) {
      unsentRanges.add(new Range(cursor, position, openRows.build()));
      unconfirmedStarts.add(hasRows ? openStart : Long.MAX_VALUE);
      openRows = new RowBlock.Builder();
      cursor = position;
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
          createWrite.apply(range.rows()),
          Router.NO_DEADLINE,
          response -> {
            unconfirmedStarts.removeFirst();
            sendRanges(onConfirmed);
            onConfirmed.run();
          },
          onFailure);
    }
  }

  public boolean hasUnsentRanges() {
    return !unsentRanges.isEmpty();
  }

  /** Returns the position up to which every queued row is saved in the target. */
  public long getConfirmedPosition() {
    return unconfirmedStarts.stream().mapToLong(Long::longValue).min().orElse(Long.MAX_VALUE);
  }

  public void close() {
    unsentRanges.clear();
    pipeline.clear();
  }
}
