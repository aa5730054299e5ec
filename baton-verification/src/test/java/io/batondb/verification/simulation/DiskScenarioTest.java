package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.Scenario.LONG_TIMEOUT;
import static io.batondb.verification.simulation.cluster.Deployment.EAST;
import static io.batondb.verification.simulation.cluster.Deployment.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.client.ReadOptions;
import io.batondb.core.common.NodeSettings;
import io.batondb.protocol.cluster.RoleChange;
import io.batondb.protocol.runtime.Lane;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.verification.history.Write;
import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.cluster.DeploymentSettings;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.runtime.EventQueue;
import io.batondb.verification.simulation.runtime.Network;
import io.batondb.verification.simulation.runtime.PathFilter;
import io.batondb.verification.simulation.storage.DiskImage;
import io.batondb.verification.simulation.workload.ClientWorkload;
import io.batondb.verification.simulation.workload.RowKey;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Failed, empty, old and full disks. Every test also runs the checks of {@link Simulation}. */
class DiskScenarioTest {
  /** What a server finds when it restarts. */
  enum Contents {
    EMPTY,
    OLD_COPY,
    RECENT_COPY
  }

  @SeededTest
  void diskErrorOnAMajorityLosesNoAcknowledgedWrite(long seed) {
    var simulation = new Simulation(seed);
    Scenario.startLoad(simulation);
    List<SimulatedServer> servers = simulation.getPair().getServers(EAST);

    servers.subList(0, 2).forEach(server -> server.getDisk().failNextSync(server::kill));
    simulation.runUntil(
        "a majority had halted",
        () -> servers.stream().filter(server -> server.findView() == null).count() == 2);
    servers.forEach(SimulatedServer::cutPower);
    servers.forEach(SimulatedServer::start);

    Scenario.readEveryKey(simulation);
    simulation.finishAndVerify();
    Scenario.assertNoApplicationErrors(simulation);
  }

  @SeededTest
  void diskErrorOnTheStandbyDoesNotCountAsDrained(long seed) {
    var simulation = new Simulation(seed);
    Scenario.startLoad(simulation);
    List<SimulatedServer> servers = simulation.getPair().getServers(WEST);
    Scheduler.Cancellable lag = Scenario.blockStream(simulation);
    CompletableFuture<RoleChange> switchover =
        simulation.getOperator().startSwitchover(true, LONG_TIMEOUT, LONG_TIMEOUT);
    simulation.runFor(Duration.ofSeconds(1));

    servers.subList(1, 3).forEach(server -> server.getDisk().failNextSync(server::kill));
    lag.cancel();
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(switchover).isNotDone();
    servers.forEach(SimulatedServer::cutPower);
    servers.forEach(SimulatedServer::start);
    Scenario.requireCompleted(simulation.awaitResult(switchover));
    simulation.finishAndVerify();
  }

  @ParameterizedTest
  @EnumSource
  void emptyOrOldDiskOnTheActiveWaitsForTheReplicaThatHasTheWrites(Contents contents) {
    var simulation = new Simulation(contents.ordinal());
    SimulatedServer holder =
        leaveOnlyOneHolder(
            simulation, EAST, contents, () -> Scenario.writeToEveryPartition(simulation));
    ClientWorkload client = simulation.getWorkloads().addClient(EAST, LONG_TIMEOUT);
    int readCount = simulation.getHistory().getReadCount();

    List<RowKey> keys = RowKey.listKeysByPartition(simulation.getPair().getPartitionCount());
    keys.forEach(key -> client.readParcel(key, ReadOptions.STRONG));
    Write write = client.put(new RowKey("p0", 1));
    simulation.runFor(Duration.ofSeconds(15));

    assertThat(simulation.getHistory().getReadCount()).isEqualTo(readCount);
    assertThat(write.getOutcome()).isEqualTo(Write.Outcome.UNKNOWN);
    holder.start();
    simulation.finishAndVerify();
    Scenario.assertNoApplicationErrors(simulation);
  }

  @ParameterizedTest
  @EnumSource
  void emptyOrOldDiskOnTheStandbyNeverCountsAsDrained(Contents contents) {
    var simulation = new Simulation(contents.ordinal());
    SimulatedServer holder =
        leaveOnlyOneHolder(
            simulation,
            WEST,
            contents,
            () -> {
              Scenario.writeToEveryPartition(simulation);
              simulation.runFor(Duration.ofMillis(200));
            });

    RoleChange change = Scenario.runSwitchover(simulation, true, Duration.ofSeconds(15));

    assertThat(change.outcome()).isEqualTo(RoleChange.Outcome.ROLLED_BACK);
    holder.start();
    simulation.runFor(Duration.ofSeconds(5));
    Scenario.completeSwitchover(simulation);
    simulation.finishAndVerify();
  }

  /**
   * Commits on servers 1 and 2 only, restarts 2 with {@code contents}, stops 1, and heals 3. Only a
   * peer can tell that a recent copy is behind, so 1 then lives until 2 has asked it, but sends no
   * entries.
   *
   * @return server 1
   */
  private static SimulatedServer leaveOnlyOneHolder(
      Simulation simulation, String cluster, Contents contents, Runnable commitWrites) {
    List<SimulatedServer> servers = simulation.getPair().getServers(cluster);
    SimulatedServer restarted = servers.get(1);
    Network network = simulation.getNetwork();
    Scheduler.Cancellable isolation =
        network.block(PathFilter.around(servers.get(2).getMachine()::equals));
    DiskImage oldCopy = restarted.getDisk().getImage().copy();
    simulation.runFor(Duration.ofSeconds(5));
    Scheduler.Cancellable storeCut =
        network.block(
            PathFilter.between(
                restarted.getMachine()::equals,
                simulation.getPair().getRoleStore().getMachine()::equals));
    DiskImage recentCopy = restarted.getDisk().getImage().copy();
    commitWrites.run();
    restarted.kill();
    restarted
        .getDisk()
        .restoreImage(
            switch (contents) {
              case EMPTY -> new DiskImage();
              case OLD_COPY -> oldCopy;
              case RECENT_COPY -> recentCopy;
            });
    storeCut.cancel();
    restarted.start();
    if (contents == Contents.RECENT_COPY) {
      Scheduler.Cancellable raftCut =
          network.block(
              PathFilter.around(restarted.getMachine()::equals).restrictToLane(Lane.RAFT));
      simulation.runUntil(
          "the copy was untrusted",
          () -> Objects.requireNonNull(recentCopy.findIdentity()).distrustReason() != null);
      servers.getFirst().kill();
      raftCut.cancel();
    }
    servers.getFirst().kill();
    isolation.cancel();
    return servers.getFirst();
  }

  @SeededTest
  void fullDiskRefusesWritesAndStillAllowsASwitchover(long seed) {
    var simulation = new Simulation(seed);
    Scenario.startLoad(simulation);
    Scheduler.Cancellable limit =
        simulation.getPair().getServers(EAST).getLast().getDisk().limitUsableBytes(1 << 20);
    simulation.runFor(Duration.ofSeconds(1));
    ClientWorkload client = simulation.getWorkloads().addClient(EAST, Duration.ofSeconds(2));

    Write write = client.put(new RowKey("p0", 0));
    simulation.runUntil("the write had an outcome", client::isIdle);

    assertThat(write.getOutcome()).isEqualTo(Write.Outcome.REFUSED);
    Scenario.completeSwitchover(simulation);
    Scenario.writeToEveryPartition(simulation);
    limit.cancel();
    simulation.finishAndVerify();
  }

  @SeededTest
  void deadServerIsRebuiltElsewhereAndRemovedAndItsReplacementTakesOver(long seed) {
    var simulation =
        new Simulation(
            new EventQueue(seed),
            DeploymentSettings.DEFAULT.withNode(
                NodeSettings.DEFAULT.withRebuildDelay(Duration.ofSeconds(5))));
    SimulatedPair pair = simulation.getPair();
    Scenario.startLoad(simulation);
    SimulatedServer dead = pair.getServers(EAST).getFirst();
    dead.cutPower();

    simulation.awaitResult(simulation.getOperator().addServer(EAST));
    simulation.runUntil(
        "the dead server had no replica",
        () -> pair.getTopology().getPartitions(dead.getInfo()).isEmpty());
    simulation.awaitResult(simulation.getOperator().drainServer(dead.toString()));
    simulation.runFor(Duration.ofSeconds(10));
    simulation.awaitResult(simulation.getOperator().removeServer(dead.toString()));

    dead.start();
    pair.getServers(EAST).getFirst().cutPower();
    Scenario.writeToEveryPartition(simulation);
    assertThat(dead.findView()).as("the view of the removed server, which has exited").isNull();
    pair.getServers(EAST).forEach(SimulatedServer::start);
    simulation.finishAndVerify();
    Scenario.assertNoApplicationErrors(simulation);
  }
}
