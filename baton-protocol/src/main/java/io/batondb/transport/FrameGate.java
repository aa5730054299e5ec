package io.batondb.transport;

import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** One socket's use of the {@link FrameBudget}. Confined to the socket's loop. */
final class FrameGate {
  /**
   * How long a frame may take to arrive while other sockets wait for its reservation, unless it is
   * still arriving and the budget extends it.
   */
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private final LongFunction<@Nullable FrameBudget> findBudget;
  private final LongSupplier getReadCount;
  private final Loop loop;
  private final Runnable onOpened;
  private final Consumer<BatonException> onTimeout;
  private @Nullable FrameBudget budget;
  private FrameBudget.@Nullable Reservation reservation;
  private @Nullable Future<?> timer;
  private boolean waiting;
  private long frameNumber;

  /** {@code findBudget} returns the budget for a frame's length, or null if it needs none. */
  FrameGate(
      LongFunction<@Nullable FrameBudget> findBudget,
      LongSupplier getReadCount,
      Loop loop,
      Runnable onOpened,
      Consumer<BatonException> onTimeout) {
    this.findBudget = findBudget;
    this.getReadCount = getReadCount;
    this.loop = loop;
    this.onOpened = onOpened;
    this.onTimeout = onTimeout;
  }

  /** Returns whether the socket must not read, until {@code onOpened} runs. */
  boolean isWaiting() {
    return waiting;
  }

  /**
   * Reserves {@code frameBytes} for the frame that is incomplete, unless it is small or has a
   * reservation.
   */
  void reserveFrame(long frameBytes) {
    if (frameBytes <= FrameBudget.MAX_UNRESERVED_BYTES || reservation != null) {
      return;
    }
    budget = findBudget.apply(frameBytes);
    if (budget == null) {
      return;
    }
    long number = frameNumber;
    reservation =
        new FrameBudget.Reservation(
            frameBytes,
            () ->
                loop.executeUnlessShutDown(() -> {
                  if (number == frameNumber) {
                    waiting = false;
                    startTimer(frameBytes);
                    onOpened.run();
                  }
                }));
    waiting = !budget.acquire(reservation);
    if (!waiting) {
      startTimer(frameBytes);
    }
  }

  private void startTimer(long frameBytes) {
    long readCount = getReadCount.getAsLong();
    timer =
        loop.schedule(
            () -> checkTimeout(frameBytes, readCount), TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
  }

  private void checkTimeout(long frameBytes, long previousReadCount) {
    // The count rises once more for the read that has delivered the frame's header.
    boolean arriving = getReadCount.getAsLong() > previousReadCount + 1;
    if (Objects.requireNonNull(budget).hasWaiters()
        && !(arriving && budget.tryExtend(Objects.requireNonNull(reservation)))) {
      onTimeout.accept(
          new BatonException(
              ErrorCode.OVERLOADED,
              "a frame of length=%d has not arrived within %d s, and other clients wait for its memory"
                  .formatted(frameBytes, TIMEOUT.toSeconds())));
    } else {
      startTimer(frameBytes);
    }
  }

  /** Ends the reservation, if there is one. */
  void releaseFrame() {
    if (reservation != null) {
      Objects.requireNonNull(budget).release(reservation);
      reservation = null;
      waiting = false;
      stopTimeout();
    }
  }

  /** Records that the frame has arrived. It keeps its reservation until it is decoded. */
  void stopTimeout() {
    frameNumber++;
    if (timer != null) {
      timer.cancel(false);
    }
  }
}
