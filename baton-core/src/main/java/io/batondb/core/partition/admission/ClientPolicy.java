package io.batondb.core.partition.admission;

import io.batondb.core.common.Responder;
import io.batondb.core.partition.ShardContext;
import io.batondb.core.partition.log.AppliedLog;
import io.batondb.core.partition.log.StreamTail;
import io.batondb.core.partition.stream.ClientGeneration;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.message.Batch;
import io.batondb.protocol.message.ProducerId;

/** A client's id carries its creation time, so that an id whose cursor is gone is refused. */
record ClientPolicy(ShardContext context, AppliedLog log) implements ProducerPolicy {
  @Override
  public void validateHeader(Batch batch) {
    if (batch.rows().rowCount() == 0) {
      throw BatonException.invalid("a write of producer kind=CLIENT needs at least one row");
    }
  }

  @Override
  public boolean admitProducer(Batch batch, long cursor, StreamTail tail, Responder responder) {
    if (cursor != 0) {
      return true;
    }
    ClientGeneration generation = log.getState().getCursors().getClientGeneration();
    long timeMillis = tail.getTimeMillis();
    long retentionMillis = ProducerId.Kind.CLIENT.getRetentionMillis();
    long creationMillis = ClientGeneration.getCreationMillis(batch.producer().high());
    // A cursor cannot be released before its id's time, so fast clocks could fill the memory.
    long maxLeadMillis =
        context.memory().getCursors().isReleaseDue(ProducerId.Kind.CLIENT)
            ? context.settings().cursors().minIdleTime().toMillis()
            : retentionMillis;
    if (creationMillis >= Math.max(timeMillis - retentionMillis, tail.getClientCutoffMillis())
        && creationMillis <= timeMillis + maxLeadMillis
        && generation.allowsId(batch.producer().high())) {
      return true;
    }
    responder.fail(
        ErrorCode.UNKNOWN_PRODUCER,
        batch.producer()
            + " has no cursor, and was created too long before or after timeMillis="
            + timeMillis,
        generation.createIdHigh(timeMillis));
    return false;
  }
}
