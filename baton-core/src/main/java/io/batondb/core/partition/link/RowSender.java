package io.batondb.core.partition.link;

import io.batondb.core.partition.stream.RepairState;
import io.batondb.producer.PartitionWrite;
import io.batondb.producer.ProducerPipeline;
import io.batondb.producer.Router;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.Timestamps;
import io.batondb.protocol.message.Batch;
import io.batondb.protocol.message.BatchAttributes;
import io.batondb.protocol.message.LinkSequence;
import io.batondb.protocol.message.LostHorizon;
import io.batondb.protocol.message.ProducerId;
import io.batondb.protocol.schema.RowBlock;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;

/**
 * The pipelines from one source partition and table to its target partitions. It starts from their
 * cursors, and is discarded after a gap or a failure.
 */
final class RowSender {
  /** No more rows are read while this much is unconfirmed, over all target partitions. */
  private static final long MAX_PENDING_BYTES = 4 << 20;

  private final TargetRange range;

  /** The target's epoch when the cursors and {@link #lostHorizons} were read. */
  private final long scanEpoch;

  private final List<LostHorizon> lostHorizons;
  private final Listener listener;
  private final LongUnaryOperator getBranchId;
  private final LongSupplier getTimeMillis;
  private final List<TargetPartition> partitions = new ArrayList<>();
  private TableMapping mapping;
  private long progressTimeMillis;

  /** Learns of the target's responses. */
  interface Listener {
    void onConfirmed();

    /** A cursor is not where this sender left it. */
    void onGap();

    void onFailure(BatonException exception);
  }

  RowSender(
      Router router,
      ProducerId producer,
      TargetRange range,
      long scanEpoch,
      long[] cursors,
      List<LostHorizon> lostHorizons,
      TableMapping mapping,
      LongUnaryOperator getBranchId,
      LongSupplier getTimeMillis,
      Listener listener) {
    this.getBranchId = getBranchId;
    this.getTimeMillis = getTimeMillis;
    this.range = range;
    this.scanEpoch = scanEpoch;
    this.lostHorizons = lostHorizons;
    this.mapping = mapping;
    this.listener = listener;
    for (int index = 0; index < cursors.length; index++) {
      int partitionIndex = index;
      partitions.add(
          new TargetPartition(
              ProducerPipeline.forProducer(
                  router,
                  range.firstPartition() + index,
                  producer,
                  MAX_PENDING_BYTES,
                  _ -> listener.onGap()),
              cursors[index],
              (rows, sequence) ->
                  createWrite(partitions.get(partitionIndex).getCursor(), rows, sequence),
              failure -> {
                // The next scan shows whether the cause has outlasted the epoch.
                if (router.findWriteRefusal(scanEpoch) != null) {
                  listener.onGap();
                } else {
                  listener.onFailure(failure);
                }
              }));
    }
  }

  /** Applies to later rows. Earlier ones stay valid, because columns are only added. */
  void setMapping(TableMapping next) {
    mapping = next;
  }

  /**
   * Sets the source's stream time that has been read. Empty batches carry it, so that the target's
   * horizon can follow.
   */
  void setProgressTime(long timeMillis) {
    progressTimeMillis = timeMillis;
  }

  /**
   * A recovery that empties a partition begins an epoch, and resets its cursors to 0. Only a batch
   * after {@code previous} 0 would meet no gap there, so it is bound to the epoch of the scan.
   */
  private PartitionWrite createWrite(long previous, RowBlock rows, long sequence) {
    long sourceTimeMicros = rows.rowCount() == 0 ? progressTimeMillis * 1000 : 0;
    return new PartitionWrite(
        mapping.target().id(),
        mapping.catalogVersion(),
        rows,
        BatchAttributes.forLink(
            getBranchId.applyAsLong(LinkSequence.getPosition(sequence)), sourceTimeMicros),
        previous == 0 ? scanEpoch : PartitionWrite.ANY_EPOCH);
  }

  /** Adds the rows of a batch of the log, if it is of this table. */
  void addLogRows(Batch batch, long firstPosition) {
    if (batch.tableId() == mapping.source().id()) {
      addLogRows(batch.rows(), batch.version(), firstPosition);
    }
  }

  /** Adds {@code rows} of this table. Those without a version have {@code batchVersion}. */
  void addLogRows(RowBlock rows, long batchVersion, long firstPosition) {
    long position = firstPosition;
    for (RowBlock.Reader row = rows.createReader(); row.advance(); position++) {
      addRow(
          getPartition(rows, row),
          LinkSequence.forPosition(position),
          rows,
          row,
          row.getVersion(batchVersion));
    }
  }

  int getSourceTableId() {
    return mapping.source().id();
  }

  /** Sends one page of the snapshot at {@code position}. */
  void sendSnapshotRows(RowBlock rows, long position) {
    for (RowBlock.Reader row = rows.createReader(); row.advance(); ) {
      TargetPartition partition = getPartition(rows, row);
      addRow(
          partition,
          LinkSequence.forNextPage(position, partition.getCursor()),
          rows,
          row,
          row.getVersion(RowBlock.NO_VERSION));
    }
    for (TargetPartition partition : partitions) {
      partition.endRange(LinkSequence.forNextPage(position, partition.getCursor()), false);
    }
    sendRanges();
  }

  private TargetPartition getPartition(RowBlock rows, RowBlock.Reader row) {
    return partitions.get(range.getIndex(rows.data(), row.getKeyOffset()));
  }

  private void addRow(
      TargetPartition partition, long sequence, RowBlock rows, RowBlock.Reader row, long version) {
    if (version < mapping.minVersion()) {
      return;
    }
    int index = range.getIndex(rows.data(), row.getKeyOffset());
    LostHorizon lostHorizon = lostHorizons.get(index);
    if (lostHorizon.coversRow(mapping.target(), version) && !hasLaterSkipTime(lostHorizon)) {
      throw BatonException.conflict(
          "a recovery has emptied partition=%d of the target, which lost its horizon, so rows before time=%s could undo a delete; continue with 'baton inbound resume --skip-before TIME', where TIME is the horizon that 'baton salvage' printed, that time if you do not know it, or 1970-01-02T00:00:00Z if the table had none; a --skip-before from before that recovery does not count",
          range.firstPartition() + index, Timestamps.toInstant(lostHorizon.maxVersion()));
    }
    partition.addRow(
        sequence, output -> mapping.mapper().addMapped(rows.data(), row, version, output));
  }

  /**
   * Only a skip time from after the recovery is the operator's decision about the rows below its
   * lost horizon. One that was passed under a fast clock may be from before it.
   */
  private boolean hasLaterSkipTime(LostHorizon lostHorizon) {
    long setAtMillis = mapping.minVersionSetAtMicros() / 1000;
    return setAtMillis >= lostHorizon.restartTimeMillis()
        && !RepairState.isInFuture(setAtMillis, getTimeMillis.getAsLong());
  }

  /**
   * Marks every cursor as incomplete, which holds the target's horizon until a backfill has ended.
   */
  void announceBackfill() {
    partitions.forEach(
        partition -> partition.endRange(LinkSequence.forAnnouncement(partition.getCursor()), true));
    sendRanges();
  }

  /**
   * Sends the rows up to {@code position}. With {@code advanceIdle}, a partition without rows gets
   * an empty batch.
   */
  void sendUpTo(long position, boolean advanceIdle) {
    partitions.forEach(
        partition -> partition.endRange(LinkSequence.forPosition(position), advanceIdle));
    sendRanges();
  }

  private void sendRanges() {
    partitions.forEach(partition -> partition.sendRanges(listener::onConfirmed));
  }

  /** Returns whether more rows may be read. */
  boolean hasCapacity() {
    return partitions.stream().noneMatch(TargetPartition::hasUnsentRanges)
        && getPendingBytes() < MAX_PENDING_BYTES;
  }

  /** Returns the size of the rows that were added, and are not confirmed. */
  long getPendingBytes() {
    return partitions.stream().mapToLong(TargetPartition::getPendingBytes).sum();
  }

  /** Returns whether the target has confirmed every batch. */
  boolean isIdle() {
    return partitions.stream().noneMatch(TargetPartition::hasUnconfirmedRanges);
  }

  /**
   * Returns the position up to which the target has committed every row of the log that was added.
   */
  long getConfirmedPosition() {
    return LinkSequence.getPosition(
        partitions.stream().mapToLong(TargetPartition::getConfirmedSequence).min().orElseThrow());
  }

  void close() {
    partitions.forEach(TargetPartition::close);
  }
}
