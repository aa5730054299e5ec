package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.Scenario.LONG_TIMEOUT;
import static io.batondb.verification.simulation.cluster.Deployment.EAST;
import static io.batondb.verification.simulation.cluster.Deployment.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.core.control.metadata.Documents;
import io.batondb.protocol.Json;
import io.batondb.protocol.cluster.Role;
import io.batondb.protocol.cluster.RoleChange;
import io.batondb.protocol.runtime.Lane;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.verification.history.WritePath;
import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.check.Convergence;
import io.batondb.verification.simulation.cluster.Deployment;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.runtime.Machine;
import io.batondb.verification.simulation.runtime.PathFilter;
import io.batondb.verification.simulation.workload.LoadWorkload;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Switchovers that complete. Every test also runs the checks of {@link Simulation}. */
class SwitchoverScenarioTest {
  private static final Duration LAG = Duration.ofSeconds(40);

  @SeededTest
  void tenAlternatingSwitchoversUnderLoadLoseNothingAndShowNoError(long seed) {
    var simulation = new Simulation(seed);
    Scenario.startLoad(simulation);

    for (int count = 1; count <= 10; count++) {
      RoleChange change = Scenario.completeSwitchover(simulation);
      assertThat(change.active()).isEqualTo(count % 2 == 1 ? WEST : EAST);
      assertThat(change.epoch()).isEqualTo(count + 1);
      simulation.runFor(Duration.ofSeconds(1));
    }

    simulation.finishAndVerify();
    Scenario.assertNoApplicationErrors(simulation);
    assertThat(List.of(WritePath.CLIENT, WritePath.HTTP, WritePath.LOAD, WritePath.INBOUND))
        .allSatisfy(path ->
            assertThat(Scenario.countAcknowledgedWrites(simulation, path)).isGreaterThan(50));
  }

  @SeededTest
  void historyHasThePauseThatTheCommandReported(long seed) {
    var simulation = new Simulation(seed);
    RoleChange reported = Scenario.completeSwitchover(simulation);
    simulation.runFor(Duration.ofSeconds(1));

    String path = Documents.getHistoryPath(reported.request().id());
    RoleChange stored =
        Json.decode(simulation.getPair().getRoleStore().getDocument(path).data(), RoleChange.class);
    // Another server may have answered the command, and has seen the pause a little longer or
    // shorter.
    assertThat(stored.pauseMillis()).isGreaterThan(reported.pauseMillis() * 3 / 4);
  }

  @SeededTest
  void laggingStandbyCatchesUpWhileWritesFlowAndThenPausesBriefly(long seed) {
    var simulation = new Simulation(seed);
    Scenario.startLoad(simulation);
    Scheduler.Cancellable cut =
        simulation.getNetwork().block(Scenario.selectStreamLane(simulation));
    simulation.runFor(LAG.plusSeconds(2));
    assertThat(simulation.awaitResult(simulation.getOperator().getStatus()).lagMillis())
        .isGreaterThan(LAG.toMillis());
    simulation.getNetwork().limitBandwidth(Scenario.selectStreamLane(simulation), 10_000);
    cut.cancel();
    long writeCountBefore = Scenario.countAcknowledgedWrites(simulation, WritePath.CLIENT);

    RoleChange change = Scenario.completeSwitchover(simulation);

    assertThat(Scenario.countAcknowledgedWrites(simulation, WritePath.CLIENT) - writeCountBefore)
        .as("writes during the catch-up")
        .isGreaterThan(100);
    assertThat(change.pauseMillis()).isLessThan(1000);
    simulation.finishAndVerify();
    Scenario.assertNoApplicationErrors(simulation);
  }

  @SeededTest
  void immediateSwitchoverWaitsForTheTrueWatermark(long seed) {
    var simulation = new Simulation(seed);
    Scheduler.Cancellable delay =
        simulation.getNetwork().addDelay(Scenario.selectStreamLane(simulation), LAG);
    Scenario.startLoad(simulation);

    CompletableFuture<RoleChange> switchover =
        simulation.getOperator().startSwitchover(true, LAG.multipliedBy(2), LONG_TIMEOUT);
    simulation.runFor(LAG);
    assertThat(simulation.getPair().getRoles().getRole(EAST)).isEqualTo(Role.ACTIVE_TO_STANDBY);
    delay.cancel();

    assertThat(simulation.awaitResult(switchover).active()).isEqualTo(WEST);
    simulation.finishAndVerify();
    Scenario.assertNoApplicationErrors(simulation);
  }

  @SeededTest
  void switchoverSurvivesTheDeathOfBothControllersAtEachStep(long seed) {
    var simulation = new Simulation(seed);
    SimulatedPair pair = simulation.getPair();
    Scenario.startLoad(simulation);
    List<SimulatedServer> controllers =
        List.of(pair.getServers(EAST).getFirst(), pair.getServers(WEST).getFirst());

    // A switchover changes the role record at its start, at the fence and at the promotion.
    for (int step = 1; step <= 3; step++) {
      long fatalVersion = pair.getRoles().version() + step;
      pair.addRoleObserver((_, roles) -> {
        if (roles.version() == fatalVersion) {
          controllers.forEach(SimulatedServer::cutPower);
        }
      });
      assertThat(Scenario.completeSwitchover(simulation).epoch()).isEqualTo(step + 1);
      controllers.forEach(SimulatedServer::start);
      simulation.runFor(Duration.ofSeconds(5));
    }

    simulation.finishAndVerify();
    Scenario.assertNoApplicationErrors(simulation);
  }

  @SeededTest
  void catchUpOutlastsATemporaryLossOfTheStandbysQuorum(long seed) {
    assertCatchUpOutlastsAnOutage(seed, _ -> {});
  }

  @SeededTest
  void successorOfTheControllerDoesNotRepeatTheHealthCheck(long seed) {
    assertCatchUpOutlastsAnOutage(seed, SimulatedServer::kill);
  }

  @SeededTest
  void restartedControllerDoesNotRepeatTheHealthCheck(long seed) {
    assertCatchUpOutlastsAnOutage(
        seed,
        controller -> {
          controller.kill();
          controller.start();
        });
  }

  /**
   * Kills one server of the Standby, pauses another, and passes the Active's controller to {@code
   * injectFault}.
   */
  private static void assertCatchUpOutlastsAnOutage(
      long seed, Consumer<SimulatedServer> injectFault) {
    var simulation = new Simulation(seed);
    SimulatedPair pair = simulation.getPair();
    Scenario.startLoad(simulation);
    Scheduler.Cancellable lag = Scenario.blockStream(simulation);
    simulation.runFor(Duration.ofSeconds(5));
    CompletableFuture<RoleChange> switchover =
        simulation.getOperator().startSwitchover(false, Duration.ofSeconds(10), LONG_TIMEOUT);
    simulation.runFor(Duration.ofSeconds(2));

    injectFault.accept(pair.getServers(EAST).getFirst());
    pair.getServers(WEST).getFirst().kill();
    Scheduler.Cancellable pause = pair.getServers(WEST).get(1).getMachine().findProcess().pause();
    lag.cancel();
    simulation.runFor(Duration.ofSeconds(20));
    assertThat(switchover).isNotDone();
    assertThat(pair.getRoles().getActive()).isEqualTo(EAST);
    pause.cancel();

    Scenario.requireCompleted(simulation.awaitResult(switchover));
    pair.getServers().forEach(SimulatedServer::start);
    simulation.finishAndVerify();
    Scenario.assertNoApplicationErrors(simulation);
  }

  @SeededTest
  void partlySavedChunkAndLaggingInboundLinkFinishOnTheNewActive(long seed) {
    var simulation = new Simulation(seed);
    SimulatedPair pair = simulation.getPair();
    Scheduler.Cancellable linkCut =
        simulation.getNetwork().block(PathFilter.around(Deployment.selectSite(Deployment.THIRD)));
    simulation.getWorkloads().addInboundClient(LONG_TIMEOUT).start(Scenario.REQUEST_INTERVAL);
    LoadWorkload loader = simulation.getWorkloads().addLoader(EAST);
    loader.startLoad(60);
    simulation.runUntil("a chunk was saved", () -> loader.getCommittedChunkCount() > 0);
    Machine leader = pair.getReplicas(EAST, 1).getFirst().getMachine();
    // The followers must not be able to forward the loader's requests either.
    Scheduler.Cancellable loaderCut =
        simulation
            .getNetwork()
            .block(
                PathFilter.between(
                        machine ->
                            machine.equals(loader.getMachine()) || pair.findServer(machine) != null,
                        leader::equals)
                    .restrictToLane(Lane.CLIENT));
    simulation.runFor(Duration.ofSeconds(2));
    assertThat(loader.getUncommittedChunkCount()).isPositive();
    assertThat(Scenario.countAcknowledgedWrites(simulation, WritePath.INBOUND)).isPositive();

    Scenario.completeSwitchover(simulation);
    linkCut.cancel();
    loaderCut.cancel();

    simulation.finishAndVerify();
    assertThat(loader.getCommittedChunkCount()).isEqualTo(60);
  }

  @SeededTest
  void chunkThatIsResentToTheNewActiveOverwritesNothing(long seed) {
    var simulation = new Simulation(seed);
    SimulatedPair pair = simulation.getPair();
    LoadWorkload loader = simulation.getWorkloads().addLoader(EAST);
    loader.startLoad(20);
    simulation.runUntil("the load was complete", loader::isIdle);
    Scenario.writeToEveryPartition(simulation);
    Scenario.completeSwitchover(simulation);
    Map<String, String> expectedValues = Convergence.exportValues(pair, EAST);

    assertThat(simulation.awaitResult(loader.resendChunk(1)))
        .as("the load's next chunk")
        .isEqualTo(21);
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(Convergence.exportValues(pair, WEST)).isEqualTo(expectedValues);
    simulation.finishAndVerify();
  }
}
