package io.batondb.verification.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.client.KeyRange;
import io.batondb.client.ReadOptions;
import io.batondb.core.control.clock.AgreedClock;
import io.batondb.core.node.Node;
import io.batondb.producer.Destination;
import io.batondb.protocol.cluster.PairStatus;
import io.batondb.protocol.cluster.Problem;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.protocol.schema.Table;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.runtime.EventQueue;
import io.batondb.verification.simulation.runtime.Machine;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/** A pair with rows that expire after an hour, and the steps that clock scenarios share. */
abstract class ClockFixture extends RetentionFixture {
  static final Duration FAULT_DURATION = Duration.ofSeconds(20);
  static final Duration LARGE_STEP = Duration.ofDays(45);
  private static final Duration MAX_TIME_ERROR = Duration.ofSeconds(2);

  Table table;

  void startWithRows(long seed) {
    startSimulation(seed);
    table = awaitResult(client.createTable(TABLE, SCHEMA.withTtl(Duration.ofHours(1))));
    putRows(Instant.EPOCH);
    // The time of a stream is known at a restart only once its state is saved.
    simulation.runFor(Duration.ofSeconds(2));
  }

  void putRows(Instant scannedAt) {
    forEachParcel(parcel -> client.put(TABLE, createRow(parcel, scannedAt, scannedAt)));
  }

  List<SimulatedServer> getServers(String cluster) {
    return simulation.getPair().getServers(cluster);
  }

  static Scheduler.Cancellable stepClocks(List<SimulatedServer> servers, Duration step) {
    List<Scheduler.Cancellable> errors =
        servers.stream().map(server -> server.getMachine().addClockError(step, 0)).toList();
    return () -> errors.forEach(Scheduler.Cancellable::cancel);
  }

  Scheduler.Cancellable stepRoleStoreClock(Duration step) {
    return simulation.getPair().getRoleStore().getMachine().addClockError(step, 0);
  }

  /** Makes every machine's clock step, as the true time does during a suspension or a downtime. */
  void stepAllClocks(Duration step) {
    simulation.getNetwork().getMachines().forEach(machine -> machine.addClockError(step, 0));
  }

  void restartServers(List<SimulatedServer> servers) {
    servers.forEach(SimulatedServer::kill);
    servers.forEach(SimulatedServer::start);
    simulation.runUntil(
        "the servers were ready", () -> servers.stream().allMatch(SimulatedServer::isReady));
  }

  static AgreedClock getClock(SimulatedServer server) {
    Node node = Objects.requireNonNull(server.findNode());
    return Objects.requireNonNull(node.findClock());
  }

  /** Returns whether {@code servers} have the true time plus {@code offset}. */
  static boolean haveTime(List<SimulatedServer> servers, Duration offset) {
    EventQueue events =
        Objects.requireNonNull(servers.getFirst().getMachine().findProcess()).getEvents();
    long expectedMicros = Machine.getTrueMicros(events) + offset.toNanos() / 1000;
    return servers.stream()
        .map(ClockFixture::getClock)
        .allMatch(clock ->
            clock.isSynchronized()
                && Math.abs(clock.getTimeMicros() - expectedMicros)
                    < MAX_TIME_ERROR.toNanos() / 1000);
  }

  /** Writes new rows, and requires that they and the first rows are visible and fresh. */
  void assertRowsSurvive() {
    putRows(Instant.EPOCH.plusSeconds(1));
    simulation.runFor(Duration.ofSeconds(3));
    assertThat(countVisibleRows()).isEqualTo(2 * PARCEL_COUNT);
    long maxVersion = Machine.getTrueMicros(process.getEvents()) + MAX_TIME_ERROR.toNanos() / 1000;
    assertThat(listStoredRows(table)).allMatch(row -> row.version() < maxVersion);
  }

  void assertStalenessIsPlausible() {
    assertThat(
            IntStream.range(0, PARCEL_COUNT)
                .mapToObj(
                    parcel -> client.query(TABLE, KeyRange.of("p" + parcel), ReadOptions.STALE))
                .map(page -> awaitResult(page).stalenessMillis()))
        .allMatch(stalenessMillis -> stalenessMillis > 0 && stalenessMillis < 3000);
  }

  /** Returns the server, or else the cluster, that each problem of {@code kind} names. */
  List<String> listSubjects(Problem.Kind kind) {
    return Scenario.getStatus(simulation).problems().stream()
        .filter(problem -> problem.kind() == kind)
        .map(problem -> Objects.requireNonNullElse(problem.server(), problem.cluster()))
        .toList();
  }

  List<String> listLeaders(String cluster) {
    return Scenario.getStatus(simulation).getCluster(cluster).partitions().stream()
        .map(PairStatus.PartitionStatus::leader)
        .toList();
  }

  void waitForNoProblem() {
    simulation.runUntil(
        "the status had no problem", () -> Scenario.getStatus(simulation).problems().isEmpty());
  }

  AdminRequest.TimeStep acceptTime(String cluster, boolean confirmed) {
    return callServer(
        Destination.ANY_SERVER,
        new AdminRequest.AcceptTime(cluster, confirmed),
        AdminRequest.TimeStep.class);
  }
}
