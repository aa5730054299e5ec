package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.cluster.Deployment.EAST;
import static io.batondb.verification.simulation.cluster.Deployment.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.protocol.runtime.Scheduler;
import io.batondb.verification.history.Write;
import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.runtime.PathFilter;
import io.batondb.verification.simulation.storage.DiskImage;
import io.batondb.verification.simulation.workload.ClientWorkload;
import io.batondb.verification.simulation.workload.RowKey;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/** The Active reports a loss while the Standby, which has the lost rows, is unreachable. */
final class StandbyTailScenarioTest {
  private static final Duration SETTLE_TIME = Duration.ofSeconds(8);

  @SeededTest
  void rowsThatOnlyTheStandbyHasAfterARecoveryAreExported(long seed) {
    var simulation = new Simulation(seed);
    requireExport(simulation, recoverWithoutStandby(simulation));
  }

  @SeededTest
  void snapshotDoesNotReplaceTheRowsOfAStandbyBehindTheLog(long seed) {
    Simulation simulation = Scenario.createWithLogBudget(seed, 1 << 16);
    List<Write> lost = recoverWithoutStandby(simulation);
    for (int count = 0; count < 300; count++) {
      ForkScenarioTest.writeHop(simulation, 0);
    }
    simulation.runFor(Duration.ofSeconds(100));
    requireExport(simulation, lost);
  }

  @SeededTest
  void rowsOfADamagedLastBatchThatOnlyTheStandbyHasAreExported(long seed) {
    var simulation = new Simulation(seed);
    SimulatedPair pair = simulation.getPair();
    List<SimulatedServer> east = pair.getServers(EAST);
    east.getLast().kill();
    simulation.runFor(SETTLE_TIME);
    SimulatedServer damaged = east.get(1);
    Scheduler.Cancellable storeCut =
        simulation
            .getNetwork()
            .block(
                PathFilter.between(
                    damaged.getMachine()::equals, pair.getRoleStore().getMachine()::equals));
    // The first server leads the partition, and so replicates the write after the second has died.
    List<RowKey> keys =
        IntStream.range(0, pair.getPartitionCount())
            .filter(
                partition -> pair.getReplicas(EAST, partition).getFirst().equals(east.getFirst()))
            .mapToObj(RowKey.listKeysByPartition(pair.getPartitionCount())::get)
            .map(key -> new RowKey(key.parcel(), 1))
            .limit(1)
            .toList();
    damaged.getDisk().trackLastBatch();
    List<Write> lost = Scenario.writeKeys(simulation, keys, ClientWorkload::put);
    damaged.kill();
    simulation.runFor(Duration.ofMillis(300));
    simulation.expectFork();
    east.getFirst().kill();
    pair.getServers(WEST).forEach(SimulatedServer::kill);
    damaged.getDisk().damageLastBatch();
    storeCut.cancel();
    east.subList(1, 3).forEach(SimulatedServer::start);
    simulation.runFor(Duration.ofSeconds(45));
    assertThat(pair.getLossReports()).isEmpty();
    Scenario.recoverEast(simulation);
    simulation.runUntil("the loss was reported", () -> !pair.getLossReports().isEmpty());
    simulation.runFor(SETTLE_TIME);
    east.getFirst().start();

    requireExport(simulation, lost);
  }

  /** Returns the writes that only west has. */
  private static List<Write> recoverWithoutStandby(Simulation simulation) {
    SimulatedPair pair = simulation.getPair();
    List<SimulatedServer> east = pair.getServers(EAST);
    Scenario.writeToEveryPartition(simulation);
    simulation.runFor(SETTLE_TIME);
    east.getLast().kill();
    List<Write> lost = ForkScenarioTest.writeHop(simulation, 1);
    simulation.runFor(SETTLE_TIME);
    simulation.expectFork();
    pair.getServers(WEST).forEach(SimulatedServer::cutPower);
    for (SimulatedServer server : east.subList(0, 2)) {
      server.cutPower();
      server.getDisk().restoreImage(new DiskImage());
    }
    east.forEach(SimulatedServer::start);
    simulation.runFor(SETTLE_TIME);
    simulation.awaitResult(simulation.getOperator().recoverPartitions(EAST, null, false));
    simulation.runUntil("the loss was reported", () -> !pair.getLossReports().isEmpty());
    return lost;
  }

  private static void requireExport(Simulation simulation, List<Write> lost) {
    List<Write> kept = ForkScenarioTest.writeHop(simulation, 2);
    assertThat(lost).allMatch(write -> ForkScenarioTest.isLost(simulation, write));
    simulation.getPair().getServers(WEST).forEach(SimulatedServer::start);
    simulation.runFor(SETTLE_TIME);

    simulation.awaitResult(simulation.getOperator().resolveFork(EAST));

    ForkScenarioTest.requireRejoinWithout(simulation, lost, kept);
    assertThat(kept)
        .as("surviving writes")
        .noneMatch(write -> ForkScenarioTest.isLost(simulation, write));
  }
}
