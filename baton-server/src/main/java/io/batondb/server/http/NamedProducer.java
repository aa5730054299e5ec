package io.batondb.server.http;

import io.batondb.client.Mutation;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.Diagnostics;
import io.batondb.protocol.Receipt;
import io.batondb.protocol.message.Batch;
import io.batondb.protocol.message.ProducerId;
import io.batondb.protocol.message.WriteResponse;
import io.batondb.protocol.routing.ProducerPipeline;
import io.batondb.protocol.routing.Router;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The {@code Baton-Producer} and {@code Baton-Sequence} of a write, which make its retries take
 * effect once.
 */
record NamedProducer(String name, long sequence) {
  private static final String PRODUCER_HEADER = "Baton-Producer";
  private static final String SEQUENCE_HEADER = "Baton-Sequence";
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
    // A partition's sequences start at 1, and a caller's may start at 0.
    return new NamedProducer(
        name, Request.parseNumber(SEQUENCE_HEADER, sequence, 0, Long.MAX_VALUE - 1));
  }

  CompletableFuture<Receipt> writeMutation(Router router, Mutation mutation) {
    var result = new CompletableFuture<WriteResponse>();
    ProducerPipeline.forProducer(
            router,
            mutation.partition(),
            ProducerId.forName(name),
            Long.MAX_VALUE,
            cursor ->
                result.completeExceptionally(
                    new IllegalStateException(
                        "a write that may follow any sequence got a gap at cursor=" + cursor)))
        .submit(
            Batch.ANY_PREVIOUS,
            sequence + 1,
            mutation.write(),
            router.computeDeadline(Gateway.REQUEST_TIMEOUT),
            result::complete,
            result::completeExceptionally);
    return result.thenApply(this::getReceipt);
  }

  /**
   * A sequence below the cursor may have been skipped, so only its receipt proves that it was
   * saved.
   */
  private Receipt getReceipt(WriteResponse response) {
    if (response.duplicate() && response.receipt().position() == 0) {
      throw BatonException.conflict(
          "%s=%d is below a sequence that %s=%s has already used, and has no receipt, so this request was ignored; sequences must increase",
          SEQUENCE_HEADER, sequence, PRODUCER_HEADER, Diagnostics.describeValue(name));
    }
    return response.receipt();
  }
}
