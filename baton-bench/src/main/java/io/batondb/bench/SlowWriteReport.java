package io.batondb.bench;

import io.batondb.bench.load.SlowWrites;
import io.batondb.cli.TextTable;
import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;

/**
 * The part of a {@link BenchReport} that says why client writes were slow. See {@link SlowWrites}.
 */
record SlowWriteReport(
    List<SlowWrites.Sample> slowest,
    List<SlowWrites.Cause> causes,
    List<SlowWrites.Generator> processes) {
  private static final int MAX_ROW_COUNT = 10;

  static SlowWriteReport create(SlowWrites writes) {
    return new SlowWriteReport(
        writes.listSlowest(MAX_ROW_COUNT), writes.causes(), writes.processes());
  }

  String formatText() {
    if (slowest.isEmpty()) {
      return "";
    }
    var causeTable = new TextTable("LONGEST STAGE", "SERVER", "WRITES", "MAX MS");
    causes.stream()
        .limit(MAX_ROW_COUNT)
        .forEach(cause ->
            causeTable.addRow(
                cause.stage().getLabel(),
                cause.server(),
                cause.writeCount(),
                Math.round(cause.maxLatencyMillis())));
    var writeTable = new TextTable("DUE AT", "PROCESS", "MS", "STAGES");
    slowest.forEach(sample ->
        writeTable.addRow(
            sample.dueAt(),
            sample.process(),
            Math.round(sample.latencyMillis()),
            sample.write().describeStages()));
    return String.format(
        Locale.ROOT,
        "%n%,d client writes took %d ms or more.%n%s%n%s%n%s",
        causes.stream().mapToLong(SlowWrites.Cause::writeCount).sum(),
        SlowWrites.THRESHOLD.toMillis(),
        formatGenerators(),
        causeTable,
        writeTable);
  }

  private String formatGenerators() {
    String text =
        "The generator delayed a write by up to %d ms; everything else, by up to %d ms.%n"
            .formatted(
                findMax(processes, SlowWrites.Generator::maxOwnDelayMillis),
                findMax(processes, SlowWrites.Generator::maxOtherDelayMillis));
    List<String> starved =
        processes.stream()
            .filter(SlowWrites.Generator::wasStarved)
            .map(SlowWrites.Generator::process)
            .toList();
    if (starved.isEmpty()) {
      return text;
    }
    List<SlowWrites.Generator> healthy =
        processes.stream().filter(process -> !process.wasStarved()).toList();
    return text
        + "Starved generator processes: %s.%s%n"
            .formatted(
                String.join(", ", starved),
                healthy.isEmpty()
                    ? ""
                    : " No write of the others took over %d ms."
                        .formatted(
                            Math.max(
                                SlowWrites.THRESHOLD.toMillis(),
                                findMax(healthy, SlowWrites.Generator::maxLatencyMillis))));
  }

  private static long findMax(
      List<SlowWrites.Generator> generators, ToDoubleFunction<SlowWrites.Generator> getMillis) {
    return Math.round(generators.stream().mapToDouble(getMillis).max().orElse(0));
  }
}
