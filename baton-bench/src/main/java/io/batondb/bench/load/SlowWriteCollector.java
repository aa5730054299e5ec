package io.batondb.bench.load;

import io.batondb.protocol.SlowWrite;
import io.batondb.protocol.StageTime;
import io.batondb.protocol.WriteStage;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.EnumMap;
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
  private static final int USUAL_STAGE_COUNT = 10;

  private record Candidate(long offsetNanos, double latencyMillis, SlowWrite write) {}

  private static final class Counter {
    long writeCount;
    long maxLatencyMicros;
  }

  private final String process;
  private final Map<Long, Candidate> slowestBySlot = new HashMap<>();

  /** By the longest stage of a write, and its server. */
  private final Map<WriteStage, Map<@Nullable String, Counter>> counters =
      new EnumMap<>(WriteStage.class);

  private long maxLatencyMicros;
  private long maxOwnDelayMicros;
  private long maxOtherDelayMicros;
  private SlowWrites collected = SlowWrites.EMPTY;
  private Instant measurementStart = Instant.EPOCH;
  private @Nullable SlowWrite reportedWrite;

  SlowWriteCollector(String process) {
    this.process = process;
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
    List<StageTime> stages = new ArrayList<>(USUAL_STAGE_COUNT);
    long busyMicros = starvedNanos / 1000;
    long queueMicros = blockedNanos / 1000;
    if (report == null) {
      // The write was below the threshold once it was sent, so the client has not divided that
      // time.
      addStage(stages, WriteStage.NETWORK, latencyNanos / 1000 - busyMicros - queueMicros);
    } else {
      for (int index = 0; index < report.stages().size(); index++) {
        StageTime time = report.stages().get(index);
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
    long latencyMicros = latencyNanos / 1000;
    countWrite(stages, latencyMicros, busyMicros);
    long slot = offsetNanos / Measurement.SLOT_NANOS;
    Candidate slowest = slowestBySlot.get(slot);
    if (slowest == null || slowest.latencyMillis() < toMillis(latencyMicros)) {
      SlowWrite write =
          report == null
              ? new SlowWrite(UNKNOWN_PARTITION, null, stages)
              : new SlowWrite(report.partition(), report.error(), stages);
      slowestBySlot.put(slot, new Candidate(offsetNanos, toMillis(latencyMicros), write));
    }
    if (slowestBySlot.size() > SlowWrites.MAX_SAMPLE_COUNT) {
      collectResult();
    }
  }

  private static void addStage(List<StageTime> stages, WriteStage stage, long micros) {
    if (micros > 0) {
      stages.add(new StageTime(stage, null, null, micros));
    }
  }

  private static double toMillis(long micros) {
    return micros / 1e3;
  }

  /** A starved generator has only slow writes, so this allocates nothing for a known cause. */
  private void countWrite(List<StageTime> stages, long latencyMicros, long busyMicros) {
    StageTime longest = stages.getFirst();
    long totalMicros = 0;
    for (int index = 0; index < stages.size(); index++) {
      StageTime time = stages.get(index);
      totalMicros += time.micros();
      longest = time.micros() > longest.micros() ? time : longest;
    }
    Counter counter =
        counters
            .computeIfAbsent(longest.stage(), _ -> new HashMap<>())
            .computeIfAbsent(longest.server(), _ -> new Counter());
    counter.writeCount++;
    counter.maxLatencyMicros = Math.max(counter.maxLatencyMicros, latencyMicros);
    maxLatencyMicros = Math.max(maxLatencyMicros, latencyMicros);
    maxOwnDelayMicros = Math.max(maxOwnDelayMicros, busyMicros);
    maxOtherDelayMicros = Math.max(maxOtherDelayMicros, totalMicros - busyMicros);
  }

  /** Returns all slow writes so far. */
  SlowWrites collectResult() {
    List<SlowWrites.Sample> samples =
        slowestBySlot.values().stream().map(this::createSample).toList();
    var causes = new ArrayList<SlowWrites.Cause>();
    counters.forEach((stage, countersByServer) ->
        countersByServer.forEach((server, counter) ->
            causes.add(
                new SlowWrites.Cause(
                    stage, server, counter.writeCount, toMillis(counter.maxLatencyMicros)))));
    var generator =
        new SlowWrites.Generator(
            process,
            toMillis(maxLatencyMicros),
            toMillis(maxOwnDelayMicros),
            toMillis(maxOtherDelayMicros));
    collected = collected.merge(new SlowWrites(samples, causes, List.of(generator)));
    slowestBySlot.clear();
    counters.clear();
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
