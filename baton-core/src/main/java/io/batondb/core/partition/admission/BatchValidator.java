package io.batondb.core.partition.admission;

import io.batondb.core.common.ClusterView;
import io.batondb.core.partition.ShardContext;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Limits;
import io.batondb.protocol.Timestamps;
import io.batondb.protocol.message.Batch;
import io.batondb.protocol.message.FieldComparison;
import io.batondb.protocol.message.LostRow;
import io.batondb.protocol.message.ProducerId;
import io.batondb.protocol.message.RestoreRowsRequest;
import io.batondb.protocol.message.RowUpdate;
import io.batondb.protocol.message.WriteRequest;
import io.batondb.protocol.schema.RowBlock;
import io.batondb.protocol.schema.RowCodec;
import io.batondb.protocol.schema.RowKeys;
import java.util.List;

/**
 * Checks everything about a write that does not depend on the partition's log, so that bad input
 * never enters it.
 */
public final class BatchValidator {

  private BatchValidator() {}

  /**
   * Validates {@code request}, and returns the highest version that its producer has supplied, or
   * 0. {@code partitionClock} is the highest version in the partition.
   *
   * @throws BatonException if it is malformed
   */
  static long validate(
      WriteRequest request, ProducerPolicy policy, ShardContext context, long partitionClock) {
    Batch batch = request.batch();
    validateHeader(batch, policy);
    long version =
        policy.findSuppliedVersion(batch, validateRows(request, context.getView()), partitionClock);
    validateUpdates(batch, context.getView());
    context.clock().validateVersion(version);
    requireWritable(batch, policy, context);
    policy.validateContent(request);
    return version;
  }

  /** Requires that the table of {@code batch} has not been dropped, and that its load takes it. */
  static void requireWritable(Batch batch, ProducerPolicy policy, ShardContext context) {
    context.getView().requireNotDropped(batch.tableId());
    policy.requireAccepted(batch);
  }

  /**
   * Refuses rows of {@code version} below {@code horizon}, which could undo a delete whose
   * tombstone has been collected.
   */
  static void validateHorizon(WriteRequest request, long version, long horizon, String remedy) {
    if (version < horizon) {
      throw BatonException.conflict(
          "rows of time=%s are below horizon=%s of tableId=%d in partition=%d: tombstones up to the horizon are collected, so they could undo a delete; %s",
          Timestamps.toInstant(version),
          Timestamps.toInstant(horizon),
          request.batch().tableId(),
          request.partition(),
          remedy);
    }
  }

  private static void validateHeader(Batch batch, ProducerPolicy policy) {
    if (batch.sequence() < 1
        || batch.previous() < policy.getMinPrevious()
        || batch.previous() >= batch.sequence()) {
      throw BatonException.invalid(
          "sequence=%d must be positive and follow previous=%d",
          batch.sequence(), batch.previous());
    }
    ProducerId.Kind kind = batch.producer().kind();
    if (batch.version() != 0 || !batch.attributes().equals(batch.attributes().restrictTo(kind))) {
      throw BatonException.invalid(
          "only the leader sets version=%d, and a producer of kind=%s sets only its own fields of %s",
          batch.version(), kind, batch.attributes());
    }
    policy.validateHeader(batch);
    if (batch.rows().length() > Limits.MAX_REQUEST_BYTES) {
      throw new BatonException(
          ErrorCode.TOO_LARGE,
          "the rows have %d bytes; the limit is %d"
              .formatted(batch.rows().length(), Limits.MAX_REQUEST_BYTES));
    }
  }

  private static void validateUpdates(Batch batch, ClusterView view) {
    List<RowUpdate> updates = batch.attributes().updates();
    if (updates.isEmpty()) {
      return;
    }
    RowUpdate.validateBatch(updates, batch.rows());
    RowCodec codec = view.getCodec(batch.tableId());
    for (RowUpdate update : updates) {
      for (FieldComparison comparison : update.condition().comparisons()) {
        codec.validateOperands(comparison.position(), comparison.operands());
      }
      if (update.writtenColumns() != null) {
        codec.validateFieldCount(update.writtenColumns().length());
      }
    }
  }

  /** Checks the rows of {@code request} like those of an inbound link. */
  static void validateRestoredRows(RestoreRowsRequest request, ClusterView view) {
    var rows = new RowBlock.Builder();
    request.rows().forEach(row -> rows.add(row.key(), row.value(), row.version()));
    var producer = new ProducerId(ProducerId.Kind.INBOUND, 0, 0);
    validateRows(
        new WriteRequest(
            request.partition(),
            0,
            0,
            new Batch(producer, 0, 1, 0, request.tableId(), rows.build())),
        view);
  }

  private static long validateRows(WriteRequest request, ClusterView view) {
    Batch batch = request.batch();
    boolean needsVersions = batch.producer().kind() == ProducerId.Kind.INBOUND;
    boolean export = needsVersions && LostRow.isExportTable(batch.tableId());
    RowCodec codec = export ? null : view.getCodec(batch.tableId());
    int partitionCount = view.getTopology().partitionCount();
    byte[] data = batch.rows().data();
    long maxVersion = 0;
    int rowCount = 0;
    for (RowBlock.Reader row = batch.rows().createReader(); row.advance(); rowCount++) {
      if (codec != null) {
        codec.validate(data, row);
        RangeDeleteRules.validateRow(batch, row);
      } else {
        LostRow.validate(row);
      }
      int partition = RowKeys.getPartition(data, row.getKeyOffset(), partitionCount);
      if (partition != request.partition()) {
        throw BatonException.invalid(
            "row %d belongs to partition=%d, not %d", rowCount, partition, request.partition());
      }
      long version = row.getVersion(RowBlock.NO_VERSION);
      if (needsVersions ? version < 1 : version != RowBlock.NO_VERSION) {
        throw BatonException.invalid(
            "row %d has version=%d; rows of inbound links, and only those, need a positive version",
            rowCount, version);
      }
      maxVersion = Math.max(maxVersion, version);
    }
    if (rowCount != batch.rows().rowCount()) {
      throw BatonException.invalid(
          "rowCount=%d, but the batch holds %d rows", batch.rows().rowCount(), rowCount);
    }
    return maxVersion;
  }
}
