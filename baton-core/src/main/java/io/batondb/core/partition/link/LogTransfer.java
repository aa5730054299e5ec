package io.batondb.core.partition.link;

import io.batondb.core.partition.ShardContext;
import io.batondb.core.partition.log.AppliedLog;
import io.batondb.core.partition.log.StreamReader;
import io.batondb.core.partition.stream.StreamRecord;
import io.batondb.protocol.BatonException;
import java.util.Objects;
import java.util.function.Consumer;

/** Follows the source's log, and sends one table's rows. */
final class LogTransfer implements Transfer {
  private static final int READ_BYTES = 1 << 20;

  /**
   * Rows wait to form batches, so that a whole link sends about this many a second for each table
   * at most.
   */
  private static final long MAX_BATCHES_PER_SECOND = 4096;

  private static final long ADVANCE_INTERVAL_MILLIS = 10_000;

  private final ShardContext context;
  private final AppliedLog log;
  private final StreamReader reader;
  private final RowSender sender;
  private final LinkMemory.Account memory;
  private final Consumer<BatonException> onFailure;
  private final long lingerMillis;

  /** The position of the last record of the source's last time repair, or 0. */
  private final long repairPosition;

  /** Finds the repairs after the start of {@link #reader}, before that one reads. */
  private final StreamReader repairReader;

  /** Has rows only during a read. */
  private final UnrepairedRows unrepairedRows;

  /** Whether the last read stopped short of the end. Otherwise new rows wait for the next tick. */
  private boolean behind;

  private boolean closed;
  private long sentAtNanos;
  private long advancedAtNanos;

  /** {@code pipelineCount} is the number of pipelines of the table, over all source partitions. */
  LogTransfer(
      ShardContext context,
      AppliedLog log,
      StreamReader reader,
      RowSender sender,
      LinkMemory.Account memory,
      int pipelineCount,
      Consumer<BatonException> onFailure) {
    this.context = context;
    this.log = log;
    this.reader = reader;
    this.sender = sender;
    this.memory = memory;
    this.onFailure = onFailure;
    repairPosition = log.getState().getRepair().position();
    repairReader = Objects.requireNonNull(log.openReader(reader.getPosition()));
    unrepairedRows = new UnrepairedRows(context, log, sender.getSourceTableId(), sender, onFailure);
    lingerMillis = pipelineCount * 1000L / MAX_BATCHES_PER_SECOND;
    sentAtNanos = context.getNanoTime();
    advancedAtNanos = sentAtNanos;
  }

  @Override
  public void tick() {
    readRows();
    if (!closed && context.getElapsedMillis(sentAtNanos) >= lingerMillis) {
      sendRows();
    }
  }

  private void sendRows() {
    sentAtNanos = context.getNanoTime();
    boolean advanceIdle = context.getElapsedMillis(advancedAtNanos) >= ADVANCE_INTERVAL_MILLIS;
    if (advanceIdle) {
      advancedAtNanos = sentAtNanos;
    }
    sender.sendUpTo(getAddedPosition(), advanceIdle);
  }

  /** Returns the position up to which the sender has every row. */
  private long getAddedPosition() {
    return Math.min(reader.getPosition(), unrepairedRows.getPrecedingPosition());
  }

  @Override
  public void onConfirmed() {
    memory.recordConfirmation(context.getMonotonicMillis());
    countPendingBytes();
    if (behind) {
      readRows();
    }
  }

  /** Reads on every tick, while the records are in memory. */
  void readRows() {
    boolean hasAllRepairs = repairReader.getPosition() >= repairPosition;
    if (closed
        || !(hasAllRepairs ? reader : repairReader).canRead()
        || !unrepairedRows.isEmpty()
        || !sender.hasCapacity()) {
      memory.cancelRequest();
      return;
    }
    Runnable releaseRead = memory.tryReserveRead();
    if (releaseRead != null && !hasAllRepairs) {
      repairReader.readWhile(
          READ_BYTES,
          record -> {
            unrepairedRows.scanRecord(record);
            return true;
          },
          () -> {
            releaseRead.run();
            context.scheduler().execute(this::readRows);
          });
    } else if (releaseRead != null) {
      long endPosition = log.getHead().position();
      reader.readWhile(
          READ_BYTES,
          this::addRecord,
          () ->
              unrepairedRows.forwardRows(() -> {
                countPendingBytes();
                releaseRead.run();
                finishRead(endPosition);
              }));
    }
  }

  /** Returns whether another record fits. A read may decode to hundreds of times its size. */
  private boolean addRecord(StreamRecord record) {
    if (closed) {
      return false;
    }
    if (record.getEndPosition() <= repairPosition) {
      // The record's time may be in the future, so it does not move the target's horizon.
      record.forEachBatch(unrepairedRows::addBatch);
      return record.getEndPosition() < repairPosition && unrepairedRows.getByteCount() < READ_BYTES;
    }
    try {
      record.forEachBatch(sender::addLogRows);
    } catch (BatonException exception) {
      onFailure.accept(exception);
      return false;
    }
    sender.setProgressTime(record.getTimeMillis());
    countPendingBytes();
    return sender.hasCapacity() && memory.hasCapacity();
  }

  private void finishRead(long endPosition) {
    behind = !closed && !reader.isTruncated() && reader.getPosition() < endPosition;
    if (behind) {
      sendRows();
      context.scheduler().execute(this::readRows);
    }
  }

  private void countPendingBytes() {
    memory.setHeldBytes(closed ? 0 : sender.getPendingBytes(), context.getMonotonicMillis());
  }

  /** Returns the position up to which the target has committed every row. */
  long getConfirmedPosition() {
    return Math.min(getAddedPosition(), sender.getConfirmedPosition());
  }

  @Override
  public boolean isFinished() {
    return reader.isTruncated() || repairReader.isTruncated();
  }

  @Override
  public RowSender getSender() {
    return sender;
  }

  @Override
  public void close() {
    closed = true;
    unrepairedRows.close();
    sender.close();
    memory.cancelRequest();
    countPendingBytes();
  }
}
