package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.cluster.Deployment.EAST;
import static io.batondb.verification.simulation.cluster.Deployment.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.core.partition.log.AppliedLog;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.cluster.DeploymentSettings;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.fault.ClusterBackup;
import io.batondb.verification.simulation.runtime.EventQueue;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** A second fault meets the repair of an Active whose disks have been restored. */
class RepeatedRestoreScenarioTest {
  private static final long TERMS_PER_ERA = 1_000_000_000;

  @SeededTest
  void copyFromBetweenAReportAndItsActivationWaitsForTheStandby(long seed) {
    Simulation simulation = restoreActive(seed);
    SimulatedPair pair = simulation.getPair();
    List<SimulatedServer> east = pair.getServers(EAST);
    simulation.runUntil("the loss was reported", () -> !pair.getLossReports().isEmpty());
    List<Scheduler.Cancellable> delays =
        east.stream().map(server -> server.getDisk().addLatency(Duration.ofSeconds(1))).toList();
    simulation.runFor(Duration.ofMillis(200));
    var backup = new ClusterBackup(simulation.getDeployment(), pair, east);
    simulation.runFor(ClusterBackup.COPY_DELAY);
    delays.forEach(Scheduler.Cancellable::cancel);
    Scenario.writeToEveryPartition(simulation);
    simulation.runFor(Duration.ofSeconds(1));

    backup.restoreCopies();
    east.forEach(SimulatedServer::start);

    Scenario.requireNoAnswers(simulation, Duration.ofSeconds(20));
    pair.getServers(WEST).forEach(SimulatedServer::start);
    simulation.finishAndVerify();
  }

  /** The pause must precede the leader's next tick, which depends on the seed. */
  @Test
  void leaderThatIsPausedBeforeItsNewEraCausesNoSecondReport() {
    for (long seed = 1; seed <= 10; seed++) {
      Simulation simulation = restoreActive(seed);
      simulation.runUntil("a suspension was applied", () -> !listSuspended(simulation).isEmpty());

      Scheduler.Cancellable pause =
          Objects.requireNonNull(listSuspended(simulation).getFirst().getMachine().findProcess())
              .pause();
      simulation.runFor(Duration.ofSeconds(5));
      pause.cancel();
      simulation.runFor(Duration.ofSeconds(5));

      assertThat(simulation.getPair().getLossReports()).hasSize(1);
    }
  }

  /** Otherwise a server that returns with the lost entries and a higher term could be elected. */
  @Test
  void successorOfALeaderThatIsKilledBeforeItsNewEraBeginsOne() {
    for (long seed = 1; seed <= 6; seed++) {
      Simulation simulation = restoreActive(seed);
      simulation.runUntil("a suspension was applied", () -> !listSuspended(simulation).isEmpty());

      listSuspended(simulation).getFirst().kill();
      Scenario.writeToEveryPartition(simulation);

      assertThat(Scenario.getStatus(simulation).getCluster(EAST).partitions().getFirst().term())
          .isGreaterThan(TERMS_PER_ERA);
      assertThat(simulation.getPair().getLossReports()).hasSize(1);
    }
  }

  private static List<SimulatedServer> listSuspended(Simulation simulation) {
    return simulation.getPair().getServers(EAST).stream()
        .filter(server -> {
          AppliedLog log = Objects.requireNonNull(server.findNode()).findLog(0);
          return log != null && log.findSuspension() != null;
        })
        .toList();
  }

  /** Starts a pair of one partition, whose Active lacks a write that the Standby has. */
  private static Simulation restoreActive(long seed) {
    var simulation =
        new Simulation(
            new EventQueue(seed),
            new DeploymentSettings(
                3, 1, 1, 1, Duration.ofMillis(35), 4 << 20, DeploymentSettings.DEFAULT.node()));
    ClusterBackup backup = ForkScenarioTest.createBackup(simulation, EAST);
    Scenario.writeToEveryPartition(simulation);
    simulation.runFor(Duration.ofSeconds(1));
    backup.restoreCopies();
    simulation.getPair().getServers().forEach(SimulatedServer::start);
    return simulation;
  }
}
