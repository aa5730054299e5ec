package io.batondb.producer;

import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Limits;
import io.batondb.protocol.Message;
import io.batondb.protocol.WriteStage;
import io.batondb.protocol.message.Batch;
import io.batondb.protocol.message.Failure;
import io.batondb.protocol.message.ProducerId;
import io.batondb.protocol.message.TimedRequest;
import io.batondb.protocol.message.WriteRequest;
import io.batondb.protocol.message.WriteResponse;
import io.batondb.protocol.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One producer's ordered window of writes to one partition. It sends them to the Active's leader
 * without waiting for each other, and resends them in order across leaders and epochs.
 *
 * <p>Acknowledgements are delivered in the order of submission. A failure has the code
 * OUTCOME_UNKNOWN unless every attempt was refused. The exception is a load's or link's error that
 * is not retryable, which keeps its code. A write has left the window when its callback runs, so
 * the callback may submit the next.
 *
 * <p>A server treats every sequence up to the cursor as a duplicate, so the cursor must never pass
 * a write that still waits for its answer. Therefore {@code previous} never skips a write of the
 * window: a later write is stored only after all those before it.
 */
public final class ProducerPipeline {
  /** Above the pause of a switchover. */
  private static final long SLOW_RESPONSE_NANOS = Duration.ofMillis(500).toNanos();

  private final Router router;
  private final int partition;
  private final long maxBytes;

  /** Null if the pipeline assigns the sequences itself. */
  private final @Nullable LongConsumer onGap;

  private final Backoff backoff;
  private final Operation operation = new WindowOperation();
  private final List<InFlightWrite> window = new ArrayList<>();
  private ProducerId producer;
  private long windowBytes;
  private long lastSequence;
  private long knownCursor;
  private long obsoleteSequence;
  private long attemptCount;
  private long lastExpiryNanos = Long.MIN_VALUE;
  private boolean expiryScheduled;

  /** The wall time at which the window of a client last ceased to be empty. */
  private long lastUsedMillis;

  /** The same instant on the monotonic clock. */
  private long lastUsedNanos;

  /** The difference between the ids that the partition issues and the wall time. */
  private long idOffsetMillis;

  /**
   * Whether a role change can make a write fail. Otherwise no role needs to be checked per write.
   */
  private boolean mayBeRefused;

  /** How many writes may be in flight. OVERLOADED sets it to 1, and each acknowledgement adds 1. */
  private int sendLimit = Limits.PRODUCER_WINDOW;

  private boolean lastResponseSlow;
  private @Nullable Route route;
  private @Nullable Route cachedRoute;
  private long cachedRouteVersion = -1;
  private @Nullable Failure lastFailure;
  private @Nullable WriteTracer tracer;
  private @Nullable InFlightWrite completingWrite;

  private ProducerPipeline(
      Router router,
      int partition,
      ProducerId producer,
      long maxBytes,
      @Nullable LongConsumer onGap) {
    this.router = router;
    this.partition = partition;
    this.producer = producer;
    this.maxBytes = maxBytes;
    this.onGap = onGap;
    lastUsedMillis = router.getScheduler().getWallMillis();
    backoff = Backoff.forRequests(router.getScheduler());
  }

  /**
   * Returns a pipeline that has a CLIENT producer id of its own and assigns the sequences. A failed
   * write does not affect later ones, and an expired id is replaced.
   *
   * @param maxBytes the window is full once its rows reach this size
   */
  public static ProducerPipeline forClient(Router router, int partition, long maxBytes) {
    Scheduler scheduler = router.getScheduler();
    ProducerId producer = ProducerId.forClient(scheduler.getWallMillis(), scheduler.getRandom());
    return new ProducerPipeline(router, partition, producer, maxBytes, null);
  }

  /**
   * Returns a pipeline for a producer that supplies its own sequences.
   *
   * @param onGap gets the partition's cursor if the oldest write does not continue it. The window
   *     has then been cleared as by {@link #clear}. The cursor may not be committed yet.
   */
  public static ProducerPipeline forProducer(
      Router router, int partition, ProducerId producer, long maxBytes, LongConsumer onGap) {
    return new ProducerPipeline(router, partition, producer, maxBytes, onGap);
  }

  /** Returns whether a write of any size may be submitted. */
  public boolean hasCapacity() {
    if (window.isEmpty()) {
      return true;
    }
    // A client's abandoned write may be stored, and then takes up a receipt on the server.
    long usedCount = onGap == null ? lastSequence - window.get(0).sequence + 1 : window.size();
    return usedCount < Limits.PRODUCER_WINDOW && windowBytes < maxBytes;
  }

  /** Lets the partition forget a named producer's receipts up to {@code sequence}. */
  void setObsoleteSequence(long sequence) {
    obsoleteSequence = sequence;
  }

  /** Lets {@code writeTracer} time the writes. It must precede the first one. */
  public void setTracer(@Nullable WriteTracer writeTracer) {
    tracer = writeTracer;
  }

  int getPartition() {
    return partition;
  }

  /** Returns the write whose callback is running. */
  InFlightWrite getCompletingWrite() {
    return Objects.requireNonNull(completingWrite);
  }

  public boolean isEmpty() {
    return window.isEmpty();
  }

  /** Submits a write to a pipeline from {@link #forClient}. Requires {@link #hasCapacity}. */
  public void submit(
      PartitionWrite write,
      long deadlineNanos,
      Consumer<? super WriteResponse> onResponse,
      Consumer<? super BatonException> onFailure) {
    if (onGap != null) {
      throw new IllegalStateException("producer=%s must supply its sequences".formatted(producer));
    }
    if (window.isEmpty()) {
      replaceIdleProducer();
    }
    addWrite(new InFlightWrite(0, lastSequence + 1, write, deadlineNanos, onResponse, onFailure));
  }

  /**
   * Submits a write to a pipeline from {@link #forProducer}. Requires {@link #hasCapacity}.
   *
   * @param previous see {@link Batch#previous}; unless the window is empty, at least the last
   *     submitted sequence
   * @param deadlineNanos may be {@link Router#NO_DEADLINE}
   */
  public void submit(
      long previous,
      long sequence,
      PartitionWrite write,
      long deadlineNanos,
      Consumer<? super WriteResponse> onResponse,
      Consumer<? super BatonException> onFailure) {
    if (onGap == null
        || sequence <= previous
        || (!window.isEmpty() && previous < window.get(window.size() - 1).sequence)) {
      throw new IllegalStateException(
          "previous=%d, sequence=%d do not follow lastSequence=%d of producer=%s"
              .formatted(previous, sequence, lastSequence, producer));
    }
    addWrite(new InFlightWrite(previous, sequence, write, deadlineNanos, onResponse, onFailure));
  }

  /** Drops every write without a callback. Those already sent may still be applied. */
  public void clear() {
    while (!window.isEmpty()) {
      removeWrite(window.size() - 1);
    }
  }

  private void addWrite(InFlightWrite pending) {
    if (!hasCapacity()) {
      throw new IllegalStateException(
          "the window of partition=%d is full: writeCount=%d, byteCount=%d"
              .formatted(partition, window.size(), windowBytes));
    }
    mayBeRefused |= router.isPinned() || pending.write.requiredEpoch() != PartitionWrite.ANY_EPOCH;
    lastSequence = pending.sequence;
    window.add(pending);
    windowBytes += pending.write.rows().length();
    router.getOperations().add(operation, pending.deadlineNanos);
    if (findRefusal(pending) != null) {
      router.getScheduler().execute(this::advanceWindow);
    } else if (pending.deadlineNanos <= lastExpiryNanos) {
      scheduleExpiry();
    } else {
      sendWrites();
    }
    if (tracer != null && pending.currentAttemptId == 0) {
      traceUnsentWrite(tracer, pending);
    }
  }

  private void traceUnsentWrite(WriteTracer writeTracer, InFlightWrite pending) {
    if (findRoute() == null) {
      var view = router.getView();
      boolean lacksActive = view != null && view.roles().getActive() == null;
      writeTracer.recordCause(
          pending, lacksActive ? WriteStage.ROLE_CHANGE : WriteStage.CONNECTION, null);
    } else if (lastFailure != null && route != null) {
      writeTracer.recordCause(
          pending, WriteTracer.classifyFailure(lastFailure.code(), route), route);
    } else if (window.size() > sendLimit) {
      writeTracer.recordCause(pending, WriteStage.OVERLOAD, route);
    }
  }

  private InFlightWrite removeWrite(int index) {
    InFlightWrite pending = window.remove(index);
    windowBytes -= pending.write.rows().length();
    if (window.isEmpty()) {
      // The next write must not inherit the delay that these writes' failures have built up.
      backoff.cancel();
      backoff.reset();
      router.getOperations().remove(operation);
    }
    return pending;
  }

  private @Nullable BatonException findRefusal(InFlightWrite pending) {
    return mayBeRefused ? router.findWriteRefusal(pending.write.requiredEpoch()) : null;
  }

  private void advanceWindow() {
    deliverAcknowledgements();
    if (mayBeRefused) {
      // A pinned cluster that has just been fenced still answers the writes that it was sent.
      failWrites(pending ->
          pending.inFlightCount > 0 && router.findWriteRoute(partition) == null
              ? null
              : findRefusal(pending));
    }
    sendWrites();
  }

  private void deliverAcknowledgements() {
    while (!window.isEmpty() && window.get(0).response != null) {
      if (isAcknowledgedBeforeLoss(window.get(0))) {
        window.stream().filter(this::isAcknowledgedBeforeLoss).forEach(this::discardResponse);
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
    router.getOperations().add(operation, pending.deadlineNanos);
  }

  private <T> void runCallback(InFlightWrite pending, Consumer<? super T> callback, T result) {
    InFlightWrite outerWrite = completingWrite;
    completingWrite = pending;
    callback.accept(result);
    completingWrite = outerWrite;
  }

  /** Fails each unacknowledged write for which {@code findCause} returns an exception. */
  private void failWrites(Function<InFlightWrite, @Nullable BatonException> findCause) {
    if (window.isEmpty()) {
      return;
    }
    // Callbacks change the window.
    for (InFlightWrite pending : List.copyOf(window)) {
      BatonException cause = pending.response == null ? findCause.apply(pending) : null;
      if (cause != null && window.contains(pending)) {
        failWrite(pending, pending.qualifyFailure(cause));
      }
    }
  }

  private void failWrite(InFlightWrite pending, BatonException exception) {
    removeWrite(window.indexOf(pending));
    runCallback(pending, pending.onFailure, exception);
    deliverAcknowledgements();
  }

  private void sendWrites() {
    Route next = window.isEmpty() || backoff.isWaiting() ? null : findRoute();
    if (next == null) {
      return;
    }
    if (route != null && route.keepsAttempts(next) && isAwaitingResponse()) {
      next = route;
    }
    if (route != null && !next.hasSameTarget(route)) {
      supersedeAttempts(0);
      sendLimit = Limits.PRODUCER_WINDOW;
    }
    route = next;
    for (int index = 0; index < Math.min(window.size(), sendLimit); index++) {
      InFlightWrite pending = window.get(index);
      if (pending.currentAttemptId == 0 && pending.response == null) {
        long nowNanos = router.getScheduler().getNanoTime();
        // The writes behind one that is about to fail must not be linked to it.
        if (pending.deadlineNanos <= nowNanos) {
          scheduleExpiry();
          return;
        }
        if (findRefusal(pending) != null || !pending.write.allowsEpoch(next.writeEpoch())) {
          return;
        }
        if (next.connection().isCongested()) {
          backoff.scheduleRetry(this::advanceWindow);
          return;
        }
        if (index > 0 && next.connection().writeCredits.isScarce() && isSlow(nowNanos)) {
          // The response to the head continues the window.
          return;
        }
        BacklogRamp ramp = next.connection().findBacklogRamp();
        if ((ramp != null && !ramp.admitWrite(operation, pending.deadlineNanos))
            || (producer.kind().isBulk()
                && !router.getBulkRamp().tryAcquire(operation, pending.write.rows().length()))
            || !next.connection().writeCredits.tryAcquire(operation)) {
          return;
        }
        if (tracer != null) {
          tracer.recordAttempt(pending, next, nowNanos);
        }
        pending.startHedgeDelay(router, next, nowNanos);
        sendAttempt(next, index);
      }
    }
  }

  /**
   * A client's partitions share the credits of its gateway. The writes to an overloaded leader would
   * soon hold them all, so a slow partition keeps to one. See journal/overloaded-leaders.md.
   */
  private boolean isSlow(long nowNanos) {
    return lastResponseSlow || nowNanos - window.get(0).getSentAtNanos() > SLOW_RESPONSE_NANOS;
  }

  private boolean isAwaitingResponse() {
    return window.stream()
        .anyMatch(pending -> pending.currentAttemptId != 0 && pending.response == null);
  }

  /** The periodic scan would fail a backlog of expired writes more slowly than new ones arrive. */
  private void scheduleExpiry() {
    if (!expiryScheduled) {
      expiryScheduled = true;
      router
          .getScheduler()
          .execute(() -> {
            expiryScheduled = false;
            operation.expire(router.getScheduler().getNanoTime());
          });
    }
  }

  private @Nullable Route findRoute() {
    if (cachedRouteVersion != router.getRouteVersion(partition)) {
      cachedRouteVersion = router.getRouteVersion(partition);
      cachedRoute = router.findWriteRoute(partition);
    }
    return cachedRoute;
  }

  private void supersedeAttempts(int fromIndex) {
    window.subList(fromIndex, window.size()).forEach(pending -> pending.currentAttemptId = 0);
  }

  private void sendAttempt(Route attemptRoute, int index) {
    InFlightWrite pending = window.get(index);
    pending.recordAttempt(++attemptCount, attemptRoute);
    router.sendAttempt(new WriteAttempt(attemptRoute, index));
  }

  private WriteRequest createRequest(Route attemptRoute, int index) {
    InFlightWrite pending = window.get(index);
    long previous =
        onGap != null
            ? pending.previous
            : index == 0 ? knownCursor : window.get(index - 1).sequence;
    // A NAMED producer never says which receipts it has, and may ask for an earlier one again.
    // A load leaves one more receipt, which tells its chunk from a skip; see Batch#isSkip.
    long confirmed =
        switch (producer.kind()) {
          case NAMED -> obsoleteSequence;
          case LOAD -> Math.max(0, window.get(0).sequence - 2);
          case CLIENT, INBOUND -> window.get(0).sequence - 1;
        };
    return new WriteRequest(
        partition,
        attemptRoute.writeEpoch(),
        pending.write.catalogVersion(),
        pending.createBatch(producer, previous, confirmed),
        TimedRequest.computeTimeoutMillis(
            pending.deadlineNanos, router.getScheduler().getNanoTime()),
        router.toAgreedDeadline(pending.deadlineNanos));
  }

  /** {@code attempt} is null for a hedge, whose failure causes no retry. */
  private void receiveResponse(
      InFlightWrite pending, @Nullable WriteAttempt attempt, long epoch, Message response) {
    pending.inFlightCount--;
    if (pending.response != null || !window.contains(pending)) {
      return;
    }
    if (response instanceof Failure failure) {
      pending.indeterminate |= failure.code() == ErrorCode.OUTCOME_UNKNOWN;
      if (attempt != null && attempt.isCurrent()) {
        handleFailure(attempt, failure);
      }
    } else {
      pending.response = (WriteResponse) response;
      pending.responseEpoch = epoch;
      if (attempt != null && attempt.isCurrent()) {
        pending.recordLatency(router);
        lastResponseSlow =
            router.getScheduler().getNanoTime() - pending.getSentAtNanos() > SLOW_RESPONSE_NANOS;
      } else {
        pending.refundCredits(router);
      }
      lastFailure = null;
      backoff.reset();
      sendLimit = Math.min(sendLimit + 1, Limits.PRODUCER_WINDOW);
    }
    advanceWindow();
  }

  private void handleFailure(WriteAttempt attempt, Failure failure) {
    InFlightWrite pending = attempt.pending;
    ErrorCode code = failure.code();
    if (tracer != null) {
      // The writes behind a refused one are sent again with it.
      WriteStage stage = WriteTracer.classifyFailure(code, attempt.route);
      for (InFlightWrite delayed : window.subList(window.indexOf(pending), window.size())) {
        tracer.recordCause(delayed, stage, attempt.route);
      }
    }
    boolean isExpiredId = code == ErrorCode.UNKNOWN_PRODUCER && onGap == null;
    boolean isFinal =
        !code.isRetryable() && (producer.kind().isBulk() || !pending.isAwaitingOutcome());
    if (code == ErrorCode.SEQUENCE_GAP && attempt.isHead && onGap != null) {
      clear();
      onGap.accept(failure.detail());
    } else if (isExpiredId
        ? attempt.isHead && pending.mayBeApplied() && !pending.isAwaitingOutcome()
        : isFinal) {
      BatonException cause = failure.toException();
      failWrite(pending, producer.kind().isBulk() ? cause : pending.qualifyFailure(cause));
    } else {
      supersedeAttempts(window.indexOf(pending));
      if (code == ErrorCode.OVERLOADED) {
        sendLimit = 1;
      } else if (code == ErrorCode.SEQUENCE_GAP && attempt.isHead) {
        knownCursor = failure.detail();
      } else if (isExpiredId && attempt.isHead && !pending.mayBeApplied()) {
        replaceProducer(failure.detail());
      }
      delayRetry(attempt.route, failure);
    }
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
  private void replaceProducer(long partitionMillis) {
    producer = ProducerId.forClient(partitionMillis, router.getScheduler().getRandom());
    idOffsetMillis = partitionMillis - router.getScheduler().getWallMillis();
    knownCursor = 0;
    window.replaceAll(InFlightWrite::copyWithoutAttempts);
  }

  /** Starts the backoff, unless there is a reason to expect that a resend succeeds at once. */
  private void delayRetry(Route failedRoute, Failure failure) {
    lastFailure = failure;
    Route next = router.findWriteRoute(partition);
    if (next != null && next.isNewerThan(failedRoute)) {
      return;
    }
    boolean isCorrected =
        failure.code() == ErrorCode.SEQUENCE_GAP
            || failure.code() == ErrorCode.UNKNOWN_PRODUCER
            || (next != null && !next.hasSameServer(failedRoute));
    if ((!isCorrected || !backoff.tryImmediateRetry()) && !backoff.isWaiting()) {
      boolean isLastingOverload =
          failure.code() == ErrorCode.OVERLOADED
              && !producer.kind().isBulk()
              && backoff.hasReachedMaxDelay();
      backoff.scheduleRetry(
          isLastingOverload ? failedRoute.connection().reserveOverloadDelayNanos() : 0,
          this::advanceWindow);
    }
  }

  private final class WriteAttempt extends Attempt {
    final InFlightWrite pending;

    /** Whether the write was the first in the window. */
    final boolean isHead;

    private final long id = attemptCount;
    private final @Nullable BacklogRamp ramp;

    WriteAttempt(Route route, int index) {
      super(router, route, createRequest(route, index));
      pending = window.get(index);
      isHead = index == 0;
      ramp = route.connection().findBacklogRamp();
      if (ramp != null) {
        ramp.recordAttempt();
      }
    }

    boolean isCurrent() {
      return pending.currentAttemptId == id;
    }

    @Override
    void onResponse(Message response) {
      receiveResponse(pending, this, route.writeEpoch(), response);
      route.connection().writeCredits.release();
      if (ramp != null) {
        ramp.recordResponse(response instanceof WriteResponse);
      }
    }
  }

  private final class WindowOperation extends Operation {
    @Override
    int getPartition() {
      return partition;
    }

    @Override
    void onRouteChange() {
      if (!Objects.equals(route, router.findWriteRoute(partition))) {
        backoff.cancel();
      }
      advanceWindow();
    }

    @Override
    long sendHedges(long nowNanos) {
      Route current = route;
      if (current == null) {
        return Router.NO_DEADLINE;
      }
      return new WindowHedger(
              router,
              partition,
              window,
              index -> createRequest(current, index),
              (pending, response) -> receiveResponse(pending, null, current.writeEpoch(), response))
          .sendHedges(current, lastFailure, nowNanos);
    }

    @Override
    void expire(long nowNanos) {
      lastExpiryNanos = nowNanos;
      Failure cause =
          lastFailure == null && producer.kind().isBulk()
              ? router.getBulkRamp().findRefusal()
              : lastFailure;
      failWrites(pending ->
          pending.deadlineNanos <= nowNanos ? router.createTimeoutException(cause) : null);
      sendWrites();
    }

    @Override
    long getDeadlineNanos() {
      return window.stream()
          .filter(pending -> pending.response == null)
          .mapToLong(pending -> pending.deadlineNanos)
          .min()
          .orElse(Router.NO_DEADLINE);
    }
  }
}
