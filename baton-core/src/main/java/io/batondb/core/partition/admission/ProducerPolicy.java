package io.batondb.core.partition.admission;

import io.batondb.core.common.Responder;
import io.batondb.core.partition.ShardContext;
import io.batondb.core.partition.log.AppliedLog;
import io.batondb.core.partition.log.StreamTail;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.message.Batch;
import io.batondb.protocol.message.ProducerId;
import io.batondb.protocol.message.WriteRequest;
import io.batondb.protocol.message.WriteResponse;

/**
 * What {@link Admission} requires of one kind of producer beyond the common rules, in the order of
 * the calls. A method that refuses a batch throws a {@link BatonException}, unless it says
 * otherwise.
 */
sealed interface ProducerPolicy permits ClientPolicy, NamedPolicy, LoadPolicy, InboundPolicy {
  static ProducerPolicy create(ProducerId.Kind kind, ShardContext context, AppliedLog log) {
    return switch (kind) {
      case CLIENT -> new ClientPolicy(context, log);
      case NAMED -> new NamedPolicy(log);
      case LOAD -> new LoadPolicy(context, log);
      case INBOUND -> new InboundPolicy(context);
    };
  }

  /** Returns the lowest valid {@link Batch#previous}. */
  default long getMinPrevious() {
    return 0;
  }

  void validateHeader(Batch batch);

  /**
   * Returns the highest version that the producer has supplied, or 0.
   *
   * @param maxRowVersion the highest one of a row, or 0
   * @param partitionClock the highest one in the partition
   */
  default long findSuppliedVersion(Batch batch, long maxRowVersion, long partitionClock) {
    return 0;
  }

  /** Requires that the producer may still write. It is checked again before the acknowledgement. */
  default void requireAccepted(Batch batch) {}

  /** Checks the rows against their hash, once {@link #requireAccepted} has passed. */
  default void validateContent(WriteRequest request) {}

  /**
   * Checks a batch that is no duplicate, before its sequence is compared with {@code cursor}, which
   * is 0 for a new producer. Returns false if it has sent a failure to {@code responder}.
   */
  default boolean admitProducer(Batch batch, long cursor, StreamTail tail, Responder responder) {
    return true;
  }

  /** Checks a batch that continues its producer's cursor against the end of the log. */
  default void validateNextBatch(WriteRequest request, StreamTail tail) {}

  /** Returns {@link WriteResponse#obsoleteSequence} for {@code batch}, which has been applied. */
  default long getObsoleteSequence(Batch batch) {
    return 0;
  }
}
