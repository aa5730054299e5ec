package io.batondb.core.partition.admission;

import io.batondb.core.common.Responder;
import io.batondb.core.partition.MemoryLimits;
import io.batondb.protocol.Receipt;
import io.batondb.protocol.message.Batch;
import org.jspecify.annotations.Nullable;

/**
 * An admitted request that is answered once {@code endPosition} is applied.
 *
 * @param batch null for a checkpoint
 * @param receipt null for a duplicate, which gets the original's receipt
 */
record AdmittedWrite(
    long endPosition,
    @Nullable Batch batch,
    @Nullable Receipt receipt,
    Responder responder,
    long byteCount) {
  AdmittedWrite(
      long endPosition, @Nullable Batch batch, @Nullable Receipt receipt, Responder responder) {
    this(endPosition, batch, receipt, responder, MemoryLimits.estimateBytes(batch));
  }
}
