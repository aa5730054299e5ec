package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.cluster.Deployment.EAST;
import static io.batondb.verification.simulation.cluster.Deployment.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.core.control.metadata.Documents;
import io.batondb.core.control.port.RoleStore;
import io.batondb.core.control.recovery.RoleStoreCopy;
import io.batondb.core.control.recovery.RoleStoreRestore;
import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.runtime.Machine;
import io.batondb.verification.simulation.storage.DiskImage;
import io.batondb.verification.simulation.storage.SimulatedRoleStore;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Servers start with the records that a restore of the role store has created for them. */
class RestoredRecordScenarioTest {
  private static final Duration SETTLE_TIME = Duration.ofSeconds(4);

  @SeededTest
  void oldCopyOfAStoppedServerDoesNotConfirmItself(long seed) {
    var simulation = new Simulation(seed);
    SimulatedPair pair = simulation.getPair();
    List<SimulatedServer> east = pair.getServers(EAST);
    SimulatedServer restored = east.get(1);
    Scenario.writeToEveryPartition(simulation);
    RoleStoreCopy oldFile = readFile(restored);
    Scenario.stopGracefully(simulation, List.of(restored));
    DiskImage oldDisk = restored.getDisk().getImage().copy();
    restored.start();
    simulation.runFor(SETTLE_TIME.multipliedBy(2));
    List<RoleStoreCopy> files =
        pair.getServers().stream()
            .map(server -> server.equals(restored) ? oldFile : readFile(server))
            .toList();
    Scenario.stopGracefully(simulation, pair.getServers(WEST));
    Scenario.stopGracefully(simulation, List.of(east.getLast()));
    Scenario.writeToEveryPartition(simulation);
    east.subList(0, 2).forEach(SimulatedServer::cutPower);

    restored.getDisk().restoreImage(oldDisk);
    restoreRecords(simulation, RoleStoreCopy.mergeCopies(files));
    pair.getServers(WEST).forEach(SimulatedServer::start);
    east.subList(1, 3).forEach(SimulatedServer::start);

    Scenario.requireWaitForServer(simulation, east.getFirst());
    RestartScenarioTest.finishWithoutLoss(simulation);
  }

  @SeededTest
  void clusterThatWasDownDuringTheRestoreResumesOnItsDisks(long seed) {
    RestartScenarioTest.finishWithoutLoss(restoreWithoutEast(seed));
  }

  @SeededTest
  void emptyDiskDoesNotVote(long seed) {
    Simulation simulation = restoreWithoutEast(seed);
    List<SimulatedServer> east = simulation.getPair().getServers(EAST);

    east.getFirst().getDisk().restoreImage(new DiskImage());
    east.subList(0, 2).forEach(SimulatedServer::start);

    Scenario.requireNoAnswers(simulation, Duration.ofSeconds(15));
    RestartScenarioTest.finishWithoutLoss(simulation);
  }

  /** No running server remembers east's disks, which have writes that west lacks. */
  private static Simulation restoreWithoutEast(long seed) {
    var simulation = new Simulation(seed);
    SimulatedPair pair = simulation.getPair();
    simulation.runFor(SETTLE_TIME);
    pair.getServers(WEST).forEach(SimulatedServer::cutPower);
    Scenario.writeToEveryPartition(simulation);
    simulation.runFor(SETTLE_TIME);
    pair.getServers(EAST).forEach(SimulatedServer::cutPower);
    pair.getServers(WEST).forEach(SimulatedServer::start);
    simulation.runFor(SETTLE_TIME);
    restoreRecords(simulation, readFile(pair.getServers(WEST).getFirst()));
    return simulation;
  }

  private static RoleStoreCopy readFile(SimulatedServer server) {
    return RoleStoreCopy.create(server.getInfo().name(), server.findNode().listDocuments());
  }

  /** Restores {@code copy} to an empty store, and gives the pair's store its server records. */
  private static void restoreRecords(Simulation simulation, RoleStoreCopy copy) {
    Machine machine = simulation.getNetwork().addMachine("restored-store", EAST);
    var store = new SimulatedRoleStore(simulation.getNetwork(), machine);
    var restored = new CompletableFuture<Boolean>();
    // The simulated store cannot raise a version by more than one in a transaction.
    List<RoleStore.Document> documents =
        copy.documents().stream()
            .filter(document -> !document.path().equals(Documents.FORMAT))
            .map(document -> new RoleStore.Document(document.path(), 1, document.data()))
            .toList();
    RoleStoreRestore.run(
        store.openSession(machine.startProcess()),
        new RoleStoreCopy(copy.serverNames(), documents),
        restored::complete);
    assertThat(simulation.awaitResult(restored)).isTrue();
    SimulatedRoleStore pairStore = simulation.getPair().getRoleStore();
    pairStore.discardLateTransactions();
    for (SimulatedServer server : simulation.getPair().getServers()) {
      pairStore.corruptDocument(store.getDocument(Documents.getServerPath(server.getInfo().id())));
    }
  }
}
