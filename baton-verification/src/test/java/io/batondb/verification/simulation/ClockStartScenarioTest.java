package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.cluster.Deployment.EAST;
import static io.batondb.verification.simulation.cluster.Deployment.WEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.batondb.core.common.NodeSettings;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.cluster.Problem;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.check.TimeCheck;
import io.batondb.verification.simulation.cluster.DeploymentSettings;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.workload.ClientWorkload;
import io.batondb.verification.simulation.workload.LoadWorkload;
import io.batondb.verification.simulation.workload.RowKey;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Servers that start with wrong wall clocks, and so have no agreed time to keep. */
final class ClockStartScenarioTest extends ClockFixture {
  private static Duration selectStep(long seed) {
    return seed % 2 == 0 ? LARGE_STEP.negated() : LARGE_STEP;
  }

  @SeededTest
  void healthyServersAgreeWithoutWaitingForATimeout(long seed) {
    startWithRows(seed);
    List<SimulatedServer> all = simulation.getPair().getServers();
    for (List<SimulatedServer> servers :
        List.of(
            all.subList(0, 1),
            getServers(EAST),
            all,
            simulation.getDeployment().getThirdCluster().getServers())) {
      servers.forEach(SimulatedServer::kill);
      servers.forEach(SimulatedServer::start);
      simulation.runUntil(
          "the replicas had started",
          () ->
              servers.stream()
                  .allMatch(
                      server -> Objects.requireNonNull(server.findNode()).findClock() != null));
      simulation.runFor(Duration.ofMillis(500));
      assertThat(servers).allMatch(server -> getClock(server).isConfirmed());
    }
  }

  @SeededTest
  void clusterTakesTheTimeOfTheRunningSite(long seed) {
    startWithRows(seed);
    stepClocks(getServers(EAST), selectStep(seed));
    stepRoleStoreClock(selectStep(seed));

    restartServers(getServers(EAST));

    assertRowsSurvive();
    assertThat(listSubjects(Problem.Kind.SITE_CLOCK_OFFSET)).containsExactly(EAST);
  }

  @SeededTest
  void sitesThatDisagreeAtAColdStartTakeTheTimeNearestToTheStream(long seed) {
    startWithRows(seed);
    Scheduler.Cancellable error = stepClocks(getServers(EAST), selectStep(seed));
    stepRoleStoreClock(selectStep(seed));

    restartServers(simulation.getPair().getServers());

    assertRowsSurvive();
    Scheduler.Cancellable cut =
        simulation.getNetwork().block(simulation.getDeployment().selectReplicationLink());
    simulation.runFor(FAULT_DURATION);
    cut.cancel();
    assertRowsSurvive();
    error.cancel();
    waitForNoProblem();
  }

  @SeededTest
  void roleStoreContradictsAClusterThatStartsAlone(long seed) {
    startWithRows(seed);
    Scenario.requireCompleted(awaitResult(simulation.getOperator().startOffline()));
    getServers(WEST).forEach(SimulatedServer::kill);
    stepClocks(getServers(EAST), selectStep(seed));

    restartServers(getServers(EAST));

    assertRowsSurvive();
    assertThat(listSubjects(Problem.Kind.SITE_CLOCK_OFFSET)).containsExactly(EAST);
  }

  @SeededTest
  void timeOfACorrectedRoleStoreIsReplacedWhileTheSitesDisagree(long seed) {
    startWithSpareServers(seed);
    LoadWorkload loader = simulation.getWorkloads().addLoader(EAST);
    loader.startLoad(40);
    simulation.runUntil("a chunk was committed", () -> loader.getCommittedChunkCount() > 0);
    stepClocks(getServers(seed % 2 == 0 ? EAST : WEST), Duration.ofSeconds(17));
    Scheduler.Cancellable error = stepRoleStoreClock(Duration.ofMinutes(-16));
    restartWithSpareServerFirst(EAST);

    error.cancel();
    restartServers(getServers(WEST));

    simulation.runUntil("the load was complete", loader::isIdle);
    assertThat(haveTime(simulation.getPair().getServers(), Duration.ZERO)).isTrue();
  }

  @SeededTest
  void standbyWithSlowClocksDoesNotKeepAProvisionalTimeOfItsOwn(long seed) {
    startWithSpareServers(seed);
    stepClocks(getServers(WEST), Duration.ofSeconds(-83));
    restartWithSpareServerFirst(WEST);
    Scheduler.Cancellable cut =
        simulation.getNetwork().block(simulation.getDeployment().selectReplicationLink());
    simulation.getPair().getReplicas(EAST, 0).getFirst().start();
    simulation.runFor(Duration.ofSeconds(6));
    assertThat(haveTime(getServers(WEST), Duration.ofSeconds(-83))).isTrue();

    cut.cancel();
    simulation.runFor(Duration.ofSeconds(3));
    getServers(EAST).stream()
        .filter(server -> server.findNode() == null)
        .forEach(SimulatedServer::start);
    simulation.runFor(FAULT_DURATION);

    assertThat(haveTime(simulation.getPair().getServers(), Duration.ZERO)).isTrue();
  }

  @Test
  @ExpectedFailure("the agreed time is the true time")
  void serverWithoutReplicasDoesNotSpreadTheTimeOfASlowRoleStore() {
    startWithSpareServers(1);
    stepRoleStoreClock(Duration.ofMinutes(-16));

    restartWithSpareServerFirst(EAST);
    simulation.runFor(FAULT_DURATION);

    assertThat(haveTime(getServers(EAST), Duration.ZERO))
        .as("the agreed time is the true time")
        .isTrue();
  }

  /** Starts a pair in which one server of each cluster has no replica. */
  private void startWithSpareServers(long seed) {
    NodeSettings node = Scenario.checkpointEvery(Duration.ofSeconds(1));
    startSimulation(seed, new DeploymentSettings(4, 1, 1, 1, Duration.ofMillis(35), 4 << 20, node));
    Scenario.writeKeys(simulation, RowKey.listKeys(), ClientWorkload::delete);
    simulation.runFor(Duration.ofSeconds(2));
  }

  /** Kills all servers, and lets one that has no stream time choose the agreed time. */
  private void restartWithSpareServerFirst(String cluster) {
    Map<Boolean, List<SimulatedServer>> serversByIsSpare =
        getServers(cluster).stream()
            .collect(Collectors.partitioningBy(server -> server.findRows(0) == null));
    simulation.getPair().getServers().forEach(SimulatedServer::kill);
    Objects.requireNonNull(serversByIsSpare.get(true)).getFirst().start();
    simulation.runFor(Duration.ofSeconds(6));
    restartServers(Objects.requireNonNull(serversByIsSpare.get(false)));
  }

  @SeededTest
  void versionAheadOfAnUnconfirmedTimeIsRefusedOnlyForNow(long seed) {
    startWithRows(seed);
    SimulatedServer server = getServers(EAST).getFirst();
    long version = getClock(server).getTimeMicros();
    assertThatThrownBy(() -> getClock(server).validateVersion(2 * version))
        .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID_REQUEST);
    getServers(WEST).forEach(SimulatedServer::kill);
    Scenario.stopGracefully(simulation, getServers(EAST));
    stepAllClocks(LARGE_STEP.negated());
    restartServers(getServers(EAST));

    assertThatThrownBy(() -> getClock(server).validateVersion(2 * version))
        .hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE)
        .hasMessageContaining("10 minutes ahead");
  }

  @SeededTest
  void clusterThatStartsAloneReclaimsNothingUntilItsTimeIsConfirmed(long seed) {
    startWithRows(seed);
    getServers(WEST).forEach(SimulatedServer::kill);
    Scenario.stopGracefully(simulation, getServers(EAST));
    stepAllClocks(LARGE_STEP);

    restartServers(getServers(EAST));
    simulation.runFor(FAULT_DURATION);
    simulation.runUntil(
        "the status named the cluster",
        () -> listSubjects(Problem.Kind.UNCONFIRMED_TIME).equals(List.of(EAST)));

    assertThat(countVisibleRows()).isZero();
    assertThat(listStoredRows(table)).hasSize(3 * PARCEL_COUNT);
    if (seed % 2 == 0) {
      acceptTime(EAST, true);
    } else {
      restartServers(getServers(WEST));
    }
    simulation.runUntil("the rows were reclaimed", () -> listStoredRows(table).isEmpty());
  }

  @SeededTest
  void pairRestartsAfterALongDowntimeWithoutAProblem(long seed) {
    startWithRows(seed);
    simulation.getPair().getServers().forEach(SimulatedServer::kill);
    stepAllClocks(LARGE_STEP);

    restartServers(simulation.getPair().getServers());

    putRows(Instant.EPOCH.plusSeconds(1));
    assertThat(haveTime(simulation.getPair().getServers(), LARGE_STEP)).isTrue();
    assertThat(countVisibleRows()).isEqualTo(PARCEL_COUNT);
    waitForNoProblem();
  }

  @SeededTest
  void thirdClusterKeepsOrTakesTheTimeOfItsTarget(long seed) {
    simulation = new Simulation(seed);
    TimeCheck.install(simulation.getDeployment());
    Scenario.startLoad(simulation);
    SimulatedPair third = simulation.getDeployment().getThirdCluster();

    stepClocks(third.getServers(), selectStep(seed));
    third.getRoleStore().getMachine().addClockError(selectStep(seed), 0);
    simulation.runFor(FAULT_DURATION);
    restartServers(third.getServers());
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(haveTime(third.getServers(), Duration.ZERO)).isTrue();
    simulation.finishAndVerify();
  }
}
