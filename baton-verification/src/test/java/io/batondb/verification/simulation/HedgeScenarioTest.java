package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.cluster.Deployment.EAST;
import static io.batondb.verification.simulation.cluster.Deployment.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.client.ClientCore;
import io.batondb.client.ReadOptions;
import io.batondb.protocol.Receipt;
import io.batondb.protocol.message.Envelope;
import io.batondb.protocol.message.ProducerId;
import io.batondb.protocol.message.RelayRequest;
import io.batondb.protocol.message.WriteRequest;
import io.batondb.protocol.runtime.Lane;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.protocol.schema.Column;
import io.batondb.protocol.schema.ColumnType;
import io.batondb.protocol.schema.TableSchema;
import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.runtime.Machine;
import io.batondb.verification.simulation.runtime.PathFilter;
import io.batondb.verification.simulation.runtime.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** A producer's requests do not wait for one connection. All times are virtual. */
class HedgeScenarioTest {
  private static final String TABLE = "hedged";
  private static final int KEY_COUNT = 16;

  @SeededTest
  void blockedConnectionDelaysRequestsByOneHedgeDelay(long seed) {
    var client = new TimedClient(seed);
    Scheduler.Cancellable block = client.blockServer(EAST, 0);

    assertThat(client.measureMaxWait(Duration.ofSeconds(15))).isLessThan(Duration.ofMillis(80));

    block.cancel();
    client.measureMaxWait(Duration.ofSeconds(6));
    client.relayedCount = 0;
    client.measureMaxWait(Duration.ofSeconds(2));
    assertThat(client.relayedCount).isZero();
  }

  @SeededTest
  void restartedLeaderServesAClientThatHasNotReconnected(long seed) {
    var client = new TimedClient(seed);
    SimulatedServer server = client.simulation.getPair().getServers(EAST).getFirst();
    server.kill();
    client.measureMaxWait(Duration.ofSeconds(3));
    client.blockServer(EAST, 0);
    client.relayedCount = 0;
    server.start();

    assertThat(client.measureMaxWait(Duration.ofSeconds(30))).isLessThan(Duration.ofMillis(80));
    assertThat(client.relayedCount).isGreaterThan(100);
  }

  @SeededTest
  void equallySlowServersCauseFewHedges(long seed) {
    var client = new TimedClient(seed);
    client
        .simulation
        .getPair()
        .getServers(EAST)
        .forEach(server -> server.getDisk().addLatency(Duration.ofMillis(100)));

    client.measureMaxWait(Duration.ofSeconds(10));

    assertThat(client.relayedCount).isLessThan(client.requestCount / 50);
  }

  @SeededTest
  void switchoverDoesNotDependOnAnyOneConnection(long seed) {
    Duration healthyWait = new TimedClient(seed).measureSwitchover();
    for (int index = 0; index < 3; index++) {
      var client = new TimedClient(seed);
      client.blockServer(EAST, index);

      assertThat(client.measureSwitchover()).isLessThan(healthyWait.plusMillis(60));
    }
  }

  @SeededTest
  void writeReachesTheTargetDespiteAStalledIdleConnection(long seed) {
    var client = new TimedClient(seed);
    client.blockServer(WEST, 0);

    assertThat(client.measureSwitchover()).isLessThan(Duration.ofMillis(400));
  }

  @SeededTest
  void duplicatesOnEveryPathAreAppliedOnceAcrossSwitchovers(long seed) {
    var simulation = new Simulation(seed);
    var hedgedKinds = EnumSet.noneOf(ProducerId.Kind.class);
    simulation
        .getNetwork()
        .addObserver((_, _, message) -> {
          if (message instanceof Envelope(_, RelayRequest(_, _, WriteRequest write))) {
            hedgedKinds.add(write.batch().producer().kind());
          }
        });
    Scenario.startLoad(simulation);

    for (int round = 0; round < 24; round++) {
      Machine slow =
          simulation
              .getPair()
              .getServers(simulation.getPair().getRoles().getOwner())
              .get(round % 3)
              .getMachine();
      Scheduler.Cancellable delay =
          simulation
              .getNetwork()
              .addDelay(
                  PathFilter.between(
                          slow::equals, other -> simulation.getPair().findServer(other) == null)
                      .restrictToLane(Lane.CLIENT),
                  Duration.ofMillis(40L * (1 + round)));
      simulation.runFor(Duration.ofSeconds(1));
      if (round % 8 == 7) {
        Scenario.completeSwitchover(simulation);
      }
      delay.cancel();
    }

    assertThat(hedgedKinds).containsExactlyInAnyOrder(ProducerId.Kind.values());
    simulation.finishAndVerify();
    Scenario.assertNoApplicationErrors(simulation);
  }

  /** A client beside the Active that starts a write and a look-up every 10 ms. */
  private static final class TimedClient {
    final Simulation simulation;
    final SimulatedProcess process;
    final ClientCore core;
    int requestCount;
    int relayedCount;
    private long maxWaitNanos;

    TimedClient(long seed) {
      simulation = new Simulation(seed);
      process = simulation.getDeployment().addClientMachine("timed", EAST).startProcess();
      core = new ClientCore(simulation.getPair().startRouter(process, null), Scenario.LONG_TIMEOUT);
      simulation.awaitResult(
          core.createTable(
              TABLE,
              new TableSchema(List.of(new Column("id", ColumnType.BIGINT)), "id", List.of())));
      simulation.runFor(Duration.ofSeconds(3));
      measureMaxWait(Duration.ofSeconds(1));
      simulation
          .getNetwork()
          .addObserver((source, _, message) -> {
            if (source.equals(process.getMachine())
                && message instanceof Envelope(_, RelayRequest _)) {
              relayedCount++;
            }
          });
    }

    Scheduler.Cancellable blockServer(String cluster, int index) {
      Machine server = simulation.getPair().getServers(cluster).get(index).getMachine();
      return simulation
          .getNetwork()
          .block(PathFilter.between(server::equals, process.getMachine()::equals));
    }

    Duration measureSwitchover() {
      var switchover =
          simulation
              .getOperator()
              .startSwitchover(false, Duration.ofSeconds(10), Scenario.LONG_TIMEOUT);
      Duration maxWait = measureMaxWait(Duration.ofSeconds(6));
      assertThat(switchover).isDone();
      Scenario.requireCompleted(switchover.join());
      return maxWait;
    }

    Duration measureMaxWait(Duration period) {
      maxWaitNanos = 0;
      var writes = new ArrayList<CompletableFuture<Receipt>>();
      var reads = new ArrayList<CompletableFuture<?>>();
      for (long index = 0; index < period.toMillis() / 10; index++) {
        Map<String, Long> row = Map.of("id", index % KEY_COUNT);
        writes.add(recordWait(core.put(TABLE, row)));
        reads.add(
            recordWait(
                core.get(TABLE, row, index % 2 == 0 ? ReadOptions.STRONG : ReadOptions.STALE)));
        simulation.runFor(Duration.ofMillis(10));
      }
      reads.forEach(simulation::awaitResult);
      assertThat(writes.stream().map(simulation::awaitResult)).doesNotHaveDuplicates();
      return Duration.ofNanos(maxWaitNanos);
    }

    private <T> CompletableFuture<T> recordWait(CompletableFuture<T> result) {
      long startNanos = process.getNanoTime();
      requestCount++;
      return result.whenComplete(
          (_, _) -> maxWaitNanos = Math.max(maxWaitNanos, process.getNanoTime() - startNanos));
    }
  }
}
