package io.batondb.verification.process;

import io.batondb.cli.PairSession;
import io.batondb.verification.history.History;
import io.batondb.verification.simulation.workload.RowKey;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/**
 * The workloads' tables. The main one has one history for the whole run. The history of a heavy
 * load would outgrow the memory, so each period between two audits has a table of its own, whose
 * history is replaced by a digest of its verified rows. One thread changes it.
 */
public final class RecordedTables {
  private final PairSession session;
  private final PairSession thirdSession;
  private final RecordedTable main;
  private final Map<String, Digest> digestsByTable = new LinkedHashMap<>();
  private volatile List<RecordedTable> openTables;

  /** Summarizes a set of rows, in any order. */
  record Digest(long rowCount, long checksum) {
    static Digest compute(Stream<RowKey.Entry> rows) {
      LongSummaryStatistics checksums = rows.mapToLong(Digest::computeChecksum).summaryStatistics();
      return new Digest(checksums.getCount(), checksums.getSum());
    }

    private static long computeChecksum(RowKey.Entry row) {
      var checksum = new CRC32C();
      checksum.update((row.key() + "=" + row.value()).getBytes(StandardCharsets.UTF_8));
      return checksum.getValue();
    }
  }

  /** Creates the main table. */
  RecordedTables(PairSession session, PairSession thirdSession) throws InterruptedException {
    this.session = session;
    this.thirdSession = thirdSession;
    main = createTable(RowKey.TABLE, new History());
    openTables = List.of(main);
  }

  private RecordedTable createTable(String name, History history) throws InterruptedException {
    int id = session.call(client -> client.createTable(name, RowKey.SCHEMA)).id();
    thirdSession.call(client -> client.createTable(name, RowKey.SCHEMA));
    return new RecordedTable(name, id, history);
  }

  public RecordedTable getMain() {
    return main;
  }

  /** Creates the table of a period, which lasts until the next audit. */
  public RecordedTable startPeriod() throws InterruptedException {
    RecordedTable period =
        createTable("period_" + (digestsByTable.size() + 1), new History(main.history()::getTime));
    openTables = List.of(main, period);
    return period;
  }

  /** Returns the tables that have a history. */
  List<RecordedTable> getOpenTables() {
    return openTables;
  }

  List<History> getHistories() {
    return openTables.stream().map(RecordedTable::history).toList();
  }

  /**
   * Ends the period of {@code table}, whose verified rows have {@code digest}. The main table stays
   * open.
   */
  void closeTable(RecordedTable table, Digest digest) {
    if (!table.equals(main)) {
      digestsByTable.put(table.name(), digest);
      openTables = List.of(main);
    }
  }

  /** Returns the digests of the ended periods, by table name. */
  Map<String, Digest> getDigests() {
    return Map.copyOf(digestsByTable);
  }
}
