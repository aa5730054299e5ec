package io.batondb.producer;

/** Work that waits for a route or a response, until a deadline. */
interface Operation {
  /** Called after a push, or a change of a connection's state, that may have changed a route. */
  void onRouteChange();

  /** Called when a connection that has refused a credit has one again. */
  default void onCredit() {
    onRouteChange();
  }

  /** Fails the work whose deadline is at or before {@code nowNanos}. */
  void expire(long nowNanos);

  /** Returns the earliest deadline of the remaining work. */
  long getDeadlineNanos();

  /**
   * Hedges the attempts that are late at {@code nowNanos}, and returns when the next one will be.
   */
  default long sendHedges(long nowNanos) {
    return Router.NO_DEADLINE;
  }
}
