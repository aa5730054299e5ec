package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.cluster.Deployment.EAST;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.client.ClientCore;
import io.batondb.client.Mutation;
import io.batondb.client.ReadOptions;
import io.batondb.client.TableHandle;
import io.batondb.producer.Destination;
import io.batondb.producer.Router;
import io.batondb.protocol.Receipt;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.protocol.message.Envelope;
import io.batondb.protocol.message.WriteRequest;
import io.batondb.protocol.runtime.Lane;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.protocol.schema.Catalog;
import io.batondb.protocol.schema.Column;
import io.batondb.protocol.schema.ColumnType;
import io.batondb.protocol.schema.RowCodec;
import io.batondb.protocol.schema.Table;
import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.runtime.Machine;
import io.batondb.verification.simulation.runtime.PathFilter;
import io.batondb.verification.simulation.workload.RowKey;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** A write of all the columns that its writer knows keeps any column that has been added since. */
class AddedColumnScenarioTest {
  private static final String TABLE = "widened";
  private static final Column ADDED = new Column("added", ColumnType.TEXT);

  /** {@code oldTable} lacks {@link #ADDED}. */
  private record Fixture(
      Simulation simulation,
      Machine clientMachine,
      Router router,
      ClientCore client,
      TableHandle oldTable) {
    static Fixture start(long seed) {
      var simulation = new Simulation(seed);
      simulation.awaitResult(simulation.getOperator().createTable(TABLE, RowKey.SCHEMA));
      Machine machine = simulation.getDeployment().addClientMachine("application", EAST);
      Router router = simulation.getPair().startRouter(machine.startProcess(), null);
      var client = new ClientCore(router, Scenario.LONG_TIMEOUT);
      return new Fixture(
          simulation,
          machine,
          router,
          client,
          simulation.awaitResult(client.resolveTable(TABLE, List.of())));
    }

    Mutation encodeOldColumns(RowKey key) {
      return oldTable.encodeAllColumns(oldTable.codec().toArray(createRow(key, "value")));
    }

    CompletableFuture<Receipt> writeMutation(Mutation mutation) {
      return client.writeMutations(List.of(mutation)).getFirst();
    }

    Map<String, Object> readRow(RowKey key) {
      return simulation
          .awaitResult(client.get(TABLE, key.toColumns(), ReadOptions.STRONG))
          .orElse(null);
    }
  }

  private static Map<String, Object> createRow(RowKey key, String... columns) {
    var row = new HashMap<>(key.toColumns());
    List.of(columns).forEach(column -> row.put(column, "set"));
    return row;
  }

  @SeededTest
  void writeIsAPutUntilAColumnIsAddedAndThenAPartialWrite(long seed) {
    Fixture fixture = Fixture.start(seed);
    Simulation simulation = fixture.simulation();
    var updateCount = new AtomicInteger();
    simulation
        .getNetwork()
        .addObserver((_, _, message) -> {
          if (message instanceof Envelope(_, WriteRequest write)) {
            updateCount.addAndGet(write.batch().attributes().updates().size());
          }
        });
    List<RowKey> keys = List.of(new RowKey("p", 0), new RowKey("p", 1), new RowKey("p", 2));
    simulation.awaitResult(fixture.writeMutation(fixture.encodeOldColumns(keys.getFirst())));
    assertThat(updateCount).hasValue(0);

    simulation.awaitResult(fixture.client().addColumn(TABLE, ADDED));
    keys.forEach(
        key -> simulation.awaitResult(fixture.client().put(TABLE, createRow(key, "added"))));
    CompletableFuture<Receipt> single =
        fixture.writeMutation(fixture.encodeOldColumns(keys.get(0)));
    simulation.awaitResult(
        fixture.writeMutation(
            Mutation.combineAtomically(
                List.of(
                    fixture.encodeOldColumns(keys.get(1)),
                    fixture.oldTable().encodeDelete(keys.get(2).toColumns())))));
    simulation.awaitResult(single);

    assertThat(keys.stream().map(fixture::readRow))
        .containsExactly(
            createRow(keys.get(0), "value", "added"),
            createRow(keys.get(1), "value", "added"),
            null);
  }

  @SeededTest
  void newLeaderWithoutTheCatalogKeepsTheColumnThatItsPredecessorHasSaved(long seed) {
    Fixture fixture = Fixture.start(seed);
    Simulation simulation = fixture.simulation();
    List<SimulatedServer> servers = simulation.getPair().getServers(EAST);
    List<SimulatedServer> outdated = servers.subList(1, servers.size());
    List<RowKey> keys = RowKey.listKeysByPartition(simulation.getPair().getPartitionCount());
    keys.forEach(key -> simulation.awaitResult(fixture.client().put(TABLE, key.toColumns())));
    SimulatedServer leader = servers.getFirst();
    long oldVersion = fixture.oldTable().catalogVersion();
    Set<Machine> followers =
        outdated.stream().map(SimulatedServer::getMachine).collect(Collectors.toSet());
    // Its followers replace a silent leader, so they hear it until it has the column.
    Predicate<Machine> isBlocked =
        machine ->
            machine.equals(leader.getMachine())
                ? leader.findView() == null || leader.findView().catalog().version() > oldVersion
                : !machine.equals(fixture.clientMachine()) && !followers.contains(machine);
    Scheduler.Cancellable cut =
        simulation
            .getNetwork()
            .block(PathFilter.fromTo(isBlocked, followers::contains).restrictToLane(Lane.CONTROL));

    fixture
        .router()
        .call(
            new Destination.Server(leader.getInfo().id()),
            new AdminRequest.AddColumn(fixture.oldTable().table().id(), ADDED),
            Catalog.class,
            Router.NO_DEADLINE,
            _ -> {},
            _ -> {});
    simulation.runUntil("the leader had the column", () -> isBlocked.test(leader.getMachine()));
    Catalog catalog = leader.findView().catalog();
    Table table = catalog.getTable(TABLE);
    var newTable =
        new TableHandle(table, catalog.version(), keys.size(), new RowCodec(table.schema()));
    // Another producer, so that its writes to the other leaders delay nothing.
    var other = new ClientCore(fixture.router(), Scenario.LONG_TIMEOUT);
    List<CompletableFuture<Receipt>> puts =
        other.writeMutations(
            keys.stream().map(key -> newTable.encodePut(createRow(key, "added"))).toList());
    simulation.runFor(Duration.ofMillis(80));
    List<RowKey> savedKeys =
        keys.stream()
            .filter(key -> puts.get(keys.indexOf(key)).state() == Future.State.SUCCESS)
            .toList();
    leader.kill();
    // Within the leases, and after the election, so that no attempt has an unknown outcome.
    simulation.runFor(Duration.ofSeconds(2));
    savedKeys.forEach(
        key -> simulation.awaitResult(fixture.writeMutation(fixture.encodeOldColumns(key))));

    assertThat(savedKeys).isNotEmpty();
    assertThat(outdated).allMatch(server -> server.findView().catalog().version() == oldVersion);
    cut.cancel();

    simulation.runFor(Duration.ofSeconds(2));
    savedKeys.forEach(
        key -> assertThat(fixture.readRow(key)).isEqualTo(createRow(key, "value", "added")));
  }
}
