package io.batondb.protocol.message;

import io.batondb.protocol.schema.RowBlock;
import io.batondb.protocol.schema.RowTags;

/**
 * How the leader has decided the {@link RowUpdate updates} of a request. The batch in the stream
 * has only the applied rows. Bit {@code i} of a mask stands for row {@code i} of the request.
 *
 * @param conditional whether any update had a condition
 * @param failedRows the rows whose condition has failed
 * @param refusedRows the rows whose result would have been invalid
 * @param atomic whether all rows have one outcome, which is that of row 0
 */
public record Decisions(boolean conditional, int failedRows, int refusedRows, boolean atomic) {
  /**
   * Returns the {@link UpdateOutcome#tag} of each row of the request whose result is {@code batch}.
   */
  public long[] computeTags(Batch batch) {
    RowBlock rows = batch.rows();
    var tags = new long[atomic ? 1 : rows.rowCount() + Integer.bitCount(failedRows | refusedRows)];
    RowBlock.Reader row = rows.createReader();
    for (int index = 0; index < tags.length; index++) {
      if ((failedRows >>> index & 1) != 0) {
        tags[index] = RowTags.CONDITION_FAILED;
      } else if ((refusedRows >>> index & 1) != 0) {
        tags[index] = RowTags.REFUSED;
      } else {
        row.advance();
        tags[index] =
            RowTags.computeTag(
                row.getVersion(batch.version()),
                rows.data(),
                row.getValueOffset(),
                row.getValueLength());
      }
    }
    return tags;
  }
}
