package io.batondb.verification.simulation.check;

import io.batondb.protocol.Receipt;
import io.batondb.protocol.message.LostRow;
import io.batondb.protocol.message.ProducerId;
import io.batondb.protocol.schema.RowBlock;
import io.batondb.verification.simulation.storage.StoredRow;

/**
 * A committed row of a partition's stream.
 *
 * @param appliedAt when a server first applied it, in the history's time
 */
record StreamRow(int partition, long epoch, ProducerId.Kind kind, StoredRow row, long appliedAt) {
  Receipt getReceipt() {
    return new Receipt(epoch, partition, row.position(), row.version());
  }

  boolean isExported() {
    return LostRow.isExportTable(row.tableId());
  }

  /** Requires {@link #isExported}. */
  LostRow decodeLostRow() {
    var block = new RowBlock.Builder();
    block.add(row.key(), row.value(), row.version());
    RowBlock.Reader reader = block.build().createReader();
    reader.advance();
    return LostRow.decode(reader);
  }
}
