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
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends one producer's {@link WriteWindow} to the Active's leader of one partition. It sends the
 * writes without waiting for each other, and resends them in order across leaders and epochs.
 *
 * <p>Acknowledgements are delivered in the order of submission. A failure has the code
 * OUTCOME_UNKNOWN unless every attempt was refused. The exception is a load's or link's error that
 * is not retryable, which keeps its code. A write has left the window when its callback runs, so
 * the callback may submit the next.
 */
public final class ProducerPipeline {
  /** Above the pause of a switchover. */
  private static final long SLOW_RESPONSE_NANOS = Duration.ofMillis(500).toNanos();

  private final Router router;
  private final int partition;

  /** Null if the pipeline assigns the sequences itself. */
  private final @Nullable LongConsumer onGap;

  private final Backoff backoff;
  private final WindowOperation operation = new WindowOperation();
  private final WriteWindow window;
  private final boolean bulk;
  private long attemptCount;
  private long lastExpiryNanos = Long.MIN_VALUE;
  private boolean expiryScheduled;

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

  private ProducerPipeline(
      Router router,
      int partition,
      ProducerId producer,
      long maxBytes,
      @Nullable LongConsumer onGap) {
    this.router = router;
    this.partition = partition;
    this.onGap = onGap;
    window =
        new WriteWindow(
            router, producer, /* assignsSequences= */ onGap == null, maxBytes, operation);
    bulk = producer.kind().isBulk();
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
    return window.hasCapacity();
  }

  /** Lets the partition forget a named producer's receipts up to {@code sequence}. */
  void setObsoleteSequence(long sequence) {
    window.setObsoleteSequence(sequence);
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
    return window.getCompletingWrite();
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
    addWrite(
        new InFlightWrite(
            0, window.prepareNextSequence(), write, deadlineNanos, onResponse, onFailure));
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
    window.requireContinuation(previous, sequence);
    addWrite(new InFlightWrite(previous, sequence, write, deadlineNanos, onResponse, onFailure));
  }

  /** Drops every write without a callback. Those already sent may still be applied. */
  public void clear() {
    window.clear();
  }

  private void addWrite(InFlightWrite pending) {
    window.addWrite(partition, pending);
    mayBeRefused |= router.isPinned() || pending.write.requiredEpoch() != PartitionWrite.ANY_EPOCH;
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

  private @Nullable BatonException findRefusal(InFlightWrite pending) {
    return mayBeRefused ? router.findWriteRefusal(pending.write.requiredEpoch()) : null;
  }

  private void advanceWindow() {
    window.deliverAcknowledgements();
    if (mayBeRefused) {
      // A pinned cluster that has just been fenced still answers the writes that it was sent.
      window.failWrites(pending ->
          pending.inFlightCount > 0 && router.findWriteRoute(partition) == null
              ? null
              : findRefusal(pending));
    }
    sendWrites();
  }

  private void sendWrites() {
    Route next = window.isEmpty() || backoff.isWaiting() ? null : findRoute();
    if (next == null) {
      return;
    }
    if (route != null && route.keepsAttempts(next) && window.isAwaitingResponse()) {
      next = route;
    }
    if (route != null && !next.hasSameTarget(route)) {
      window.supersedeAttemptsFrom(window.get(0));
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
        if ((bulk && !router.getBulkRamp().tryAcquire(operation, pending.write.rows().length()))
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
   * A client's partitions share the credits of its gateway. The writes to an overloaded leader
   * would soon hold them all, so a slow partition keeps to one. See journal/overloaded-leaders.md.
   */
  private boolean isSlow(long nowNanos) {
    return lastResponseSlow || nowNanos - window.get(0).getSentAtNanos() > SLOW_RESPONSE_NANOS;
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

  private void sendAttempt(Route attemptRoute, int index) {
    InFlightWrite pending = window.get(index);
    pending.recordAttempt(++attemptCount, attemptRoute);
    router.sendAttempt(new WriteAttempt(attemptRoute, index));
  }

  private WriteRequest createRequest(Route attemptRoute, int index) {
    InFlightWrite pending = window.get(index);
    return new WriteRequest(
        partition,
        attemptRoute.writeEpoch(),
        pending.write.catalogVersion(),
        window.createBatch(index),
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
      for (InFlightWrite delayed : window.listFrom(pending)) {
        tracer.recordCause(delayed, stage, attempt.route);
      }
    }
    boolean isExpiredId = code == ErrorCode.UNKNOWN_PRODUCER && onGap == null;
    boolean isFinal = !code.isRetryable() && (bulk || !pending.isAwaitingOutcome());
    if (code == ErrorCode.SEQUENCE_GAP && attempt.isHead && onGap != null) {
      clear();
      onGap.accept(failure.detail());
    } else if (isExpiredId
        ? attempt.isHead && pending.mayBeApplied() && !pending.isAwaitingOutcome()
        : isFinal) {
      BatonException cause = failure.toException();
      window.failWrite(pending, bulk ? cause : pending.qualifyFailure(cause));
    } else {
      window.supersedeAttemptsFrom(pending);
      if (code == ErrorCode.OVERLOADED) {
        sendLimit = 1;
      } else if (code == ErrorCode.SEQUENCE_GAP && attempt.isHead) {
        window.setKnownCursor(failure.detail());
      } else if (isExpiredId && attempt.isHead && !pending.mayBeApplied()) {
        window.replaceProducer(failure.detail());
      }
      delayRetry(attempt.route, failure);
    }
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
          failure.code() == ErrorCode.OVERLOADED && !bulk && backoff.hasReachedMaxDelay();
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

    WriteAttempt(Route route, int index) {
      super(router, route, createRequest(route, index));
      pending = window.get(index);
      isHead = index == 0;
    }

    boolean isCurrent() {
      return pending.currentAttemptId == id;
    }

    @Override
    void onResponse(Message response) {
      receiveResponse(pending, this, route.writeEpoch(), response);
      route.connection().writeCredits.release();
    }
  }

  private final class WindowOperation extends Operation implements WriteWindow.Listener {
    @Override
    public void onUnansweredWrite(long deadlineNanos) {
      router.getOperations().add(this, deadlineNanos);
    }

    @Override
    public void onEmpty() {
      // The next write must not inherit the delay that these writes' failures have built up.
      backoff.cancel();
      backoff.reset();
      router.getOperations().remove(this);
    }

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
          lastFailure == null && bulk ? router.getBulkRamp().findRefusal() : lastFailure;
      window.failWrites(pending ->
          pending.deadlineNanos <= nowNanos ? router.createTimeoutException(cause) : null);
      sendWrites();
    }

    @Override
    long getDeadlineNanos() {
      return window.getDeadlineNanos();
    }
  }
}
