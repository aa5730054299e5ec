package audit;

import audit.Request.Mutation;
import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.DriverException;
import com.datastax.oss.driver.api.core.DriverTimeoutException;
import com.datastax.oss.driver.api.core.NoNodeAvailableException;
import com.datastax.oss.driver.api.core.config.DefaultDriverOption;
import com.datastax.oss.driver.api.core.config.DriverConfigLoader;
import com.datastax.oss.driver.api.core.cql.ResultSet;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.servererrors.OverloadedException;
import com.datastax.oss.driver.api.core.servererrors.QueryValidationException;
import com.datastax.oss.driver.api.core.servererrors.UnavailableException;
import com.datastax.oss.driver.api.core.servererrors.WriteTimeoutException;
import io.batondb.protocol.Receipt;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import javax.net.ssl.SSLContext;

/** Sends statements through Cassandra's Java driver, with its default timeout and retry policy. */
record CqlWorker(Recorder recorder, Connector connector, Generator generator)
    implements Recorder.Worker {
  /** A session that is opened again after 15 s, so that it returns to its contact points. */
  static final class Connector {
    private final List<InetSocketAddress> contactPoints;
    private final SSLContext sslContext;
    private CqlSession session;
    private long openedMicros;

    Connector(List<InetSocketAddress> contactPoints, SSLContext sslContext) {
      this.contactPoints = contactPoints;
      this.sslContext = sslContext;
    }

    synchronized CqlSession getSession() {
      if (session == null || Recorder.readMicros() - openedMicros > 15_000_000) {
        DriverConfigLoader config =
            DriverConfigLoader.programmaticBuilder()
                .withBoolean(DefaultDriverOption.METADATA_SCHEMA_ENABLED, false)
                .withInt(DefaultDriverOption.NETTY_IO_SIZE, 1)
                .withInt(DefaultDriverOption.NETTY_ADMIN_SIZE, 1)
                .withString(DefaultDriverOption.PROTOCOL_VERSION, "V4")
                .withDuration(
                    DefaultDriverOption.CONNECTION_INIT_QUERY_TIMEOUT, Duration.ofSeconds(1))
                .build();
        CqlSession previous = session;
        openedMicros = Recorder.readMicros();
        session =
            CqlSession.builder()
                .addContactPoints(contactPoints)
                .withLocalDatacenter("datacenter1")
                .withSslContext(sslContext)
                .withConfigLoader(config)
                .build();
        if (previous != null) {
          previous.closeAsync();
        }
      }
      return session;
    }
  }

  @Override
  public void runStep() throws InterruptedException {
    CqlSession session;
    try {
      session = connector.getSession();
    } catch (DriverException e) {
      Thread.sleep(1_000);
      return;
    }
    Request drawn = generator.drawRequest(generator.drawTable(), generator.drawKey());
    var request = new Request(drawn.id(), drawn.table(), drawn.key(), drawn.mutations(), false);
    long startMicros = Recorder.readMicros();
    Outcome outcome = sendRequest(session, request);
    recorder.recordRequest("cql", request, startMicros, outcome);
    if (outcome.detail() != null) {
      Thread.sleep(100);
    }
  }

  private Outcome sendRequest(CqlSession session, Request request) {
    try {
      ResultSet result =
          session.execute(
              SimpleStatement.newInstance(buildStatement(request))
                  .setCustomPayload(Map.of("baton-receipt", ByteBuffer.allocate(0))));
      if (request.mutations().isEmpty()) {
        return Outcome.ofRows(result.all().stream().map(CqlWorker::convertRow).toList());
      }
      ByteBuffer payload = result.getExecutionInfo().getIncomingPayload().get("baton-receipt");
      Receipt receipt =
          payload == null
              ? null
              : Recorder.JSON.readValue(
                  StandardCharsets.UTF_8.decode(payload).toString(), Receipt.class);
      return new Outcome(result.wasApplied() ? "ok" : "failed", receipt, null, null);
    } catch (UnavailableException
        | OverloadedException
        | QueryValidationException
        | NoNodeAvailableException e) {
      return Outcome.ofError("refused", e);
    } catch (WriteTimeoutException | DriverTimeoutException e) {
      return Outcome.ofError("timeout", e);
    } catch (DriverException | IllegalStateException e) {
      return Outcome.ofError("unknown", e);
    }
  }

  private static Map<String, Object> convertRow(Row row) {
    var columns = new HashMap<String, Object>();
    row.getColumnDefinitions()
        .forEach(
            column -> columns.put(column.getName().asInternal(), row.getObject(column.getName())));
    return columns;
  }

  private static String buildStatement(Request request) {
    if (request.mutations().isEmpty()) {
      return "SELECT * FROM %s WHERE k = '%s'".formatted(request.table(), request.key());
    }
    var statements = new ArrayList<String>();
    request.mutations().forEach(mutation -> statements.add(buildWrite(request, mutation)));
    return statements.size() == 1
        ? statements.getFirst()
        : "BEGIN BATCH " + String.join("; ", statements) + "; APPLY BATCH";
  }

  private static String buildWrite(Request request, Mutation mutation) {
    String table = request.table();
    String where = " WHERE k = '%s' AND s ".formatted(request.key());
    if (mutation.kind().equals("range")) {
      return "DELETE FROM %s%s>= %d AND s < %d"
          .formatted(table, where, mutation.sortKey(), mutation.end());
    }
    String condition =
        switch (mutation.condition()) {
          case null -> "";
          case "absent" -> " IF NOT EXISTS";
          case "exists" -> " IF EXISTS";
          default -> " IF a = '" + mutation.condition() + "'";
        };
    where += "= " + mutation.sortKey() + condition;
    if (mutation.kind().equals("delete")) {
      return "DELETE FROM " + table + where;
    }
    List<String> names = List.copyOf(mutation.columns().keySet());
    List<String> values =
        names.stream()
            .map(mutation.columns()::get)
            .map(value -> value instanceof String ? "'" + value + "'" : value.toString())
            .toList();
    if (mutation.kind().equals("put")
        && (mutation.condition() == null || mutation.condition().equals("absent"))) {
      return "INSERT INTO %s (k, s, %s) VALUES ('%s', %d, %s)%s"
          .formatted(
              table,
              String.join(", ", names),
              request.key(),
              mutation.sortKey(),
              String.join(", ", values),
              condition);
    }
    var assignments = new ArrayList<String>();
    for (int i = 0; i < names.size(); i++) {
      assignments.add(names.get(i) + " = " + values.get(i));
    }
    return "UPDATE " + table + " SET " + String.join(", ", assignments) + where;
  }
}
