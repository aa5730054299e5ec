package io.batondb.peers;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.config.DefaultDriverOption;
import com.datastax.oss.driver.api.core.config.DriverConfigLoader;
import com.datastax.oss.driver.api.core.cql.BatchStatement;
import com.datastax.oss.driver.api.core.cql.BatchType;
import com.datastax.oss.driver.api.core.cql.BoundStatement;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.servererrors.TruncateException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionStage;
import org.jspecify.annotations.Nullable;

/** Prepared statements at LOCAL_QUORUM, in one session. */
final class CassandraBackend implements Backend {
  private static final String COLUMNS =
      "parcel_id, scanned_at, facility, status, device, latitude, longitude, detail";

  /** A {@code cqlAddress} of BatonDB, or null for Cassandra. */
  private static final @Nullable String BATON_ADDRESS = System.getProperty("peers.cqlAddress");

  /** Per local node. Each connection has a thread of the driver. */
  private static final int CONNECTION_COUNT = Integer.getInteger("peers.connectionCount", 1);

  private final CqlSession session = openSession();
  private final PreparedStatement insert;
  private final PreparedStatement select;

  CassandraBackend() {
    session.execute(
        """
        CREATE KEYSPACE IF NOT EXISTS peers
        WITH replication = {'class': 'NetworkTopologyStrategy', 'dc1': 3, 'dc2': 3}\
        """);
    createTable();
    insert = session.prepare("INSERT INTO peers.scans (" + COLUMNS + ") VALUES (?,?,?,?,?,?,?,?)");
    select = session.prepare("SELECT " + COLUMNS + " FROM peers.scans WHERE parcel_id = ?");
  }

  private void createTable() {
    session.execute(
        """
        CREATE TABLE IF NOT EXISTS peers.scans (
          parcel_id text, scanned_at timestamp, facility text, status text, device text,
          latitude double, longitude double, detail text, PRIMARY KEY (parcel_id, scanned_at))
        WITH compression = {'class': 'LZ4Compressor', 'chunk_length_in_kb': 4}
        AND speculative_retry = 'NONE'\
        """);
  }

  private static CqlSession openSession() {
    var configuration =
        DriverConfigLoader.programmaticBuilder()
            .withString(DefaultDriverOption.REQUEST_CONSISTENCY, "LOCAL_QUORUM")
            .withDuration(DefaultDriverOption.REQUEST_TIMEOUT, Duration.ofSeconds(60))
            .withInt(DefaultDriverOption.REQUEST_PAGE_SIZE, 1_000_000)
            .withInt(DefaultDriverOption.CONNECTION_MAX_REQUESTS, 16_384)
            .withInt(DefaultDriverOption.CONNECTION_POOL_LOCAL_SIZE, CONNECTION_COUNT)
            .withInt(DefaultDriverOption.NETTY_IO_SIZE, 3 * CONNECTION_COUNT);
    if (System.getProperty("peers.certificate") != null) {
      configuration.withString(
          DefaultDriverOption.SSL_ENGINE_FACTORY_CLASS, "DefaultSslEngineFactory");
    }
    String[] address = (BATON_ADDRESS == null ? "127.0.1.1:26742" : BATON_ADDRESS).split(":");
    return CqlSession.builder()
        .addContactPoint(new InetSocketAddress(address[0], Integer.parseInt(address[1])))
        .withLocalDatacenter(BATON_ADDRESS == null ? "dc1" : "datacenter1")
        .withConfigLoader(configuration.build())
        .build();
  }

  @Override
  public void truncateTable() throws InterruptedException {
    if (BATON_ADDRESS != null) {
      session.execute("DROP TABLE peers.scans");
      createTable();
      return;
    }
    // The driver waits for a new table only in the local data center.
    Instant deadline = Instant.now().plusSeconds(60);
    while (true) {
      try {
        session.execute("TRUNCATE peers.scans");
        return;
      } catch (TruncateException exception) {
        if (Instant.now().isAfter(deadline)) {
          throw exception;
        }
        Thread.sleep(1000);
      }
    }
  }

  /** A batch is applied as one mutation only if it has one partition key. */
  @Override
  public int getParcelsPerBatch() {
    return 1;
  }

  @Override
  public CompletionStage<?> writeRow(ScanRow row) {
    return session.executeAsync(bindRow(row));
  }

  @Override
  public CompletionStage<?> writeBatch(List<ScanRow> rows) {
    var batch = BatchStatement.builder(BatchType.UNLOGGED);
    rows.forEach(row -> batch.addStatement(bindRow(row)));
    return session.executeAsync(batch.build());
  }

  @Override
  public CompletionStage<List<ScanRow>> readParcel(String parcelId) {
    return session
        .executeAsync(select.bind(parcelId))
        .thenApply(result -> {
          List<ScanRow> rows = new ArrayList<>();
          result.currentPage().forEach(row -> rows.add(decodeRow(row)));
          return rows;
        });
  }

  private BoundStatement bindRow(ScanRow row) {
    return insert.bind(
        row.parcelId(),
        row.scannedAt(),
        row.facility(),
        row.status(),
        row.device(),
        row.latitude(),
        row.longitude(),
        row.detail());
  }

  private static ScanRow decodeRow(Row row) {
    return new ScanRow(
        row.getString(0),
        row.getInstant(1),
        row.getString(2),
        row.getString(3),
        row.getString(4),
        row.getDouble(5),
        row.getDouble(6),
        row.getString(7));
  }
}
