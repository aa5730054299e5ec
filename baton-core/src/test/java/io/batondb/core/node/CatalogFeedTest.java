package io.batondb.core.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.protocol.Json;
import io.batondb.protocol.Message;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.protocol.message.CatalogNotice;
import io.batondb.protocol.message.Consistency;
import io.batondb.protocol.message.Ping;
import io.batondb.protocol.message.ReadRequest;
import io.batondb.protocol.message.Subscribe;
import io.batondb.protocol.schema.Catalog;
import io.batondb.protocol.schema.CatalogDelta;
import io.batondb.protocol.schema.Column;
import io.batondb.protocol.schema.ColumnType;
import io.batondb.protocol.schema.RowRange;
import io.batondb.protocol.schema.Table;
import io.batondb.protocol.schema.TableSchema;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CatalogFeedTest {
  private final CatalogFeed feed = new CatalogFeed();
  private final List<Table> tables =
      new ArrayList<>(IntStream.rangeClosed(1, 100).mapToObj(id -> createTable(id, 50)).toList());
  private int nextTableId = 101;
  private Catalog catalog = new Catalog("pair", 1, nextTableId, List.copyOf(tables));

  @BeforeEach
  void publishFirstCatalog() {
    feed.publishCatalog(catalog);
  }

  private static Table createTable(int id, int columnCount) {
    List<Column> columns =
        IntStream.range(0, columnCount)
            .mapToObj(index -> new Column("c" + index, ColumnType.TEXT))
            .toList();
    return new Table(id, "table" + id, new TableSchema(columns, "c0", List.of()));
  }

  private void addColumn(int tableIndex) {
    Table table = tables.get(tableIndex);
    tables.set(tableIndex, createTable(table.id(), table.schema().columns().size() + 1));
  }

  private Catalog commitTables() {
    catalog = new Catalog("pair", catalog.version() + 1, nextTableId, List.copyOf(tables));
    return catalog;
  }

  private RecordingConnection addSubscriber(long catalogVersion, boolean deferRoles) {
    var connection = new RecordingConnection();
    feed.addSubscriber(connection, new Subscribe("pair", 1, 1, catalogVersion, deferRoles));
    return connection;
  }

  @Test
  void addedColumnCostsEachClientOneSmallMessageAtABoundedRate() {
    List<RecordingConnection> clients =
        IntStream.range(0, 4000).mapToObj(index -> addSubscriber(1, index % 3 != 0)).toList();
    addColumn(7);
    feed.publishCatalog(commitTables());
    assertThat(clients)
        .filteredOn(client -> !client.messages.isEmpty())
        .hasSize(CatalogFeed.MAX_SEND_COUNT_PER_TICK);

    for (int tick = 0; tick < 20; tick++) {
      feed.sendPendingChanges();
    }
    for (int index = 0; index < clients.size(); index++) {
      List<Message> messages = clients.get(index).messages;
      assertThat(messages)
          .singleElement()
          .isInstanceOf(index % 3 == 0 ? CatalogDelta.class : CatalogNotice.class);
      assertThat(Json.encode(messages.getFirst())).hasSizeLessThan(250);
    }
  }

  @Test
  void changePrecedesTheResponseToAClientThatLacksIt() {
    RecordingConnection behind = addSubscriber(1, true);
    RecordingConnection current = addSubscriber(1, true);
    addColumn(0);
    feed.publishCatalog(commitTables());

    feed.prepareResponse(
        behind, new ReadRequest(0, 1, 1, Consistency.STRONG, RowRange.ALL, 1), new Ping());
    feed.prepareResponse(
        current, new ReadRequest(0, 2, 1, Consistency.STRONG, RowRange.ALL, 1), new Ping());

    assertThat(behind.messages.getLast()).isInstanceOf(CatalogDelta.class);
    assertThat(current.messages).containsExactly(new CatalogNotice(2));
  }

  @Test
  void onlyAConnectionWithoutASubscriptionGetsTheWholeCatalogAsAResponse() {
    var request = new AdminRequest.GetCatalog();
    assertThat(feed.prepareResponse(addSubscriber(1, true), request, catalog))
        .isEqualTo(new CatalogNotice(1));
    assertThat(feed.prepareResponse(new RecordingConnection(), request, catalog))
        .isEqualTo(catalog);
  }

  @Test
  void clientOfAnyVersionReachesTheCatalogOfAServerThatSkipsVersions() {
    var random = new Random(1);
    var versions = new ArrayList<>(List.of(catalog));
    for (int step = 0; step < 2000; step++) {
      switch (tables.isEmpty() ? 0 : random.nextInt(3)) {
        case 0 -> tables.add(createTable(nextTableId++, 2));
        case 1 -> addColumn(Math.max(0, tables.size() - 1 - random.nextInt(4)));
        default -> tables.remove(Math.max(0, tables.size() - 1 - random.nextInt(4)));
      }
      versions.add(commitTables());
      if (random.nextInt(3) == 0) {
        feed.publishCatalog(catalog);
        Catalog copy = versions.get(Math.max(0, versions.size() - 1 - random.nextInt(300)));
        for (Message message : addSubscriber(copy.version(), true).messages) {
          if (message instanceof CatalogDelta delta) {
            assertThat(delta.appliesTo(copy.version())).isTrue();
            copy = delta.applyTo(copy);
          } else {
            copy = (Catalog) message;
          }
        }
        assertThat(copy).isEqualTo(catalog);
      }
    }
  }
}
