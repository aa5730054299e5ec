package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.Scenario.LONG_TIMEOUT;
import static io.batondb.verification.simulation.cluster.Deployment.EAST;
import static io.batondb.verification.simulation.cluster.Deployment.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.client.ReadOptions;
import io.batondb.protocol.cluster.RoleChange;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.verification.history.Write;
import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.check.Convergence;
import io.batondb.verification.simulation.cluster.Deployment;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.runtime.PathFilter;
import io.batondb.verification.simulation.workload.ClientWorkload;
import io.batondb.verification.simulation.workload.LoadWorkload;
import io.batondb.verification.simulation.workload.NamedProducerWorkload;
import io.batondb.verification.simulation.workload.RowKey;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Loads, inbound links and retries across a switchover. Every test also runs the checks of {@link
 * Simulation}.
 */
class ProducerScenarioTest {
  @ParameterizedTest(name = "savedChunkCount={0}")
  @ValueSource(ints = {1, 20, 40})
  void bulkLoadOverDeletedKeysSurvivesASwitchoverAtAnyChunk(int committedChunkCount) {
    var simulation = new Simulation(committedChunkCount);
    Scenario.writeKeys(simulation, RowKey.listKeys(), ClientWorkload::delete);
    LoadWorkload loader = simulation.getWorkloads().addLoader(EAST);
    loader.startLoad(40);
    simulation.runUntil(
        "the chunks were saved", () -> loader.getCommittedChunkCount() >= committedChunkCount);

    assertThat(Scenario.runSwitchover(simulation, true, LONG_TIMEOUT).active()).isEqualTo(WEST);

    Scenario.readEveryKey(simulation);
    simulation.finishAndVerify();
    assertThat(loader.getCommittedChunkCount()).isEqualTo(40);
  }

  @SeededTest
  void inboundOrderSurvivesLeaderMovesAndALostRoleStoreInTheThirdCluster(long seed) {
    var simulation = new Simulation(seed);
    SimulatedPair third = simulation.getDeployment().getThirdCluster();
    ClientWorkload writer = simulation.getWorkloads().addInboundClient(LONG_TIMEOUT);
    ClientWorkload reader = simulation.getWorkloads().addClient(WEST, LONG_TIMEOUT);
    List<RowKey> keys = RowKey.listKeysByPartition(simulation.getPair().getPartitionCount());
    IntConsumer runRounds =
        roundCount -> {
          for (int round = 0; round < roundCount; round++) {
            keys.forEach(round % 5 == 2 ? writer::delete : writer::put);
            keys.forEach(key -> reader.readParcel(key, ReadOptions.STRONG));
            simulation.runFor(Duration.ofMillis(50));
          }
        };

    for (SimulatedServer server : third.getServers()) {
      runRounds.accept(40);
      Scheduler.Cancellable outage =
          simulation
              .getNetwork()
              .block(PathFilter.around(third.getRoleStore().getMachine()::equals));
      CompletableFuture<RoleChange> switchover =
          simulation.getOperator().startSwitchover(true, LONG_TIMEOUT, LONG_TIMEOUT);
      server.cutPower();
      runRounds.accept(40);
      Scenario.requireCompleted(simulation.awaitResult(switchover));
      outage.cancel();
      server.start();
    }

    simulation.finishAndVerify();
    Scenario.assertNoApplicationErrors(simulation);
  }

  @SeededTest
  void retryOfNewProducersWithBatchesInFlightAtTheActivationLandsOnceAndInOrder(long seed) {
    var simulation = new Simulation(seed);
    var clients = new ArrayDeque<ClientWorkload>();
    while (clients.size() < 40) {
      clients.add(
          simulation.getWorkloads().addClient(clients.size() % 2 == 0 ? EAST : WEST, LONG_TIMEOUT));
    }
    simulation.runFor(Duration.ofSeconds(1));
    CompletableFuture<RoleChange> switchover =
        simulation.getOperator().startSwitchover(true, LONG_TIMEOUT, LONG_TIMEOUT);

    // Each client begins 20 ms after the previous one, so some first batches are refused and their
    // successors are not.
    for (ClientWorkload client : clients) {
      for (int batch = 0; batch < 5; batch++) {
        client.put(new RowKey("p0", 0));
        simulation.runFor(Duration.ofMillis(4));
      }
    }

    Scenario.requireCompleted(simulation.awaitResult(switchover));
    simulation.stopWorkloads();
    assertThat(simulation.getHistory().getWrites())
        .hasSize(200)
        .extracting(write -> write.getReceipt().epoch())
        .containsOnly(1L, 2L);
    simulation.finishAndVerify();
  }

  @SeededTest
  void retryAfterALostAcknowledgementIsADuplicateOnTheNewActive(long seed) {
    var simulation = new Simulation(seed);
    var key = new RowKey("p0", 0);
    NamedProducerWorkload producer = simulation.getWorkloads().addNamedProducer(EAST);
    producer.put(key);
    simulation.runUntil("the producer was connected", producer::isIdle);
    Scheduler.Cancellable cut =
        simulation
            .getNetwork()
            .block(PathFilter.fromTo(Deployment.selectSite(EAST), producer.getMachine()::equals));
    Write unanswered = producer.put(key);
    simulation.runFor(Duration.ofSeconds(1));
    List<Write> laterWrites =
        Scenario.writeKeys(simulation, Collections.nCopies(100, key), ClientWorkload::put);
    assertThat(unanswered.getOutcome()).isEqualTo(Write.Outcome.UNKNOWN);

    Scenario.completeSwitchover(simulation);
    simulation.runUntil("the retry had an answer", producer::isIdle);

    assertThat(unanswered.getReceipt().epoch()).isEqualTo(1);
    assertThat(Convergence.exportValues(simulation.getPair(), WEST))
        .containsEntry(key.getName(), laterWrites.getLast().getValue());
    cut.cancel();
    Write next = producer.put(key);
    simulation.finishAndVerify();
    assertThat(next.getReceipt().epoch()).isEqualTo(2);
  }
}
