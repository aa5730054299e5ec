package io.batondb.producer;

import io.batondb.protocol.Message;
import io.batondb.protocol.message.Failure;
import io.batondb.protocol.message.RelayRequest;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The hedging state of a request. It is a superclass, so that it costs no allocation. */
abstract class HedgedRequest {
  private @Nullable Route route;
  private long sentAtNanos;
  private long hedgeDueNanos = Router.NO_DEADLINE;
  private long spentCredits;
  private int hedgeCount;

  /** Starts the delay after which an attempt on {@code attemptRoute} is hedged. */
  final void startHedgeDelay(Router router, Route attemptRoute, long nowNanos) {
    if (route != null && !route.hasSameServer(attemptRoute)) {
      // The earlier server has failed, so the hedges were justified.
      refundCredits(router);
    }
    route = attemptRoute;
    sentAtNanos = nowNanos;
    hedgeCount = 0;
    // A gateway hedges for all of its clients, and a client leaves a late gateway.
    hedgeDueNanos =
        route.gateway()
            ? Router.NO_DEADLINE
            : nowNanos + router.getHedgePolicy().computeDelayNanos(route);
    router.getOperations().scheduleHedge(hedgeDueNanos);
  }

  /** Returns when the latest attempt was sent. */
  final long getSentAtNanos() {
    return sentAtNanos;
  }

  final long getHedgeDueNanos() {
    return hedgeDueNanos;
  }

  /** Starts the delay before the next hedge, and returns the index of this one. */
  final int advanceHedge(Router router, long nowNanos) {
    hedgeDueNanos =
        hedgeCount + 1 < HedgePolicy.EARLY_HEDGE_COUNT
            ? nowNanos + router.getHedgePolicy().computeDelayNanos(Objects.requireNonNull(route))
            : nowNanos + HedgePolicy.REPEAT_INTERVAL_NANOS;
    return hedgeCount++;
  }

  /**
   * Duplicates the latest attempt on {@code hedgeRoute}, and returns true, unless the budget is
   * exhausted.
   */
  final boolean trySendHedge(
      Router router,
      Route hedgeRoute,
      RelayRequest.Relayable request,
      Consumer<Message> onResponse) {
    long cost =
        router
            .getHedgePolicy()
            .tryAcquireCredits(
                request.countPayloadBytes(), hedgeCount > HedgePolicy.EARLY_HEDGE_COUNT);
    if (cost == 0) {
      return false;
    }
    spentCredits += cost;
    ServerConnection lateConnection = Objects.requireNonNull(route).connection();
    long messageCount = lateConnection.getMessageCount();
    hedgeRoute
        .connection()
        .send(
            new RelayRequest(true, !hedgeRoute.relayed(), request),
            response -> {
              onResponse.accept(response);
              if (!(response instanceof Failure)) {
                lateConnection.bypassIfSilentSince(messageCount);
              }
            });
    return true;
  }

  /** Records that the latest attempt has succeeded before any hedge. */
  final void recordLatency(Router router) {
    // A new view may have replaced a request that is never hedged, while that was in flight.
    if (route != null) {
      router
          .getHedgePolicy()
          .recordLatency(route, router.getScheduler().getNanoTime() - sentAtNanos);
    }
  }

  final void refundCredits(Router router) {
    router.getHedgePolicy().refundCredits(spentCredits);
    spentCredits = 0;
  }
}
