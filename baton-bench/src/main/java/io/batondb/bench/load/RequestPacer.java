package io.batondb.bench.load;

import io.batondb.bench.check.Findings;
import io.batondb.protocol.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import org.HdrHistogram.Histogram;

/**
 * Sends requests at a fixed rate whether or not earlier ones have been answered, or in a closed
 * loop, and measures each from the time at which it was due. It runs on its scheduler's thread.
 *
 * <p>An open loop also sends the overdue requests of the process's other threads, so that a thread
 * whose CPU is withheld builds no backlog. See journal/generator-cost.md.
 */
final class RequestPacer {
  /** Bounds the timer wake-ups at high rates. The delay counts as latency. */
  private static final long MIN_TICK_NANOS = 250_000;

  /** The wait while the limit of requests in flight is reached. */
  private static final long BLOCKED_TICK_NANOS = 5_000_000;

  /** Bounds the time for which a backlog keeps the thread from its sockets. */
  private static final int MAX_REQUESTS_PER_TICK = 256;

  /** Another thread's request is overdue after this time. */
  private static final long OVERDUE_NANOS = 10_000_000;

  /** How long after the end a backlog is still sent. */
  private static final long BACKLOG_TIMEOUT_NANOS = Duration.ofSeconds(2).toNanos();

  /** Starts one request. */
  @FunctionalInterface
  interface Sender {
    /**
     * Passes the number of rows or reads that succeeded to {@code onFinished}, once, on the
     * scheduler's thread.
     */
    void sendRequest(IntConsumer onFinished);
  }

  /** Learns of each request when it ends, or is abandoned. */
  @FunctionalInterface
  interface Observer {
    /**
     * Runs on the scheduler's thread.
     *
     * @param offsetNanos from the start of the measurement to the due time; negative in the warm-up
     * @param starvedNanos how long the request's start has waited for the generator's thread
     * @param blockedNanos how long it has waited for the limit of requests in flight
     */
    void recordRequest(long offsetNanos, long latencyNanos, long starvedNanos, long blockedNanos);
  }

  private final Scheduler scheduler;
  private final Observer observer;
  private final Timeline timeline;
  private final Sender sender;
  private final Findings findings;
  private final boolean closedLoop;
  private final RequestSchedule schedule;
  private final List<RequestSchedule> sharedSchedules;
  private final int maxInFlightCount;
  private final Histogram latencyMicros = Measurement.createHistogram();
  private final long[] maxMicrosBySlot;
  private final CompletableFuture<Measurement> result = new CompletableFuture<>();
  private long successCount;
  private int inFlightCount;

  /** The part of the backlog's age that the limit of requests in flight has caused. */
  private long blockedNanos;

  private RequestPacer(
      Scheduler scheduler,
      Timeline timeline,
      double rate,
      int maxInFlightCount,
      Sender sender,
      Findings findings,
      Observer observer,
      List<RequestSchedule> sharedSchedules) {
    this.scheduler = scheduler;
    this.observer = observer;
    this.timeline = timeline;
    this.sender = sender;
    this.findings = findings;
    this.maxInFlightCount = maxInFlightCount;
    closedLoop = Double.isInfinite(rate);
    schedule = new RequestSchedule(timeline, rate);
    this.sharedSchedules = sharedSchedules;
    maxMicrosBySlot =
        new long[(int) Math.ceilDiv(timeline.getDurationNanos(), Measurement.SLOT_NANOS)];
  }

  /**
   * Starts to send {@code rate} requests per second, which must be positive. The result completes
   * when the run is over and every request has ended.
   */
  static CompletableFuture<Measurement> startRequests(
      Scheduler scheduler,
      Timeline timeline,
      double rate,
      int maxInFlightCount,
      Sender sender,
      Findings findings) {
    return startRequests(
        scheduler,
        timeline,
        rate,
        maxInFlightCount,
        sender,
        findings,
        (_, _, _, _) -> {},
        new ArrayList<>());
  }

  /**
   * @param sharedSchedules a thread-safe list, the same for all threads with this kind of request
   */
  static CompletableFuture<Measurement> startRequests(
      Scheduler scheduler,
      Timeline timeline,
      double rate,
      int maxInFlightCount,
      Sender sender,
      Findings findings,
      Observer observer,
      List<RequestSchedule> sharedSchedules) {
    var pacer =
        new RequestPacer(
            scheduler,
            timeline,
            rate,
            maxInFlightCount,
            sender,
            findings,
            observer,
            sharedSchedules);
    sharedSchedules.add(pacer.schedule);
    scheduler.execute(() -> pacer.scheduleTick(timeline.startNanos() - System.nanoTime()));
    return pacer.result;
  }

  private void scheduleTick(long delayNanos) {
    scheduler.schedule(Duration.ofNanos(delayNanos), this::runTick);
  }

  private void runTick() {
    long nowNanos = System.nanoTime();
    if (isSendingOver(nowNanos)) {
      finishRun(nowNanos);
      return;
    }
    int count = 0;
    if (closedLoop) {
      for (; count < MAX_REQUESTS_PER_TICK && isRequestDue(nowNanos); count++) {
        sendRequest(nowNanos, System.nanoTime());
      }
    } else {
      count = sendDueRequests(schedule, nowNanos, MAX_REQUESTS_PER_TICK);
      for (RequestSchedule other : sharedSchedules) {
        if (!other.isBlocked()) {
          count += sendDueRequests(other, nowNanos - OVERDUE_NANOS, MAX_REQUESTS_PER_TICK - count);
        }
      }
      schedule.setBlocked(inFlightCount >= maxInFlightCount);
    }
    if (inFlightCount >= maxInFlightCount || closedLoop) {
      blockedNanos += BLOCKED_TICK_NANOS;
      scheduleTick(BLOCKED_TICK_NANOS);
    } else {
      long delayNanos = Math.min(getDueNanos(nowNanos) - nowNanos, timeline.endNanos() - nowNanos);
      scheduleTick(count == MAX_REQUESTS_PER_TICK ? 1 : Math.max(MIN_TICK_NANOS, delayNanos));
    }
  }

  /** Returns how many requests it has sent, of those that were due by {@code limitNanos}. */
  private int sendDueRequests(RequestSchedule source, long limitNanos, int maxCount) {
    int count = 0;
    for (; count < maxCount && inFlightCount < maxInFlightCount; count++) {
      long index = source.tryClaimRequest(limitNanos);
      if (index < 0) {
        break;
      }
      sendRequest(source.getDueNanos(index), System.nanoTime());
    }
    return count;
  }

  private long getDueNanos(long nowNanos) {
    return closedLoop ? nowNanos : schedule.getNextDueNanos();
  }

  /** For a closed loop. */
  private boolean isRequestDue(long nowNanos) {
    return inFlightCount < maxInFlightCount && !timeline.isAfterEnd(nowNanos);
  }

  private boolean isSendingOver(long nowNanos) {
    return timeline.isAfterEnd(getDueNanos(nowNanos))
        || timeline.isAfterEnd(nowNanos - BACKLOG_TIMEOUT_NANOS);
  }

  private void sendRequest(long dueNanos, long nowNanos) {
    inFlightCount++;
    long delayNanos = nowNanos - dueNanos;
    blockedNanos = Math.min(blockedNanos, delayNanos);
    long starvedNanos = delayNanos - blockedNanos;
    sender.sendRequest(count -> finishRequest(dueNanos, delayNanos, starvedNanos, count));
  }

  private void finishRequest(long dueNanos, long delayNanos, long starvedNanos, int count) {
    long nowNanos = System.nanoTime();
    inFlightCount--;
    if (timeline.isMeasured(nowNanos)) {
      successCount += count;
    }
    recordLatency(dueNanos, nowNanos, delayNanos, starvedNanos);
    // A failure can be synchronous, so the next tick replaces that request.
    if (closedLoop && count > 0 && isRequestDue(nowNanos)) {
      sendRequest(nowNanos, nowNanos);
    }
  }

  private void recordLatency(long dueNanos, long endNanos, long delayNanos, long starvedNanos) {
    observer.recordRequest(
        dueNanos - timeline.measureNanos(),
        endNanos - dueNanos,
        starvedNanos,
        delayNanos - starvedNanos);
    if (timeline.isMeasured(dueNanos)) {
      long micros = (endNanos - dueNanos) / 1000;
      int slot = (int) ((dueNanos - timeline.measureNanos()) / Measurement.SLOT_NANOS);
      latencyMicros.recordValue(micros);
      maxMicrosBySlot[slot] = Math.max(maxMicrosBySlot[slot], micros);
    }
  }

  /**
   * Records each request that is still due with its wait so far, so that an overload cannot improve
   * the percentiles.
   */
  private void abandonBacklog(long nowNanos) {
    long count = 0;
    for (long index; (index = schedule.tryClaimRequest(timeline.endNanos())) >= 0; count++) {
      long dueNanos = schedule.getDueNanos(index);
      long delayNanos = nowNanos - dueNanos;
      recordLatency(dueNanos, nowNanos, delayNanos, Math.max(0, delayNanos - blockedNanos));
    }
    long unsentCount = count;
    findings.addFindings(
        Findings.Kind.UNSENT_REQUEST,
        unsentCount,
        () ->
            "%d requests were not sent in time: the generator is saturated or has reached maxInFlightCount=%d"
                .formatted(unsentCount, maxInFlightCount));
  }

  private void finishRun(long nowNanos) {
    if (inFlightCount > 0) {
      blockedNanos += BLOCKED_TICK_NANOS;
      scheduleTick(BLOCKED_TICK_NANOS);
      return;
    }
    if (!closedLoop) {
      abandonBacklog(nowNanos);
    }
    result.complete(
        new Measurement(
            successCount,
            Measurement.encodeHistogram(latencyMicros),
            Arrays.stream(maxMicrosBySlot).boxed().toList()));
  }
}
