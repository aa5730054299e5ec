package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.ForkScenarioTest.isLost;
import static io.batondb.verification.simulation.ForkScenarioTest.writeHop;
import static io.batondb.verification.simulation.cluster.Deployment.EAST;
import static io.batondb.verification.simulation.cluster.Deployment.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.producer.loss.MarkedRow;
import io.batondb.protocol.cluster.LossReport;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.verification.history.Write;
import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.check.Convergence;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.fault.ClusterBackup;
import io.batondb.verification.simulation.runtime.EventQueue;
import io.batondb.verification.simulation.runtime.PathFilter;
import io.batondb.verification.simulation.storage.DiskImage;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A majority of intact disks resumes by itself, and any other waits. */
class PowerLossScenarioTest {
  /** Leaves half of the target of 10 s for the start of a process. */
  private static final Duration MAX_RESUME_DELAY = Duration.ofSeconds(5);

  @SeededTest
  void activeResumesWithoutItsThirdServer(long seed) {
    var simulation = new Simulation(seed);
    Scenario.startLoad(simulation);

    restartTwoServers(simulation, EAST);

    requireWritesWithin(simulation, MAX_RESUME_DELAY);
    finishWithoutLoss(simulation);
  }

  /** The Standby's silence costs the timeouts of the witnesses and of its report. */
  @SeededTest
  void activeResumesWithoutItsThirdServerAndTheStandby(long seed) {
    var simulation = new Simulation(seed);
    Scenario.startLoad(simulation);
    simulation.getPair().getServers(WEST).forEach(SimulatedServer::cutPower);

    restartTwoServers(simulation, EAST);

    requireWritesWithin(simulation, MAX_RESUME_DELAY.plusSeconds(3));
    finishWithoutLoss(simulation);
  }

  @SeededTest
  void standbyResumesWithoutItsThirdServerAndAFailoverLosesNoEarlierWrite(long seed) {
    var simulation = new Simulation(seed);
    Scenario.writeToEveryPartition(simulation);
    restartTwoServers(simulation, WEST);
    List<Write> writes = writeHop(simulation, 1);
    simulation.runFor(MAX_RESUME_DELAY);

    simulation.getPair().getServers(EAST).forEach(SimulatedServer::cutPower);
    Scenario.requireCompleted(simulation.awaitResult(simulation.getOperator().startFailover(true)));

    assertThat(writes).noneMatch(write -> isLost(simulation, write));
  }

  @SeededTest
  void blockImageLosesNothingIfTheOtherCopyRestartsWithIt(long seed) {
    var simulation = new Simulation(seed);
    List<SimulatedServer> east = simulation.getPair().getServers(EAST);
    restoreBlockImage(simulation, Duration.ZERO);

    east.forEach(SimulatedServer::start);

    finishWithoutLoss(simulation);
  }

  @ParameterizedTest(name = "seed={0}, switchesOver={1}")
  @CsvSource({"1,false", "2,false", "3,true"})
  void serverThatReturnsWithMoreThanABlockImageReportsAndExportsIt(
      long seed, boolean switchesOver) {
    var simulation = new Simulation(seed);
    SimulatedPair pair = simulation.getPair();
    List<SimulatedServer> east = pair.getServers(EAST);
    simulation.expectFork();
    long imageNanos = simulation.getDeployment().getEvents().getNanoTime();
    List<Write> lost = restoreBlockImage(simulation, Duration.ZERO);
    pair.recordRestoredMajority(
        new SimulatedPair.Restore(
            EAST, imageNanos, simulation.getDeployment().getEvents().getNanoTime()));
    pair.getServers(WEST).forEach(SimulatedServer::start);
    east.subList(1, 3).forEach(SimulatedServer::start);
    List<Write> kept = writeHop(simulation, 2);
    if (switchesOver) {
      simulation.runFor(Duration.ofSeconds(3));
      Scenario.completeSwitchover(simulation);
    }

    east.getFirst().start();

    simulation.runUntil("the loss was reported", () -> !pair.getLossReports().isEmpty());
    LossReport report = Scenario.awaitFinalReport(simulation);
    simulation.runUntil("the server had rejoined", east.getFirst()::isReady);
    assertThat(pair.getLossReports()).hasSize(1);
    assertThat(lost).allMatch(write -> isLost(simulation, write));
    assertThat(kept).noneMatch(write -> isLost(simulation, write));
    assertThat(simulation.awaitResult(simulation.getOperator().scanLoss(report, true)))
        .hasSameSizeAs(lost)
        .allMatch(row -> row.state() == MarkedRow.State.MISSING);
    assertThat(Convergence.exportValues(pair, pair.getRoles().getOwner()))
        .containsAllEntriesOf(ForkScenarioTest.indexValues(lost))
        .containsAllEntriesOf(ForkScenarioTest.indexValues(kept));
  }

  /** See journal/intact-majority.md. */
  @SeededTest
  void serverThatNeedsASnapshotReportsWhatABlockImageLacks(long seed) {
    Simulation simulation = Scenario.createWithLogBudget(seed, 1 << 14);
    List<Write> lost = continueOnBlockImage(simulation);
    for (int round = 0; round < 100; round++) {
      writeHop(simulation, 2);
    }
    simulation.runFor(Duration.ofSeconds(8));

    requireReportAfterReturn(simulation, lost);
  }

  @SeededTest
  void serverWhoseReplicasWereRebuiltReportsWhatABlockImageLacks(long seed) {
    var simulation = new Simulation(seed);
    SimulatedPair pair = simulation.getPair();
    SimulatedServer absent = pair.getServers(EAST).getFirst();
    List<Write> lost = continueOnBlockImage(simulation);
    writeHop(simulation, 2);
    simulation.awaitResult(simulation.getOperator().addServer(EAST));
    simulation.awaitResult(simulation.getOperator().drainServer(absent.getInfo().name()));
    simulation.runFor(Duration.ofSeconds(20));
    simulation.runUntil(
        "the server was no voter",
        () ->
            IntStream.range(0, pair.getPartitionCount())
                .noneMatch(
                    partition -> pair.getLogs().isVoter(pair.getGroup(EAST, partition), absent)));

    requireReportAfterReturn(simulation, lost);
  }

  @Test
  @ExpectedFailure("writes that the image lacks")
  void writesThatABlockImageLacksAreReportedIfTheOtherCopyNeverReturns() {
    var simulation = new Simulation(1);
    List<Write> lost = continueOnBlockImage(simulation);

    writeHop(simulation, 2);
    simulation.runFor(Duration.ofSeconds(15));

    assertThat(lost).as("writes that the image lacks").allMatch(write -> isLost(simulation, write));
  }

  /** Starts all servers but the first, which alone has the returned writes. */
  private static List<Write> continueOnBlockImage(Simulation simulation) {
    EventQueue events = simulation.getDeployment().getEvents();
    long imageNanos = events.getNanoTime();
    simulation.expectFork();
    List<Write> lost = restoreBlockImage(simulation, Duration.ZERO);
    simulation
        .getPair()
        .recordRestoredMajority(new SimulatedPair.Restore(EAST, imageNanos, events.getNanoTime()));
    simulation.getPair().getServers().stream().skip(1).forEach(SimulatedServer::start);
    return lost;
  }

  private static void requireReportAfterReturn(Simulation simulation, List<Write> lost) {
    simulation.getPair().getServers(EAST).getFirst().start();
    simulation.runFor(Duration.ofSeconds(15));

    assertThat(lost).as("writes that the image lacks").allMatch(write -> isLost(simulation, write));
    LossReport report = Scenario.awaitFinalReport(simulation);
    assertThat(simulation.getPair().getLossReports()).hasSize(1);
    assertThat(simulation.awaitResult(simulation.getOperator().scanLoss(report, true)))
        .hasSameSizeAs(lost)
        .allMatch(row -> row.state() == MarkedRow.State.MISSING);
  }

  @SeededTest
  void blockImageFromAnOutageOfTheRoleStoreWaitsForTheOtherCopy(long seed) {
    var simulation = new Simulation(seed);
    List<SimulatedServer> east = simulation.getPair().getServers(EAST);
    restoreBlockImage(simulation, Duration.ofSeconds(8));

    east.subList(1, 3).forEach(SimulatedServer::start);

    Scenario.requireWaitForServer(simulation, east.getFirst());
    finishWithoutLoss(simulation);
  }

  @SeededTest
  void outageOfTheRoleStoreIsNoReasonToWaitIfTheGrantorsHaveOutlivedTheCrash(long seed) {
    var simulation = new Simulation(seed);
    Scenario.startLoad(simulation);
    Scheduler.Cancellable outage = blockRoleStore(simulation);
    simulation.runFor(Duration.ofSeconds(10));

    restartTwoServers(simulation, EAST);
    outage.cancel();

    Scenario.writeToEveryPartition(simulation);
    finishWithoutLoss(simulation);
  }

  /**
   * Leaves all servers without power. The second one of east has an image from {@code imageDelay}
   * into an outage of the role store, and only the first one has the later writes.
   */
  private static List<Write> restoreBlockImage(Simulation simulation, Duration imageDelay) {
    List<SimulatedServer> east = simulation.getPair().getServers(EAST);
    Scenario.writeToEveryPartition(simulation);
    Scheduler.Cancellable outage = blockRoleStore(simulation);
    simulation.runFor(imageDelay.plus(ClusterBackup.COPY_DELAY));
    Scheduler.Cancellable lag = Scenario.blockStream(simulation);
    east.getLast().cutPower();
    DiskImage image = east.get(1).getDisk().getImage().createBlockImage();
    List<Write> writes = writeHop(simulation, 1);
    simulation.runFor(Duration.ofSeconds(1));
    simulation.getPair().getServers().forEach(SimulatedServer::cutPower);
    simulation.getPair().getRoleStore().discardLateTransactions();
    east.get(1).getDisk().restoreImage(image);
    simulation.runFor(Duration.ofSeconds(10));
    outage.cancel();
    lag.cancel();
    return writes;
  }

  private static Scheduler.Cancellable blockRoleStore(Simulation simulation) {
    return simulation
        .getNetwork()
        .block(PathFilter.around(simulation.getPair().getRoleStore().getMachine()::equals));
  }

  private static void restartTwoServers(Simulation simulation, String cluster) {
    List<SimulatedServer> servers = simulation.getPair().getServers(cluster);
    for (SimulatedServer server : servers) {
      server.cutPower();
      server.getDisk().getImage().tearBatch();
    }
    simulation.runFor(Duration.ofSeconds(3));
    servers.subList(1, 3).forEach(SimulatedServer::start);
  }

  private static void requireWritesWithin(Simulation simulation, Duration maxDelay) {
    long startNanos = simulation.getDeployment().getEvents().getNanoTime();
    Scenario.writeToEveryPartition(simulation);
    assertThat(Duration.ofNanos(simulation.getDeployment().getEvents().getNanoTime() - startNanos))
        .isLessThan(maxDelay);
  }

  private static void finishWithoutLoss(Simulation simulation) {
    simulation.getPair().getServers().forEach(SimulatedServer::start);
    RestartScenarioTest.finishWithoutLoss(simulation);
  }
}
