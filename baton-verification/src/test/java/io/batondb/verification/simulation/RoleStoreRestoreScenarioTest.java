package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.cluster.Deployment.EAST;
import static io.batondb.verification.simulation.cluster.Deployment.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.client.ClientCore;
import io.batondb.core.control.metadata.Documents;
import io.batondb.core.control.metadata.RetiredLoads;
import io.batondb.core.control.port.RoleStore;
import io.batondb.protocol.Json;
import io.batondb.protocol.Receipt;
import io.batondb.protocol.cluster.FailoverPolicy;
import io.batondb.protocol.cluster.LoadRecord;
import io.batondb.protocol.cluster.LossReport;
import io.batondb.protocol.cluster.RoleChange;
import io.batondb.protocol.message.ProducerId;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.protocol.schema.Table;
import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.runtime.Machine;
import io.batondb.verification.simulation.runtime.PathFilter;
import io.batondb.verification.simulation.workload.RowKey;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** What a restore of the role store relies on, and what it leaves behind. */
class RoleStoreRestoreScenarioTest {
  @SeededTest
  void historyEndsAtARoleChangeThatTheStoreHasLost(long seed) {
    var simulation = new Simulation(seed);
    String path = Documents.getHistoryPath(Scenario.completeSwitchover(simulation).request().id());
    simulation.runFor(Duration.ofSeconds(5));
    var store = simulation.getPair().getRoleStore();
    store.applyTransaction(List.of(new RoleStore.Delete(path, store.getDocument(path).version())));
    assertThat(simulation.awaitResult(simulation.getOperator().fetchHistory())).isEmpty();

    RoleChange later = Scenario.completeSwitchover(simulation);

    assertThat(simulation.awaitResult(simulation.getOperator().fetchHistory()))
        .map(RoleChange::request)
        .containsExactly(later.request());
  }

  @SeededTest
  void streamsChangeTheirRoleOnlyOnceTheRoleRecordIsOnDisk(long seed) {
    var simulation = new Simulation(seed);
    Scenario.startLoad(simulation);
    simulation.runFor(Duration.ofSeconds(2));
    setSavedRoleVersion(simulation, EAST, simulation.getPair().getRoles().version());
    setSavedRoleVersion(simulation, WEST, simulation.getPair().getRoles().version());

    var switchover =
        simulation
            .getOperator()
            .startSwitchover(true, Duration.ofMinutes(1), Scenario.LONG_TIMEOUT);
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(Scenario.getStatus(simulation).getCluster(EAST).partitions())
        .isNotEmpty()
        .noneMatch(partition -> partition.fenced());
    setSavedRoleVersion(simulation, EAST, Long.MAX_VALUE);
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(simulation.getPair().getRoles().getActive()).isEqualTo(WEST);
    assertThat(Scenario.getStatus(simulation).getCluster(WEST).partitions())
        .isNotEmpty()
        .allMatch(partition -> partition.fenced() && partition.epoch() == 1);
    setSavedRoleVersion(simulation, WEST, Long.MAX_VALUE);

    Scenario.requireCompleted(simulation.awaitResult(switchover));
    simulation.finishAndVerify();
    Scenario.assertNoApplicationErrors(simulation);
  }

  @SeededTest
  void rowIsSavedOnlyOnceItsTableIsOnDisk(long seed) {
    var simulation = new Simulation(seed);
    Scenario.writeToEveryPartition(simulation);
    List<SimulatedServer> servers = simulation.getPair().getServers(EAST);
    List<Table> tables = servers.getFirst().findNode().findMetadata().getView().catalog().tables();
    servers.forEach(server -> server.findNode().setSavedTables(tables));
    Scenario.writeToEveryPartition(simulation);
    Table table =
        simulation
            .awaitResult(simulation.getOperator().createTable("added", RowKey.SCHEMA))
            .getTable("added");
    var process = simulation.getDeployment().addClientMachine("application", EAST).startProcess();
    var client =
        new ClientCore(simulation.getPair().startRouter(process, null), Scenario.LONG_TIMEOUT);

    CompletableFuture<Receipt> write = client.put("added", Map.of("parcel", "p0", "hop", 1L));

    simulation.runFor(Duration.ofSeconds(2));
    assertThat(write).isNotDone();
    Scenario.writeToEveryPartition(simulation);
    servers.forEach(server -> server.findNode().setSavedTables(List.of(table)));
    simulation.awaitResult(write);
  }

  @SeededTest
  void restoreThroughAServerThatWasCutOffKeepsAutomaticFailoverOff(long seed) {
    var simulation = new Simulation(seed);
    simulation.awaitResult(
        simulation.getOperator().setFailoverPolicy(new FailoverPolicy(true, 8000, 10_000)));
    simulation.runFor(Duration.ofSeconds(1));
    Scheduler.Cancellable cut = cutFromRoleStore(simulation, WEST);
    simulation.awaitResult(simulation.getOperator().setFailoverPolicy(FailoverPolicy.MANUAL));

    byte[] restored = eraseAndRestore(simulation, Documents.FAILOVER_POLICY, WEST, cut);

    assertThat(Json.decode(restored, FailoverPolicy.class)).isEqualTo(FailoverPolicy.MANUAL);
  }

  @SeededTest
  void restoreThroughAServerThatWasCutOffKeepsAReportFinal(long seed) {
    var simulation = new Simulation(seed);
    Scenario.writeToEveryPartition(simulation);
    var cuts = new ArrayList<Scheduler.Cancellable>();
    simulation
        .getPair()
        .getRoleStore()
        .addObserver(document -> {
          if (cuts.isEmpty()
              && document.path().equals(Documents.getLossPath(2))
              && document.version() == 2) {
            cuts.add(cutFromRoleStore(simulation, EAST));
          }
        });
    Scenario.completeFailover(simulation);
    LossReport report = Scenario.awaitFinalReport(simulation);

    byte[] restored =
        eraseAndRestore(simulation, Documents.getLossPath(report.epoch()), EAST, cuts.getFirst());

    assertThat(Json.decode(restored, LossReport.class)).isEqualTo(report);
  }

  /** The log of load changes lists none of these records, as after a gap. They fill two pages. */
  @SeededTest
  void restoreThroughAServerThatWasCutOffKeepsTheLoadRecords(long seed) {
    var simulation = new Simulation(seed);
    Scenario.writeToEveryPartition(simulation);
    var load = new LoadRecord(1, "cancelled", 1, 1);
    putLoad(simulation, load);
    simulation.runFor(Duration.ofSeconds(1));
    Scheduler.Cancellable cut = cutFromRoleStore(simulation, WEST);
    putLoad(simulation, load.cancel());
    List<LoadRecord> openLoads =
        IntStream.range(0, 1500)
            .mapToObj(index -> new LoadRecord(1, "open" + index, 1, 1))
            .toList();
    openLoads.forEach(openLoad -> putLoad(simulation, openLoad));

    byte[] restored = eraseAndRestore(simulation, getPath(load), WEST, cut);

    assertThat(Json.decode(restored, LoadRecord.class)).isEqualTo(load.cancel());
    assertThat(openLoads).allMatch(openLoad -> getLoadVersion(simulation, openLoad) == 1);
  }

  @SeededTest
  void restoreThroughAServerThatWasCutOffKeepsALoadRetired(long seed) {
    var simulation = new Simulation(seed);
    Scenario.writeToEveryPartition(simulation);
    var load = new LoadRecord(1, "retired", 1, 1);
    putLoad(simulation, load);
    simulation.runFor(Duration.ofSeconds(1));
    Scheduler.Cancellable cut = cutFromRoleStore(simulation, WEST);
    ProducerId producer = ProducerId.forLoad(load.tableId(), load.loadId());
    String shardPath = RetiredLoads.getPath(producer);
    simulation
        .getPair()
        .getRoleStore()
        .applyTransaction(
            List.of(
                new RoleStore.Delete(getPath(load), 1),
                Documents.put(shardPath, 0, RetiredLoads.EMPTY.withLoad(producer))));

    byte[] restored = eraseAndRestore(simulation, shardPath, WEST, cut);

    assertThat(getLoadVersion(simulation, load)).isZero();
    assertThat(Json.decode(restored, RetiredLoads.class).mayContain(producer)).isTrue();
  }

  private static String getPath(LoadRecord load) {
    return Documents.getLoadPath(load.tableId(), load.loadId());
  }

  private static long getLoadVersion(Simulation simulation, LoadRecord load) {
    return simulation.getPair().getRoleStore().getDocument(getPath(load)).version();
  }

  private static void putLoad(Simulation simulation, LoadRecord load) {
    simulation
        .getPair()
        .getRoleStore()
        .applyTransaction(
            List.of(Documents.put(getPath(load), getLoadVersion(simulation, load), load)));
  }

  /** Returns the document at {@code path} after a restore through a server of {@code cluster}. */
  private static byte[] eraseAndRestore(
      Simulation simulation, String path, String cluster, Scheduler.Cancellable cut) {
    simulation.runFor(Duration.ofSeconds(1));
    var store = simulation.getPair().getRoleStore();
    store.eraseDocuments();
    cut.cancel();
    assertThat(
            simulation.awaitResult(simulation.getOperator().restoreRoleStore(cluster)).restored())
        .isTrue();
    return store.getDocument(path).data();
  }

  private static Scheduler.Cancellable cutFromRoleStore(Simulation simulation, String cluster) {
    List<Machine> machines =
        simulation.getPair().getServers(cluster).stream().map(SimulatedServer::getMachine).toList();
    return simulation
        .getNetwork()
        .block(
            PathFilter.between(
                machines::contains, simulation.getPair().getRoleStore().getMachine()::equals));
  }

  private static void setSavedRoleVersion(Simulation simulation, String cluster, long version) {
    simulation
        .getPair()
        .getServers(cluster)
        .forEach(server -> server.findNode().setSavedRoleVersion(version));
  }
}
