package io.batondb.producer;

import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Message;
import io.batondb.protocol.cluster.PairView;
import io.batondb.protocol.message.Failure;
import io.batondb.protocol.message.TimedRequest;
import io.batondb.protocol.message.WriteRequest;
import io.batondb.protocol.message.WriteResponse;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A gateway's unanswered writes to one partition, in the order of arrival. A new leader or epoch
 * gets all of them again in that order, so no write waits for its client to learn a route.
 *
 * <p>Only the failures that another route may repair are retried here. The client handles the rest.
 */
final class ForwardingQueue extends Operation {
  /** After this time, a write that has no route or is refused goes back to its client. */
  private static final long MAX_HOLD_NANOS = Duration.ofSeconds(1).toNanos();

  private static final int HEDGE_NUMBER = -1;

  private static final class Write extends HedgedRequest {
    final WriteRequest request;
    final WriteForwarder.Receiver receiver;
    final long arrivalNanos;

    /** The route of the attempt whose failure counts, or null if the write must be sent. */
    @Nullable Route route;

    int attemptCount;

    /** The attempts that have not been refused. */
    int indeterminateCount;

    boolean finished;

    Write(WriteRequest request, WriteForwarder.Receiver receiver, long arrivalNanos) {
      this.request = request;
      this.receiver = receiver;
      this.arrivalNanos = arrivalNanos;
    }

    WriteRequest createAttempt(Route attemptRoute, long nowNanos) {
      WriteRequest attempt =
          request.epoch() == attemptRoute.writeEpoch()
              ? request
              : request.withEpoch(attemptRoute.writeEpoch());
      return request.timeoutMillis() == TimedRequest.NO_TIMEOUT || nowNanos == arrivalNanos
          ? attempt
          : attempt.withTimeoutMillis(
              TimedRequest.computeTimeoutMillis(getRemainingNanos(nowNanos), 0));
    }

    /** Returns what is left of the client's timeout. */
    long getRemainingNanos(long nowNanos) {
      return request.timeoutMillis() == TimedRequest.NO_TIMEOUT
          ? Long.MAX_VALUE
          : request.timeoutMillis() * 1_000_000L - (nowNanos - arrivalNanos);
    }

    /** The client should learn that the write was not applied before its timeout ends. */
    boolean isHeldTooLong(long nowNanos) {
      return nowNanos - arrivalNanos >= Math.min(MAX_HOLD_NANOS, getRemainingNanos(nowNanos));
    }
  }

  private final Router router;
  private final int partition;
  private final Backoff backoff;
  private final Deque<Write> writes = new ArrayDeque<>(2);
  private int sentCount;
  private boolean awaitsCredit;
  private @Nullable Route route;
  private long routeVersion = -1;

  ForwardingQueue(Router router, int partition) {
    this.router = router;
    this.partition = partition;
    backoff = Backoff.forRequests(router.getScheduler());
  }

  void addWrite(WriteRequest request, WriteForwarder.Receiver receiver) {
    var write = new Write(request, receiver, router.getScheduler().getNanoTime());
    if (writes.isEmpty()) {
      router.getOperations().add(this, Router.NO_DEADLINE);
    }
    writes.add(write);
    if (backoff.isWaiting() || awaitsCredit) {
      return;
    }
    if (routeVersion == router.getRouteVersion(partition) && sentCount == writes.size() - 1) {
      forwardWrite(write, write.arrivalNanos);
    } else {
      forwardWrites();
    }
  }

  @Override
  int getPartition() {
    return partition;
  }

  @Override
  void onRouteChange() {
    if (!Objects.equals(route, router.findWriteRoute(partition))) {
      backoff.cancel();
      forwardWrites();
    }
  }

  @Override
  void onCredit() {
    forwardWrites();
  }

  private void forwardWrites() {
    awaitsCredit = false;
    Route next = router.findWriteRoute(partition);
    if (route == null || next == null || sentCount == 0 || !route.keepsAttempts(next)) {
      route = next;
      routeVersion = router.getRouteVersion(partition);
    }
    long nowNanos = router.getScheduler().getNanoTime();
    for (Write write : List.copyOf(writes)) {
      if (write.route != null && route != null && !route.hasSameTarget(write.route)) {
        supersedeAttempt(write);
      }
      if (write.route == null) {
        forwardWrite(write, nowNanos);
      }
    }
  }

  private void supersedeAttempt(Write write) {
    if (write.route != null) {
      write.route = null;
      sentCount--;
    }
  }

  /** Sends, holds or fails {@code write}. */
  private void forwardWrite(Write write, long nowNanos) {
    PairView view = Objects.requireNonNull(router.getView());
    WriteRequest request = write.request;
    if (request.epoch() < view.roles().getLastLossEpoch()) {
      // The client must see the loss before any of its writes continues after it.
      failWrite(
          write,
          ErrorCode.STALE_EPOCH,
          "epoch=%d precedes the loss at epoch=%d"
              .formatted(request.epoch(), view.roles().getLastLossEpoch()));
    } else if (!write.receiver.isConnected() || write.getRemainingNanos(nowNanos) <= 0) {
      failWrite(write, ErrorCode.UNAVAILABLE, "the client no longer waits for the write");
    } else if (route != null
        && request.epoch() <= route.writeEpoch()
        // A leader takes this version for the gateway's, and sends no earlier change.
        && request.catalogVersion() <= view.catalog().version()
        && !route.connection().isCongested()) {
      awaitsCredit = awaitsCredit || !route.connection().writeCredits.tryAcquire(this);
      if (!awaitsCredit) {
        sendAttempt(write, route, nowNanos);
      }
    } else if (write.isHeldTooLong(nowNanos)) {
      failWrite(
          write,
          view.roles().getActive() == null ? ErrorCode.NOT_ACTIVE : ErrorCode.UNAVAILABLE,
          "the gateway has no route to partition=%d for epoch=%d and catalogVersion=%d: %s"
              .formatted(
                  partition, request.epoch(), request.catalogVersion(), router.describeProblems()));
    } else {
      backoff.scheduleRetry(this::forwardWrites);
    }
  }

  private void sendAttempt(Write write, Route attemptRoute, long nowNanos) {
    write.route = attemptRoute;
    write.indeterminateCount++;
    sentCount++;
    write.attemptCount++;
    write.startHedgeDelay(router, attemptRoute, nowNanos);
    attemptRoute.connection().getLease().renewIfDue(nowNanos);
    router.sendAttempt(new WriteAttempt(write, attemptRoute, nowNanos));
  }

  private final class WriteAttempt extends Attempt {
    private final Write write;
    private final int number;

    WriteAttempt(Write write, Route route, long nowNanos) {
      super(router, route, write.createAttempt(route, nowNanos));
      this.write = write;
      number = write.attemptCount;
    }

    @Override
    void onResponse(Message response) {
      receiveResponse(write, number, route, response);
      route.connection().writeCredits.release();
    }
  }

  /** Only the oldest write is hedged. If that wins over a silent connection, all take its route. */
  @Override
  long sendHedges(long nowNanos) {
    Write oldest = writes.getFirst();
    if (oldest.route == null) {
      return Router.NO_DEADLINE;
    }
    if (oldest.getHedgeDueNanos() <= nowNanos) {
      Route relay =
          router.findRelayRoute(partition, oldest.route, oldest.advanceHedge(router, nowNanos));
      if (relay != null
          && oldest.trySendHedge(
              router,
              relay,
              oldest.createAttempt(relay, nowNanos),
              response -> receiveResponse(oldest, HEDGE_NUMBER, relay, response))) {
        oldest.indeterminateCount++;
      }
    }
    return oldest.getHedgeDueNanos();
  }

  private void receiveResponse(
      Write write, int attemptNumber, Route attemptRoute, Message response) {
    if (write.finished) {
      return;
    }
    if (response instanceof Failure failure) {
      receiveFailure(write, attemptNumber, failure);
      return;
    }
    if (attemptNumber == write.attemptCount) {
      write.recordLatency(router);
    } else {
      write.refundCredits(router);
    }
    removeWrite(write);
    backoff.reset();
    RemoteLease lease = attemptRoute.connection().getLease();
    Expiry expiry = lease.findExpiry(attemptRoute.writeEpoch());
    if (expiry != null) {
      acknowledge(write, response, expiry);
    } else {
      lease.fetchExpiry(
          attemptRoute.writeEpoch(), fetched -> acknowledge(write, response, fetched));
    }
  }

  private static void acknowledge(Write write, Message response, @Nullable Expiry expiry) {
    if (expiry == null) {
      write.receiver.fail(
          new Failure(
              ErrorCode.OUTCOME_UNKNOWN, "the lease of the acknowledging server has ended"));
    } else {
      write.receiver.acknowledge((WriteResponse) response, expiry);
    }
  }

  private void receiveFailure(Write write, int attemptNumber, Failure failure) {
    if (failure.code() != ErrorCode.OUTCOME_UNKNOWN) {
      write.indeterminateCount--;
    }
    if (attemptNumber != write.attemptCount || write.route == null) {
      return;
    }
    boolean isRouteFailure =
        switch (failure.code()) {
          case NOT_LEADER, NOT_ACTIVE, STALE_EPOCH, OUTCOME_UNKNOWN -> true;
          default -> false;
        };
    if (isRouteFailure && !write.isHeldTooLong(router.getScheduler().getNanoTime())) {
      supersedeAttempt(write);
      backoff.scheduleRetry(this::forwardWrites);
    } else {
      failWrite(write, failure);
    }
  }

  private void failWrite(Write write, ErrorCode code, String message) {
    failWrite(
        write,
        new Failure(code, message, Objects.requireNonNull(router.getView()).roles().epoch(), 0));
  }

  private void failWrite(Write write, Failure failure) {
    removeWrite(write);
    write.receiver.fail(
        write.indeterminateCount > 0
            ? new Failure(ErrorCode.OUTCOME_UNKNOWN, failure.message(), failure.epoch(), 0)
            : failure);
  }

  private void removeWrite(Write write) {
    write.finished = true;
    supersedeAttempt(write);
    writes.remove(write);
    if (writes.isEmpty()) {
      awaitsCredit = false;
      backoff.cancel();
      backoff.reset();
      router.getOperations().remove(this);
    } else {
      router.getOperations().scheduleHedge(writes.getFirst().getHedgeDueNanos());
    }
  }

  /** A held write is examined with each retry. */
  @Override
  void expire(long nowNanos) {}

  @Override
  long getDeadlineNanos() {
    return Router.NO_DEADLINE;
  }
}
