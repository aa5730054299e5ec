package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.cluster.Deployment.EAST;
import static io.batondb.verification.simulation.cluster.Deployment.WEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.batondb.client.ClientCore;
import io.batondb.client.KeyRange;
import io.batondb.client.ReadOptions;
import io.batondb.core.control.clock.AgreedClock;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.cluster.Problem;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.check.TimeCheck;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.runtime.Machine;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Wall clocks that step or drift while the servers run. */
final class ClockScenarioTest extends ClockFixture {
  /** The history's checks cover the retries of named producers, loads and the inbound link. */
  @ParameterizedTest
  @ValueSource(strings = {"PT1.5S", "PT15S", "PT8H", "P45D", "-PT8H", "-P45D"})
  void oneWrongClockMovesNothingAndItsServerDoesNotLead(Duration step) {
    startWithRows(step.toSeconds());
    TimeCheck.install(simulation.getDeployment());
    Scenario.startLoad(simulation);
    SimulatedServer leader = simulation.getPair().getReplicas(EAST, 0).getFirst();

    Scheduler.Cancellable error = stepClocks(List.of(leader), step);
    simulation.runFor(FAULT_DURATION);

    assertThat(listSubjects(Problem.Kind.CLOCK_OFFSET)).containsExactly(leader.toString());
    assertThat(listLeaders(EAST)).doesNotContain(leader.toString());
    assertThat(haveTime(simulation.getPair().getServers(), Duration.ZERO)).isTrue();
    assertStalenessIsPlausible();
    error.cancel();
    assertRowsSurvive();
    waitForNoProblem();
    simulation.runUntil(
        "the server led again", () -> listLeaders(EAST).contains(leader.toString()));
    Scenario.assertNoApplicationErrors(simulation);
  }

  @SeededTest
  void driftingClockDoesNotDragTheTime(long seed) {
    startWithRows(seed);
    SimulatedServer leader = simulation.getPair().getReplicas(EAST, 0).getFirst();

    leader.getMachine().addClockError(Duration.ZERO, seed % 2 == 0 ? 0.1 : -0.1);
    simulation.runFor(Duration.ofMinutes(1));

    assertThat(haveTime(simulation.getPair().getServers(), Duration.ZERO)).isTrue();
    assertThat(listSubjects(Problem.Kind.CLOCK_OFFSET)).containsExactly(leader.toString());
  }

  @SeededTest
  void driftingSiteDoesNotDragTheTime(long seed) {
    startWithRows(seed);

    getServers(EAST).forEach(server -> server.getMachine().addClockError(Duration.ZERO, 0.1));
    simulation.runFor(Duration.ofMinutes(1));

    assertThat(haveTime(simulation.getPair().getServers(), Duration.ZERO)).isTrue();
    assertThat(listSubjects(Problem.Kind.SITE_CLOCK_OFFSET)).containsExactly(EAST);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void smallForwardStepOfOneSiteIsIgnoredWhileAWitnessHasNotStepped(boolean roleStoreSteps) {
    startWithRows(1);
    Duration step = Duration.ofSeconds(4);
    if (roleStoreSteps) {
      stepRoleStoreClock(step);
    } else {
      getServers(WEST).forEach(SimulatedServer::kill);
    }
    simulation.runFor(FAULT_DURATION);

    stepClocks(getServers(EAST), step);
    simulation.runFor(FAULT_DURATION);

    assertThat(haveTime(getServers(EAST), Duration.ZERO)).isTrue();
    assertRowsSurvive();
  }

  @SeededTest
  void siteThatDriftsAheadOfTheRoleStoreWhileTheOtherIsDownDoesNotDragTheTime(long seed) {
    startWithRows(seed);
    getServers(WEST).forEach(SimulatedServer::kill);

    getServers(EAST).forEach(server -> server.getMachine().addClockError(Duration.ZERO, 0.1));
    simulation.runFor(Duration.ofSeconds(40));

    assertThat(haveTime(getServers(EAST), Duration.ZERO)).isTrue();
  }

  @SeededTest
  void siteThatDriftsWithTheRoleStoreWhileTheOtherIsDownDoesNotDragTheTime(long seed) {
    startWithRows(seed);
    getServers(WEST).forEach(SimulatedServer::kill);
    getServers(EAST).forEach(server -> server.getMachine().addClockError(Duration.ZERO, 0.1));
    simulation.getPair().getRoleStore().getMachine().addClockError(Duration.ZERO, 0.1);

    simulation.runFor(Duration.ofSeconds(40));

    assertThat(haveTime(getServers(EAST), Duration.ZERO))
        .as("the agreed time is the true time")
        .isTrue();
  }

  @SeededTest
  void siteThatDriftsWithTheRoleStoreAheadOfTheOtherDoesNotDragTheTime(long seed) {
    startWithRows(seed);
    getServers(EAST).forEach(server -> server.getMachine().addClockError(Duration.ZERO, 0.1));
    simulation.getPair().getRoleStore().getMachine().addClockError(Duration.ZERO, 0.1);

    simulation.runFor(Duration.ofMinutes(1));

    assertThat(haveTime(simulation.getPair().getServers(), Duration.ZERO)).isTrue();
    assertThat(listSubjects(Problem.Kind.SITE_CLOCK_OFFSET)).contains(EAST);
  }

  /** Its monotonic clock may be slow, and its cluster has no majority of clocks. */
  @SeededTest
  void loneServerFollowsTheOtherSiteAsFarAsItsOwnClock(long seed) {
    startWithRows(seed);
    List<SimulatedServer> east = getServers(EAST);
    east.subList(1, 3).forEach(SimulatedServer::kill);

    stepAllClocks(Duration.ofSeconds(4));
    simulation.runFor(FAULT_DURATION);

    assertThat(haveTime(east.subList(0, 1), Duration.ofSeconds(4))).isTrue();
  }

  @SeededTest
  void smallStepsOfOneSiteAndTheRoleStoreDoNotAddUpWhileTheOtherIsDown(long seed) {
    startWithRows(seed);
    getServers(WEST).forEach(SimulatedServer::kill);

    for (int count = 0; count < 5; count++) {
      stepClocks(getServers(EAST), Duration.ofSeconds(4));
      stepRoleStoreClock(Duration.ofSeconds(4));
      simulation.runFor(Duration.ofSeconds(6));
    }

    assertThat(haveTime(getServers(EAST), Duration.ZERO)).isTrue();
  }

  @SeededTest
  void siteThatStepsWithTheRoleStoreIsIgnoredAndSwitchesOver(long seed) {
    startWithRows(seed);
    Duration step = seed % 2 == 0 ? LARGE_STEP.negated() : LARGE_STEP;

    stepClocks(getServers(EAST), step);
    stepRoleStoreClock(step);
    simulation.runFor(FAULT_DURATION);

    assertThat(listSubjects(Problem.Kind.SITE_CLOCK_OFFSET)).containsExactly(EAST);
    assertThat(listSubjects(Problem.Kind.CLOCK_OFFSET)).isEmpty();
    Scenario.completeSwitchover(simulation);
    Scenario.completeSwitchover(simulation);
    assertRowsSurvive();
    assertStalenessIsPlausible();
  }

  @SeededTest
  void bothSitesAreIgnoredWhileTheRoleStoreHasNotStepped(long seed) {
    startWithRows(seed);

    stepClocks(simulation.getPair().getServers(), LARGE_STEP);
    simulation.runFor(FAULT_DURATION);

    assertThat(listSubjects(Problem.Kind.SITE_CLOCK_OFFSET)).containsExactlyInAnyOrder(EAST, WEST);
    assertRowsSurvive();
  }

  @SeededTest
  void lastTwoServersKeepWritingIfOneOfThemIsWrong(long seed) {
    startWithRows(seed);
    getServers(WEST).forEach(SimulatedServer::kill);
    getServers(EAST).get(2).kill();
    SimulatedServer wrong = getServers(EAST).getFirst();

    stepClocks(List.of(wrong), LARGE_STEP);
    simulation.runFor(Duration.ofSeconds(5));
    restartServers(List.of(wrong));

    assertRowsSurvive();
    assertThat(listSubjects(Problem.Kind.CLOCK_OFFSET)).containsExactly(wrong.toString());
  }

  @SeededTest
  void serversKeepLeadingIfEveryClockIsDifferent(long seed) {
    startWithRows(seed);

    simulation
        .getPair()
        .getServers()
        .forEach(server -> stepClocks(List.of(server), Duration.ofDays(server.getInfo().id())));
    simulation.runFor(Duration.ofSeconds(5));
    getServers(EAST).getFirst().stopGracefully();

    assertRowsSurvive();
    assertThat(listSubjects(Problem.Kind.CLOCK_OFFSET)).hasSize(5);
  }

  @SeededTest
  void stepOfEveryClockIsFollowedAndExpiresNoLaterWrite(long seed) {
    startWithRows(seed);
    Duration step = Duration.ofHours(8);

    stepAllClocks(step);
    putRows(Instant.EPOCH.plusSeconds(1));
    simulation.runUntil(
        "every server had stepped", () -> haveTime(simulation.getDeployment().getServers(), step));
    simulation.runFor(Duration.ofSeconds(3));

    assertThat(countVisibleRows()).isEqualTo(PARCEL_COUNT);
    waitForNoProblem();
  }

  @SeededTest
  void suspendedServerTakesTheTimeOfItsPeers(long seed) {
    startWithRows(seed);
    getServers(WEST).forEach(SimulatedServer::kill);
    Scheduler.Cancellable suspension =
        Objects.requireNonNull(getServers(EAST).getFirst().getMachine().findProcess()).suspend();
    simulation.runFor(FAULT_DURATION);

    suspension.cancel();

    simulation.runUntil("it had the time", () -> haveTime(getServers(EAST), Duration.ZERO));
  }

  @SeededTest
  void stepWithoutASecondSiteWaitsForTheOperator(long seed) {
    startWithRows(seed);
    getServers(WEST).forEach(SimulatedServer::kill);
    Duration step = Duration.ofMinutes(30);

    stepAllClocks(step);
    simulation.runFor(FAULT_DURATION);

    assertThat(listSubjects(Problem.Kind.SITE_CLOCK_OFFSET)).containsExactly(EAST);
    assertThatThrownBy(() -> acceptTime(WEST, true)).hasMessageContaining("no majority");
    assertThatThrownBy(() -> acceptTime("north", true)).hasMessageContaining("cluster=north");
    acceptTime(EAST, false);
    simulation.runFor(Duration.ofSeconds(2));
    assertThat(haveTime(getServers(EAST), Duration.ZERO)).isTrue();
    acceptTime(EAST, true);
    simulation.runFor(Duration.ofSeconds(2));
    assertThat(haveTime(getServers(EAST), step)).isTrue();
    assertThat(listSubjects(Problem.Kind.SITE_CLOCK_OFFSET)).isEmpty();
  }

  @SeededTest
  void staleReadIsRefusedWhileTheStreamIsAhead(long seed) {
    startWithRows(seed);
    Duration step = Duration.ofMinutes(-30);
    stepAllClocks(step);
    simulation.runUntil(
        "every server had stepped", () -> haveTime(simulation.getPair().getServers(), step));

    var reader = new ClientCore(router, Duration.ofSeconds(2));

    assertThatThrownBy(() -> awaitResult(reader.query(TABLE, KeyRange.of("p0"), ReadOptions.STALE)))
        .hasMessageContaining("staleness");
    assertThat(countVisibleRows()).isEqualTo(PARCEL_COUNT);
  }

  @SeededTest
  void staleReadIsRefusedAfterTheTimeHasPassedAStreamThatWasAhead(long seed) {
    startWithRows(seed);
    Duration step = Duration.ofSeconds(-30);
    stepAllClocks(step);
    simulation.runUntil(
        "every server had stepped", () -> haveTime(simulation.getPair().getServers(), step));
    simulation.runFor(Duration.ofSeconds(1));
    getServers(EAST).forEach(SimulatedServer::kill);
    simulation.runFor(step.negated());

    var reader = new ClientCore(router, Duration.ofSeconds(2));

    assertThatThrownBy(() -> awaitResult(reader.query(TABLE, KeyRange.of("p0"), ReadOptions.STALE)))
        .hasRootCauseInstanceOf(BatonException.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"PT59M", "P45D", "-PT59M", "-P45D"})
  void clientWithAWrongClockWrites(Duration step) {
    startWithRows(step.toSeconds());
    Machine machine = simulation.getDeployment().addClientMachine("application", EAST);
    machine.addClockError(step, 0);

    client =
        new ClientCore(
            simulation.getPair().startRouter(machine.startProcess(), null), Scenario.LONG_TIMEOUT);
    // A first write that is resent while the leaders are learned may end with an unknown outcome.
    simulation.runFor(Duration.ofSeconds(1));

    assertRowsSurvive();
  }

  @SeededTest
  void singleClusterWithoutLinksFollowsAStepThatLasts(long seed) {
    var fixture = new LinkFixture(seed);
    List<SimulatedServer> servers = fixture.source.pair().getServers();
    fixture.target.pair().getServers().forEach(SimulatedServer::kill);

    fixture.events.runFor(Duration.ofSeconds(5));

    stepClocks(servers, LARGE_STEP);
    fixture.source.pair().getRoleStore().getMachine().addClockError(LARGE_STEP, 0);
    fixture.events.runFor(AgreedClock.SINGLE_SITE_STEP_DELAY.minus(FAULT_DURATION));

    long limitMicros =
        Machine.getTrueMicros(fixture.events) + Duration.ofMinutes(1).toNanos() / 1000;
    assertThat(servers).allMatch(server -> getClock(server).getTimeMicros() < limitMicros);
    fixture.runUntil("the cluster had stepped", () -> haveTime(servers, LARGE_STEP));
  }
}
