package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.cluster.Deployment.EAST;
import static io.batondb.verification.simulation.cluster.Deployment.WEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.batondb.client.ClientCore;
import io.batondb.client.Futures;
import io.batondb.client.KeyRange;
import io.batondb.client.ReadOptions;
import io.batondb.producer.Destination;
import io.batondb.producer.Router;
import io.batondb.protocol.cluster.AdminAction;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.protocol.schema.Catalog;
import io.batondb.protocol.schema.Column;
import io.batondb.protocol.schema.ColumnType;
import io.batondb.protocol.schema.Table;
import io.batondb.protocol.schema.TableSchema;
import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Bursts of catalog changes, their history, and the way back from a drop. */
final class TableChangeScenarioTest {
  private static final String TABLE = "notes";
  private static final TableSchema SCHEMA =
      new TableSchema(List.of(new Column("id", ColumnType.BIGINT)), "id", List.of());
  private static final int CHANGE_COUNT = 60;
  private static final int KEY_COUNT = 12;

  private Simulation simulation;
  private Router router;
  private ClientCore client;

  private void startSimulation(long seed) {
    simulation = new Simulation(seed);
    router = simulation.getOperator().getRouter();
    client = new ClientCore(router, Duration.ofSeconds(30));
  }

  @SeededTest
  void concurrentChangesThroughAllServersSucceedInFewTransactions(long seed) {
    startSimulation(seed);
    Catalog before = changeConcurrently(index -> new AdminRequest.CreateTable("t" + index, SCHEMA));
    int firstId = before.getTable("t0").id();
    Catalog widened =
        changeConcurrently(
            index -> new AdminRequest.AddColumn(firstId, new Column("c" + index, ColumnType.TEXT)));
    assertThat(widened.getTable("t0").schema().columns()).hasSize(CHANGE_COUNT + 1);
    Catalog after =
        changeConcurrently(
            index -> new AdminRequest.DropTable(before.getTable("t" + index).id(), 60_000));

    assertThat(after.droppedTables()).hasSize(CHANGE_COUNT);
    assertThat(after.version()).isLessThan(CHANGE_COUNT);
    for (String kind : List.of("table add-column", "table drop")) {
      assertThat(fetchActions())
          .filteredOn(action -> action.kind().equals(kind))
          .hasSize(CHANGE_COUNT);
    }
  }

  /** Each request has the deadline of one over HTTP. */
  private Catalog changeConcurrently(IntFunction<AdminRequest> createRequest) {
    List<SimulatedServer> servers = simulation.getPair().getServers();
    long deadlineNanos = router.computeDeadline(Duration.ofSeconds(10));
    List<CompletableFuture<Catalog>> results =
        IntStream.range(0, CHANGE_COUNT)
            .mapToObj(index -> {
              var result = new CompletableFuture<Catalog>();
              router.call(
                  new Destination.Server(servers.get(index % servers.size()).getInfo().id()),
                  createRequest.apply(index),
                  Catalog.class,
                  deadlineNanos,
                  result::complete,
                  result::completeExceptionally);
              return result;
            })
            .toList();
    results.forEach(simulation::awaitResult);
    return router.getView().catalog();
  }

  private List<AdminAction> fetchActions() {
    return simulation
        .awaitResult(
            Futures.callAdmin(
                router,
                new AdminRequest.GetActions(1000),
                AdminRequest.ActionsResponse.class,
                router.computeDeadline(Duration.ofSeconds(10))))
        .actions();
  }

  @SeededTest
  void undropRestoresRowsThatWereOnlyCopiedWhileTheTableWasDropped(long seed) {
    startSimulation(seed);
    simulation.awaitResult(client.createTable(TABLE, SCHEMA));
    Scenario.requireCompleted(simulation.awaitResult(simulation.getOperator().startOffline()));
    putRows(0, KEY_COUNT);
    simulation.awaitResult(client.dropTable(TABLE));
    assertThatThrownBy(() -> putRows(KEY_COUNT, KEY_COUNT + 1)).hasMessageContaining(TABLE);
    Scenario.completeRejoin(simulation, true);
    simulation.getPair().getServers(WEST).getFirst().cutPower();
    simulation.getPair().getServers(WEST).getFirst().start();
    simulation.runFor(Duration.ofSeconds(5));
    Scenario.completeSwitchover(simulation);

    simulation.awaitResult(client.createTable(TABLE, SCHEMA));
    assertThatThrownBy(() -> simulation.awaitResult(client.undropTable(TABLE, TABLE)))
        .hasMessageContaining("--as");
    simulation.awaitResult(client.undropTable(TABLE, "restored"));
    assertThat(countRows("restored")).isEqualTo(KEY_COUNT);
    assertThat(countRows(TABLE)).isZero();
  }

  @SeededTest
  void rejoinRewindsTheLostRowsOfADroppedTable(long seed) {
    startSimulation(seed);
    simulation.awaitResult(client.createTable(TABLE, SCHEMA));
    putRows(0, KEY_COUNT / 2);
    simulation.runFor(Duration.ofSeconds(1));
    Scheduler.Cancellable cut = Scenario.blockStream(simulation);
    putRows(KEY_COUNT / 2, KEY_COUNT);
    simulation.awaitResult(client.dropTable(TABLE));
    Scenario.completeFailover(simulation);
    cut.cancel();
    Scenario.completeRejoin(simulation, false);
    Scenario.completeSwitchover(simulation);

    assertThat(router.getView().roles().getActive()).isEqualTo(EAST);
    simulation.awaitResult(client.undropTable(TABLE, TABLE));
    assertThat(countRows(TABLE)).isEqualTo(KEY_COUNT / 2);
  }

  @SeededTest
  void droppedTableIsPurgedAfterItsTimeUnlessItIsRestored(long seed) {
    startSimulation(seed);
    Table table = simulation.awaitResult(client.createTable(TABLE, SCHEMA));
    simulation.awaitResult(client.dropTable(TABLE, Duration.ofSeconds(5)));
    simulation.awaitResult(client.undropTable(TABLE, TABLE));
    simulation.runFor(Duration.ofSeconds(8));
    assertThat(simulation.awaitResult(client.getTable(TABLE)).id()).isEqualTo(table.id());

    simulation.awaitResult(client.dropTable(TABLE, Duration.ofSeconds(5)));
    simulation.runFor(Duration.ofSeconds(8));
    assertThatThrownBy(() -> simulation.awaitResult(client.undropTable(TABLE, TABLE)))
        .hasMessageContaining("no dropped table");
    assertThat(fetchActions())
        .filteredOn(action -> action.target().equals(TABLE))
        .extracting(AdminAction::kind)
        .containsExactly("table create", "table drop", "table undrop", "table drop", "table purge");
  }

  @SeededTest
  void linkContinuesAfterAnUndropOnEitherSide(long seed) {
    var fixture = new LinkFixture(seed);
    fixture.createTargetTable();
    fixture.createLink();
    for (LinkFixture.Side side : List.of(fixture.source, fixture.target)) {
      fixture.setPaused(true);
      fixture.putRows(KEY_COUNT, 10);
      fixture.deleteRow(3);
      fixture.awaitResult(side.client().dropTable(LinkFixture.TABLE));
      fixture.setPaused(false);
      fixture.events.runFor(Duration.ofSeconds(40));
      fixture.awaitResult(side.client().undropTable(LinkFixture.TABLE, LinkFixture.TABLE));
      fixture.verifyTarget();
    }
  }

  @SeededTest
  void raisedTtlKeepsTheLiveRowsOnEveryReplicaAndRestoresNoExpiredOne(long seed) {
    startSimulation(seed);
    simulation.awaitResult(client.createTable(TABLE, SCHEMA.withTtl(Duration.ofSeconds(30))));
    putRows(0, KEY_COUNT / 2);
    simulation.runFor(Duration.ofSeconds(32));
    putRows(KEY_COUNT / 2, KEY_COUNT);
    Duration ttl = seed % 2 == 0 ? null : Duration.ofHours(1);
    simulation.awaitResult(client.setTtl(TABLE, ttl, null));
    assertThat(countRows(TABLE)).isEqualTo(KEY_COUNT / 2);
    simulation.runFor(Duration.ofSeconds(70));
    assertThat(countRows(TABLE)).isEqualTo(KEY_COUNT / 2);
    Scenario.completeSwitchover(simulation);
    assertThat(countRows(TABLE)).isEqualTo(KEY_COUNT / 2);
    assertThat(
            simulation
                .awaitResult(client.createTable(TABLE, SCHEMA.withTtl(Duration.ofSeconds(30))))
                .schema()
                .ttl())
        .isEqualTo(ttl);

    simulation.awaitResult(client.setTtl(TABLE, Duration.ofSeconds(20), null));
    putRows(0, 1);
    assertThat(countRows(TABLE)).isEqualTo(1);
    simulation.awaitResult(client.setTtl(TABLE, Duration.ofDays(1), null));
    assertThat(countRows(TABLE)).isEqualTo(1);
  }

  @SeededTest
  void firstTtlExpiresTheStoredRows(long seed) {
    startSimulation(seed);
    simulation.awaitResult(client.createTable(TABLE, SCHEMA));
    putRows(0, KEY_COUNT / 2);
    simulation.runFor(Duration.ofSeconds(20));
    putRows(KEY_COUNT / 2, KEY_COUNT);
    simulation.awaitResult(client.setTtl(TABLE, Duration.ofSeconds(15), null));
    assertThat(countRows(TABLE)).isEqualTo(KEY_COUNT / 2);
    simulation.runFor(Duration.ofSeconds(16));
    assertThat(countRows(TABLE)).isZero();
    assertThatThrownBy(() -> simulation.awaitResult(client.setTtl(TABLE, Duration.ofDays(1), "id")))
        .hasMessageContaining("counts from the write");
  }

  private void putRows(int fromId, int toId) {
    IntStream.range(fromId, toId)
        .forEach(id -> simulation.awaitResult(client.put(TABLE, Map.of("id", id))));
  }

  private int countRows(String table) {
    return IntStream.rangeClosed(0, KEY_COUNT)
        .map(id ->
            simulation
                .awaitResult(client.query(table, KeyRange.of(id), ReadOptions.STRONG))
                .rows()
                .size())
        .sum();
  }
}
