package io.batondb.peers;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/**
 * Writes to PostgreSQL at a fixed rate, and measures each wait from the time at which the write was
 * due. PgBouncer holds the writes during a switchover, so any error fails the run.
 */
public final class SwitchoverProbe {
  private static final int CLIENT_COUNT = 64;

  private final Histogram waitMicros = new ConcurrentHistogram(3);
  private final long startNanos = System.nanoTime();
  private final int rate;
  private final long rowCount;

  private SwitchoverProbe(int rate, long rowCount) {
    this.rate = rate;
    this.rowCount = rowCount;
  }

  /** Takes ROWS_PER_SECOND and SECONDS. Exits with status 1 if an acknowledged row is missing. */
  public static void main(String[] arguments) throws Exception {
    int rate = Integer.parseInt(arguments[0]);
    long rowCount = rate * Long.parseLong(arguments[1]);
    new PostgresqlBackend(0).truncateTable();
    List<Connection> connections = new ArrayList<>();
    while (connections.size() < CLIENT_COUNT) {
      connections.add(DriverManager.getConnection(PostgresqlBackend.URL));
    }
    var probe = new SwitchoverProbe(rate, rowCount);
    probe.runClients(connections);
    long lostCount = rowCount - countRows(connections.get(0));
    System.out.printf(
        Locale.ROOT,
        "postgresql switchover per_s=%d p50_ms=%.1f p99_ms=%.1f longest_wait_ms=%.1f lost=%d%n",
        rate,
        probe.waitMicros.getValueAtPercentile(50) / 1e3,
        probe.waitMicros.getValueAtPercentile(99) / 1e3,
        probe.waitMicros.getMaxValue() / 1e3,
        lostCount);
    System.exit(lostCount == 0 ? 0 : 1);
  }

  private void runClients(List<Connection> connections) throws Exception {
    ExecutorService threads = Executors.newFixedThreadPool(CLIENT_COUNT);
    try {
      List<Future<?>> results = new ArrayList<>();
      for (Connection connection : connections) {
        int clientIndex = results.size();
        results.add(
            threads.submit(() -> {
              writeRows(connection, clientIndex);
              return null;
            }));
      }
      for (Future<?> result : results) {
        result.get();
      }
    } finally {
      threads.shutdownNow();
    }
  }

  private void writeRows(Connection connection, int clientIndex)
      throws SQLException, InterruptedException {
    try (PreparedStatement insert = connection.prepareStatement(PostgresqlBackend.INSERT)) {
      for (long index = clientIndex; index < rowCount; index += CLIENT_COUNT) {
        long dueNanos = startNanos + TimeUnit.SECONDS.toNanos(index) / rate;
        TimeUnit.NANOSECONDS.sleep(dueNanos - System.nanoTime());
        PostgresqlBackend.bindRow(insert, ScanRow.createRow(index, 0));
        insert.executeUpdate();
        waitMicros.recordValue(Math.max(0, System.nanoTime() - dueNanos) / 1000);
      }
    }
  }

  private static long countRows(Connection connection) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery("SELECT count(*) FROM scans")) {
      result.next();
      return result.getLong(1);
    }
  }
}
