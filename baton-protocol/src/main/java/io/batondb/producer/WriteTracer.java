package io.batondb.producer;

import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.SlowWrite;
import io.batondb.protocol.StageTime;
import io.batondb.protocol.WriteStage;
import io.batondb.protocol.cluster.PairView;
import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.protocol.cluster.Topology;
import io.batondb.protocol.message.ServerTimes;
import io.batondb.protocol.runtime.LoopStallClock;
import io.batondb.protocol.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Divides the time of a client's writes into stages, and reports the slow ones. It allocates
 * nothing for a fast write that needs one attempt. It runs on the router's thread.
 */
public final class WriteTracer {
  private final Router router;
  private final Scheduler scheduler;
  private final LoopStallClock stalls;
  private final long thresholdNanos;
  private final Consumer<SlowWrite> listener;
  private long dispatchDelayNanos;

  // Under overload every write is slow, and all of a client's go through the same gateway.
  private @Nullable Route namedRoute;
  private @Nullable String routeName;

  /** {@code stalls} observes the router's event loop. */
  public WriteTracer(
      Router router, LoopStallClock stalls, Duration threshold, Consumer<SlowWrite> listener) {
    this.router = router;
    this.stalls = stalls;
    this.listener = listener;
    scheduler = router.getScheduler();
    thresholdNanos = Math.max(1000, TimeUnit.NANOSECONDS.convert(threshold));
  }

  /** Sets how long the call that is now running has waited for the event loop. */
  public void setDispatchDelayNanos(long nanos) {
    dispatchDelayNanos = nanos;
  }

  public long getDispatchDelayNanos() {
    return dispatchDelayNanos;
  }

  /**
   * Ends the current wait of {@code write}, and starts the wait for a response on {@code route}.
   */
  void recordAttempt(InFlightWrite write, Route route, long nowNanos) {
    long stalledNanos = stalls.getStalledNanos(nowNanos);
    if (write.waitStage != null) {
      var stages = new StageList(write.endedWaits, nowNanos - write.waitStartNanos);
      addCurrentWait(stages, write, stalledNanos);
      write.endedWaits = stages.times;
    }
    write.waitStage = WriteStage.NO_RESPONSE;
    write.waitRoute = route;
    write.waitStartNanos = nowNanos;
    write.stalledNanosAtWaitStart = stalledNanos;
  }

  /**
   * Attributes the time from the last attempt of {@code write}, if any, up to the next one to
   * {@code stage}.
   */
  void recordCause(InFlightWrite write, WriteStage stage, @Nullable Route route) {
    if (write.waitStage == null) {
      write.waitStartNanos = scheduler.getNanoTime();
      write.stalledNanosAtWaitStart = stalls.getStalledNanos(write.waitStartNanos);
    }
    write.waitStage = stage;
    write.waitRoute = route;
  }

  static WriteStage classifyFailure(ErrorCode code, Route route) {
    return switch (code) {
      case NOT_ACTIVE, STALE_EPOCH -> WriteStage.ROLE_CHANGE;
      case NOT_LEADER -> WriteStage.NO_LEADER;
      case OVERLOADED -> WriteStage.OVERLOAD;
      case OUTCOME_UNKNOWN ->
          route.connection().isEstablished() ? WriteStage.NO_LEADER : WriteStage.CONNECTION;
      default -> WriteStage.REFUSED;
    };
  }

  /**
   * Reports a row of the write whose callback {@code pipeline} is running, if the row was slow.
   *
   * @param startNanos when the row's call started on the event loop
   * @param dispatchNanos {@link #getDispatchDelayNanos} at that time
   */
  public void reportIfSlow(
      ProducerPipeline pipeline, long startNanos, long dispatchNanos, @Nullable ErrorCode error) {
    long nowNanos = scheduler.getNanoTime();
    long totalNanos = nowNanos - startNanos + dispatchNanos;
    InFlightWrite write = pipeline.getCompletingWrite();

    if (totalNanos < thresholdNanos) {
      return;
    }
    var stages = new StageList(write.endedWaits, nowNanos - write.waitStartNanos);
    long stalledNanos = stalls.getStalledNanos(nowNanos);
    if (write.response != null) {
      long clientNanos =
          Math.max(stalledNanos - write.stalledNanosAtWaitStart, scheduler.getMessageDelayNanos());
      addRoundTrip(
          stages, Objects.requireNonNull(write.waitRoute), write.response.times(), clientNanos);
    } else if (write.waitStage != null) {
      addCurrentWait(stages, write, stalledNanos);
    }
    stages.extendTo(totalNanos);
    stages.addTime(WriteStage.CLIENT_BUSY, null, dispatchNanos / 1000);
    stages.addRemainder(WriteStage.CLIENT_QUEUE, null);
    listener.accept(new SlowWrite(pipeline.getPartition(), error, stages.times));
  }

  private void addCurrentWait(StageList stages, InFlightWrite write, long stalledNanos) {
    stages.addTime(
        WriteStage.CLIENT_BUSY, null, (stalledNanos - write.stalledNanosAtWaitStart) / 1000);
    stages.addRemainder(Objects.requireNonNull(write.waitStage), findServerName(write.waitRoute));
  }

  /**
   * The server's stages come first: a stall of the client during them has not delayed the write.
   */
  private void addRoundTrip(
      StageList stages, Route route, @Nullable ServerTimes times, long clientNanos) {
    String firstHop = findServerName(route);
    Topology topology = Objects.requireNonNull(router.getView()).topology();
    ServerInfo leader =
        times == null || !route.gateway() ? null : topology.findServer(times.leaderId());
    String server = leader == null ? firstHop : leader.name();
    // A gateway redirects a write to the target of a switchover without its client.
    boolean promoted =
        leader != null
            && Objects.requireNonNull(times).heldMicros() > 0
            && !leader.cluster().equals(route.roles().getOwner());
    if (times != null) {
      ServerInfo follower =
          times.followerId() == 0 ? null : topology.findServer(times.followerId());
      stages.addTime(WriteStage.SERVER_BUSY, server, times.busyMicros());
      stages.addTime(
          route.awaitsPromotion() || promoted ? WriteStage.ROLE_CHANGE : WriteStage.HELD,
          server,
          times.heldMicros());
      stages.addTime(WriteStage.ENCODE, server, times.encodeMicros());
      stages.addTime(WriteStage.FSYNC, server, times.fsyncMicros());
      stages.addTime(
          WriteStage.QUORUM,
          server,
          follower == null ? null : follower.name(),
          times.quorumMicros());
      stages.addTime(WriteStage.APPLY, server, times.applyMicros());
    }
    stages.addTime(WriteStage.CLIENT_BUSY, null, clientNanos / 1000);
    if (times != null) {
      long excessMicros = stages.remainingMicros - route.connection().getMinLatencyNanos() / 1000;
      stages.addTime(
          WriteStage.SERVER_BUSY, server, Math.min(times.priorStallMicros(), excessMicros));
    }
    stages.addRemainder(WriteStage.NETWORK, firstHop);
  }

  /** Returns the address if the server has left the topology. */
  private @Nullable String findServerName(@Nullable Route route) {
    PairView view = router.getView();
    if (route == null || view == null) {
      return null;
    }
    if (namedRoute == null || !namedRoute.connection().equals(route.connection())) {
      namedRoute = route;
      routeName = route.connection().getAddress();
      for (ServerInfo server : view.topology().servers()) {
        if (server.address().equals(route.connection().getAddress())) {
          routeName = server.name();
        }
      }
    }
    return routeName;
  }

  /**
   * Divides a period among stages. It has one element per stage and server, which bounds its size.
   */
  private static final class StageList {
    private static final int USUAL_STAGE_COUNT = 8;

    final List<StageTime> times;
    long remainingMicros;

    StageList(List<StageTime> earlierTimes, long periodNanos) {
      times = new ArrayList<>(earlierTimes.size() + USUAL_STAGE_COUNT);
      times.addAll(earlierTimes);
      remainingMicros = periodNanos / 1000;
    }

    /** Continues with the part of {@code totalNanos} that has no stage yet. */
    void extendTo(long totalNanos) {
      remainingMicros = totalNanos / 1000;
      for (StageTime time : times) {
        remainingMicros -= time.micros();
      }
    }

    void addRemainder(WriteStage stage, @Nullable String server) {
      addTime(stage, server, remainingMicros);
    }

    void addTime(WriteStage stage, @Nullable String server, long maxMicros) {
      addTime(stage, server, null, maxMicros);
    }

    void addTime(
        WriteStage stage, @Nullable String server, @Nullable String follower, long maxMicros) {
      long micros = Math.min(maxMicros, remainingMicros);
      if (micros <= 0) {
        return;
      }
      remainingMicros -= micros;
      for (int index = 0; index < times.size(); index++) {
        StageTime time = times.get(index);
        if (time.stage() == stage && Objects.equals(time.server(), server)) {
          times.set(index, new StageTime(stage, server, follower, time.micros() + micros));
          return;
        }
      }
      times.add(new StageTime(stage, server, follower, micros));
    }
  }
}
