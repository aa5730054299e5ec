package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.Scenario.LONG_TIMEOUT;
import static io.batondb.verification.simulation.cluster.Deployment.EAST;
import static io.batondb.verification.simulation.cluster.Deployment.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.core.common.CursorSettings;
import io.batondb.core.common.NodeSettings;
import io.batondb.core.partition.stream.Cursor;
import io.batondb.core.partition.stream.PartitionState;
import io.batondb.protocol.Receipt;
import io.batondb.protocol.cluster.Problem;
import io.batondb.protocol.message.ProducerId;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.verification.simulation.cluster.DeploymentSettings;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.runtime.EventQueue;
import io.batondb.verification.simulation.workload.ChurnWorkload;
import java.time.Duration;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * More producers than the cursors' budget holds. Every test runs the checks of {@link Simulation}.
 */
class ChurnScenarioTest {
  private static final int CHURN_SEED_COUNT = 16;

  /** A state is transferred in pages of eight times this size. */
  private static final int PUSH_BYTES = 256;

  @ParameterizedTest(name = "discard={0}")
  @ValueSource(booleans = {false, true})
  void rewindAndSnapshotTransferAStateOfManyPages(boolean discard) {
    NodeSettings settings =
        Scenario.createSettings(Duration.ofSeconds(1), PUSH_BYTES)
            .withCursors(new CursorSettings(16 << 20, Duration.ofSeconds(1)));
    var simulation =
        new Simulation(new EventQueue(1), DeploymentSettings.DEFAULT.withNode(settings));
    ChurnWorkload churn = simulation.getWorkloads().addChurn(EAST, LONG_TIMEOUT);
    churn.start(Duration.ofMillis(4));
    simulation.runFor(Duration.ofSeconds(6));
    Scheduler.Cancellable cut = Scenario.blockStream(simulation);
    simulation.runFor(Duration.ofSeconds(1));
    simulation.stopWorkloads();
    Scenario.completeFailover(simulation);
    cut.cancel();
    Scenario.awaitFinalReport(simulation);
    Scenario.completeRejoin(simulation, discard);
    simulation.finishAndVerify();

    PartitionState expected =
        simulation.getPair().streamAppliedLogs(WEST, 0).findFirst().orElseThrow().getState();
    assertThat(expected.findCutState().splitPages(settings.getStatePageBytes()))
        .hasSizeGreaterThan(1);
    assertThat(
            simulation
                .getPair()
                .streamAppliedLogs(EAST, 0)
                .map(log -> collectReceipts(log.getState())))
        .hasSize(3)
        .containsOnly(collectReceipts(expected));
  }

  private static Map<ProducerId, Receipt> collectReceipts(PartitionState state) {
    return state
        .getCursors()
        .streamCursors(ProducerId.Kind.CLIENT)
        .collect(Collectors.toMap(Cursor::producer, Cursor::receipt));
  }

  @Test
  void everySeedKeepsEveryGuaranteeWhileCursorsAreReleased() {
    assertThat(SeedRunner.runSeeds(RandomScenario.FIRST_CHURN_SEED, CHURN_SEED_COUNT).failures())
        .isEmpty();
  }

  /** See journal/random-seed-failures.md. */
  @Scenario.SeededTest
  void clientsWithFastClocksDoNotKeepNewOnesOut(long seed) {
    var simulation =
        new Simulation(
            new EventQueue(seed),
            DeploymentSettings.DEFAULT.withNode(
                Scenario.checkpointEvery(Duration.ofSeconds(1))
                    .withCursors(RandomScenario.CHURN_SETTINGS)));
    ChurnWorkload churn = simulation.getWorkloads().addChurn(EAST, Duration.ofSeconds(5));
    churn.getMachine().addClockError(Duration.ofMinutes(30), 0);
    churn.start(Duration.ofMillis(5));
    simulation.runFor(Duration.ofSeconds(20));

    simulation.finishAndVerify();
  }

  @Scenario.SeededTest
  void redeploymentsAcrossASwitchoverAndARestartCauseNoErrorAndBoundedCursors(long seed) {
    var simulation =
        new Simulation(
            new EventQueue(seed),
            DeploymentSettings.DEFAULT.withNode(
                Scenario.checkpointEvery(Duration.ofSeconds(1))
                    .withCursors(RandomScenario.CHURN_SETTINGS)));
    ChurnWorkload churn = simulation.getWorkloads().addChurn(EAST, LONG_TIMEOUT);
    churn.start(Duration.ofMillis(5));
    simulation.runFor(Duration.ofSeconds(15));
    Scenario.completeSwitchover(simulation);
    simulation.runFor(Duration.ofSeconds(15));
    simulation.stopWorkloads();
    simulation.getPair().getServers().forEach(SimulatedServer::cutPower);
    simulation.getPair().getServers().forEach(SimulatedServer::start);
    Scenario.writeToEveryPartition(simulation);
    simulation.finishAndVerify();

    Scenario.assertNoApplicationErrors(simulation);
    for (SimulatedServer server : simulation.getPair().getServers()) {
      int cursorCount =
          IntStream.range(0, simulation.getPair().getPartitionCount())
              .map(partition ->
                  server
                      .findNode()
                      .findLog(partition)
                      .getState()
                      .getCursors()
                      .getCount(ProducerId.Kind.CLIENT))
              .sum();
      assertThat(cursorCount).isBetween(1, churn.getClientCount() / 3);
    }
  }

  @Test
  void newClientsAreAdmittedWhileTheTimeIsUnconfirmed() {
    var simulation =
        new Simulation(
            new EventQueue(1),
            DeploymentSettings.DEFAULT.withNode(
                NodeSettings.DEFAULT.withCursors(RandomScenario.CHURN_SETTINGS)));
    simulation.getPair().getServers().forEach(SimulatedServer::kill);
    for (SimulatedServer server : simulation.getPair().getServers()) {
      boolean east = server.getInfo().cluster().equals(EAST);
      server.getMachine().setClockOffset(Duration.ofSeconds(east ? 16 : 8));
      server.start();
    }

    simulation.getWorkloads().addChurn(EAST, Duration.ofSeconds(10)).start(Duration.ofMillis(5));
    simulation.runFor(Duration.ofSeconds(30));
    simulation.stopWorkloads();

    Scenario.writeToEveryPartition(simulation);
    assertThat(Scenario.getStatus(simulation).problems())
        .filteredOn(problem -> problem.kind() == Problem.Kind.SITE_CLOCK_OFFSET)
        .hasSize(2);
  }
}
