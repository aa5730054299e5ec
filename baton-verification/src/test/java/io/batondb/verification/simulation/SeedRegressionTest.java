package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.cluster.Deployment.EAST;
import static io.batondb.verification.simulation.cluster.Deployment.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.producer.PathChoice;
import io.batondb.protocol.cluster.RoleChange;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.cluster.DeploymentSettings;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.operator.Operator;
import io.batondb.verification.simulation.runtime.EventQueue;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The failures of runs of 100,000 seeds. A change to the code may shift a seed's schedule away from
 * its bug, which a script prevents.
 */
class SeedRegressionTest {
  @ParameterizedTest(name = "seed={0}")
  @ValueSource(
      longs = {
        1006435, 1000760, 1007759, 1025530, 1027966, 1033613, 1034183, 1073564, 1085414, 1092531,
        1015525, 1073483, 1013475, 1028306, 1083311, 1086118, 1085974, 1013882, 1025896, 1032242,
        1033154, 1049119, 1052673, 1065918, 5049012, 7023210, 4001016
      })
  @Tag("extended")
  void formerlyFailingSeedPasses(long seed) {
    assertThat(RandomScenario.runSeed(seed, List.of(), PathChoice.DIRECT).acknowledgedCount())
        .isPositive();
  }

  @SeededTest
  void groupOfANewGenerationIsFoundedAfterADrain(long seed) {
    var simulation =
        new Simulation(new EventQueue(seed), DeploymentSettings.DEFAULT.withServerCount(5));
    SimulatedPair pair = simulation.getPair();
    Operator operator = simulation.getOperator();
    Scenario.requireCompleted(simulation.awaitResult(operator.startOffline()));
    List<SimulatedServer> lateInitialVoters = pair.getReplicas(WEST, 1).subList(0, 2);
    lateInitialVoters.forEach(SimulatedServer::kill);

    CompletableFuture<RoleChange> rejoin = operator.startRejoin(true);
    simulation.runUntil("the data was discarded", () -> pair.getTopology().getGeneration(WEST) > 1);
    simulation.awaitResult(operator.abortTransition(operator.getLastTransitionId()));
    simulation.awaitResult(rejoin);
    simulation.awaitResult(operator.drainServer(pair.getServers(WEST).getLast().toString()));
    simulation.runFor(Duration.ofSeconds(10));
    lateInitialVoters.forEach(SimulatedServer::start);

    Scenario.completeRejoin(simulation, false);
    simulation.finishAndVerify();
  }

  @SeededTest
  void leaderOutsideThePlacementHandsOverDuringASwitchover(long seed) {
    var simulation =
        new Simulation(new EventQueue(seed), DeploymentSettings.DEFAULT.withServerCount(4));
    SimulatedPair pair = simulation.getPair();
    Scenario.startLoad(simulation);
    SimulatedServer leader = pair.getReplicas(EAST, 0).getFirst();
    Scheduler.Cancellable lag = Scenario.blockStream(simulation);
    simulation.runFor(Duration.ofSeconds(2));
    simulation.awaitResult(simulation.getOperator().drainServer(leader.toString()));
    simulation.runUntil(
        "the partition was placed elsewhere", () -> !pair.getReplicas(EAST, 0).contains(leader));

    CompletableFuture<RoleChange> switchover =
        simulation
            .getOperator()
            .startSwitchover(false, Duration.ofSeconds(10), Scenario.LONG_TIMEOUT);
    // The Standby's next leader knows only the placement.
    SimulatedServer standbyLeader = pair.getReplicas(WEST, 0).getFirst();
    standbyLeader.kill();
    simulation.runFor(Duration.ofSeconds(2));
    standbyLeader.start();
    lag.cancel();

    Scenario.requireCompleted(simulation.awaitResult(switchover));
    simulation.finishAndVerify();
  }
}
