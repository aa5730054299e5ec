package io.batondb.server.http;

import io.batondb.client.Mutation;
import io.batondb.producer.NamedWrite;
import io.batondb.producer.Router;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.Diagnostics;
import io.batondb.protocol.Receipt;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The {@code Baton-Producer} and {@code Baton-Sequence} of a write, which make its retries take
 * effect once.
 */
record NamedProducer(String name, long sequence) {
  static final String PRODUCER_HEADER = "Baton-Producer";
  static final String SEQUENCE_HEADER = "Baton-Sequence";
  private static final int MAX_NAME_LENGTH = 256;

  /** Returns null if {@code request} has neither header. */
  static @Nullable NamedProducer fromHeaders(Request request) {
    String name = request.findHeader(PRODUCER_HEADER);
    String sequence = request.findHeader(SEQUENCE_HEADER);
    if (name == null && sequence == null) {
      return null;
    }
    if (name == null || sequence == null) {
      throw BatonException.invalid(
          "header %s is missing; send both %s and %s, or neither",
          name == null ? PRODUCER_HEADER : SEQUENCE_HEADER, PRODUCER_HEADER, SEQUENCE_HEADER);
    }
    if (name.isEmpty() || name.length() > MAX_NAME_LENGTH) {
      throw BatonException.invalid(
          "%s=%s must have 1 to %d characters",
          PRODUCER_HEADER, Diagnostics.describeValue(name), MAX_NAME_LENGTH);
    }
    return new NamedProducer(
        name,
        Request.parseNumber(
            SEQUENCE_HEADER, sequence, 0, Long.MAX_VALUE - NamedWrite.SEQUENCE_OFFSET));
  }

  CompletableFuture<Receipt> writeMutation(Router router, Mutation mutation) {
    long deadlineNanos = router.computeDeadline(Gateway.REQUEST_TIMEOUT);
    return new NamedWrite(router, name, sequence, mutation.write(), deadlineNanos)
        .start(mutation.partition());
  }
}
