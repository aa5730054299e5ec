package io.batondb.producer;

import io.batondb.protocol.BatonException;
import io.batondb.protocol.Limits;
import io.batondb.protocol.message.Batch;
import io.batondb.protocol.message.ProducerId;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The unfinished writes of a {@link ProducerPipeline}, with their producer id and sequences. It
 * completes them in order, and sends nothing.
 *
 * <p>A server treats every sequence up to the cursor as a duplicate, so the cursor must never pass
 * a write that still waits for its answer. Therefore {@code previous} never skips a write of the
 * window: a later write is stored only after all those before it.
 */
final class WriteWindow {
  interface Listener {
    /** Called when a write is added, or has lost its acknowledgement. */
    void onUnansweredWrite(long deadlineNanos);

    /** Called when the last write has left, before its callback. */
    void onEmpty();
  }

  private final Router router;
  private final boolean assignsSequences;
  private final long maxBytes;
  private final Listener listener;
  private final List<InFlightWrite> writes = new ArrayList<>();
  private ProducerId producer;
  private long byteCount;
  private long lastSequence;
  private long knownCursor;
  private long obsoleteSequence;

  /** The wall time at which the window of a client last ceased to be empty. */
  private long lastUsedMillis;

  /** The same instant on the monotonic clock. */
  private long lastUsedNanos;

  /** The difference between the ids that the partition issues and the wall time. */
  private long idOffsetMillis;

  private @Nullable InFlightWrite completingWrite;

  WriteWindow(
      Router router,
      ProducerId producer,
      boolean assignsSequences,
      long maxBytes,
      Listener listener) {
    this.router = router;
    this.producer = producer;
    this.assignsSequences = assignsSequences;
    this.maxBytes = maxBytes;
    this.listener = listener;
    lastUsedMillis = router.getScheduler().getWallMillis();
  }

  boolean hasCapacity() {
    if (writes.isEmpty()) {
      return true;
    }
    // A client's abandoned write may be stored, and then takes up a receipt on the server.
    long usedCount = assignsSequences ? lastSequence - writes.get(0).sequence + 1 : writes.size();
    return usedCount < Limits.PRODUCER_WINDOW && byteCount < maxBytes;
  }

  boolean isEmpty() {
    return writes.isEmpty();
  }

  int size() {
    return writes.size();
  }

  InFlightWrite get(int index) {
    return writes.get(index);
  }

  boolean contains(InFlightWrite pending) {
    return writes.contains(pending);
  }

  /** Returns a view of {@code first} and the writes behind it. */
  List<InFlightWrite> listFrom(InFlightWrite first) {
    return writes.subList(writes.indexOf(first), writes.size());
  }

  boolean isAwaitingResponse() {
    return writes.stream()
        .anyMatch(pending -> pending.currentAttemptId != 0 && pending.response == null);
  }

  /** Returns the earliest deadline of an unacknowledged write. */
  long getDeadlineNanos() {
    return writes.stream()
        .filter(pending -> pending.response == null)
        .mapToLong(pending -> pending.deadlineNanos)
        .min()
        .orElse(Router.NO_DEADLINE);
  }

  InFlightWrite getCompletingWrite() {
    return Objects.requireNonNull(completingWrite);
  }

  void setKnownCursor(long cursor) {
    knownCursor = cursor;
  }

  void setObsoleteSequence(long sequence) {
    obsoleteSequence = sequence;
  }

  /** Returns the sequence of a client's next write, and first replaces an id that may expire. */
  long prepareNextSequence() {
    if (!assignsSequences) {
      throw new IllegalStateException("producer=%s must supply its sequences".formatted(producer));
    }
    if (writes.isEmpty()) {
      replaceIdleProducer();
    }
    return lastSequence + 1;
  }

  /** Checks the sequences that a producer supplies. */
  void requireContinuation(long previous, long sequence) {
    if (assignsSequences
        || sequence <= previous
        || (!writes.isEmpty() && previous < writes.get(writes.size() - 1).sequence)) {
      throw new IllegalStateException(
          "previous=%d, sequence=%d do not follow lastSequence=%d of producer=%s"
              .formatted(previous, sequence, lastSequence, producer));
    }
  }

  void addWrite(int partition, InFlightWrite pending) {
    if (!hasCapacity()) {
      throw new IllegalStateException(
          "the window of partition=%d is full: writeCount=%d, byteCount=%d"
              .formatted(partition, writes.size(), byteCount));
    }
    lastSequence = pending.sequence;
    writes.add(pending);
    byteCount += pending.write.rows().length();
    listener.onUnansweredWrite(pending.deadlineNanos);
  }

  /** Drops every write without a callback. */
  void clear() {
    while (!writes.isEmpty()) {
      removeWrite(writes.size() - 1);
    }
  }

  private InFlightWrite removeWrite(int index) {
    InFlightWrite pending = writes.remove(index);
    byteCount -= pending.write.rows().length();
    if (writes.isEmpty()) {
      listener.onEmpty();
    }
    return pending;
  }

  /** Returns the batch for an attempt of the write at {@code index}. */
  Batch createBatch(int index) {
    InFlightWrite pending = writes.get(index);
    long previous =
        !assignsSequences
            ? pending.previous
            : index == 0 ? knownCursor : writes.get(index - 1).sequence;
    // A NAMED producer never says which receipts it has, and may ask for an earlier one again.
    // A load leaves one more receipt, which tells its chunk from a skip; see Batch#isSkip.
    long confirmed =
        switch (producer.kind()) {
          case NAMED -> obsoleteSequence;
          case LOAD -> Math.max(0, writes.get(0).sequence - 2);
          case CLIENT, INBOUND -> writes.get(0).sequence - 1;
        };
    return pending.createBatch(producer, previous, confirmed);
  }

  /** Marks {@code first} and the writes behind it to be sent again. */
  void supersedeAttemptsFrom(InFlightWrite first) {
    listFrom(first).forEach(pending -> pending.currentAttemptId = 0);
  }

  void deliverAcknowledgements() {
    while (!writes.isEmpty() && writes.get(0).response != null) {
      if (isAcknowledgedBeforeLoss(writes.get(0))) {
        writes.stream().filter(this::isAcknowledgedBeforeLoss).forEach(this::discardResponse);
        return;
      }
      InFlightWrite head = removeWrite(0);
      knownCursor = head.sequence;
      runCallback(head, head.onResponse, Objects.requireNonNull(head.response));
    }
  }

  private boolean isAcknowledgedBeforeLoss(InFlightWrite pending) {
    return pending.response != null
        && pending.responseEpoch
            < Objects.requireNonNull(router.getView()).roles().getLastLossEpoch();
  }

  /**
   * Lets the current Active answer {@code pending} again. If it has lost the write, that write
   * would otherwise precede those that are resent before it, and follow the report of its own loss.
   */
  private void discardResponse(InFlightWrite pending) {
    pending.response = null;
    pending.indeterminate = true;
    pending.currentAttemptId = 0;
    listener.onUnansweredWrite(pending.deadlineNanos);
  }

  private <T> void runCallback(InFlightWrite pending, Consumer<? super T> callback, T result) {
    InFlightWrite outerWrite = completingWrite;
    completingWrite = pending;
    callback.accept(result);
    completingWrite = outerWrite;
  }

  /** Fails each unacknowledged write for which {@code findCause} returns an exception. */
  void failWrites(Function<InFlightWrite, @Nullable BatonException> findCause) {
    if (writes.isEmpty()) {
      return;
    }
    // Callbacks change the window.
    for (InFlightWrite pending : List.copyOf(writes)) {
      BatonException cause = pending.response == null ? findCause.apply(pending) : null;
      if (cause != null && writes.contains(pending)) {
        failWrite(pending, pending.qualifyFailure(cause));
      }
    }
  }

  void failWrite(InFlightWrite pending, BatonException exception) {
    removeWrite(writes.indexOf(pending));
    runCallback(pending, pending.onFailure, exception);
    deliverAcknowledgements();
  }

  /**
   * Under an expired id, one unanswered attempt would leave the outcome of a write unknown. The
   * wall clock includes a system suspend, but it can also step. Only the old id's cursor keeps an
   * abandoned write from being applied after a later one, so a step must not replace that id.
   */
  private void replaceIdleProducer() {
    long nowMillis = router.getScheduler().getWallMillis();
    long nowNanos = router.getScheduler().getNanoTime();
    boolean hasAbandonedWrite = knownCursor < lastSequence;
    long idleMillis =
        hasAbandonedWrite ? (nowNanos - lastUsedNanos) / 1_000_000 : nowMillis - lastUsedMillis;
    if (idleMillis > producer.kind().getRetentionMillis() / 2) {
      replaceProducer(nowMillis + idOffsetMillis);
    }
    lastUsedMillis = nowMillis;
    lastUsedNanos = nowNanos;
  }

  /** The head is certainly not stored under the old id, so neither is any write linked to it. */
  void replaceProducer(long partitionMillis) {
    producer = ProducerId.forClient(partitionMillis, router.getScheduler().getRandom());
    idOffsetMillis = partitionMillis - router.getScheduler().getWallMillis();
    knownCursor = 0;
    writes.replaceAll(InFlightWrite::copyWithoutAttempts);
  }
}
