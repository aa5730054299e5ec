package io.batondb.verification.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.batondb.client.BatonClient;
import io.batondb.client.KeyRange;
import io.batondb.client.Page;
import io.batondb.client.ReadOptions;
import io.batondb.client.WriteResult;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Limits;
import io.batondb.protocol.OutcomeUnknownException;
import io.batondb.protocol.Receipt;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.protocol.schema.Column;
import io.batondb.protocol.schema.ColumnType;
import io.batondb.protocol.schema.TableSchema;
import io.batondb.protocol.wire.MessageCodec;
import io.batondb.transport.NettyRuntime;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The Java client. */
abstract class ClientCases {
  private final TestPair pair;
  private final BatonClient client;
  private final String table;

  ClientCases(TestPair pair) {
    this.pair = pair;
    client = pair.client;
    table = pair.createTable();
  }

  private static Map<String, Object> createRow(String parcel, long step) {
    return Map.of("parcel", parcel, "step", step);
  }

  private static void verifyFailure(Runnable call, ErrorCode expectedCode, String expectedText) {
    assertThatThrownBy(call::run)
        .hasMessageContaining(expectedText)
        .isInstanceOfSatisfying(
            BatonException.class, failure -> assertThat(failure.getCode()).isEqualTo(expectedCode));
  }

  @Test
  void queryAllCopiesItsKeyForAllPages() {
    var schema =
        new TableSchema(
            List.of(new Column("id", ColumnType.BLOB), new Column("step", ColumnType.BIGINT)),
            "id",
            List.of("step"));
    String name = client.createTable(table + "_blobs", schema).name();
    byte[] key = {1};
    LongStream.range(0, 3).forEach(step -> client.put(name, Map.of("id", key, "step", step)));

    var rows = client.queryAll(name, KeyRange.of(key), ReadOptions.STRONG.withLimit(1));
    key[0] = 2;

    assertThat(rows.map(row -> row.get("step"))).containsExactly(0L, 1L, 2L);
  }

  @Test
  void rowsArePutQueriedAndDeleted() {
    List<WriteResult> results =
        client.putAll(
            table, LongStream.range(0, 100).mapToObj(step -> createRow("a", step)).toList());
    assertThat(results.stream().map(result -> result.getReceiptOrThrow().position()).toList())
        .isSorted()
        .doesNotHaveDuplicates();
    client.delete(table, createRow("a", 50));
    assertThat(client.get(table, createRow("a", 50))).isEmpty();
    assertThat(client.getAsync(table, createRow("a", 51)).join().orElseThrow())
        .containsEntry("step", 51L)
        .containsEntry("note", null);
    assertThat(
            client
                .queryAll(
                    table,
                    KeyRange.of("a").withFrom(48).withTo(53).withReverseOrder(),
                    ReadOptions.STRONG.withLimit(2))
                .map(row -> row.get("step")))
        .containsExactly(52L, 51L, 49L, 48L);
    assertThat(client.scanAll(table, ReadOptions.STRONG.withLimit(7))).hasSize(99);
  }

  @Test
  void argumentsMayBeReusedAndCloseWaitsForWrites() {
    byte[] image = {1};
    var row = new HashMap<String, Object>(Map.of("parcel", "a", "step", 1, "image", image));
    try (BatonClient unconnected = pair.createBuilder().build()) {
      unconnected.putAsync(table, row);
      image[0] = 2;
      row.clear();
    }
    assertThat(client.get(table, createRow("a", 1)).orElseThrow())
        .containsEntry("image", new byte[] {1});
  }

  @Test
  void badInputNamesItsCause() {
    verifyFailure(() -> client.put("absent", createRow("a", 1)), ErrorCode.NOT_FOUND, "absent");
    verifyFailure(
        () -> client.put(table, Map.of("parcel", "a", "step", "one")),
        ErrorCode.INVALID_REQUEST,
        "step");
    verifyFailure(
        () -> client.put(table, Map.of("parcel", "a", "step", 1, "colour", "red")),
        ErrorCode.INVALID_REQUEST,
        "colour");
    verifyFailure(
        () -> client.put(table, createRow("k".repeat(Limits.MAX_KEY_BYTES), 1)),
        ErrorCode.TOO_LARGE,
        "1024");
    verifyFailure(
        () -> client.get(table, Map.of("parcel", "a")), ErrorCode.INVALID_REQUEST, "step");
    verifyFailure(
        () -> client.query(table, KeyRange.of(7), ReadOptions.STRONG),
        ErrorCode.INVALID_REQUEST,
        "parcel");
    verifyFailure(
        () -> client.scan(table, ReadOptions.STALE.withCluster("north")),
        ErrorCode.INVALID_REQUEST,
        "north");
    verifyFailure(
        () ->
            client.createTable(
                "invalid", new TableSchema(TestPair.SCHEMA.columns(), "absent", List.of())),
        ErrorCode.INVALID_REQUEST,
        "absent");
    verifyFailure(
        () -> client.addColumn(table, new Column("note", ColumnType.BLOB)),
        ErrorCode.CONFLICT,
        "note");
    verifyFailure(
        () -> BatonClient.builder().seeds("east-1"), ErrorCode.INVALID_REQUEST, "host:port");
    assertThat(
            client.putAll(table, List.of(Map.of(), createRow("a", 1))).stream()
                .map(result -> result.error() == null))
        .containsExactly(false, true);
  }

  @Test
  void droppedTableIsEmptyWhenItIsCreatedAgain() {
    client.put(table, createRow("a", 1));
    client.dropTable(table);
    verifyFailure(() -> client.getTable(table), ErrorCode.NOT_FOUND, table);
    client.createTable(table, TestPair.SCHEMA);
    assertThat(client.scanAll(table, ReadOptions.STRONG)).isEmpty();
  }

  @Test
  void clientsOnASharedLoopFollowASwitchoverWithoutAnError() throws Exception {
    var epochs = new CopyOnWriteArrayList<Long>();
    Scheduler.Cancellable registration = client.addRoleListener(roles -> epochs.add(roles.epoch()));
    var stopped = new AtomicBoolean();
    try (var runtime =
        NettyRuntime.create("test", MessageCodec.CLIENT, 0, pair.config.addressMap())) {
      List<BatonClient> writers =
          Stream.generate(
                  () -> BatonClient.builder().seeds(pair.config.seeds()).runtime(runtime).build())
              .limit(20)
              .toList();
      List<CompletableFuture<Long>> rowCounts =
          IntStream.range(0, writers.size())
              .mapToObj(index -> writeUntilStopped(writers.get(index), "p" + index, stopped))
              .toList();
      TestPair.waitUntil(() -> client.get(table, createRow("p0", 5)).isPresent());
      long epoch = pair.switchOver();
      stopped.set(true);
      long rowCount = rowCounts.stream().mapToLong(CompletableFuture::join).sum();
      writers.forEach(BatonClient::close);
      assertThat(client.scanAll(table, ReadOptions.STRONG).count()).isEqualTo(rowCount);
      assertThat(epochs).isSorted().startsWith(epoch - 1).endsWith(epoch);
    } finally {
      registration.cancel();
    }
  }

  /** Returns the number of rows. The last write begins after {@code stopped} is set. */
  private CompletableFuture<Long> writeUntilStopped(
      BatonClient writer, String parcel, AtomicBoolean stopped) {
    var rowCount = new CompletableFuture<Long>();
    writeNextRow(writer, parcel, 0, stopped, rowCount);
    return rowCount;
  }

  private void writeNextRow(
      BatonClient writer,
      String parcel,
      long step,
      AtomicBoolean stopped,
      CompletableFuture<Long> rowCount) {
    boolean isLast = stopped.get();
    writer
        .putAsync(table, createRow(parcel, step))
        .whenComplete((_, failure) -> {
          if (failure != null) {
            rowCount.completeExceptionally(failure);
          } else if (isLast) {
            rowCount.complete(step + 1);
          } else {
            writeNextRow(writer, parcel, step + 1, stopped, rowCount);
          }
        });
  }

  @Test
  void deadlineTellsAnUnknownOutcomeFromAWriteThatWasNeverSent() throws Exception {
    String[] servers = {"east-1", "east-2", "west-1", "west-2"};
    try (BatonClient connected = pair.createBuilder().timeout(Duration.ofSeconds(5)).build()) {
      connected.put(table, createRow("a", 1));
      pair.deployment.pause(servers);
      try (BatonClient unconnected = pair.createBuilder().timeout(Duration.ofMillis(200)).build()) {
        assertThatThrownBy(() -> connected.put(table, createRow("a", 2)))
            .isInstanceOf(OutcomeUnknownException.class);
        verifyFailure(
            () -> unconnected.put(table, createRow("a", 3)),
            ErrorCode.UNAVAILABLE,
            "the deadline passed");
      } finally {
        pair.deployment.resume(servers);
      }
    }
    client
        .putAll(table, IntStream.range(0, 50).mapToObj(index -> createRow("p" + index, 1)).toList())
        .forEach(WriteResult::getReceiptOrThrow);
    assertThat(client.get(table, createRow("a", 3))).isEmpty();
  }

  @Test
  void readersOfManyKeysNeverSeeAPartOfAnAtomicWrite() {
    int rowCount = 300;
    List<KeyRange> ranges =
        List.of(KeyRange.of("a"), KeyRange.of("absent"), KeyRange.of("a").withReverseOrder());
    CompletableFuture<Receipt> lastWrite = CompletableFuture.completedFuture(null);
    for (int round = 0; round < 200; round++) {
      String note = "round" + round;
      List<Map<String, Object>> rows =
          LongStream.range(0, rowCount)
              .mapToObj(step -> Map.<String, Object>of("parcel", "a", "step", step, "note", note))
              .toList();
      lastWrite = lastWrite.thenCompose(_ -> client.putAtomicallyAsync(table, rows));
    }

    for (boolean finished = false; !finished; ) {
      finished = lastWrite.isDone();
      List<Page> pages = client.queryMany(table, ranges, ReadOptions.STALE);
      assertThat(pages.get(1).rows()).isEmpty();
      for (Page page : pages) {
        assertThat(page.rows().size()).isIn(0, rowCount);
        assertThat(page.rows().stream().map(row -> row.get("note")).distinct()).hasSizeLessThan(2);
      }
    }

    assertThat(client.isLost(lastWrite.join())).isFalse();
    assertThat(client.queryMany(table, ranges, ReadOptions.STRONG).getLast().rows())
        .hasSize(rowCount)
        .allMatch(row -> row.get("note").equals("round199"));
  }
}
