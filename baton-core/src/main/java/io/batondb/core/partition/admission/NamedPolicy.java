package io.batondb.core.partition.admission;

import io.batondb.core.partition.log.AppliedLog;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.message.Batch;

/** A named producer may skip sequences, and reserves each by a batch with a hash and no rows. */
record NamedPolicy(AppliedLog log) implements ProducerPolicy {
  @Override
  public long getMinPrevious() {
    return Batch.ANY_PREVIOUS;
  }

  @Override
  public void validateHeader(Batch batch) {
    if (batch.rows().rowCount() == 0 && batch.attributes().contentHash() == 0) {
      throw BatonException.invalid(
          "a write of producer kind=NAMED needs at least one row, or a contentHash");
    }
  }

  @Override
  public long getObsoleteSequence(Batch batch) {
    return log.getState().getCursors().getObsoleteSequence(batch);
  }
}
