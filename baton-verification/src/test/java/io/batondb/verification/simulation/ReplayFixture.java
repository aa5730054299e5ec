package io.batondb.verification.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.core.partition.log.AppliedLog;
import io.batondb.producer.Destination;
import io.batondb.producer.loss.MarkedRow;
import io.batondb.producer.loss.MarkedRow.State;
import io.batondb.protocol.Message;
import io.batondb.protocol.cluster.LossReport;
import io.batondb.protocol.message.Envelope;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.verification.simulation.cluster.Deployment;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.runtime.PathFilter;
import io.batondb.verification.simulation.workload.SideTableClient;
import io.batondb.verification.simulation.workload.SideTableClient.Mutation;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A simulated pair, and a client that writes and loads the keys of one table. */
abstract class ReplayFixture {
  static final String LOAD_ID = "load";
  static final String CLIENT_SITE = "depot";
  static final int KEY_COUNT = 8;
  static final int LOG_BUDGET_BYTES = 1 << 16;

  Simulation simulation;
  SideTableClient client;
  long loadVersion;

  void startSimulation(long seed) {
    createTable(new Simulation(seed));
  }

  void createTable(Simulation started) {
    simulation = started;
    client = new SideTableClient(simulation.getDeployment(), simulation.getPair(), CLIENT_SITE);
    simulation.awaitResult(client.createTable(Destination.ANY_SERVER));
  }

  void openLoad(Duration clockOffset) {
    loadVersion = client.getTimeMicros() + clockOffset.toNanos() / 1000;
    simulation.awaitResult(client.openLoad(LOAD_ID, loadVersion));
  }

  void putChunk(int chunkNumber, String value) {
    simulation.awaitResult(client.putChunk(LOAD_ID, chunkNumber, createRows(value)));
  }

  void writeRows(String value) {
    createRows(value).forEach(row -> simulation.awaitResult(client.writeRow(row)));
  }

  static List<Mutation> createRows(String value) {
    return IntStream.range(0, KEY_COUNT).mapToObj(key -> new Mutation(key, value)).toList();
  }

  LossReport loseWrites(Runnable writes) {
    simulation.runFor(Duration.ofSeconds(1));
    return loseUnreplicatedWrites(writes);
  }

  LossReport loseUnreplicatedWrites(Runnable writes) {
    Scheduler.Cancellable cut = Scenario.blockStream(simulation);
    writes.run();
    Scenario.completeFailover(simulation);
    cut.cancel();
    return Scenario.awaitFinalReport(simulation);
  }

  /** Isolates a replay at the first message of {@code responseType}, while {@code writes} run. */
  List<MarkedRow> interruptReplay(LossReport report, Class<?> responseType, Runnable writes) {
    return interruptReplayAt(report, responseType::isInstance, writes);
  }

  /** Isolates a replay at the first message that matches {@code trigger}. */
  List<MarkedRow> interruptReplayAt(
      LossReport report, Predicate<Message> trigger, Runnable writes) {
    var responded = new AtomicBoolean();
    simulation
        .getNetwork()
        .addObserver((_, _, message) -> {
          if (message instanceof Envelope envelope && trigger.test(envelope.body())) {
            responded.set(true);
          }
        });
    CompletableFuture<List<MarkedRow>> replay = simulation.getOperator().scanLoss(report, true);
    simulation.runUntil("the replay had reached its interruption", responded::get);
    Scheduler.Cancellable cut =
        simulation.getNetwork().block(PathFilter.around(Deployment.selectSite("office")));
    writes.run();
    cut.cancel();
    return simulation.awaitResult(replay);
  }

  /** Writes other keys until every record that the Active has now has left its logs. */
  void exceedLogBudget() {
    SimulatedPair pair = simulation.getPair();
    String active = pair.getRoles().getOwner();
    Map<AppliedLog, Long> headPositions =
        IntStream.range(0, pair.getPartitionCount())
            .boxed()
            .flatMap(partition -> pair.streamAppliedLogs(active, partition))
            .collect(Collectors.toMap(log -> log, log -> log.getHead().position()));
    RandomGenerator random = simulation.getDeployment().getEvents().getRandom();
    simulation.runUntil(
        "the logs were truncated",
        () -> {
          var bytes = new byte[LOG_BUDGET_BYTES / 8];
          random.nextBytes(bytes);
          simulation.awaitResult(
              client.writeRow(
                  new Mutation(-random.nextInt(1, 64), Base64.getEncoder().encodeToString(bytes))));
          return headPositions.entrySet().stream()
              .allMatch(head -> head.getKey().getFirstPosition() > head.getValue());
        });
  }

  void assertValues(String expected) {
    assertThat(IntStream.range(0, KEY_COUNT))
        .map(key -> simulation.awaitResult(client.readValue(key)))
        .containsOnly(Optional.of(expected));
  }

  static void assertStates(List<MarkedRow> rows, State expected) {
    assertThat(rows).hasSize(KEY_COUNT).extracting(MarkedRow::state).containsOnly(expected);
  }
}
