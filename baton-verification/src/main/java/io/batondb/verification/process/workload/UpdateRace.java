package io.batondb.verification.process.workload;

import io.batondb.cli.local.Site;
import io.batondb.client.BatonClient;
import io.batondb.client.Condition;
import io.batondb.client.ConditionalResult;
import io.batondb.client.KeyRange;
import io.batondb.client.Page;
import io.batondb.client.ReadOptions;
import io.batondb.client.RowWrite;
import io.batondb.client.TaggedRow;
import io.batondb.protocol.cluster.LossReport;
import io.batondb.protocol.schema.Column;
import io.batondb.protocol.schema.ColumnType;
import io.batondb.verification.history.UpdateHistory;
import io.batondb.verification.history.Violation;
import io.batondb.verification.process.ProcessDeployment;
import io.batondb.verification.simulation.workload.RowKey;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.random.RandomGenerator;

/**
 * Clients in both sites that race on a few keys of a table of their own, with conditional, partial
 * and plain writes and with reads. An {@link UpdateHistory} checks them.
 */
final class UpdateRace {
  private static final String TABLE = "updates";
  private static final int PARCEL_COUNT = 3;
  private static final int HOP_COUNT = 2;

  /** The check takes time that is quadratic in the calls of a parcel, so the parcels change. */
  private static final int CALLS_PER_GENERATION = 600;

  private static final List<String> VALUE_COLUMNS = List.of("value", "note");

  private final ProcessDeployment deployment;

  /** Guards itself and the fields below. */
  private final UpdateHistory history;

  private final Map<RowKey, TaggedRow> lastRows = new HashMap<>();
  private long callCount;
  private long knownEpoch = 1;
  private int failedConditionCount;

  /** Creates the table. */
  UpdateRace(ProcessDeployment deployment) throws InterruptedException {
    this.deployment = deployment;
    history = new UpdateHistory(deployment.getHistory(), null);
    var columns = new ArrayList<>(RowKey.SCHEMA.columns());
    columns.add(new Column("note", ColumnType.TEXT));
    deployment
        .getSession()
        .call(client -> client.createTable(TABLE, RowKey.SCHEMA.withColumns(columns)));
  }

  /** It tolerates no error, because the client's timeout is longer than any fault. */
  BlockingWorkload createWorkload(String name, RandomGenerator random, Site site) {
    BatonClient client = deployment.createClient(deployment.getProcesses().getClientConfig(site));
    return new BlockingWorkload(deployment, name, random) {
      @Override
      void runRequest() {
        runCall(client, this.random);
        countAcknowledgement();
      }
    };
  }

  private void runCall(BatonClient client, RandomGenerator random) {
    RowKey key;
    RowWrite write;
    UpdateHistory.Call call;
    synchronized (history) {
      String parcel =
          "u%d-%d".formatted(++callCount / CALLS_PER_GENERATION, random.nextInt(PARCEL_COUNT));
      key = new RowKey(parcel, random.nextInt(HOP_COUNT));
      write = random.nextInt(5) == 0 ? null : drawWrite(key, random);
      call = history.beginCall(parcel, write == null ? List.of() : List.of(write), knownEpoch);
    }
    if (write == null) {
      Page page = client.query(TABLE, KeyRange.of(key.parcel()), ReadOptions.STRONG);
      synchronized (history) {
        call.recordRows(page.rows());
      }
      return;
    }
    ConditionalResult result =
        switch (write.kind()) {
          case DELETE -> client.deleteIf(TABLE, write.row(), write.condition());
          case PATCH -> client.patchIf(TABLE, write.row(), write.condition());
          default -> client.putIf(TABLE, write.row(), write.condition());
        };
    recordResult(key, call, result);
  }

  private RowWrite drawWrite(RowKey key, RandomGenerator random) {
    String column = VALUE_COLUMNS.get(random.nextInt(VALUE_COLUMNS.size()));
    TaggedRow lastRow = lastRows.get(key);
    Condition condition =
        switch (random.nextInt(5)) {
          case 0 -> Condition.ifAbsent();
          case 1 -> Condition.ifExists();
          case 2 -> lastRow == null ? Condition.NONE : Condition.ifUnchanged(lastRow.tag());
          case 3 -> Condition.ifEqual(column, lastRow == null ? null : lastRow.row().get(column));
          default -> Condition.NONE;
        };
    if (random.nextInt(5) == 0) {
      return new RowWrite(RowWrite.Kind.DELETE, key.toColumns(), condition);
    }
    var row = new HashMap<>(key.toColumns());
    row.put(column, TABLE + "#" + callCount);
    return new RowWrite(
        random.nextBoolean() ? RowWrite.Kind.PUT : RowWrite.Kind.PATCH, row, condition);
  }

  private void recordResult(RowKey key, UpdateHistory.Call call, ConditionalResult result) {
    synchronized (history) {
      call.acknowledge(result);
      knownEpoch = Math.max(knownEpoch, result.receipt().epoch());
      failedConditionCount += result.applied() ? 0 : 1;
      if (result.currentRow() != null) {
        var row = new TaggedRow(result.currentRow(), Objects.requireNonNull(result.tag()));
        history.recordTag(row.tag(), row.row());
        lastRows.put(key, row);
      }
    }
  }

  /** Call it once the workloads have ended. */
  void verifyHistory() throws IOException {
    List<LossReport> reports;
    try (BatonClient client = deployment.createClient(deployment.getDirectClientConfig())) {
      reports = client.getLossReports();
    }
    synchronized (history) {
      List<Violation> violations = history.findViolations(reports);
      if (!violations.isEmpty()) {
        throw new AssertionError(
            "table=%s has violationCount=%d, such as %s"
                .formatted(TABLE, violations.size(), violations.getFirst()));
      }
      deployment.logEvent(
          "the audit of table=%s passed with callCount=%d, failedConditionCount=%d"
              .formatted(TABLE, callCount, failedConditionCount));
    }
  }
}
