package io.batondb.core.partition.admission;

import io.batondb.protocol.BatonException;
import io.batondb.protocol.message.Batch;
import io.batondb.protocol.message.LookupRequest;
import io.batondb.protocol.message.LookupResponse;
import io.batondb.protocol.message.LostRow;
import io.batondb.protocol.message.ProducerId;
import io.batondb.protocol.message.SkipRequest;
import io.batondb.protocol.message.WriteRequest;
import io.batondb.protocol.schema.RowBlock;
import java.util.List;

/**
 * Builds the batches that skip a load's chunks. The load's later copy of a skipped chunk is
 * acknowledged without its rows, so no caller may supply such a batch.
 */
public final class ChunkSkips {
  private ChunkSkips() {}

  /** Returns {@code request}, or throws if it would skip a chunk. */
  public static WriteRequest requireNoSkip(WriteRequest request) {
    Batch batch = request.batch();
    if (batch.producer().kind() == ProducerId.Kind.LOAD
        && (batch.isSkip() || (batch.sequence() > 1 && batch.attributes().contentHash() == 0))) {
      throw BatonException.invalid(
          "a load's chunk needs a non-zero contentHash=%d, and confirmed=%d below its sequence=%d",
          batch.attributes().contentHash(), batch.confirmed(), batch.sequence());
    }
    return request;
  }

  /** Returns the look-up whose response {@link #createWrite} needs. */
  static LookupRequest createLookup(SkipRequest request) {
    if (!LostRow.isExportTable(request.exportTableId())) {
      throw BatonException.invalid(
          "exportTableId=%d is not the export of a loss report", request.exportTableId());
    }
    return new LookupRequest(
        request.partition(), request.exportTableId(), List.of(request.exportKey()));
  }

  /** Returns the write for {@code request}, or throws unless {@code export} has its lost chunk. */
  static WriteRequest createWrite(SkipRequest request, LookupResponse export) {
    RowBlock.Reader reader = export.rows().createReader();
    LostRow row = reader.advance() && !reader.isDelete() ? LostRow.decode(reader) : null;
    if (row == null
        || row.producer() == null
        || row.chunk() == null
        || row.version() != request.version()
        || row.chunk().contentHash() != request.contentHash()
        || row.chunk().previous() > request.previous()) {
      throw BatonException.invalid(
          "exportTableId=%d has no lost chunk of version=%d and contentHash=%d after previous=%d at this exportKey",
          request.exportTableId(), request.version(), request.contentHash(), request.previous());
    }
    return new WriteRequest(
        request.partition(),
        request.epoch(),
        request.catalogVersion(),
        Batch.forSkip(
            row.producer(),
            request.previous(),
            row.sequence(),
            row.chunk().contentHash(),
            row.tableId(),
            row.version()));
  }
}
