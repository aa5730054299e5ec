package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.Scenario.LONG_TIMEOUT;
import static io.batondb.verification.simulation.cluster.Deployment.EAST;
import static io.batondb.verification.simulation.cluster.Deployment.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.core.common.DiskIdentity;
import io.batondb.core.message.PeerMessage;
import io.batondb.protocol.Message;
import io.batondb.protocol.cluster.LossReport;
import io.batondb.protocol.cluster.RoleChange;
import io.batondb.protocol.message.Envelope;
import io.batondb.protocol.message.PartitionRequest;
import io.batondb.protocol.runtime.Lane;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.cluster.Deployment;
import io.batondb.verification.simulation.cluster.DeploymentSettings;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.operator.Operator;
import io.batondb.verification.simulation.runtime.EventQueue;
import io.batondb.verification.simulation.runtime.Machine;
import io.batondb.verification.simulation.runtime.Network;
import io.batondb.verification.simulation.runtime.PathFilter;
import io.batondb.verification.simulation.storage.DiskImage;
import io.batondb.verification.simulation.storage.SimulatedRoleStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * One scenario per bug in failovers, rejoins and snapshots. {@code journal/simulator.md} describes
 * them.
 */
class FailoverRegressionTest {
  @SeededTest
  void leaderForgetsTheSequenceOfAWriteThatAFailoverLeftUnacknowledged(long seed) {
    var simulation = new Simulation(seed);
    Operator operator = simulation.getOperator();
    simulation.getWorkloads().addClient(EAST, LONG_TIMEOUT).start(Duration.ofMillis(10));
    List<Scheduler.Cancellable> delays =
        simulation.getPair().getServers(EAST).stream()
            .map(server -> server.getDisk().addLatency(Duration.ofMillis(100)))
            .toList();
    simulation.runFor(Duration.ofSeconds(1));
    Scenario.completeFailover(simulation);
    delays.forEach(Scheduler.Cancellable::cancel);
    Scenario.completeRejoin(simulation, false);

    Scenario.requireCompleted(
        simulation.awaitResult(operator.startSwitchover(false, LONG_TIMEOUT, LONG_TIMEOUT)));
    simulation.runFor(Duration.ofSeconds(2));

    simulation.finishAndVerify();
    Scenario.assertNoApplicationErrors(simulation);
  }

  @SeededTest
  void emptyTailExportsNoRowOfTheNewActive(long seed) {
    var simulation = new Simulation(seed);
    SimulatedPair pair = simulation.getPair();
    simulation.getWorkloads().addClient(WEST, LONG_TIMEOUT).start(Duration.ofMillis(10));
    simulation.runFor(Duration.ofSeconds(1));
    // The old cluster reads the report before it gets the new stream.
    Predicate<Machine> isEast = Deployment.selectSite(EAST);
    Network network = simulation.getNetwork();
    Scheduler.Cancellable streamDelay =
        network.addDelay(
            PathFilter.fromTo(isEast.negate(), isEast).restrictToLane(Lane.STREAM),
            Duration.ofSeconds(2));
    Scheduler.Cancellable statusCut =
        network.block((source, _, lane) ->
            lane == Lane.CONTROL && isEast.test(source) && pair.getRoles().epoch() == 2);
    var exportRequests = new ArrayList<Message>();
    network.addObserver((source, _, message) -> {
      if (isEast.test(source) && message instanceof Envelope(_, PartitionRequest request)) {
        exportRequests.add(request);
      }
    });

    Scenario.completeFailover(simulation);
    simulation.runFor(Duration.ofSeconds(2));
    streamDelay.cancel();
    statusCut.cancel();

    assertThat(exportRequests).isEmpty();
    assertThat(Scenario.awaitFinalReport(simulation).lostRowCount()).isZero();
    Scenario.completeRejoin(simulation, false);
    simulation.finishAndVerify();
  }

  @SeededTest
  void knownPositionIsNotOneOfTheNewStream(long seed) {
    var simulation = new Simulation(seed);
    simulation.getWorkloads().addClient(WEST, LONG_TIMEOUT).start(Duration.ofMillis(10));
    simulation.runFor(Duration.ofSeconds(1));
    SimulatedPair pair = simulation.getPair();
    // The report waits for every partition, while the old cluster already follows the others.
    SimulatedServer slow = pair.getReplicas(WEST, 0).getFirst();
    pair.addRoleObserver((previous, next) -> {
      if (SimulatedPair.isTakeover(previous, next)) {
        slow.cutPower();
      }
    });

    LossReport report = Scenario.completeFailover(simulation);

    assertThat(report.partitions()).allMatch(range -> range.knownPosition() == range.cutPosition());
    slow.start();
    Scenario.completeRejoin(simulation, false);
    simulation.finishAndVerify();
  }

  @SeededTest
  void rejoinWithDiscardIgnoresServersThatStillRunTheOldGeneration(long seed) {
    var simulation = new Simulation(seed);
    SimulatedPair pair = simulation.getPair();
    Scenario.startLoad(simulation);
    Scenario.requireCompleted(simulation.awaitResult(simulation.getOperator().startOffline()));
    List<Machine> unaware =
        pair.getServers(WEST).subList(0, 2).stream().map(SimulatedServer::getMachine).toList();
    // The third server can ask the other two to admit it, but nobody tells them of the discard.
    Machine aware = pair.getServers(WEST).getLast().getMachine();
    Scheduler.Cancellable freeze =
        simulation
            .getNetwork()
            .block((source, destination, lane) ->
                lane == Lane.CONTROL
                    && (unaware.contains(source)
                        || (unaware.contains(destination) && !source.equals(aware))));
    simulation.runFor(Duration.ofSeconds(1));

    CompletableFuture<RoleChange> rejoin = simulation.getOperator().startRejoin(true);
    var foreignMessages = new ArrayList<Message>();
    simulation
        .getNetwork()
        .addObserver((source, destination, message) -> {
          if (!(message instanceof PeerMessage.RaftEnvelope envelope)) {
            return;
          }
          SimulatedServer sender = pair.findServer(source);
          SimulatedServer receiver = pair.findServer(destination);
          DiskIdentity identity =
              receiver == null ? null : receiver.getDisk().getImage().findIdentity();
          if (sender != null
              && identity != null
              && identity.generation() != sender.getGroup(envelope.partition()).generation()
              && identity.members().values().stream()
                  .anyMatch(member -> member.id() == envelope.toMemberId())) {
            foreignMessages.add(message);
          }
        });
    simulation.runFor(Duration.ofSeconds(8));
    freeze.cancel();

    assertThat(foreignMessages).as("Raft messages to a member of another generation").isEmpty();
    Scenario.requireCompleted(simulation.awaitResult(rejoin));
    simulation.finishAndVerify();
  }

  @SeededTest
  void tailIsExportedCompletelyAlthoughThePreferredLeaderHasLostItsDisk(long seed) {
    var simulation =
        new Simulation(
            new EventQueue(seed),
            DeploymentSettings.DEFAULT.withNode(Scenario.checkpointEvery(Duration.ofSeconds(1))));
    Scenario.startLoad(simulation);
    simulation.runFor(Duration.ofSeconds(10));
    Scheduler.Cancellable lag = Scenario.blockStream(simulation);
    simulation.runFor(Duration.ofSeconds(3));
    Scheduler.Cancellable outage = Scenario.isolateCluster(simulation, EAST);
    Scenario.completeFailover(simulation);
    Scheduler.Cancellable cut =
        simulation.getNetwork().block(simulation.getDeployment().selectReplicationLink());
    outage.cancel();
    SimulatedServer replaced = simulation.getPair().getReplicas(EAST, 0).getFirst();
    replaced.kill();
    replaced.getDisk().restoreImage(new DiskImage());
    replaced.start();
    simulation.runUntil("the empty disk was filled", replaced::isReady);
    // In these elections the replica without the tail is as eligible as the others.
    simulation.getPair().getServers(EAST).forEach(SimulatedServer::kill);
    simulation.getPair().getServers(EAST).forEach(SimulatedServer::start);
    simulation.runFor(Duration.ofSeconds(5));

    cut.cancel();
    lag.cancel();

    assertThat(replaced.getDisk().hasDiscardedEntries()).isTrue();
    assertThat(Scenario.awaitFinalReport(simulation).exportComplete()).isTrue();
    Scenario.completeRejoin(simulation, false);
    simulation.finishAndVerify();
  }

  @SeededTest
  void exportThatBeganWithoutTheWholeTailDoesNotHideItsStart(long seed) {
    var simulation =
        new Simulation(
            new EventQueue(seed),
            DeploymentSettings.DEFAULT.withNode(Scenario.checkpointEvery(Duration.ofSeconds(1))));
    SimulatedPair pair = simulation.getPair();
    Scenario.startLoad(simulation);
    simulation.runFor(Duration.ofSeconds(10));
    Scheduler.Cancellable lag = Scenario.blockStream(simulation);
    List<SimulatedServer> servers = pair.getServers(EAST);
    for (SimulatedServer replaced : servers.subList(0, 2)) {
      simulation.runFor(Duration.ofSeconds(3));
      replaced.kill();
      replaced.getDisk().restoreImage(new DiskImage());
      replaced.start();
      simulation.runUntil("the empty disk was filled", replaced::isReady);
    }
    simulation.runFor(Duration.ofSeconds(3));
    // The only server with the whole tail is away during the first export, whose result is held
    // back.
    servers.getLast().kill();
    Scheduler.Cancellable statusCut =
        simulation
            .getNetwork()
            .block(simulation.getDeployment().selectReplicationLink().restrictToLane(Lane.CONTROL));
    Scenario.completeFailover(simulation);
    simulation.runFor(Duration.ofSeconds(5));
    servers.getLast().start();
    simulation.runFor(Duration.ofSeconds(5));

    statusCut.cancel();
    lag.cancel();

    assertThat(Scenario.awaitFinalReport(simulation).exportComplete()).isTrue();
    Scenario.completeRejoin(simulation, false);
    simulation.finishAndVerify();
  }

  @SeededTest
  void snapshotOfALeaderThatIsStillRecoveringShowsNoLaterRowsAtACheckpoint(long seed) {
    var simulation = Scenario.createWithLogBudget(seed, 32 << 10);
    simulation.getWorkloads().addClient(EAST, LONG_TIMEOUT).start(Duration.ofMillis(10));
    simulation.getWorkloads().addVerifier(EAST).start(Duration.ofMillis(50));
    List<SimulatedServer> servers = simulation.getPair().getServers(WEST);
    for (int count = 0; count < 6; count++) {
      // The restarted leader can commit only with the server that needs its snapshot.
      servers.get(2).kill();
      simulation.runFor(Duration.ofMillis(4000 + 100 * count));
      servers.forEach(SimulatedServer::kill);
      servers.get(0).start();
      servers.get(2).start();
      simulation.runFor(Duration.ofSeconds(4));
      servers.get(1).start();
    }
    simulation.finishAndVerify();
    Scenario.assertNoApplicationErrors(simulation);
  }

  @SeededTest
  void rejoinSurvivesAStaleReadOfTheLossReport(long seed) {
    var simulation = new Simulation(seed);
    SimulatedRoleStore store = simulation.getPair().getRoleStore();
    Scenario.completeFailover(simulation);
    // The first attempt reads the role record, and only then do the reads begin to lag.
    CompletableFuture<RoleChange> rejoin = simulation.getOperator().startRejoin(false);
    simulation.runFor(Duration.ofMillis(120));
    Scheduler.Cancellable lag = store.addReadLag(_ -> true, Duration.ofSeconds(5));
    simulation.runFor(Duration.ofSeconds(1));
    lag.cancel();

    Scenario.requireCompleted(simulation.awaitResult(rejoin));
    simulation.finishAndVerify();
  }
}
