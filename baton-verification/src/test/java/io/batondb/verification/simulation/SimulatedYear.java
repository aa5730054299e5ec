package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.Scenario.LONG_TIMEOUT;
import static io.batondb.verification.simulation.cluster.Deployment.EAST;
import static io.batondb.verification.simulation.cluster.Deployment.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.client.ClientCore;
import io.batondb.client.KeyRange;
import io.batondb.client.ReadOptions;
import io.batondb.protocol.cluster.RoleChange;
import io.batondb.protocol.schema.Table;
import io.batondb.verification.history.Write;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.runtime.EventQueue;
import io.batondb.verification.simulation.workload.ClientWorkload;
import io.batondb.verification.simulation.workload.LoadWorkload;
import io.batondb.verification.simulation.workload.RowKey;
import io.batondb.verification.simulation.workload.Workload;
import io.batondb.verification.simulation.workload.Workloads;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;

/**
 * The daily and monthly routine of a pair. Idle time is skipped with {@link EventQueue#skipTime}.
 */
final class SimulatedYear {
  private static final String TTL_TABLE = "recent";
  private static final String PERMANENT_TABLE = "archive";
  private static final int TTL_DAYS = 30;
  private static final int DAILY_TABLE_COUNT = 7;
  private static final Duration REQUEST_INTERVAL = Duration.ofMillis(200);
  private static final Duration MAINTENANCE_DURATION = Duration.ofHours(4);
  private static final Duration DRAIN_DURATION = Duration.ofSeconds(12);

  private final Simulation simulation;
  private final EventQueue events;
  private final ClientWorkload permanentClient;
  private final ClientCore client;
  private final long startNanos;
  private List<Workload> applications = List.of();
  private int day;

  SimulatedYear(Simulation simulation) {
    this.simulation = simulation;
    events = simulation.getDeployment().getEvents();
    startNanos = events.getWallNanos();
    permanentClient = simulation.getWorkloads().addClient(EAST, LONG_TIMEOUT);
    client = permanentClient.getClient();
    simulation.awaitResult(client.createTable(PERMANENT_TABLE, RowKey.SCHEMA));
    simulation.getWorkloads().addInboundClient(LONG_TIMEOUT).start(REQUEST_INTERVAL);
    simulation.getWorkloads().addVerifier(WEST).start(Duration.ofSeconds(5));
    createTable(TTL_TABLE, Duration.ofDays(TTL_DAYS).minusHours(12));
  }

  /** Returns a client that is never redeployed. */
  ClientCore getClient() {
    return client;
  }

  /** Returns the rows of {@link #PERMANENT_TABLE} on all six replicas. */
  long countPermanentRows() {
    return 6L * day;
  }

  void runDay() {
    day++;
    skipIdleTime(Duration.ofDays(day).minusNanos(events.getWallNanos() - startNanos));
    redeployApplications();
    // It must not retry across the skipped day, after which its cursor has expired.
    Workload producer = simulation.getWorkloads().addNamedProducer(WEST);
    producer.start(REQUEST_INTERVAL);
    LoadWorkload loader = simulation.getWorkloads().addLoader(EAST);
    loader.startLoad(2);
    createTable("daily_" + day, Duration.ofDays(day));
    writeDailyRow("daily_" + day);
    if (day > DAILY_TABLE_COUNT) {
      simulation.awaitResult(client.dropTable("daily_" + (day - DAILY_TABLE_COUNT)));
    }
    writeDailyRow(TTL_TABLE);
    writeDailyRow(PERMANENT_TABLE);
    checkDailyRows(TTL_TABLE, Math.max(1, day - TTL_DAYS + 1));
    producer.stop();
    killWhenIdle(producer);
    killWhenIdle(loader);
  }

  /** A write that stayed pending for a day would rightly end with an unknown outcome. */
  private void skipIdleTime(Duration duration) {
    simulation.runUntil(
        "no request was pending",
        () -> simulation.getWorkloads().getAll().reversed().stream().allMatch(Workload::isIdle));
    events.skipTime(duration);
  }

  private void redeployApplications() {
    Workloads workloads = simulation.getWorkloads();
    List<Workload> previous = applications;
    applications =
        List.of(
            workloads.addClient(EAST, LONG_TIMEOUT),
            workloads.addClient(WEST, LONG_TIMEOUT),
            workloads.addChurn(EAST, LONG_TIMEOUT));
    applications.forEach(application -> application.start(REQUEST_INTERVAL));
    previous.forEach(Workload::stop);
    previous.forEach(this::killWhenIdle);
  }

  private void killWhenIdle(Workload workload) {
    simulation.runUntil(workload + " was idle", workload::isIdle);
    workload.getMachine().killProcess();
  }

  private void createTable(String name, Duration ttl) {
    simulation.awaitResult(client.createTable(name, RowKey.SCHEMA.withTtl(ttl)));
  }

  private void writeDailyRow(String table) {
    simulation.awaitResult(client.put(table, new RowKey(table, day).toColumns()));
  }

  private void checkDailyRows(String table, int firstDay) {
    assertThat(
            simulation
                .awaitResult(client.query(table, KeyRange.of(table), ReadOptions.STRONG))
                .rows())
        .map(row -> row.get("hop"))
        .isEqualTo(LongStream.rangeClosed(firstDay, day).boxed().toList());
  }

  /**
   * Takes the Standby out under load, rejoins it, and returns the switchover to it. Only its newest
   * server restarts, because a restart would hide a leak.
   */
  RoleChange runMaintenance() {
    Scenario.requireCompleted(simulation.awaitResult(simulation.getOperator().startOffline()));
    String cluster = simulation.getPair().findOfflineCluster();
    SimulatedServer server = simulation.getPair().getServers(cluster).getLast();
    var isolation = Scenario.isolateCluster(simulation, cluster);
    server.cutPower();
    simulation.runFor(Duration.ofSeconds(2));
    skipIdleTime(MAINTENANCE_DURATION);
    putKeys(permanentClient);
    isolation.cancel();
    server.start();
    Scenario.completeRejoin(simulation, false);
    return Scenario.completeSwitchover(simulation);
  }

  /** Replaces the newest server of {@code cluster}, so that the others run for the whole year. */
  void replaceServer(String cluster) {
    SimulatedServer server = simulation.getPair().getServers(cluster).getLast();
    simulation.awaitResult(simulation.getOperator().addServer(cluster));
    simulation.awaitResult(simulation.getOperator().drainServer(server.toString()));
    simulation.runFor(DRAIN_DURATION);
    simulation.awaitResult(simulation.getOperator().removeServer(server.toString()));
  }

  private void putKeys(ClientWorkload writer) {
    List<Write> writes = RowKey.listKeys().stream().map(writer::put).toList();
    simulation.runUntil(
        "every key was written",
        () -> writes.stream().allMatch(write -> write.getOutcome() == Write.Outcome.ACKNOWLEDGED));
  }

  /** The final checks have a model of one table in which no tombstone has been collected. */
  void finishAndVerify() {
    simulation.stopWorkloads();
    checkDailyRows(PERMANENT_TABLE, 1);
    Scenario.readEveryKey(simulation);
    for (Table table : simulation.awaitResult(client.listTables())) {
      if (!table.name().equals(RowKey.TABLE)) {
        simulation.awaitResult(client.dropTable(table.name(), Duration.ZERO));
      }
    }
    simulation.runFor(Duration.ofSeconds(2));
    List<Table> droppedTables = simulation.awaitResult(client.listDroppedTables());
    assertThat(droppedTables).as("the tables of earlier days have expired").hasSizeBetween(1, 2);
    for (Table table : droppedTables) {
      simulation.awaitResult(client.purgeTable(table.name()));
    }
    putKeys(simulation.getWorkloads().addInboundClient(LONG_TIMEOUT));
    simulation.finishAndVerify();
    Scenario.assertNoApplicationErrors(simulation);
  }
}
