package io.batondb.producer;

import io.batondb.protocol.BatonException;
import io.batondb.protocol.StageTime;
import io.batondb.protocol.WriteStage;
import io.batondb.protocol.message.Batch;
import io.batondb.protocol.message.ProducerId;
import io.batondb.protocol.message.WriteResponse;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A write in the window of a {@link ProducerPipeline}, with what is known about its attempts. */
final class InFlightWrite extends HedgedRequest {
  /** The {@code previous} that the producer supplied. A client's pipeline derives its own. */
  final long previous;

  final long sequence;
  final PartitionWrite write;
  final long deadlineNanos;
  final Consumer<? super WriteResponse> onResponse;
  final Consumer<? super BatonException> onFailure;

  /** The attempt whose failure decides what happens next, or 0 if the write must be sent. */
  long currentAttemptId;

  int inFlightCount;

  /** Whether an attempt has ended with OUTCOME_UNKNOWN. */
  boolean indeterminate;

  /** The acknowledgement, kept until all earlier writes have left the window. */
  @Nullable WriteResponse response;

  /** The epoch of the attempt that {@link #response} answers. */
  long responseEpoch;

  // The state of the WriteTracer is inline, so that a fast write needs no further object.
  List<StageTime> endedWaits = List.of();
  @Nullable WriteStage waitStage;
  @Nullable Route waitRoute;
  long waitStartNanos;
  long stalledNanosAtWaitStart;

  /** The route of the first attempt since all earlier ones were answered. */
  private @Nullable Route firstRoute;

  InFlightWrite(
      long previous,
      long sequence,
      PartitionWrite write,
      long deadlineNanos,
      Consumer<? super WriteResponse> onResponse,
      Consumer<? super BatonException> onFailure) {
    this.previous = previous;
    this.sequence = sequence;
    this.write = write;
    this.deadlineNanos = deadlineNanos;
    this.onResponse = onResponse;
    this.onFailure = onFailure;
  }

  void recordAttempt(long attemptId, Route route) {
    currentAttemptId = attemptId;
    if (inFlightCount++ == 0) {
      firstRoute = route;
    }
  }

  /**
   * Returns whether a responsive server has yet to answer an earlier attempt. A failure now would
   * have the code OUTCOME_UNKNOWN, although the outcome is about to be known.
   */
  boolean isAwaitingOutcome() {
    return inFlightCount > 0
        && !indeterminate
        && Objects.requireNonNull(firstRoute).connection().isResponsive();
  }

  /** Returns false only if every attempt was refused, so that none can ever take effect. */
  boolean mayBeApplied() {
    return indeterminate || inFlightCount > 0;
  }

  /** Returns {@code cause} if the write is certainly not applied, else OUTCOME_UNKNOWN. */
  BatonException qualifyFailure(BatonException cause) {
    return mayBeApplied() ? RoutingErrors.createOutcomeUnknown(cause) : cause;
  }

  /** Returns the batch of one attempt. See {@link Batch} for the arguments. */
  Batch createBatch(ProducerId producer, long previousSequence, long confirmed) {
    return new Batch(
        producer,
        previousSequence,
        sequence,
        confirmed,
        write.tableId(),
        write.attributes(),
        write.rows());
  }

  InFlightWrite copyWithoutAttempts() {
    var copy = new InFlightWrite(previous, sequence, write, deadlineNanos, onResponse, onFailure);
    copy.endedWaits = endedWaits;
    copy.waitStage = waitStage;
    copy.waitRoute = waitRoute;
    copy.waitStartNanos = waitStartNanos;
    copy.stalledNanosAtWaitStart = stalledNanosAtWaitStart;
    return copy;
  }
}
