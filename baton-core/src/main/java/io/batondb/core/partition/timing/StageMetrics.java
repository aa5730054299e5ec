package io.batondb.core.partition.timing;

import io.batondb.core.common.LatencyHistogram;
import io.batondb.protocol.WriteStage;
import io.batondb.protocol.runtime.LoopStallClock;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/** The waits of one shard's writes, log entries and owner thread. Not thread-safe. */
public final class StageMetrics {
  private static final Duration TICK_INTERVAL = Duration.ofMillis(50);
  private static final long MIN_LOGGED_WAIT_NANOS = Duration.ofSeconds(1).toNanos();

  /** 10 s. */
  private static final int WARNING_INTERVAL_TICKS = 200;

  final LoopStallClock stalls = new LoopStallClock(TICK_INTERVAL);
  final Series fsync = new Series(WriteStage.FSYNC, "a log entry waited for this server's disk");
  final Series quorum = new Series(WriteStage.QUORUM, "a synced log entry waited for followers");
  final Series apply = new Series(WriteStage.APPLY, "a committed log entry waited to be applied");
  private final Series owner =
      new Series(WriteStage.SERVER_BUSY, "the owner thread was busy, paused or without CPU");
  private final Map<WriteStage, LatencyHistogram> writeStages = new EnumMap<>(WriteStage.class);
  private final List<Series> allSeries = List.of(owner, fsync, quorum, apply);
  private final LatencyWindow writeWindow = new LatencyWindow();
  private final LatencyWindow lookupWindow = new LatencyWindow();
  private final Consumer<String> logWarning;
  private long tickCount;

  /**
   * A copy that any thread may read.
   *
   * @param writeStages the stages of the writes that this server has acknowledged
   * @param waits the waits of log entries and timers, which a server without clients has too
   * @param pendingWaitNanos the longest of those that had not ended at the last tick
   */
  public record Snapshot(
      Map<WriteStage, LatencyHistogram> writeStages,
      Map<WriteStage, LatencyHistogram> waits,
      Map<WriteStage, Long> pendingWaitNanos) {}

  /** {@code logWarning} receives waits of a second or more, at most one per stage in 10 s. */
  public StageMetrics(Consumer<String> logWarning) {
    this.logWarning = logWarning;
    WriteTimer.STAGES.forEach(stage -> writeStages.put(stage, new LatencyHistogram()));
  }

  /** Runs every 50 ms. */
  public void recordTick(long nowNanos) {
    tickCount++;
    owner.recordWait(stalls.recordTick(nowNanos));
    for (Series series : allSeries) {
      series.previousPendingNanos = series.pendingNanos;
      series.pendingNanos = 0;
    }
  }

  /** Returns the times from the arrival of writes to their acknowledgement, for one reader. */
  public LatencyWindow getWriteWindow() {
    return writeWindow;
  }

  /** Returns the times that the row store takes for reads of one partition key, for one reader. */
  public LatencyWindow getLookupWindow() {
    return lookupWindow;
  }

  /** Returns the waits of log entries for this server's disk, for one reader. */
  public LatencyWindow getSyncWindow() {
    return fsync.window;
  }

  void recordWriteStage(WriteStage stage, long nanos) {
    Objects.requireNonNull(writeStages.get(stage)).recordMicros(nanos / 1000, 1);
  }

  public Snapshot createSnapshot() {
    var snapshot =
        new Snapshot(
            new EnumMap<>(WriteStage.class),
            new EnumMap<>(WriteStage.class),
            new EnumMap<>(WriteStage.class));
    writeStages.forEach(
        (stage, histogram) -> snapshot.writeStages().put(stage, histogram.createCopy()));
    allSeries.forEach(series -> snapshot.waits().put(series.stage, series.histogram.createCopy()));
    List.of(fsync, quorum, apply)
        .forEach(
            series -> snapshot.pendingWaitNanos().put(series.stage, series.previousPendingNanos));
    return snapshot;
  }

  /** The waits of all replicas in one stage. */
  final class Series {
    private final WriteStage stage;
    private final String description;
    private final LatencyHistogram histogram = new LatencyHistogram();
    private final LatencyWindow window = new LatencyWindow();
    private long pendingNanos;
    private long previousPendingNanos;
    private long nextWarningTick;

    private Series(WriteStage stage, String description) {
      this.stage = stage;
      this.description = description;
    }

    void recordWait(long nanos) {
      histogram.recordMicros(nanos / 1000, 1);
      window.recordLatency(nanos);
      if (nanos >= MIN_LOGGED_WAIT_NANOS && tickCount >= nextWarningTick) {
        nextWarningTick = tickCount + WARNING_INTERVAL_TICKS;
        logWarning.accept(
            "stage=%s took %d ms: %s".formatted(stage.getLabel(), nanos / 1_000_000, description));
      }
    }

    void recordPendingWait(long nanos) {
      pendingNanos = Math.max(pendingNanos, nanos);
    }
  }
}
