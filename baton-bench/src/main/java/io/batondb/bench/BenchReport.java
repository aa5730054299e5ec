package io.batondb.bench;

import io.batondb.bench.check.Findings;
import io.batondb.bench.load.RequestKind;
import io.batondb.bench.load.SlowWrites;
import io.batondb.bench.load.WorkerResult;
import io.batondb.cli.TextTable;
import io.batondb.protocol.cluster.PausePhases;
import io.batondb.protocol.cluster.RoleChange;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The output of {@code baton bench}; docs/benchmark.md defines the fields.
 *
 * @param offeredKinds the paths that ran. Their rate can be 0: a load can yield to the clients for
 *     a whole measurement.
 * @param partialResult the input of {@code --merge}; null once it covers all workers
 */
record BenchReport(
    List<RequestKind> offeredKinds,
    long clientRate,
    long bulkRate,
    long inboundRate,
    long httpRate,
    long readRate,
    long switchoverCount,
    Percentiles writeLatencyMillis,
    Percentiles readLatencyMillis,
    Percentiles httpLatencyMillis,
    long failedWriteCount,
    long failedReadCount,
    long unsentRequestCount,
    long checkedWriteCount,
    long lostWriteCount,
    long wrongReadCount,
    long reportedLossCount,
    long expiredWriteCount,
    double serverCpuMicrosPerRow,
    double generatorCpuMicrosPerRow,
    double serverCoreCount,
    double generatorCoreCount,
    @Nullable Percentiles lagMillis,
    long unknownLagSampleCount,
    long inboundDrainMillis,
    List<SwitchoverReport> switchovers,
    SlowWriteReport slowWrites,
    long seed,
    String table,
    List<String> examples,
    @Nullable RunResult partialResult) {
  /** A client can learn of a switchover after the command that requested it. */
  private static final long SWITCHOVER_MARGIN_NANOS = Duration.ofMillis(500).toNanos();

  private static final int SLOWEST_WRITES_PER_SWITCHOVER = 3;

  /** One switchover. */
  record SwitchoverReport(
      String target,
      RoleChange.Outcome outcome,
      @Nullable String reason,
      long durationMillis,
      long pauseMillis,
      @Nullable Long predictedPauseMillis,
      @Nullable PausePhases pausePhases,
      double longestWriteWaitMillis,
      List<SlowWrites.Sample> slowestWrites) {
    String formatText() {
      return outcome == RoleChange.Outcome.COMPLETED
          ? String.format(
              Locale.ROOT,
              "Switchover to %s: writes were refused for %d ms; the longest write waited %.0f ms.%s",
              target,
              pauseMillis,
              longestWriteWaitMillis,
              pausePhases == null ? "" : "\n  " + pausePhases.describe())
          : "Switchover to %s did not complete: %s".formatted(target, reason);
    }
  }

  static BenchReport create(RunResult run) {
    WorkerResult result = run.generators();
    double seconds = run.durationNanos() / 1e9;
    ToLongFunction<RequestKind> getRate =
        kind -> Math.round(result.getMeasurement(kind).count() / seconds);
    Function<RequestKind, Percentiles> getLatency =
        kind -> Percentiles.fromMicros(result.getMeasurement(kind).decodeHistogram());
    PairMonitor.Samples samples = run.samples();
    double serverCoreCount = samples == null ? 0 : samples.serverCoreCount();
    long rowCount = countRowsOrReads(result);
    List<SwitchoverReport> switchovers =
        run.switchovers().stream().map(attempt -> createSwitchoverReport(attempt, result)).toList();
    return new BenchReport(
        result.measurements().keySet().stream().sorted().toList(),
        getRate.applyAsLong(RequestKind.CLIENT),
        getRate.applyAsLong(RequestKind.BULK),
        getRate.applyAsLong(RequestKind.INBOUND),
        getRate.applyAsLong(RequestKind.HTTP),
        getRate.applyAsLong(RequestKind.READ),
        switchovers.stream().filter(each -> each.outcome() == RoleChange.Outcome.COMPLETED).count(),
        getLatency.apply(RequestKind.CLIENT),
        getLatency.apply(RequestKind.READ),
        getLatency.apply(RequestKind.HTTP),
        result.getFindingCount(Findings.Kind.FAILED_WRITE),
        result.getFindingCount(Findings.Kind.FAILED_READ),
        result.getFindingCount(Findings.Kind.UNSENT_REQUEST),
        result.checkedWriteCount(),
        result.getFindingCount(Findings.Kind.LOST_WRITE),
        result.getFindingCount(Findings.Kind.WRONG_READ),
        result.getFindingCount(Findings.Kind.REPORTED_LOSS),
        result.getFindingCount(Findings.Kind.EXPIRED_WRITE),
        run.hasAllWorkers() ? divideRounded(serverCoreCount * seconds * 1e6, rowCount) : 0,
        divideRounded((double) result.cpuMicros(), rowCount),
        divideRounded(serverCoreCount, 1),
        divideRounded(result.cpuMicros() * 1e3, run.durationNanos()),
        samples == null ? null : samples.lagMillis(),
        samples == null ? 0 : samples.unknownLagSampleCount(),
        result.inboundDrainMillis(),
        switchovers,
        SlowWriteReport.create(result.slowWrites()),
        run.seed(),
        run.table(),
        result.examples(),
        run.hasAllWorkers() ? null : run);
  }

  /** Returns the rows that were written during the measurement, or the reads if there were none. */
  private static long countRowsOrReads(WorkerResult result) {
    long rowCount =
        Stream.of(RequestKind.values())
            .filter(kind -> kind != RequestKind.READ)
            .mapToLong(kind -> result.getMeasurement(kind).count())
            .sum();
    return rowCount > 0 ? rowCount : result.getMeasurement(RequestKind.READ).count();
  }

  private static SwitchoverReport createSwitchoverReport(
      SwitchoverSchedule.Attempt attempt, WorkerResult result) {
    long endNanos = attempt.endNanos() + SWITCHOVER_MARGIN_NANOS;
    long waitMicros =
        result.getMeasurement(RequestKind.CLIENT).findMaxMicros(attempt.startNanos(), endNanos);
    return new SwitchoverReport(
        attempt.target(),
        attempt.outcome(),
        attempt.reason(),
        (attempt.endNanos() - attempt.startNanos()) / 1_000_000,
        attempt.pauseMillis(),
        attempt.predictedPauseMillis(),
        attempt.pausePhases(),
        waitMicros / 1e3,
        result
            .slowWrites()
            .listSlowestBetween(attempt.startNanos(), endNanos, SLOWEST_WRITES_PER_SWITCHOVER));
  }

  private static double divideRounded(double dividend, long divisor) {
    return divisor == 0 ? 0 : Math.round(dividend / divisor * 100) / 100.0;
  }

  boolean hasViolations() {
    return lostWriteCount > 0 || wrongReadCount > 0;
  }

  /** Returns the rates, the switchovers and the result of the checks. */
  String formatSummary() {
    var paths = new TextTable("", "PER SECOND", "P50 MS", "P99 MS", "P99.9 MS", "MAX MS");
    for (RequestKind kind : offeredKinds) {
      paths.addRow(
          switch (kind) {
            case CLIENT -> formatPath("client writes", clientRate, writeLatencyMillis);
            case HTTP -> formatPath("HTTP writes", httpRate, httpLatencyMillis);
            case BULK -> formatPath("bulk rows", bulkRate, null);
            case INBOUND -> formatPath("inbound rows", inboundRate, null);
            case READ -> formatPath("look-ups", readRate, readLatencyMillis);
          });
    }
    var text = new StringBuilder().append(paths).append('\n');
    for (SwitchoverReport switchover : switchovers) {
      text.append(switchover.formatText()).append('\n');
      switchover.slowestWrites().stream()
          .findFirst()
          .ifPresent(sample ->
              text.append(
                  "  The longest write, of process %s: %s.%n"
                      .formatted(sample.process(), sample.write().describeStages())));
    }
    text.append(
        String.format(
            Locale.ROOT,
            "Checked %,d acknowledged writes: %,d lost. Wrong reads: %,d. Failed requests: %,d.%n",
            checkedWriteCount,
            lostWriteCount,
            wrongReadCount,
            failedWriteCount + failedReadCount));
    if (expiredWriteCount > 0) {
      text.append("%d further writes had expired before the check.%n".formatted(expiredWriteCount));
    }
    if (reportedLossCount > 0) {
      text.append(
          "A forced failover has lost %d further writes, as its loss report says.%n"
              .formatted(reportedLossCount));
    }
    examples.forEach(example -> text.append("  ").append(example).append('\n'));
    return text.toString();
  }

  String formatText() {
    var text = new StringBuilder(formatSummary());
    if (lagMillis != null) {
      text.append(
          String.format(
              Locale.ROOT,
              "Replication lag: p50 %.0f ms, p99 %.0f ms; unknown in %d samples.%n",
              lagMillis.p50(),
              lagMillis.p99(),
              unknownLagSampleCount));
    }
    if (inboundRate > 0) {
      text.append(
          "The inbound link delivered its last row %d ms after the end.%n"
              .formatted(inboundDrainMillis));
    }
    return text.append(
            String.format(
                Locale.ROOT,
                "CPU per row: servers %.1f us (%.1f cores), generator %.1f us (%.1f cores). Seed: %d.%n",
                serverCpuMicrosPerRow,
                serverCoreCount,
                generatorCpuMicrosPerRow,
                generatorCoreCount,
                seed))
        .append(slowWrites.formatText())
        .toString();
  }

  private static Object[] formatPath(String name, long rate, @Nullable Percentiles latency) {
    Stream<@Nullable String> millis =
        latency == null
            ? Stream.of("-", "-", "-", "-")
            : Stream.of(latency.p50(), latency.p99(), latency.p999(), latency.max())
                .map(value -> String.format(Locale.ROOT, "%.1f", value));
    return Stream.concat(Stream.of(name, String.format(Locale.ROOT, "%,d", rate)), millis)
        .toArray();
  }
}
