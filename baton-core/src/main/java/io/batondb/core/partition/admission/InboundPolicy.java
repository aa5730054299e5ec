package io.batondb.core.partition.admission;

import io.batondb.core.partition.ShardContext;
import io.batondb.core.partition.log.StreamTail;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.message.Batch;
import io.batondb.protocol.message.LostRow;
import io.batondb.protocol.message.WriteRequest;
import io.batondb.protocol.schema.RowBlock;

/** The rows of an inbound link, a loss export, a replay or a salvage keep their own versions. */
record InboundPolicy(ShardContext context) implements ProducerPolicy {
  @Override
  public void validateHeader(Batch batch) {
    if (batch.attributes().sourceTimeMicros() != 0 && batch.rows().rowCount() > 0) {
      throw BatonException.invalid(
          "only a batch without rows sets sourceTimeMicros=%d",
          batch.attributes().sourceTimeMicros());
    }
  }

  @Override
  public long findSuppliedVersion(Batch batch, long maxRowVersion, long partitionClock) {
    long version = Math.max(batch.attributes().sourceTimeMicros(), maxRowVersion);
    // The export of a lost tail must not wait for a clock, because the rejoin waits for it.
    if (version > partitionClock && !LostRow.isExportTable(batch.tableId())) {
      context.clock().validateInboundVersion(version);
    }
    return version;
  }

  @Override
  public void validateNextBatch(WriteRequest request, StreamTail tail) {
    long horizon = tail.getHorizon(request.batch().tableId());
    long minVersion = Long.MAX_VALUE;
    for (RowBlock.Reader row = request.batch().rows().createReader();
        horizon > 0 && row.advance(); ) {
      minVersion = Math.min(minVersion, row.getVersion(RowBlock.NO_VERSION));
    }
    BatchValidator.validateHorizon(
        request,
        minVersion,
        horizon,
        "an inbound link or a loss replay cannot deliver them; export them, and write those that are still valid as new rows; a link continues after 'baton inbound resume --skip-before TIME'");
  }
}
