package io.batondb.bench.load;

import io.batondb.protocol.SlowWrite;
import io.batondb.protocol.StageTime;
import io.batondb.protocol.WriteStage;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Joins the client library's stages with the generator's own delay, for the writes of one thread.
 */
final class SlowWriteCollector {
  private static final long THRESHOLD_NANOS = SlowWrites.THRESHOLD.toNanos();
  private static final int UNKNOWN_PARTITION = -1;

  private record Candidate(long offsetNanos, double latencyMillis, SlowWrite write) {}

  private final String process;
  private final Map<Long, Candidate> slowestBySlot = new HashMap<>();
  private final Map<Object, SlowWrites.Cause> causes = new HashMap<>();
  private SlowWrites.Generator generator;
  private SlowWrites collected = SlowWrites.EMPTY;
  private Instant measurementStart = Instant.EPOCH;
  private @Nullable SlowWrite reportedWrite;

  SlowWriteCollector(String process) {
    this.process = process;
    generator = new SlowWrites.Generator(process, 0, 0, 0);
  }

  void setMeasurementStart(Instant start) {
    measurementStart = start;
  }

  /** Receives the client's report of the write whose {@link #recordWrite} is next. */
  void receiveReport(SlowWrite write) {
    reportedWrite = write;
  }

  /** Implements {@link RequestPacer.Observer}. */
  void recordWrite(long offsetNanos, long latencyNanos, long starvedNanos, long blockedNanos) {
    SlowWrite report = reportedWrite;
    reportedWrite = null;
    if (offsetNanos < 0 || latencyNanos < THRESHOLD_NANOS) {
      return;
    }
    var stages = new ArrayList<StageTime>();
    long busyMicros = starvedNanos / 1000;
    long queueMicros = blockedNanos / 1000;
    if (report == null) {
      // The write was below the threshold once it was sent, so the client has not divided that
      // time.
      addStage(stages, WriteStage.NETWORK, latencyNanos / 1000 - busyMicros - queueMicros);
    } else {
      for (StageTime time : report.stages()) {
        switch (time.stage()) {
          case CLIENT_BUSY -> busyMicros += time.micros();
          case CLIENT_QUEUE -> queueMicros += time.micros();
          default -> stages.add(time);
        }
      }
      // The generator ran between its own clock reads and the client's.
      busyMicros +=
          Math.max(0, (latencyNanos - starvedNanos - blockedNanos) / 1000 - report.sumMicros());
    }
    addStage(stages, WriteStage.CLIENT_BUSY, busyMicros);
    addStage(stages, WriteStage.CLIENT_QUEUE, queueMicros);
    SlowWrite write =
        report == null
            ? new SlowWrite(UNKNOWN_PARTITION, null, stages)
            : new SlowWrite(report.partition(), report.error(), stages);
    addCandidate(new Candidate(offsetNanos, toMillis(latencyNanos / 1000), write), busyMicros);
  }

  private static void addStage(List<StageTime> stages, WriteStage stage, long micros) {
    if (micros > 0) {
      stages.add(new StageTime(stage, null, null, micros));
    }
  }

  private static double toMillis(long micros) {
    return micros / 1e3;
  }

  private void addCandidate(Candidate candidate, long busyMicros) {
    double millis = candidate.latencyMillis();
    StageTime longest = candidate.write().stages().getFirst();
    var cause = new SlowWrites.Cause(longest.stage(), longest.server(), 1, millis);
    causes.merge(cause.createKey(), cause, SlowWrites.Cause::merge);
    generator =
        generator.merge(
            new SlowWrites.Generator(
                process,
                millis,
                toMillis(busyMicros),
                toMillis(candidate.write().sumMicros() - busyMicros)));
    slowestBySlot.merge(
        candidate.offsetNanos() / Measurement.SLOT_NANOS,
        candidate,
        (first, second) -> first.latencyMillis() >= second.latencyMillis() ? first : second);
    if (slowestBySlot.size() > SlowWrites.MAX_SAMPLE_COUNT) {
      collectResult();
    }
  }

  /** Returns all slow writes so far. */
  SlowWrites collectResult() {
    List<SlowWrites.Sample> samples =
        slowestBySlot.values().stream().map(this::createSample).toList();
    collected =
        collected.merge(new SlowWrites(samples, List.copyOf(causes.values()), List.of(generator)));
    slowestBySlot.clear();
    causes.clear();
    return collected;
  }

  private SlowWrites.Sample createSample(Candidate candidate) {
    Instant dueAt =
        measurementStart.plusNanos(candidate.offsetNanos()).truncatedTo(ChronoUnit.MILLIS);
    return new SlowWrites.Sample(
        dueAt.toString(),
        candidate.offsetNanos() / 1_000_000,
        process,
        candidate.latencyMillis(),
        candidate.write());
  }
}
