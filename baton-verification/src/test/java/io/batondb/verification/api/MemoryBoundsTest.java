package io.batondb.verification.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.cli.ExitStatus;
import io.batondb.client.BatonClient;
import io.batondb.client.Mutation;
import io.batondb.client.TableHandle;
import io.batondb.client.WriteResult;
import io.batondb.protocol.Message;
import io.batondb.protocol.message.Batch;
import io.batondb.protocol.message.Consistency;
import io.batondb.protocol.message.Envelope;
import io.batondb.protocol.message.Failure;
import io.batondb.protocol.message.ProducerId;
import io.batondb.protocol.message.ReadRequest;
import io.batondb.protocol.message.WriteRequest;
import io.batondb.protocol.message.WriteResponse;
import io.batondb.protocol.runtime.Connection;
import io.batondb.protocol.runtime.ConnectionListener;
import io.batondb.protocol.runtime.Lane;
import io.batondb.protocol.schema.Column;
import io.batondb.protocol.schema.ColumnType;
import io.batondb.protocol.schema.RowCodec;
import io.batondb.protocol.schema.RowRange;
import io.batondb.protocol.schema.Table;
import io.batondb.protocol.schema.TableSchema;
import io.batondb.transport.NettyRuntime;
import io.batondb.verification.process.CommandResult;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Sends several times a server's heap in requests, or asks for as much in responses, over many
 * partitions and connections. The servers have the smallest supported heap.
 */
@Tag("process")
class MemoryBoundsTest {
  private static final int PARTITION_COUNT = 64;
  private static final int CLIENT_COUNT = 12;

  private static TestPair pair;

  private TableHandle table;

  @BeforeAll
  static void startPair(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
      throws Exception {
    pair =
        new TestPair(
            directory,
            TestPair.SETTINGS
                .withServerCount(3)
                .withPartitionCount(PARTITION_COUNT)
                .withJvmOptions(List.of("-Xmx256m")));
  }

  @AfterAll
  static void stopPair() throws IOException {
    try (TestPair _ = pair) {
      CommandResult.execute(
              List.of("verify", "--config=" + pair.deployment.getDirectClientConfigFile()))
          .requireStatus(ExitStatus.OK);
    }
  }

  @BeforeEach
  void createTable(TestInfo test) {
    String name = test.getTestMethod().orElseThrow().getName().toLowerCase(Locale.ROOT);
    Table created = pair.client.createTable(name, LimitsTest.SCHEMA);
    table = new TableHandle(created, 0, PARTITION_COUNT, new RowCodec(created.schema()));
  }

  @AfterEach
  void requireRunningServers() throws IOException {
    assertThat(pair.deployment.list()).filteredOn(process -> !process.running()).isEmpty();
  }

  @Test
  void manyClientsWriteAndReadLargestRowsWhileAReplicaIsPaused() throws Exception {
    pair.deployment.pause("east-3", "west-3");
    try {
      LimitsTest.runConcurrently(CLIENT_COUNT, index -> writeAndReadRows(index + "-", 48, 3));
    } finally {
      pair.deployment.resume("east-3", "west-3");
    }
  }

  @Test
  void manyConnectionsSendALargestRowEach() throws Exception {
    Mutation row = table.encodePut(LimitsTest.createLargeRows("", 1).getFirst());
    var batch =
        new Batch(
            ProducerId.forName("one"),
            Batch.ANY_PREVIOUS,
            1,
            0,
            table.table().id(),
            row.write().rows());
    var request = new WriteRequest(row.partition(), 1, 0, batch);
    List<Message> responses = new CopyOnWriteArrayList<>();
    int connectionCount = 600;
    try (NettyRuntime runtime = pair.config.createRuntime("writers")) {
      for (String server : List.of("east-1", "east-2", "east-3")) {
        responses.clear();
        sendRequests(runtime, server, connectionCount, 1, request, responses::add);
        TestPair.waitUntil(() -> responses.size() == connectionCount);
        assertThat(responses)
            .allMatch(response -> response instanceof WriteResponse || isRetryable(response));
      }
    }
  }

  @Test
  void clientsThatDoNotReadTheirResponsesDoNotBlockOthers() throws Exception {
    Map<String, Object> row = LimitsTest.createLargeRows("stalled", 1).getFirst();
    pair.client.put(table.table().name(), row);
    var request =
        new ReadRequest(
            table.encodePut(row).partition(),
            0,
            table.table().id(),
            Consistency.STALE,
            RowRange.ALL,
            1);
    List<Message> failures = new CopyOnWriteArrayList<>();
    var responseCount = new AtomicInteger();
    var resumed = new CompletableFuture<Void>();
    try (NettyRuntime runtime = pair.config.createRuntime("readers")) {
      // A follower may not have applied the row yet, and its empty pages would fill no queue.
      TestPair.waitUntil(() -> fetchResponse(runtime, "east-1", request).countPageBytes() > 0);
      try {
        sendRequests(
            runtime,
            "east-1",
            8,
            200,
            request,
            response -> {
              resumed.join();
              responseCount.incrementAndGet();
              if (response.countPageBytes() == 0) {
                failures.add(response);
              }
            });
        writeAndReadRows("other", 32, 2);
      } finally {
        resumed.complete(null);
      }
      TestPair.waitUntil(() -> responseCount.get() == 8 * 200);
    }
    assertThat(failures).isNotEmpty().allMatch(MemoryBoundsTest::isRetryable);
  }

  @Test
  void httpBodiesAndPagesAreChargedByTheirDecodedSize() throws Exception {
    List<Column> columns =
        IntStream.range(0, 1024)
            .mapToObj(index -> new Column("c" + index, ColumnType.TEXT))
            .toList();
    pair.client.createTable("wide", new TableSchema(columns, "c0", List.of()));
    HttpEndpoint http = pair.getActiveHttp();
    String path = "/v1/tables/wide/rows";
    String sparseRows = formatSparseRows(100_000);

    http.send("POST", path, sparseRows).requireError(413, "TOO_LARGE", "send fewer rows");
    http.send(
            "PUT",
            "/v1/tables/wide/loads/sparse/chunks/1?allowMissingColumns=true",
            "c0,c1023\n" + "a,x\n".repeat(1_000_000))
        .requireError(413, "TOO_LARGE", "encode to more than");
    http.send("POST", path, "{\"c0\":\"" + "x".repeat(16_000_000) + "\"}")
        .requireError(413, "TOO_LARGE", "a string has more than");
    http.send("POST", path, formatSparseRows(1000)).requireSuccess();
    pair.client.put("wide", Map.of("c0", "escaped", "c1", "\u0001".repeat(1_000_000)));
    LimitsTest.runConcurrently(
        24,
        _ -> {
          assertThat(http.send("POST", path, sparseRows).status()).isIn(413, 503);
          assertThat(http.get(path + "?limit=10000").status()).isIn(200, 503);
          assertThat(http.get(path + "/escaped").status()).isIn(200, 503);
        });
    assertThat(http.readColumn(path + "/escaped", "c1").getFirst()).hasSize(1_000_000);
  }

  private static String formatSparseRows(int rowCount) {
    return IntStream.range(0, rowCount)
        .mapToObj("{\"c0\":\"%d\",\"c1023\":\"x\"}"::formatted)
        .collect(Collectors.joining(",", "[", "]"));
  }

  private void writeAndReadRows(String idPrefix, int rowCount, int readsPerRow) {
    String name = table.table().name();
    try (BatonClient client = pair.createBuilder().timeout(LimitsTest.LONG_TIMEOUT).build()) {
      List<Map<String, Object>> rows = LimitsTest.createLargeRows(idPrefix, rowCount);
      client.putAll(name, rows).forEach(WriteResult::getReceiptOrThrow);
      List<CompletableFuture<Boolean>> reads =
          IntStream.range(0, readsPerRow * rowCount)
              .mapToObj(read -> rows.get(read % rowCount))
              .map(row ->
                  client
                      .getAsync(name, Map.of("id", row.get("id")))
                      .thenApply(Optional.of(row)::equals))
              .toList();
      assertThat(reads).allMatch(CompletableFuture::join);
    }
  }

  /**
   * Sends {@code request} {@code requestCount} times on each of {@code connectionCount} new
   * connections.
   */
  private static void sendRequests(
      NettyRuntime runtime,
      String server,
      int connectionCount,
      int requestCount,
      Message request,
      Consumer<Message> onResponse)
      throws IOException {
    String address = pair.deployment.getProcess(server).address();
    var listener =
        new ConnectionListener() {
          @Override
          public void onMessage(Connection connection, Message message) {
            onResponse.accept(((Envelope) message).body());
          }

          @Override
          public void onClose(Connection connection) {}
        };
    runtime
        .getScheduler()
        .execute(() -> {
          for (int index = 0; index < connectionCount; index++) {
            Connection connection = runtime.getTransport().connect(address, Lane.CLIENT, listener);
            for (int requestId = 1; requestId <= requestCount; requestId++) {
              connection.send(new Envelope(requestId, request));
            }
          }
        });
  }

  private static Message fetchResponse(NettyRuntime runtime, String server, Message request)
      throws IOException {
    var response = new CompletableFuture<Message>();
    sendRequests(runtime, server, 1, 1, request, response::complete);
    return response.orTimeout(LimitsTest.LONG_TIMEOUT.toSeconds(), TimeUnit.SECONDS).join();
  }

  private static boolean isRetryable(Message response) {
    return response instanceof Failure failure && failure.code().isRetryable();
  }
}
