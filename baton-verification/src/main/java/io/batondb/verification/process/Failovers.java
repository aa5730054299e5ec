package io.batondb.verification.process;

import io.batondb.cli.ExitStatus;
import io.batondb.cli.local.Site;
import io.batondb.client.BatonClient;
import io.batondb.protocol.Json;
import io.batondb.protocol.Receipt;
import io.batondb.protocol.cluster.LossReport;
import io.batondb.verification.history.History;
import io.batondb.verification.history.Write;
import io.batondb.verification.history.WritePath;
import io.batondb.verification.simulation.workload.RowKey;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Runs the forced failovers of one deployment, and checks their reports against its history. */
public final class Failovers {
  /**
   * @param completedAt a time of the history from after the promotion
   */
  private record Promotion(LossReport report, long completedAt) {}

  private record Position(int partition, long position) {}

  private final ProcessDeployment deployment;
  private final List<Promotion> promotions = new ArrayList<>();
  private final NavigableMap<Long, String> lostChunksByEpoch = new ConcurrentSkipListMap<>();
  private volatile long lastStartEpoch;

  Failovers(ProcessDeployment deployment) {
    this.deployment = deployment;
  }

  /**
   * Records that a load of {@code openEpoch} or later has lost a saved chunk. That needs a failover
   * request by now, and its promotion by the audit. Thread-safe.
   */
  public void requireFailoverSince(long openEpoch, String description) {
    if (lastStartEpoch < openEpoch) {
      throw new AssertionError(description);
    }
    lostChunksByEpoch.put(openEpoch, description);
  }

  /**
   * Requests a failover from {@code epoch} to {@code target}, from that site, until it has an
   * outcome, and records it.
   *
   * @return the report, or null if the failover was aborted
   */
  public @Nullable LossReport run(Site target, long epoch)
      throws IOException, InterruptedException {
    lastStartEpoch = epoch;
    History history = deployment.getHistory();
    long startedAt = history.getTime();
    var commands = new Commands(deployment, target);
    String commandLine =
        "failover --accept-data-loss --force --to %s --expect-epoch %d".formatted(target, epoch);
    deployment.waitUntil(
        "the failover had an outcome",
        () -> {
          CommandResult result = commands.run(commandLine);
          return !result.out().isBlank() && result.parseJson().path("epoch").asLong() > epoch;
        });
    long completedAt = history.getTime();
    try (BatonClient client =
        deployment.createClient(deployment.getProcesses().getClientConfig(target))) {
      for (LossReport report : client.getLossReports()) {
        if (report.epoch() > epoch) {
          deployment
              .getTables()
              .getHistories()
              .forEach(open -> open.recordFailover(report, startedAt, completedAt));
          promotions.add(new Promotion(report, completedAt));
          return report;
        }
      }
    }
    return null;
  }

  /** Writes the missing rows of the latest report again, once it is final. */
  public JsonNode replay() throws IOException {
    return runReplay().requireStatus(ExitStatus.OK).parseJson();
  }

  /** Like {@link #replay}, but leaves a lost conditional write that a later write contradicts. */
  public JsonNode replayExceptConflicts() throws IOException {
    CommandResult result = runReplay();
    boolean hasOnlyConflicts =
        !result.out().isBlank()
            && result.parseJson().path("conflictRowCount").asLong(0) > 0
            && result.parseJson().get("undecidedRowCount").asLong() == 0;
    return result.requireStatus(hasOnlyConflicts ? ExitStatus.FAILED : ExitStatus.OK).parseJson();
  }

  private CommandResult runReplay() throws IOException {
    deployment.getTables().getHistories().forEach(History::recordReplay);
    var commands = new Commands(deployment, Site.EAST);
    // Without --epoch, the command fails for earlier reports that a run has left on purpose.
    JsonNode report = commands.run("loss-report").requireStatus(ExitStatus.OK).parseJson();
    return commands.run("loss-report --wait 3m --replay --epoch " + report.get("epoch").asLong());
  }

  /**
   * Requires each report to export every acknowledged write that it has lost and no other, and the
   * old Active to have accepted nothing that was sent after the promotion.
   */
  void verifyReports() throws IOException {
    Map.Entry<Long, String> unexplainedChunk =
        lostChunksByEpoch.ceilingEntry(
            promotions.isEmpty() ? 0 : promotions.getLast().report().epoch());
    if (unexplainedChunk != null) {
      throw new AssertionError(unexplainedChunk.getValue());
    }
    List<Write> remaining =
        deployment.getTables().getHistories().stream()
            .flatMap(history -> history.getWrites().stream())
            .filter(write ->
                write.getReceipt() != null && write.getWriter().getPath() != WritePath.INBOUND)
            .toList();
    var exportedValues = new HashSet<String>();
    boolean complete = true;
    for (Promotion promotion : promotions) {
      Map<Boolean, List<Write>> writesByLoss =
          remaining.stream()
              .collect(
                  Collectors.partitioningBy(write -> promotion.report().isLost(getReceipt(write))));
      for (Write write : remaining) {
        if (write.getInvokedAt() > promotion.completedAt()
            && getReceipt(write).epoch() < promotion.report().epoch()) {
          throw new AssertionError(
              "%s was accepted after the promotion of epoch=%d"
                  .formatted(write, promotion.report().epoch()));
        }
      }
      complete &=
          verifyExport(
              promotion.report(), Objects.requireNonNull(writesByLoss.get(true)), exportedValues);
      if (complete) {
        recordLostLoadRows(promotion.report().epoch(), Set.copyOf(exportedValues));
      }
      remaining = Objects.requireNonNull(writesByLoss.get(false));
    }
  }

  /** The history then requires each acknowledged row of a load that is not exported. */
  private void recordLostLoadRows(long epoch, Set<String> exportedValues) {
    deployment
        .getTables()
        .getHistories()
        .forEach(history ->
            history.recordLostLoadRows(
                epoch, write -> exportedValues.contains(write.getValue()), _ -> false));
  }

  /** Adds the export's values to {@code exportedValues}, and returns whether it is complete. */
  private boolean verifyExport(
      LossReport report, List<Write> lostWrites, Set<String> exportedValues) throws IOException {
    Path file =
        deployment.getProcesses().getDirectory().resolve("lost-%d.jsonl".formatted(report.epoch()));
    JsonNode summary =
        new Commands(deployment, Site.EAST)
            .run(
                "loss-report --wait 3m --epoch %d --rows".formatted(report.epoch()),
                file.toString())
            .requireStatus(ExitStatus.OK)
            .parseJson();
    var rows = new HashMap<Position, JsonNode>();
    for (String line : Files.readAllLines(file)) {
      JsonNode row = Json.MAPPER.readTree(line);
      var position = new Position(row.get("partition").asInt(), row.get("position").asLong());
      if (position.position() <= report.partitions().get(position.partition()).cutPosition()
          || rows.put(position, row) != null) {
        throw new AssertionError(
            "file=%s has the repeated or surviving row=%s".formatted(file, row));
      }
    }
    rows.values().forEach(row -> exportedValues.add(row.get("row").path("value").asString("")));
    boolean complete = summary.get("exportComplete").asBoolean();
    if (complete && rows.size() != summary.get("lostRowCount").asLong()) {
      throw new AssertionError(
          "file=%s has rowCount=%d, but the report is %s".formatted(file, rows.size(), summary));
    }
    Map<String, List<JsonNode>> rowsByKey =
        rows.values().stream().collect(Collectors.groupingBy(Failovers::getKey));
    for (Write write : lostWrites) {
      JsonNode row =
          rows.get(new Position(getReceipt(write).partition(), getReceipt(write).position()));
      if (complete
          ? row == null || !isExportOf(write, row)
          : !hasLastMutation(write, rowsByKey.getOrDefault(write.getKey(), List.of()))) {
        throw new AssertionError("file=%s has row=%s for the lost %s".formatted(file, row, write));
      }
    }
    deployment.logEvent(
        "the export of epoch=%d has rowCount=%d, complete=%b, and covers all %d lost receipts"
            .formatted(report.epoch(), rows.size(), complete, lostWrites.size()));
    return complete;
  }

  /** Where the tail has left the log, the export has only the last mutation of each key. */
  private static boolean hasLastMutation(Write write, List<JsonNode> rowsOfKey) {
    return rowsOfKey.stream()
        .anyMatch(row ->
            isExportOf(write, row) || row.get("version").asLong() > getReceipt(write).version());
  }

  private static String getKey(JsonNode line) {
    JsonNode row = line.get("row");
    return new RowKey(row.get("parcel").asString(), row.get("hop").asLong()).getName();
  }

  private static boolean isExportOf(Write write, JsonNode line) {
    JsonNode row = line.get("row");
    return getKey(line).equals(write.getKey())
        && line.get("version").asLong() == getReceipt(write).version()
        && (write.isDelete()
            ? line.get("operation").asString().equals("delete")
            : row.path("value").asString().equals(write.getValue()));
  }

  private static Receipt getReceipt(Write write) {
    return Objects.requireNonNull(write.getReceipt());
  }
}
