package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.cluster.Deployment.EAST;
import static io.batondb.verification.simulation.cluster.Deployment.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.protocol.cluster.PairStatus;
import io.batondb.protocol.cluster.Problem;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.runtime.Machine;
import io.batondb.verification.simulation.runtime.PathFilter;
import io.batondb.verification.simulation.storage.DiskImage;
import java.time.Duration;
import java.util.List;

/** Servers that stop and start again while the role store is unreachable. */
final class ResumeScenarioTest {
  private static final Duration OUTAGE_DELAY = Duration.ofSeconds(8);

  private Simulation simulation;
  private List<SimulatedServer> east;
  private List<SimulatedServer> west;

  private void startSimulation(long seed) {
    simulation = new Simulation(seed);
    east = simulation.getPair().getServers(EAST);
    west = simulation.getPair().getServers(WEST);
  }

  /** Cuts {@code servers} off from the role store, and waits until their records are stale. */
  private Scheduler.Cancellable blockRoleStore(List<SimulatedServer> servers) {
    Machine store = simulation.getPair().getRoleStore().getMachine();
    List<Machine> machines = servers.stream().map(SimulatedServer::getMachine).toList();
    Scheduler.Cancellable outage =
        simulation.getNetwork().block(PathFilter.between(machines::contains, store::equals));
    simulation.runFor(OUTAGE_DELAY);
    return outage;
  }

  private Scheduler.Cancellable blockRoleStore() {
    return blockRoleStore(simulation.getPair().getServers());
  }

  private void stopServer(SimulatedServer server) {
    Scenario.stopGracefully(simulation, List.of(server));
  }

  private void restartServer(SimulatedServer server) {
    stopServer(server);
    server.start();
    simulation.runUntil(server + " had caught up", server::isReady);
    simulation.runFor(Duration.ofSeconds(1));
  }

  private void requireWaitForRoleStore(SimulatedServer server) {
    server.start();
    simulation.runFor(Duration.ofSeconds(20));
    assertThat(server.isStarting()).isTrue();
  }

  private void finishWithoutLoss(Scheduler.Cancellable outage) {
    outage.cancel();
    simulation.finishAndVerify();
    assertThat(simulation.getPair().getLossReports()).isEmpty();
  }

  @SeededTest
  void everyServerRestartsTwiceUnderLoad(long seed) {
    startSimulation(seed);
    Scenario.startLoad(simulation);
    Scenario.completeSwitchover(simulation);
    Scheduler.Cancellable outage = blockRoleStore();

    for (int round = 0; round < 2; round++) {
      simulation.getPair().getServers().forEach(this::restartServer);
      simulation.runFor(OUTAGE_DELAY);
      Scenario.writeToEveryPartition(simulation);
    }

    outage.cancel();
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(simulation.getPair().getServers())
        .noneMatch(server -> server.getDisk().getImage().hasStaleRecordMark());
    Scenario.completeSwitchover(simulation);
    finishWithoutLoss(outage);
    Scenario.assertNoApplicationErrors(simulation);
  }

  @SeededTest
  void resumedActiveThatHasMissedAFailoverAnswersNothing(long seed) {
    startSimulation(seed);
    Scenario.startLoad(simulation);
    Scheduler.Cancellable outage = blockRoleStore(east);
    List<SimulatedServer> stopped = east.subList(0, 2);
    Scenario.stopGracefully(simulation, stopped);
    Scheduler.Cancellable cut =
        simulation.getNetwork().block(simulation.getDeployment().selectReplicationLink());
    Scenario.completeFailover(simulation);

    stopped.forEach(SimulatedServer::start);
    simulation.runFor(OUTAGE_DELAY);
    cut.cancel();
    simulation.runUntil(
        "the servers had resumed", () -> stopped.stream().noneMatch(SimulatedServer::isStarting));
    simulation.runFor(OUTAGE_DELAY);

    assertThat(east).noneMatch(server -> StatusCheck.getNode(server).isActive());
    outage.cancel();
    Scenario.completeRejoin(simulation, false);
    simulation.finishAndVerify();
  }

  /** Starts all servers but one of the Active, after a clean stop of both clusters. */
  private void requireWritesWithoutOneServer() {
    simulation.getPair().getServers().stream()
        .filter(server -> !server.equals(east.getLast()))
        .forEach(SimulatedServer::start);
    simulation.runFor(Duration.ofSeconds(30));
    assertThat(StatusCheck.getNode(east.getFirst()).getWriteHealth())
        .matches(
            health -> health.writablePartitionCount() == health.partitionCount(),
            "every partition is writable");
  }

  @SeededTest
  void majorityResumesAfterACleanStopThatFollowsAnOutage(long seed) {
    startSimulation(seed);
    blockRoleStore().cancel();
    simulation.runFor(OUTAGE_DELAY);
    Scenario.stopGracefully(simulation, simulation.getPair().getServers());

    requireWritesWithoutOneServer();
  }

  @SeededTest
  void majorityResumesAfterACleanStopDuringAnOutage(long seed) {
    startSimulation(seed);
    Scheduler.Cancellable outage = blockRoleStore();
    Scenario.stopGracefully(simulation, simulation.getPair().getServers());
    assertThat(east).allMatch(server -> server.getDisk().getImage().hasResumeState());
    outage.cancel();

    requireWritesWithoutOneServer();
  }

  @SeededTest
  void majorityResumesAloneAfterACleanStopOfResumedRuns(long seed) {
    startSimulation(seed);
    Scheduler.Cancellable outage = blockRoleStore();
    east.forEach(this::restartServer);
    Scenario.writeToEveryPartition(simulation);
    Scenario.stopGracefully(simulation, simulation.getPair().getServers());
    outage.cancel();

    east.subList(0, 2).forEach(SimulatedServer::start);
    simulation.runFor(Duration.ofSeconds(10));

    Scenario.writeToEveryPartition(simulation);
    simulation.getPair().getServers().forEach(SimulatedServer::start);
    finishWithoutLoss(outage);
  }

  @SeededTest
  void discardOfTheStandbyAfterACleanStopDuringAnOutageReportsNoLoss(long seed) {
    startSimulation(seed);
    Scenario.writeToEveryPartition(simulation);
    Scheduler.Cancellable outage = blockRoleStore();
    Scenario.stopGracefully(simulation, simulation.getPair().getServers());
    outage.cancel();
    east.forEach(SimulatedServer::start);
    simulation.runFor(Duration.ofSeconds(10));

    Scenario.requireCompleted(simulation.awaitResult(simulation.getOperator().startOffline()));
    west.forEach(SimulatedServer::start);
    Scenario.completeRejoin(simulation, /* discard= */ true);

    Scenario.writeToEveryPartition(simulation);
    finishWithoutLoss(outage);
  }

  /** The last server has stopped cleanly, lacks the resumed run's writes, and no witness runs. */
  @SeededTest
  void voterThatHasRestartedRefusesTheImageOfAnEarlierStop(long seed) {
    startSimulation(seed);
    Scheduler.Cancellable outage = blockRoleStore();
    SimulatedServer restored = east.get(1);
    stopServer(restored);
    DiskImage image = restored.getDisk().getImage().createBlockImage();
    restored.start();
    simulation.runUntil("the server had caught up", restored::isReady);
    simulation.runFor(Duration.ofSeconds(2));
    stopServer(east.getLast());
    Scheduler.Cancellable lag = Scenario.blockStream(simulation);
    Scenario.writeToEveryPartition(simulation);
    simulation.getPair().getServers().forEach(SimulatedServer::cutPower);
    restored.getDisk().restoreImage(image);
    outage.cancel();
    lag.cancel();

    east.subList(1, 3).forEach(SimulatedServer::start);
    simulation.runFor(Duration.ofSeconds(30));

    assertThat(StatusCheck.getNode(east.getLast()).getWriteHealth().writablePartitionCount())
        .isZero();
    simulation.getPair().getServers().forEach(SimulatedServer::start);
    finishWithoutLoss(outage);
  }

  /** Otherwise the stopped voter and an image of the resumed server's stop would form a quorum. */
  @SeededTest
  void resumedReplicaVotesOnlyOnceItsVotersHaveStoredItsRun(long seed) {
    startSimulation(seed);
    Scheduler.Cancellable outage = blockRoleStore();
    Scenario.stopGracefully(simulation, east.subList(1, 3));

    east.get(1).start();
    simulation.runFor(Duration.ofSeconds(20));

    assertThat(east.get(1).isStarting()).isFalse();
    assertThat(StatusCheck.getNode(east.getFirst()).getWriteHealth().writablePartitionCount())
        .isZero();
    outage.cancel();
    simulation.runFor(Duration.ofSeconds(10));
    Scenario.writeToEveryPartition(simulation);
    east.getLast().start();
    finishWithoutLoss(outage);
  }

  @SeededTest
  void serverWaitsForTheRoleStoreAfterACrash(long seed) {
    startSimulation(seed);
    Scheduler.Cancellable outage = blockRoleStore();
    restartServer(east.getFirst());
    east.getFirst().kill();

    requireWaitForRoleStore(east.getFirst());

    finishWithoutLoss(outage);
  }

  @SeededTest
  void serverWaitsForTheRoleStoreWithoutAWitnessInTheOtherCluster(long seed) {
    startSimulation(seed);
    Scheduler.Cancellable outage = blockRoleStore();
    stopServer(east.getFirst());
    west.forEach(SimulatedServer::kill);

    requireWaitForRoleStore(east.getFirst());

    west.forEach(SimulatedServer::start);
    finishWithoutLoss(outage);
  }

  @SeededTest
  void copyOfTheFilesDoesNotResume(long seed) {
    startSimulation(seed);
    Scheduler.Cancellable outage = blockRoleStore();
    SimulatedServer server = east.getFirst();
    stopServer(server);
    server.getDisk().restoreImage(server.getDisk().getImage().copy());

    requireWaitForRoleStore(server);

    finishWithoutLoss(outage);
  }

  /** Only the first two servers have the writes of the resumed run, which no record names. */
  @SeededTest
  void blockImageOfAnEarlierStopNeitherResumesNorVotes(long seed) {
    startSimulation(seed);
    Scheduler.Cancellable outage = blockRoleStore();
    SimulatedServer restored = east.get(1);
    stopServer(restored);
    DiskImage image = restored.getDisk().getImage().createBlockImage();
    restored.start();
    simulation.runUntil("the server had caught up", restored::isReady);
    simulation.runFor(Duration.ofSeconds(2));
    Scheduler.Cancellable lag = Scenario.blockStream(simulation);
    east.getLast().cutPower();
    Scenario.writeToEveryPartition(simulation);
    restored.kill();
    restored.getDisk().restoreImage(image);

    requireWaitForRoleStore(restored);

    simulation.getPair().getServers().forEach(SimulatedServer::cutPower);
    outage.cancel();
    lag.cancel();
    simulation.getPair().getServers().stream().skip(1).forEach(SimulatedServer::start);
    Scenario.requireNoAnswers(simulation, Duration.ofSeconds(45));
    // The last server has stored the resumed run, so it knows that the image is an old disk.
    PairStatus status = Scenario.getStatus(simulation);
    assertThat(status.writable()).isFalse();
    assertThat(status.problems())
        .filteredOn(problem -> problem.kind() == Problem.Kind.NO_QUORUM)
        .isNotEmpty()
        .allMatch(problem ->
            problem.message().contains("start servers=[east-1, east-2] on their own disks"));
    east.getFirst().start();
    finishWithoutLoss(outage);
  }
}
