package io.batondb.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.client.ReadOptions;
import io.batondb.protocol.Caller;
import io.batondb.protocol.schema.Column;
import io.batondb.protocol.schema.ColumnType;
import io.batondb.protocol.schema.TableSchema;
import io.batondb.server.TestPair;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WriteEndpointsTest {
  private static final String TABLE = "scans";
  private static final TableSchema SCHEMA =
      new TableSchema(List.of(new Column("parcel", ColumnType.TEXT)), "parcel", List.of());

  /** A body of this size is parsed in the pool, after its table has been resolved. */
  private static final String PADDING = " ".repeat(32 << 10);

  @Test
  void writeForAnOutdatedTableIdReachesTheRecreatedTable(@TempDir Path directory) {
    try (var pair = new TestPair(directory, "east-1")) {
      pair.callClient(client -> client.createTable(TABLE, SCHEMA));
      for (String body : List.of("{\"parcel\":\"a\"}", "[{\"parcel\":\"a\"}]")) {
        var parserStarted = new CompletableFuture<Boolean>();
        var recreated = new CompletableFuture<Boolean>();
        CompletableFuture<Response> response =
            postRows(
                pair,
                body + PADDING,
                task -> {
                  parserStarted.complete(true);
                  var _ = recreated.thenRun(task);
                });
        parserStarted.join();
        pair.callClient(client -> client.dropTable(TABLE));
        pair.callClient(client -> client.createTable(TABLE, SCHEMA));

        recreated.complete(true);

        assertThat(response.join().status()).as("the status for body=%s", body).isEqualTo(200);
        assertThat(pair.callClient(client -> client.scan(TABLE, ReadOptions.STRONG)).rows())
            .hasSize(1);
      }
    }
  }

  private static CompletableFuture<Response> postRows(
      TestPair pair, String body, Executor parserPool) {
    var errors = new ErrorRenderer(() -> null);
    var routes = new Routes(errors);
    var request =
        new Request(
            Caller.UNRESTRICTED,
            HttpMethod.POST,
            RequestTarget.parse("/v1/tables/" + TABLE + "/rows"),
            EmptyHttpHeaders.INSTANCE,
            body.getBytes(StandardCharsets.UTF_8),
            0,
            new MemoryBudget(16 << 20).createReservation());
    return pair.callClient(client -> {
      new WriteEndpoints(new Gateway(pair.getRouter(), client, errors, parserPool))
          .addRoutes(routes);
      return CompletableFuture.completedFuture(routes.dispatchRequest(request));
    });
  }
}
