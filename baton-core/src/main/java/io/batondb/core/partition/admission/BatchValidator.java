package io.batondb.core.partition.admission;

import io.batondb.core.common.ClusterView;
import io.batondb.core.partition.ShardContext;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Limits;
import io.batondb.protocol.Timestamps;
import io.batondb.protocol.message.Batch;
import io.batondb.protocol.message.LostRow;
import io.batondb.protocol.message.ProducerId;
import io.batondb.protocol.message.RestoreRowsRequest;
import io.batondb.protocol.message.WriteRequest;
import io.batondb.protocol.schema.RowBlock;
import io.batondb.protocol.schema.RowCodec;
import io.batondb.protocol.schema.RowKeys;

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
  static long validate(WriteRequest request, ShardContext context, long partitionClock) {
    Batch batch = request.batch();
    validateHeader(batch);

    long version = Math.max(batch.version(), validateRows(request, context.getView()));
    // The export of a lost tail must not wait for a clock, because the rejoin waits for it.
    if (batch.producer().kind() == ProducerId.Kind.INBOUND
        && version > partitionClock
        && !LostRow.isExportTable(batch.tableId())) {
      context.clock().validateInboundVersion(version);
    }
    context.clock().validateVersion(version);
    requireWritable(batch, context);
    return version;
  }

  /** Requires that the table of {@code batch} has not been dropped, and that its load takes it. */
  static void requireWritable(Batch batch, ShardContext context) {
    context.getView().requireNotDropped(batch.tableId());
    if (batch.producer().kind() == ProducerId.Kind.LOAD && !batch.isSkip()) {
      context.loads().requireAccepted(batch);
    }
  }

  /**
   * Refuses a batch of a load or link with a row below {@code horizon}, which could undo a delete
   * whose tombstone has been collected. A load is already refused at its empty first chunk.
   */
  static void validateHorizon(WriteRequest request, long horizon) {
    Batch batch = request.batch();
    boolean load = batch.producer().kind() == ProducerId.Kind.LOAD;
    long version = load ? batch.version() : Long.MAX_VALUE;
    for (RowBlock.Reader row = batch.rows().createReader();
        !load && horizon > 0 && row.advance(); ) {
      version = Math.min(version, row.getVersion(RowBlock.NO_VERSION));
    }
    if (version < horizon) {
      throw BatonException.conflict(
          "rows of time=%s are below horizon=%s of tableId=%d in partition=%d: tombstones up to the horizon are collected, so they could undo a delete; %s",
          Timestamps.toInstant(version),
          Timestamps.toInstant(horizon),
          batch.tableId(),
          request.partition(),
          load
              ? "cancel this load, and use a new load id with a later --as-of or none"
              : "an inbound link or a loss replay cannot deliver them; export them, and write those that are still valid as new rows; a link continues after 'baton inbound resume --skip-before TIME'");
    }
  }

  private static void validateHeader(Batch batch) {
    ProducerId.Kind kind = batch.producer().kind();
    long minPrevious = kind == ProducerId.Kind.NAMED ? Batch.ANY_PREVIOUS : 0;
    if (batch.sequence() < 1
        || batch.previous() < minPrevious
        || batch.previous() >= batch.sequence()) {
      throw BatonException.invalid(
          "sequence=%d must be positive and follow previous=%d",
          batch.sequence(), batch.previous());
    }
    if (kind == ProducerId.Kind.LOAD) {
      if ((batch.sequence() != batch.previous() + 1 && !batch.isSkip())
          || batch.sequence() - 1 > Limits.MAX_CHUNK_COUNT
          || batch.version() < 1) {
        throw BatonException.invalid(
            "a load needs consecutive chunks up to %d and a positive version: previous=%d, sequence=%d, version=%d",
            Limits.MAX_CHUNK_COUNT, batch.previous(), batch.sequence(), batch.version());
      }
    } else if ((batch.contentHash() != 0 && kind == ProducerId.Kind.CLIENT)
        || (batch.version() != 0
            && (kind != ProducerId.Kind.INBOUND || batch.rows().rowCount() > 0))) {
      throw BatonException.invalid(
          "only a load sets version=%d, and only a load, a link or a named producer sets contentHash=%d",
          batch.version(), batch.contentHash());
    }
    // A named producer's batch with a hash and no rows reserves its sequence.
    if (!kind.isBulk() && batch.rows().rowCount() == 0 && batch.contentHash() == 0) {
      throw BatonException.invalid("a write of producer kind=%s needs at least one row", kind);
    }
    if (batch.rows().length() > Limits.MAX_REQUEST_BYTES) {
      throw new BatonException(
          ErrorCode.TOO_LARGE,
          "the rows have %d bytes; the limit is %d"
              .formatted(batch.rows().length(), Limits.MAX_REQUEST_BYTES));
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
            new Batch(producer, 0, 1, 0, 0, request.tableId(), 0, rows.build())),
        view);
  }

  private static long validateRows(WriteRequest request, ClusterView view) {
    Batch batch = request.batch();
    boolean export =
        LostRow.isExportTable(batch.tableId())
            && batch.producer().kind() == ProducerId.Kind.INBOUND;
    RowCodec codec = export ? null : view.getCodec(batch.tableId());
    int partitionCount = view.getTopology().partitionCount();
    boolean needsVersions = batch.producer().kind() == ProducerId.Kind.INBOUND;
    byte[] data = batch.rows().data();
    long maxVersion = 0;
    int rowCount = 0;
    for (RowBlock.Reader row = batch.rows().createReader(); row.advance(); rowCount++) {
      if (codec != null) {
        codec.validate(data, row);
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
