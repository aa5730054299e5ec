package io.batondb.peers;

import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.LinkedTransferQueue;
import java.util.concurrent.TimeoutException;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/**
 * One thread and connection per request in flight. A row is an autocommit INSERT, a batch a COPY.
 */
final class PostgresqlBackend implements Backend {
  static final String URL =
      "jdbc:postgresql://127.0.1.1:%d/postgres?user=peers&prepareThreshold=%d&sslmode=%s"
          .formatted(
              Integer.getInteger("peers.port", 26432),
              Integer.getInteger("peers.prepareThreshold", 1),
              System.getProperty("peers.certificate") == null
                  ? "disable"
                  : "verify-full&sslrootcert=" + System.getProperty("peers.certificate"));
  static final String INSERT = "INSERT INTO scans VALUES (?,?,?,?,?,?,?,?)";
  private static final Duration REPLAY_TIMEOUT = Duration.ofSeconds(60);

  private interface Operation<R> {
    R execute(Connection connection) throws SQLException;
  }

  private record Task<R>(Operation<R> operation, CompletableFuture<R> result) {
    void execute(Connection connection) {
      try {
        result.complete(operation.execute(connection));
      } catch (SQLException | RuntimeException exception) {
        result.completeExceptionally(exception);
      }
    }
  }

  /** Holds at most one task per request in flight, which the closed loop bounds. */
  private final BlockingQueue<Task<?>> tasks = new LinkedTransferQueue<>();

  private final Statement controlStatement = DriverManager.getConnection(URL).createStatement();

  PostgresqlBackend(int connectionCount) throws SQLException {
    controlStatement.execute(
        """
        CREATE TABLE IF NOT EXISTS scans (
          parcel_id text COLLATE "C", scanned_at timestamp, facility text, status text, device text,
          latitude float8, longitude float8, detail text, PRIMARY KEY (parcel_id, scanned_at))\
        """);
    for (int index = 0; index < connectionCount; index++) {
      Connection connection = DriverManager.getConnection(URL);
      new Thread(() -> executeTasks(connection)).start();
    }
  }

  /**
   * Also completes a checkpoint and the standbys' replay, so that earlier writes cost nothing
   * later.
   */
  @Override
  public void truncateTable() throws SQLException, InterruptedException, TimeoutException {
    controlStatement.execute("TRUNCATE scans");
    controlStatement.execute("CHECKPOINT");
    Instant deadline = Instant.now().plus(REPLAY_TIMEOUT);
    String laggingStandbys =
        "SELECT FROM pg_stat_replication WHERE replay_lsn < pg_current_wal_flush_lsn()";
    while (controlStatement.executeQuery(laggingStandbys).next()) {
      if (Instant.now().isAfter(deadline)) {
        throw new TimeoutException("a standby still lags after timeout=" + REPLAY_TIMEOUT);
      }
      Thread.sleep(100);
    }
  }

  @Override
  public int getParcelsPerBatch() {
    return 1000;
  }

  @Override
  public CompletionStage<?> writeRow(ScanRow row) {
    return submitOperation(connection -> insertRow(connection, row));
  }

  @Override
  public CompletionStage<?> writeBatch(List<ScanRow> rows) {
    return submitOperation(connection -> copyRows(connection, rows));
  }

  @Override
  public CompletionStage<List<ScanRow>> readParcel(String parcelId) {
    return submitOperation(connection -> selectRows(connection, parcelId));
  }

  private <R> CompletionStage<R> submitOperation(Operation<R> operation) {
    var task = new Task<>(operation, new CompletableFuture<R>());
    tasks.add(task);
    return task.result();
  }

  private void executeTasks(Connection connection) {
    try {
      while (true) {
        tasks.take().execute(connection);
      }
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
    }
  }

  private static Object[] getValues(ScanRow row) {
    return new Object[] {
      row.parcelId(),
      LocalDateTime.ofInstant(row.scannedAt(), ZoneOffset.UTC),
      row.facility(),
      row.status(),
      row.device(),
      row.latitude(),
      row.longitude(),
      row.detail()
    };
  }

  private static int insertRow(Connection connection, ScanRow row) throws SQLException {
    try (PreparedStatement insert = connection.prepareStatement(INSERT)) {
      bindRow(insert, row);
      return insert.executeUpdate();
    }
  }

  static void bindRow(PreparedStatement insert, ScanRow row) throws SQLException {
    Object[] values = getValues(row);
    for (int index = 0; index < values.length; index++) {
      insert.setObject(index + 1, values[index]);
    }
  }

  private static long copyRows(Connection connection, List<ScanRow> rows) throws SQLException {
    var text = new StringBuilder(rows.size() * 256);
    for (ScanRow row : rows) {
      for (Object value : getValues(row)) {
        text.append(value).append('\t');
      }
      text.setCharAt(text.length() - 1, '\n');
    }
    byte[] bytes = text.toString().getBytes(StandardCharsets.UTF_8);
    CopyIn copy =
        connection.unwrap(PGConnection.class).getCopyAPI().copyIn("COPY scans FROM STDIN");
    copy.writeToCopy(bytes, 0, bytes.length);
    return copy.endCopy();
  }

  private static List<ScanRow> selectRows(Connection connection, String parcelId)
      throws SQLException {
    try (PreparedStatement select =
        connection.prepareStatement(
            "SELECT * FROM scans WHERE parcel_id = ? ORDER BY scanned_at")) {
      select.setString(1, parcelId);
      ResultSet result = select.executeQuery();
      List<ScanRow> rows = new ArrayList<>();
      while (result.next()) {
        rows.add(decodeRow(result));
      }
      return rows;
    }
  }

  private static ScanRow decodeRow(ResultSet result) throws SQLException {
    return new ScanRow(
        result.getString(1),
        result.getObject(2, LocalDateTime.class).toInstant(ZoneOffset.UTC),
        result.getString(3),
        result.getString(4),
        result.getString(5),
        result.getDouble(6),
        result.getDouble(7),
        result.getString(8));
  }
}
