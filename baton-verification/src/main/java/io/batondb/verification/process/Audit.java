package io.batondb.verification.process;

import io.batondb.cli.ExitStatus;
import io.batondb.cli.local.Site;
import io.batondb.client.BatonClient;
import io.batondb.client.ReadOptions;
import io.batondb.protocol.Limits;
import io.batondb.protocol.Receipt;
import io.batondb.protocol.cluster.PairStatus;
import io.batondb.protocol.cluster.RoleChange;
import io.batondb.protocol.cluster.Transition;
import io.batondb.verification.history.History;
import io.batondb.verification.history.Write;
import io.batondb.verification.history.WritePath;
import io.batondb.verification.process.RecordedTables.Digest;
import io.batondb.verification.simulation.workload.RowKey;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Checks the end of a run: every acknowledged write from every path is on the Active, each key has
 * its expected final value, no refused write appears, every read was linearizable, and all replicas
 * of both clusters hold the same rows. Only a write that a loss report lists may be missing.
 */
public record Audit(ProcessDeployment deployment) {
  /**
   * Runs the audit. All workloads must have stopped, and all faults must have been healed.
   *
   * @throws AssertionError with the first violations
   */
  public void verify() throws IOException, InterruptedException {
    verifyTables(List.of(), deployment.getTables().getDigests());
  }

  /** Like {@link #verify}, without reading the tables of ended periods again. */
  public void verifyOpenTables() throws IOException, InterruptedException {
    verifyTables(deployment.getTables().getOpenTables(), Map.of());
  }

  /** {@code comparedTables} is empty to compare the replicas of all tables. */
  private void verifyTables(List<RecordedTable> comparedTables, Map<String, Digest> digestsByTable)
      throws IOException, InterruptedException {
    deployment.requireRunningExcept(Set.of());
    PairStatus status = deployment.waitUntilHealthy();
    waitForInboundLink();
    // Its checkpoints also prove that every replica has caught up, so stale reads are now exact.
    new Commands(deployment, Site.EAST)
        .run(
            "verify --timeout 3m --rate 10000000",
            comparedTables.stream().map(table -> "--table=" + table.name()).toArray(String[]::new))
        .requireStatus(ExitStatus.OK);

    var sources = new LinkedHashMap<>(Map.of("the Active", ReadOptions.STRONG));
    status
        .clusters()
        .keySet()
        .forEach(name -> sources.put(name, ReadOptions.STALE.withCluster(name)));
    List<RoleChange> changes = RoleChangeLog.fetchAll(deployment.getSession());
    deployment.getFailovers().verifyReports();
    try (BatonClient client = deployment.createClient(deployment.getDirectClientConfig())) {
      for (RecordedTable table : deployment.getTables().getOpenTables()) {
        Digest digest = recordContents(client, table, sources);
        verifyHistory(table.history(), changes);
        deployment.getTables().closeTable(table, digest);
      }
      digestsByTable.forEach((name, digest) -> verifyDigest(client, name, digest, sources));
    }
    deployment.requireRunningExcept(Set.of());
  }

  /** Returns the digest of the last source. The history requires all of them to be equal. */
  private static Digest recordContents(
      BatonClient client, RecordedTable table, Map<String, ReadOptions> sources) {
    List<RowKey.Entry> rows = List.of();
    for (Map.Entry<String, ReadOptions> source : sources.entrySet()) {
      rows = scanRows(client, table.name(), source.getValue()).toList();
      table
          .history()
          .recordFinalContents(
              source.getKey(),
              rows.stream()
                  .collect(
                      Collectors.toMap(
                          RowKey.Entry::key, row -> Objects.requireNonNull(row.value()))));
    }
    return Digest.compute(rows.stream());
  }

  private static void verifyDigest(
      BatonClient client, String tableName, Digest expected, Map<String, ReadOptions> sources) {
    sources.entrySet().parallelStream()
        .forEach(source -> {
          Digest actual = Digest.compute(scanRows(client, tableName, source.getValue()));
          if (!actual.equals(expected)) {
            throw new AssertionError(
                "table=%s has %s in source=%s, but had %s at the end of its period"
                    .formatted(tableName, actual, source.getKey(), expected));
          }
        });
  }

  private void verifyHistory(History history, List<RoleChange> changes) throws IOException {
    changes.forEach(change -> history.recordEpochOwner(change.epoch(), change.active()));
    history.verify();
    List<Write> writes = history.getSurvivingWrites();
    changes.forEach(change -> checkWatermark(change, writes));
    Map<WritePath, Long> writeCounts =
        writes.stream()
            .collect(
                Collectors.groupingBy(
                    write -> write.getWriter().getPath(), TreeMap::new, Collectors.counting()));
    deployment.logEvent(
        "the audit passed with writeCounts=%s, readCount=%d"
            .formatted(writeCounts, history.getReadCount()));
  }

  private void waitForInboundLink() throws IOException, InterruptedException {
    deployment.waitForStatus(
        deployment.getThirdSession(),
        "the inbound link had caught up",
        status ->
            status.writable()
                && status.links().stream()
                    .allMatch(link -> Objects.equals(link.pendingPositions(), 0L)));
  }

  private static Stream<RowKey.Entry> scanRows(
      BatonClient client, String tableName, ReadOptions options) {
    return client.scanAll(tableName, options.withLimit(Limits.MAX_PAGE_ROWS)).map(RowKey::toEntry);
  }

  /** The watermark must separate the writes of earlier epochs from all later ones. */
  private static void checkWatermark(RoleChange change, List<Write> writes) {
    if (change.request().kind() != Transition.Kind.SWITCHOVER || change.watermark().isEmpty()) {
      return;
    }
    for (Write write : writes) {
      Receipt receipt = write.getReceipt();
      if (receipt != null && write.getWriter().getPath() != WritePath.INBOUND) {
        RoleChange.Watermark watermark = change.watermark().get(receipt.partition());
        if ((receipt.epoch() < change.epoch()) != (receipt.position() < watermark.position())) {
          throw new AssertionError(
              "%s is on the wrong side of %s, which began epoch=%d"
                  .formatted(write, watermark, change.epoch()));
        }
      }
    }
  }
}
