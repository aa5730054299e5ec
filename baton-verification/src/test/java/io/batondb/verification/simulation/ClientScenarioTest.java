package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.Scenario.LONG_TIMEOUT;
import static io.batondb.verification.simulation.cluster.Deployment.EAST;
import static io.batondb.verification.simulation.cluster.Deployment.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.client.ClientCore;
import io.batondb.client.KeyRange;
import io.batondb.client.ReadOptions;
import io.batondb.protocol.cluster.PairStatus;
import io.batondb.protocol.message.Envelope;
import io.batondb.protocol.message.WriteRequest;
import io.batondb.protocol.runtime.Lane;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.protocol.schema.Column;
import io.batondb.protocol.schema.ColumnType;
import io.batondb.protocol.schema.Table;
import io.batondb.verification.history.Write;
import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.runtime.Machine;
import io.batondb.verification.simulation.runtime.PathFilter;
import io.batondb.verification.simulation.workload.ClientWorkload;
import io.batondb.verification.simulation.workload.RowKey;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Clients that follow role changes. Every test also runs the checks of {@link Simulation}. */
class ClientScenarioTest {
  private static final int STORM_CLIENT_COUNT = 4000;

  @SeededTest
  void clientWhoseFirstSeedMissesTheSwitchoverReachesTheNewActiveWithEveryCall(long seed) {
    var simulation = new Simulation(seed);
    ClientWorkload runningClient = simulation.getWorkloads().addClient(EAST, LONG_TIMEOUT);
    var epochs = new ArrayList<Long>();
    runningClient.getClient().addRoleListener(roles -> epochs.add(roles.epoch()));
    simulation.runFor(Duration.ofSeconds(1));
    SimulatedServer stale = simulation.getPair().getServers().getFirst();
    Scheduler.Cancellable freeze =
        simulation
            .getNetwork()
            .block(
                PathFilter.fromTo(_ -> true, stale.getMachine()::equals)
                    .restrictToLane(Lane.CONTROL));
    // A leader that never learns of the fence would make the switchover roll back.
    Scheduler.Cancellable pause = stale.getMachine().findProcess().pause();
    assertThat(Scenario.runSwitchover(simulation, true, LONG_TIMEOUT).active()).isEqualTo(WEST);
    pause.cancel();
    ClientWorkload newClient = simulation.getWorkloads().addClient(EAST, LONG_TIMEOUT);

    useEveryCall(simulation, newClient.getClient());
    useEveryCall(simulation, runningClient.getClient());

    assertThat(stale.findView().roles().epoch()).isEqualTo(1);
    assertThat(epochs).isSorted().endsWith(2L);
    freeze.cancel();
    simulation.finishAndVerify();
  }

  /** Uses a table of its own, which the history does not describe. */
  private static void useEveryCall(Simulation simulation, ClientCore client) {
    String table = "calls";
    Map<String, Object> key = new RowKey("p0", 0).toColumns();
    simulation.awaitResult(client.createTable(table, RowKey.SCHEMA));
    assertThat(simulation.awaitResult(client.put(table, key)).epoch()).isEqualTo(2);
    assertThat(
            simulation.awaitResult(client.putAll(table, List.of(new RowKey("p0", 1).toColumns()))))
        .hasSize(1);
    assertThat(simulation.awaitResult(client.get(table, key, ReadOptions.STRONG))).isPresent();
    assertThat(simulation.awaitResult(client.delete(table, key)).epoch()).isEqualTo(2);
    assertThat(
            simulation
                .awaitResult(client.query(table, KeyRange.of("p0"), ReadOptions.STRONG))
                .rows())
        .hasSize(1);
    assertThat(simulation.awaitResult(client.scan(table, ReadOptions.STRONG)).rows()).hasSize(1);
    simulation.awaitResult(client.addColumn(table, new Column("note", ColumnType.TEXT)));
    assertThat(simulation.awaitResult(client.listTables())).extracting(Table::name).contains(table);
    assertThat(simulation.awaitResult(client.getStatus()).epoch()).isEqualTo(2);
    assertThat(simulation.awaitResult(client.getLossReports())).isEmpty();
    simulation.awaitResult(client.dropTable(table));
  }

  /** A partition accepts 8,192 pending reads, so this fails if an answered read still counts. */
  @Test
  void answeredReadsDoNotCountAgainstThePendingLimit() {
    var simulation = new Simulation(1);
    ClientCore client = simulation.getWorkloads().addClient(EAST, LONG_TIMEOUT).getClient();
    Map<String, Object> key = new RowKey("p0", 0).toColumns();
    simulation.awaitResult(client.createTable("reads", RowKey.SCHEMA));
    simulation.awaitResult(client.put("reads", key));

    for (int round = 0; round < 10; round++) {
      var reads =
          Stream.generate(() -> client.get("reads", key, ReadOptions.STRONG)).limit(1000).toList();
      reads.forEach(read -> assertThat(simulation.awaitResult(read)).isPresent());
    }
  }

  @Test
  void clientStormKeepsConnectionsRetriesAndElectionsBounded() {
    var simulation = new Simulation(1);
    SimulatedPair pair = simulation.getPair();
    var requestCount = new AtomicLong();
    simulation
        .getNetwork()
        .addObserver((_, _, message) ->
            requestCount.addAndGet(message instanceof Envelope(_, WriteRequest _) ? 1 : 0));
    List<ClientWorkload> clients =
        IntStream.range(0, STORM_CLIENT_COUNT)
            .mapToObj(index ->
                simulation.getWorkloads().addClient(index % 2 == 0 ? EAST : WEST, LONG_TIMEOUT))
            .toList();
    clients.forEach(client -> client.start(Duration.ofSeconds(4)));
    simulation.runFor(Duration.ofSeconds(2));

    Scenario.completeSwitchover(simulation);
    restartServerAndRequireRecovery(simulation, clients);
    Scenario.completeFailover(simulation);
    restartServerAndRequireRecovery(simulation, clients);

    assertThat(clients)
        .allMatch(
            client -> client.getProcess().getConnections().size() <= pair.getServers().size());
    assertThat(requestCount.get()).isLessThan(3L * simulation.getHistory().getWrites().size());
    simulation.stopWorkloads();
    Scenario.completeRejoin(simulation, false);
    simulation.finishAndVerify();
    Scenario.assertNoApplicationErrors(simulation);
  }

  /**
   * The restarted server's partitions elect a leader and then move back. One split vote is allowed.
   */
  private static void restartServerAndRequireRecovery(
      Simulation simulation, List<ClientWorkload> clients) {
    String cluster = simulation.getPair().getRoles().getOwner();
    LongSupplier getMaxTerm =
        () ->
            Scenario.getStatus(simulation).getCluster(cluster).partitions().stream()
                .mapToLong(PairStatus.PartitionStatus::term)
                .max()
                .orElseThrow();
    long termBefore = getMaxTerm.getAsLong();
    SimulatedServer server = simulation.getPair().getServers(cluster).getFirst();
    server.kill();
    server.start();
    simulation.runFor(Duration.ofSeconds(3));
    assertThat(getMaxTerm.getAsLong()).isLessThanOrEqualTo(termBefore + 3);
    assertThat(clients.stream().filter(client -> !client.isIdle()).count())
        .isLessThan(STORM_CLIENT_COUNT / 20);
  }

  /** See journal/random-seed-failures.md. */
  @SeededTest
  void abandonedWriteDoesNotOvertakeALaterOneAfterAStepOfTheClientsClock(long seed) {
    var simulation = new Simulation(seed);
    ClientWorkload client = simulation.getWorkloads().addClient(EAST, Duration.ofSeconds(10));
    var key = new RowKey("p1", 0);
    client.put(key);
    simulation.runUntil("the first write had an outcome", client::isIdle);
    Machine leader =
        simulation
            .getPair()
            .getReplicas(EAST, key.getPartition(simulation.getPair().getPartitionCount()))
            .getFirst()
            .getMachine();
    Scheduler.Cancellable stall =
        simulation
            .getNetwork()
            .block(PathFilter.fromTo(client.getMachine()::equals, leader::equals));
    Scheduler.Cancellable relayLoss =
        simulation
            .getNetwork()
            .dropMessages((destination, message) ->
                !destination.equals(leader) && message instanceof Envelope);
    Write abandoned = client.put(key);
    simulation.runUntil("the write had timed out", client::isIdle);
    relayLoss.cancel();

    client.getMachine().addClockError(Duration.ofHours(2), 0);
    Write later = client.put(key);
    simulation.runUntil("a follower had relayed the later write", client::isIdle);
    stall.cancel();
    simulation.runFor(Duration.ofSeconds(2));

    assertThat(abandoned.getOutcome()).isEqualTo(Write.Outcome.UNKNOWN);
    assertThat(later.getOutcome()).isEqualTo(Write.Outcome.ACKNOWLEDGED);
    simulation.finishAndVerify();
  }
}
