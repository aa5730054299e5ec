package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.cluster.Deployment.EAST;
import static io.batondb.verification.simulation.cluster.Deployment.WEST;

import io.batondb.client.ReadOptions;
import io.batondb.protocol.runtime.Lane;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.fault.ClusterBackup;
import io.batondb.verification.simulation.operator.ForkResolver;
import io.batondb.verification.simulation.runtime.Machine;
import io.batondb.verification.simulation.runtime.PathFilter;
import io.batondb.verification.simulation.workload.ClientWorkload;
import io.batondb.verification.simulation.workload.RowKey;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/** Reads and entries of a deposed leader, on disks that are restored from a backup. */
class DeposedLeaderScenarioTest {
  /** See journal/random-seed-failures.md. */
  @SeededTest
  void readDoesNotBypassTheWaitForTheStandbyIfItsLeaderIsDeposedBeforeApplying(long seed) {
    var simulation = new Simulation(seed);
    SimulatedPair pair = simulation.getPair();
    List<SimulatedServer> east = pair.getServers(EAST);
    ClientWorkload client = simulation.getWorkloads().addClient(EAST, Scenario.LONG_TIMEOUT);
    Scenario.writeToEveryPartition(simulation);
    var backup = new ClusterBackup(simulation.getDeployment(), pair, east);
    simulation.runFor(ClusterBackup.COPY_DELAY.plusMillis(100));
    Scenario.writeToEveryPartition(simulation);
    simulation.runFor(Duration.ofSeconds(1));
    backup.restoreCopies();

    PathFilter raftLane = PathFilter.fromTo(_ -> true, _ -> true).restrictToLane(Lane.RAFT);
    Scheduler.Cancellable electionDelay = simulation.getNetwork().block(raftLane);
    east.forEach(SimulatedServer::start);
    simulation.runFor(Duration.ofSeconds(10));

    // Each leader confirms a ReadIndex, and loses its quorum before it has applied that index.
    east.forEach(server -> server.stallCodecPool(Duration.ofSeconds(5)));
    electionDelay.cancel();
    simulation.runFor(Duration.ofMillis(1800));
    RowKey.listKeysByPartition(pair.getPartitionCount())
        .forEach(key -> client.readParcel(key, ReadOptions.STRONG));
    simulation.runFor(Duration.ofMillis(500));
    Scheduler.Cancellable cut = simulation.getNetwork().block(raftLane);
    simulation.runFor(Duration.ofSeconds(5));

    cut.cancel();
    pair.getServers(WEST).forEach(SimulatedServer::start);
    simulation.finishAndVerify();
  }

  /** See journal/random-seed-failures.md. */
  @SeededTest
  void restoredUncommittedEntryForksTheStreamAndLosesNoWriteUnreported(long seed) {
    var simulation = new Simulation(seed);
    SimulatedPair pair = simulation.getPair();
    ClientWorkload client = simulation.getWorkloads().addClient(EAST, Scenario.LONG_TIMEOUT);
    RowKey key = RowKey.listKeysByPartition(pair.getPartitionCount()).getFirst();
    client.put(key);
    simulation.runFor(Duration.ofSeconds(2));
    Machine leader = pair.getReplicas(EAST, 0).getFirst().getMachine();
    var backup = new ClusterBackup(simulation.getDeployment(), pair, pair.getServers(EAST));
    simulation.runFor(ClusterBackup.COPY_DELAY.minusMillis(20));
    Scheduler.Cancellable cut =
        simulation.getNetwork().block(PathFilter.around(leader::equals).restrictToLane(Lane.RAFT));
    IntStream.range(0, 5).forEach(_ -> client.put(key));
    simulation.runUntil("the next leader had saved the writes", client::isIdle);
    simulation.runFor(Duration.ofSeconds(1));

    backup.restoreCopies();
    cut.cancel();
    pair.getServers().forEach(SimulatedServer::start);
    new ForkResolver(simulation.getDeployment(), simulation.getHistory()).start();
    simulation.runUntil("the fork had a report", () -> !pair.getLossReports().isEmpty());
    simulation.runFor(Duration.ofSeconds(10));
    if (pair.findOfflineCluster() != null) {
      Scenario.completeRejoin(simulation, false);
    }

    simulation.finishAndVerify();
  }
}
