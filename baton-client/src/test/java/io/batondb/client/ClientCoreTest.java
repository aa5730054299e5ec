package io.batondb.client;

import static io.batondb.client.ClientFixture.createRow;
import static io.batondb.client.FakePair.TABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Json;
import io.batondb.protocol.Limits;
import io.batondb.protocol.Receipt;
import io.batondb.protocol.cluster.LossReport;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.protocol.message.ReadRequest;
import io.batondb.protocol.message.WriteRequest;
import io.batondb.protocol.schema.Catalog;
import io.batondb.protocol.schema.Column;
import io.batondb.protocol.schema.ColumnType;
import io.batondb.protocol.schema.RowRange;
import io.batondb.protocol.schema.Table;
import io.batondb.protocol.schema.TableSchema;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClientCoreTest {
  private final ClientFixture fixture = ClientFixture.createConnected(32, null);
  private final ClientCore core = fixture.core;

  private List<Object> readAllValues(
      Function<ReadOptions, CompletableFuture<Page>> readPage, int limit) {
    var values = new ArrayList<>();
    String pageToken = null;
    do {
      Page page =
          fixture.awaitResult(
              readPage.apply(ReadOptions.STRONG.withLimit(limit).withPageToken(pageToken)));
      assertThat(page.rows()).hasSizeLessThanOrEqualTo(limit);
      page.rows().forEach(row -> values.add(row.get("value")));
      pageToken = page.nextPageToken();
    } while (pageToken != null);
    return values;
  }

  private void putSteps(int stepCount) {
    fixture.awaitResult(
        core.putAll(
            TABLE,
            IntStream.range(0, stepCount).mapToObj(step -> createRow("a", step, step)).toList()));
  }

  @Test
  void getReturnsExactlyTheRowOfItsKey() {
    putSteps(3);
    fixture.awaitResult(core.delete(TABLE, Map.of("parcel", "a", "step", 1)));
    assertThat(
            fixture.awaitResult(
                core.get(TABLE, Map.of("parcel", "a", "step", 1), ReadOptions.STRONG)))
        .isEmpty();
    assertThat(
            fixture
                .awaitResult(core.get(TABLE, Map.of("parcel", "a", "step", 2), ReadOptions.STRONG))
                .orElseThrow())
        .containsEntry("value", 2L)
        .containsEntry("image", null);
    assertThat(fixture.awaitFailure(core.get(TABLE, Map.of("parcel", "a"), ReadOptions.STRONG)))
        .hasMessageContaining("step");
  }

  @Test
  void pagesCoverARangeInEitherOrderAndSkipTombstones() {
    putSteps(8);
    fixture.awaitResult(core.delete(TABLE, Map.of("parcel", "a", "step", 3)));
    KeyRange range = KeyRange.of("a").withFrom(2).withTo(7);
    assertThat(readAllValues(options -> core.query(TABLE, range, options), 2))
        .containsExactly(2L, 4L, 5L, 6L);
    assertThat(readAllValues(options -> core.query(TABLE, range.withReverseOrder(), options), 3))
        .containsExactly(6L, 5L, 4L, 2L);
    assertThat(
            fixture.awaitResult(core.query(TABLE, range, ReadOptions.STRONG.withLimit(2))).rows())
        .hasSize(2);
  }

  @Test
  void scanReturnsEveryRowOnce() {
    fixture.awaitResult(
        core.putAll(
            TABLE,
            IntStream.range(0, 100).mapToObj(index -> createRow("p" + index, 0, index)).toList()));
    for (int limit : new int[] {1, 7, 1000}) {
      assertThat(readAllValues(options -> core.scan(TABLE, options), limit))
          .hasSize(100)
          .doesNotHaveDuplicates();
    }
  }

  @Test
  void pageTokenIsRefusedIfDamagedOrFromAnotherQuery() {
    putSteps(3);
    String token =
        fixture
            .awaitResult(core.query(TABLE, KeyRange.of("a"), ReadOptions.STRONG.withLimit(1)))
            .nextPageToken();
    for (KeyRange range :
        List.of(
            KeyRange.of("b"), KeyRange.of("a").withFrom(2), KeyRange.of("a").withReverseOrder())) {
      assertThat(
              fixture.awaitFailure(
                  core.query(TABLE, range, ReadOptions.STRONG.withPageToken(token))))
          .hasMessageContaining("pageToken");
    }
    for (int length = 0; length < token.length(); length++) {
      for (String damaged : List.of(token.substring(0, length), token.substring(0, length) + "!")) {
        assertThat(
                fixture.awaitFailure(
                    core.query(TABLE, KeyRange.of("a"), ReadOptions.STRONG.withPageToken(damaged))))
            .hasMessageContaining("pageToken");
      }
    }
  }

  @Test
  void onlyWritesBehindAFullWindowAreCoalesced() {
    List<Receipt> receipts =
        IntStream.range(0, 100).mapToObj(fixture::putValue).toList().stream()
            .map(fixture::awaitResult)
            .toList();
    FakePartition partition = fixture.pair.partitions.get(receipts.get(0).partition());
    assertThat(partition.batches).hasSize(Limits.PRODUCER_WINDOW + 1);
    assertThat(receipts)
        .isEqualTo(partition.stream.stream().map(FakePartition.StoredRow::receipt).toList());
  }

  @Test
  void badRowsDoNotFailTheirNeighbors() {
    List<Map<String, ?>> rows =
        List.of(
            createRow("a", 1, 1),
            Map.of("parcel", "a", "step", "text"),
            Map.of("parcel", "a", "step", 2, "color", 1),
            Map.of("parcel", "a", "step", 3, "image", new byte[Limits.MAX_ROW_BYTES + 1]),
            createRow("a", 4, 4));
    assertThat(fixture.awaitResult(core.putAll(TABLE, rows)))
        .extracting(result ->
            result.error() == null
                ? result.getReceiptOrThrow().position()
                : result.error().getCode())
        .containsExactly(
            1L, ErrorCode.INVALID_REQUEST, ErrorCode.INVALID_REQUEST, ErrorCode.TOO_LARGE, 2L);
    assertThat(fixture.pair.getRequests(WriteRequest.class)).hasSize(1);
  }

  @Test
  void unknownTableFailsAfterOneCatalogFetch() {
    assertThat(fixture.awaitFailure(core.put("absent", createRow("a", 1, 1))).getCode())
        .isEqualTo(ErrorCode.NOT_FOUND);
    assertThat(fixture.pair.getRequests(AdminRequest.GetCatalog.class)).hasSize(1);
    fixture.pair.changeCatalog(new AdminRequest.CreateTable("absent", FakePair.SCHEMA));
    assertThat(fixture.awaitResult(core.put("absent", createRow("a", 1, 1))).position())
        .isEqualTo(1);
  }

  @Test
  void writeThatWaitsForANewColumnIsNotOvertaken() {
    fixture.pair.changeCatalog(
        new AdminRequest.AddColumn(FakePair.TABLE_ID, new Column("color", ColumnType.TEXT)));
    CompletableFuture<Receipt> first =
        core.put(TABLE, Map.of("parcel", "a", "step", 1, "color", "red"));
    CompletableFuture<Receipt> second = fixture.putValue(2);
    assertThat(fixture.awaitResult(first).position())
        .isLessThan(fixture.awaitResult(second).position());
  }

  @Test
  void readFindsATableThatWasCreatedAgain() {
    recreateTable();
    assertThat(fixture.awaitResult(core.scan(TABLE, ReadOptions.STRONG)).rows()).isEmpty();
    assertThat(fixture.pair.getRequests(ReadRequest.class))
        .extracting(ReadRequest::tableId)
        .containsOnly(FakePair.TABLE_ID, fixture.pair.catalog.getTable(TABLE).id());
  }

  @ParameterizedTest(name = "pushIndex={0}")
  @ValueSource(ints = {-1, 0, 1, 2, 3, 5, 8})
  void writesToATableThatWasCreatedAgainKeepTheirOrder(int pushIndex) {
    recreateTable();
    assertOrderedWrites(pushIndex, fixture::putValue);
  }

  /** A server pushes the new catalog after the write with {@code pushIndex}. */
  private void assertOrderedWrites(int pushIndex, IntFunction<CompletableFuture<Receipt>> write) {
    var results = new ArrayList<CompletableFuture<Receipt>>();
    for (int index = 0; index < 40; index++) {
      results.add(write.apply(index));
      if (index == pushIndex) {
        fixture.pair.getServer(1).pushMessage(fixture.pair.catalog);
      }
      fixture.scheduler.runFor(Duration.ofNanos(300_000));
    }
    assertThat(results.stream().map(fixture::awaitResult).toList())
        .extracting(Receipt::position)
        .doesNotHaveDuplicates()
        .isSorted();
  }

  @ParameterizedTest(name = "pushIndex={0}")
  @ValueSource(ints = {-1, 0, 1, 2, 3, 5, 8})
  void rowsThatOnlyTheNewSchemaCanEncodeKeepTheirOrder(int pushIndex) {
    recreateTableWithTextValues();
    assertOrderedWrites(
        pushIndex,
        index ->
            core.put(
                TABLE,
                index % 2 == 0
                    ? Map.of("parcel", "a", "step", 1, "value", "text")
                    : Map.of("parcel", "a", "step", 1)));
  }

  @Test
  void invalidRowsShareCatalogFetchesAndDelayNoValidRow() {
    var row = Map.of("parcel", "a", "step", "text");
    List<CompletableFuture<Receipt>> invalidWrites =
        IntStream.range(0, 100).mapToObj(index -> core.put(TABLE, row)).toList();
    Duration elapsed = fixture.measureSuccess(fixture.putValue(1));

    assertThat(invalidWrites)
        .extracting(write -> fixture.awaitFailure(write).getCode())
        .containsOnly(ErrorCode.INVALID_REQUEST);
    assertThat(fixture.pair.getRequests(AdminRequest.GetCatalog.class)).hasSize(2);
    assertThat(elapsed).isEqualTo(fixture.measureSuccess(fixture.putValue(2)));
  }

  @Test
  void readWithAnInvalidKeyDelaysNoWrite() {
    Duration expected = fixture.measureSuccess(fixture.putValue(1));

    var read = core.get(TABLE, Map.of("parcel", "a", "step", "text"), ReadOptions.STRONG);

    assertThat(fixture.measureSuccess(fixture.putValue(2))).isEqualTo(expected);
    assertThat(fixture.awaitFailure(read).getCode()).isEqualTo(ErrorCode.INVALID_REQUEST);
  }

  @Test
  void pageTokenIsValidOnlyForTheTableThatHasIssuedIt() {
    putSteps(2);
    ReadOptions firstRow = ReadOptions.STRONG.withLimit(1);
    Page page = fixture.awaitResult(core.query(TABLE, KeyRange.of("a"), firstRow));
    ReadOptions oldOptions = firstRow.withPageToken(page.nextPageToken());
    recreateTable();
    assertThat(fixture.awaitFailure(core.query(TABLE, KeyRange.of("a"), oldOptions)).getCode())
        .isEqualTo(ErrorCode.NOT_FOUND);

    String newToken =
        PageToken.forPartitionStart(0)
            .encode(fixture.pair.catalog.getTable(TABLE).id(), RowRange.ALL);
    assertThat(fixture.awaitResult(core.scan(TABLE, firstRow.withPageToken(newToken))).rows())
        .isEmpty();
    assertThat(fixture.awaitFailure(core.query(TABLE, KeyRange.of("a"), oldOptions)).getCode())
        .isEqualTo(ErrorCode.INVALID_REQUEST);
  }

  @Test
  void droppedTableFailsAfterOneCatalogFetch() {
    fixture.pair.changeCatalog(new AdminRequest.DropTable(FakePair.TABLE_ID));
    assertThat(fixture.awaitFailure(fixture.putValue(1)).getCode()).isEqualTo(ErrorCode.NOT_FOUND);
    assertThat(fixture.pair.getRequests(AdminRequest.GetCatalog.class)).hasSize(1);
  }

  @Test
  void connectionThatLacksAPermissionIsReplaced() {
    FakeServer leader =
        fixture.pair.getLeader("east", fixture.awaitResult(fixture.putValue(1)).partition());
    leader.forcedError = ErrorCode.FORBIDDEN;
    for (int index = 0; index < 12; index++) {
      assertThat(fixture.awaitFailure(fixture.putValue(2)).getCode())
          .isEqualTo(ErrorCode.FORBIDDEN);
      fixture.scheduler.runFor(Duration.ofMillis(500));
    }
    assertThat(leader.connectCount).isEqualTo(2);
  }

  @Test
  void busyConnectionThatLacksAPermissionIsReplaced() {
    FakeServer leader =
        fixture.pair.getLeader("east", fixture.awaitResult(fixture.putValue(1)).partition());
    leader.forcedError = ErrorCode.FORBIDDEN;
    leader.oneWayDelay = Duration.ofMillis(30);
    var writes = new ArrayList<CompletableFuture<?>>();
    for (int index = 0; index < 3500; index++) {
      writes.add(fixture.putValue(2));
      fixture.scheduler.runFor(Duration.ofMillis(10));
    }
    assertThat(fixture.awaitFailure(writes.get(0)).getCode()).isEqualTo(ErrorCode.FORBIDDEN);
    assertThat(leader.connectCount).isEqualTo(2);
  }

  /** The client does not learn of the change. */
  private void recreateTable(TableSchema schema) {
    fixture.pair.changeCatalog(new AdminRequest.DropTable(FakePair.TABLE_ID));
    fixture.pair.changeCatalog(new AdminRequest.CreateTable(TABLE, schema));
  }

  private void recreateTable() {
    recreateTable(FakePair.SCHEMA);
  }

  private void recreateTableWithTextValues() {
    List<Column> columns =
        FakePair.SCHEMA.columns().stream()
            .map(column ->
                column.name().equals("value") ? new Column("value", ColumnType.TEXT) : column)
            .toList();
    recreateTable(new TableSchema(columns, "parcel", List.of("step")));
  }

  @Test
  void tableChangesAreVisibleWhenTheyReturn() {
    fixture.awaitResult(core.createTable("other", FakePair.SCHEMA));
    Table table =
        fixture.awaitResult(core.addColumn("other", new Column("color", ColumnType.TEXT)));
    assertThat(fixture.router.getView().catalog().findTable("other")).isEqualTo(table);
    fixture.awaitResult(core.dropTable(TABLE));
    assertThat(fixture.awaitResult(core.listTables())).containsExactly(table);
    assertThat(fixture.awaitFailure(core.dropTable(TABLE)).getCode())
        .isEqualTo(ErrorCode.NOT_FOUND);
  }

  @Test
  void roleListenerGetsEachChangeOnce() {
    var changes = new ArrayList<String>();
    core.addRoleListener(roles -> changes.add(roles.epoch() + " " + roles.getActive()));
    fixture.pair.fenceOwner();
    fixture.pair.activateCluster("west");
    fixture.awaitResult(core.createTable("other", FakePair.SCHEMA));
    fixture.scheduler.runFor(Duration.ofSeconds(1));
    assertThat(changes).containsExactly("1 east", "1 null", "2 west");
  }

  @Test
  void decodedDocumentsThatApplicationsReceiveAreUnmodifiable() {
    FakePair pair = ClientFixture.createConnected(1, null).pair;
    pair.failOver();
    Catalog catalog = Json.decode(Json.encode(pair.catalog), Catalog.class);
    RoleRecord roles =
        Json.decode(
            Json.encode(
                pair.roles.withGrantors(List.of(new RoleRecord.Grantors("east", List.of(1))))),
            RoleRecord.class);
    LossReport report = Json.decode(Json.encode(pair.lossReport), LossReport.class);

    for (Collection<?> collection :
        List.of(
            catalog.tables(),
            catalog.getTable(FakePair.TABLE).schema().columns(),
            catalog.getTable(FakePair.TABLE).schema().sortKey(),
            roles.roles().keySet(),
            roles.lossEpochs(),
            roles.grantors().get(0).serverIds(),
            roles.grantors(),
            report.partitions(),
            report.counts(),
            report.openLoads())) {
      assertThatThrownBy(collection::clear).isInstanceOf(UnsupportedOperationException.class);
    }
  }
}
