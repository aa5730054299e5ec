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
import io.batondb.verification.simulation.runtime.PathFilter;
import io.batondb.verification.simulation.workload.ClientWorkload;
import io.batondb.verification.simulation.workload.RowKey;
import java.time.Duration;
import java.util.List;

/** Requests that outlast the leadership under which they were accepted. */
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
}
