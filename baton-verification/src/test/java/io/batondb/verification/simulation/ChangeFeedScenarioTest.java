package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.cluster.Deployment.EAST;
import static io.batondb.verification.simulation.workload.ChangeConsumer.SETTINGS;
import static io.batondb.verification.simulation.workload.ChangeConsumer.describeChanges;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.batondb.client.Change;
import io.batondb.client.ChangeOptions;
import io.batondb.client.ChangePage;
import io.batondb.client.ChangeRead;
import io.batondb.client.ClientCore;
import io.batondb.core.common.NodeSettings;
import io.batondb.producer.Router;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.protocol.message.LeaderUpdate;
import io.batondb.protocol.runtime.Lane;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.cluster.DeploymentSettings;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.fault.FaultInjector;
import io.batondb.verification.simulation.operator.RandomOperator;
import io.batondb.verification.simulation.runtime.EventQueue;
import io.batondb.verification.simulation.runtime.PathFilter;
import io.batondb.verification.simulation.storage.DiskImage;
import io.batondb.verification.simulation.workload.ChangeConsumer;
import io.batondb.verification.simulation.workload.RowKey;
import io.batondb.verification.simulation.workload.RowTimeline;
import io.batondb.verification.simulation.workload.Workload;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Consumers of a change feed get exactly the writes that survive, in order, or an error. */
final class ChangeFeedScenarioTest {
  private static final String TABLE = "followed";
  private static final Duration DAY = Duration.ofDays(1);

  private Simulation simulation;
  private EventQueue events;
  private RowTimeline timeline;
  private Router router;
  private ClientCore client;
  private int tableId;
  private int writeCount;
  private int pendingWriteCount;
  private boolean writing;

  private ChangeConsumer startConsumer(ChangeOptions start) {
    return new ChangeConsumer(events, router, client, TABLE, start);
  }

  private List<Change> awaitChanges(ChangeConsumer consumer) {
    simulation.awaitResult(consumer.catchUp());
    assertThat(consumer.findFailure()).isNull();
    return consumer.getChanges();
  }

  private void startSimulation(long seed, DeploymentSettings settings, Duration retention) {
    startSimulation(new EventQueue(seed), settings, retention);
  }

  private void startSimulation(
      EventQueue queue, DeploymentSettings settings, @Nullable Duration retention) {
    events = queue;
    simulation = new Simulation(events, settings);
    timeline = new RowTimeline(simulation.getPair());
    router =
        simulation
            .getPair()
            .startRouter(
                simulation.getDeployment().addClientMachine("consumer", "office").startProcess(),
                null);
    client = new ClientCore(router, Simulation.PROGRESS_TIMEOUT);
    tableId =
        simulation
            .awaitResult(client.createTable(TABLE, RowKey.SCHEMA.withChangeRetention(retention)))
            .id();
    Scenario.startLoad(simulation);
    writing = true;
    writeNextRow();
  }

  private void writeNextRow() {
    if (writing) {
      RowKey key = RowKey.drawKey(events.getRandom());
      pendingWriteCount++;
      (events.drawChance(0.2)
              ? client.delete(TABLE, key.toColumns())
              : client.put(
                  TABLE,
                  Map.of("parcel", key.parcel(), "hop", key.hop(), "value", "v" + ++writeCount)))
          .whenComplete((_, _) -> pendingWriteCount--);
      router.getScheduler().schedule(Scenario.REQUEST_INTERVAL, this::writeNextRow);
    }
  }

  private void stopWrites() {
    writing = false;
    simulation.getWorkloads().getAll().forEach(Workload::stop);
    simulation.runUntil("the writes had ended", () -> pendingWriteCount == 0);
    simulation.runFor(Duration.ofSeconds(3));
  }

  private void assertEveryChange(ChangeConsumer... consumers) {
    assertThat(
            describeChanges(
                Stream.of(consumers).flatMap(consumer -> awaitChanges(consumer).stream()).toList()))
        .isNotEmpty()
        .isEqualTo(timeline.listChanges(tableId));
  }

  private void assertCopy(ChangeConsumer consumer) {
    var latest = new TreeMap<String, Change>();
    awaitChanges(consumer)
        .forEach(change ->
            latest.merge(
                RowKey.toEntry(change.row()).key(),
                change,
                (kept, next) -> next.version() >= kept.version() ? next : kept));
    var values = new TreeMap<String, String>();
    latest.forEach(
        (key, change) -> values.compute(key, (_, _) -> RowKey.toEntry(change.row()).value()));
    assertThat(values).isNotEmpty().isEqualTo(timeline.computeValues(tableId, Long.MAX_VALUE));
  }

  /** Returns the outage that keeps it so. A power loss may keep unsynced entries, so it repeats. */
  private Scheduler.Cancellable restartAheadOfEntries(SimulatedServer follower) {
    for (int attempt = 0; attempt < 50; attempt++) {
      simulation.runFor(Duration.ofSeconds(1));
      Scheduler.Cancellable latency = follower.getDisk().addLatency(Duration.ofSeconds(1));
      simulation.runUntil(
          "a checkpoint had overtaken the log",
          () ->
              follower.findNode().findLog(0).getCheckpointedIndex()
                  > follower.getDisk().getImage().getLog(0).getLastPoint().index());
      follower.cutPower();
      latency.cancel();
      Scheduler.Cancellable outage =
          simulation
              .getNetwork()
              .block(PathFilter.around(follower.getMachine()::equals).restrictToLane(Lane.RAFT));
      follower.start();
      simulation.runFor(Duration.ofSeconds(2));
      if (follower.findNode().findLog(0).isAheadOfEntries()) {
        return outage;
      }
      outage.cancel();
    }
    throw new AssertionError("no power loss has left server=" + follower + " ahead of its log");
  }

  /** A follower applies entries before its own log has synced them. */
  @SeededTest
  void followerWhoseCheckpointIsAheadOfItsLogLeavesTheFeedToTheOthers(long seed) {
    startSimulation(
        seed,
        DeploymentSettings.DEFAULT.withNode(Scenario.checkpointEvery(Duration.ofMillis(200))),
        DAY);
    SimulatedServer follower = simulation.getPair().getReplicas(EAST, 0).getLast();
    Scheduler.Cancellable raftOutage = restartAheadOfEntries(follower);
    Scheduler.Cancellable clientOutage =
        simulation
            .getNetwork()
            .block(
                PathFilter.between(
                    machine -> machine.getSite().equals("office"),
                    machine -> !machine.equals(follower.getMachine())));

    ChangeConsumer consumer = startConsumer(ChangeOptions.DEFAULT);
    simulation.runFor(Duration.ofSeconds(8));
    clientOutage.cancel();
    raftOutage.cancel();

    stopWrites();
    assertEveryChange(consumer);
  }

  @SeededTest
  void cursorSurvivesASwitchoverAFailoverAndARejoin(long seed) {
    startSimulation(seed, DeploymentSettings.DEFAULT, DAY);
    ChangeConsumer first = startConsumer(ChangeOptions.DEFAULT.withShare(0, 3));
    ChangeConsumer second = startConsumer(ChangeOptions.DEFAULT.withShare(1, 3));
    simulation.runFor(Duration.ofSeconds(2));
    Scenario.completeSwitchover(simulation);
    simulation.runFor(Duration.ofSeconds(2));
    Scheduler.Cancellable cut = Scenario.blockStream(simulation);
    simulation.runFor(Duration.ofSeconds(2));
    ChangeConsumer copy = startConsumer(ChangeOptions.DEFAULT.withStart(ChangeOptions.Start.COPY));
    simulation.runFor(Duration.ofSeconds(2));
    Scenario.completeFailover(simulation);
    cut.cancel();
    assertThat(Scenario.awaitFinalReport(simulation).counts())
        .anyMatch(count -> count.tableId() == tableId);
    Scenario.completeRejoin(simulation, false);
    Scenario.completeSwitchover(simulation);
    stopWrites();

    assertEveryChange(first, second, startConsumer(ChangeOptions.DEFAULT.withShare(2, 3)));
    assertCopy(copy);
    assertThat(
            awaitChanges(
                startConsumer(ChangeOptions.DEFAULT.withStart(ChangeOptions.Start.LATEST))))
        .isEmpty();
  }

  @SeededTest
  void otherReplicasServeWhatARebuiltLeaderLacks(long seed) {
    startSimulation(
        seed,
        DeploymentSettings.DEFAULT.withNode(Scenario.checkpointEvery(Duration.ofMillis(300))),
        DAY);
    simulation.runFor(Duration.ofSeconds(3));
    Scenario.requireCompleted(simulation.awaitResult(simulation.getOperator().startOffline()));
    Scenario.completeRejoin(simulation, true);
    Scenario.completeSwitchover(simulation);
    simulation.getPair().getServers(EAST).forEach(SimulatedServer::kill);
    simulation.getPair().getServers(EAST).forEach(SimulatedServer::start);
    simulation.runFor(Duration.ofSeconds(10));
    stopWrites();

    assertEveryChange(startConsumer(ChangeOptions.DEFAULT));
  }

  @SeededTest
  void consumerBehindTheRetentionGetsAnErrorAndTheLogIsFreed(long seed) {
    startSimulation(
        seed,
        DeploymentSettings.DEFAULT.withNode(Scenario.checkpointEvery(Duration.ofMillis(300))),
        Duration.ofSeconds(10));
    ChangeConsumer following = startConsumer(ChangeOptions.DEFAULT);
    simulation.runFor(Duration.ofSeconds(1));
    String cursor = readPage(ChangeOptions.DEFAULT).getCursor();
    simulation.runFor(Duration.ofSeconds(9));
    assertThat(readPage(ChangeOptions.DEFAULT.withCursor(cursor)).streamChanges()).isNotEmpty();
    for (int count = 0; count < 2; count++) {
      simulation.runFor(Duration.ofSeconds(8 + 30 * count));
      assertThatThrownBy(() -> readPage(ChangeOptions.DEFAULT.withCursor(cursor)))
          .hasMessageContaining("the cursor has expired");
    }
    stopWrites();

    assertThat(simulation.getPair().streamAppliedLogs(EAST, 0))
        .allMatch(log -> log.getFirstPosition() > 0);
    assertEveryChange(following);
    long retainedMicros = router.getScheduler().getWallMicros() - 10_000_000;
    assertThat(describeChanges(awaitChanges(startConsumer(ChangeOptions.DEFAULT))))
        .containsAll(
            describeChanges(
                following.getChanges().stream()
                    .filter(change -> change.version() > retainedMicros + 1_000_000)
                    .toList()))
        .isSubsetOf(
            describeChanges(
                following.getChanges().stream()
                    .filter(change -> change.version() > retainedMicros - 2_000_000)
                    .toList()));
    assertCopy(startConsumer(ChangeOptions.DEFAULT.withStart(ChangeOptions.Start.COPY)));
  }

  @SeededTest
  void cursorExpiresAlthoughTheCachedLeaderHasBeenDrained(long seed) {
    startSimulation(
        seed,
        new DeploymentSettings(
            4,
            1,
            1,
            1,
            Duration.ofMillis(35),
            4 << 20,
            Scenario.checkpointEvery(Duration.ofMillis(300))),
        Duration.ofSeconds(10));
    simulation.runFor(Duration.ofSeconds(1));
    String cursor = readPage(ChangeOptions.DEFAULT).getCursor();
    simulation.runFor(Duration.ofSeconds(20));
    stopWrites();
    var _ =
        simulation
            .getNetwork()
            .dropMessages((destination, message) ->
                destination.getSite().equals("office") && message instanceof LeaderUpdate);
    simulation.awaitResult(
        simulation
            .getOperator()
            .drainServer(simulation.getPair().getReplicas(EAST, 0).getFirst().toString()));
    simulation.runFor(Duration.ofSeconds(20));

    assertThatThrownBy(() -> readPage(ChangeOptions.DEFAULT.withCursor(cursor)))
        .hasMessageContaining("the cursor has expired");
  }

  /** The log is truncated several times a second until the feed is added. */
  @SeededTest
  void feedThatIsAddedAndThenExtendedHasEveryChangeSinceItsCommand(long seed) {
    startSimulation(
        seed,
        DeploymentSettings.DEFAULT.withNode(Scenario.checkpointEvery(Duration.ofMillis(300))),
        null);
    simulation.runFor(Duration.ofSeconds(10));
    assertThatThrownBy(() -> readPage(ChangeOptions.DEFAULT))
        .hasMessageContaining("no change feed");

    simulation.awaitResult(client.setChangeRetention(TABLE, Duration.ofSeconds(10)));
    List<String> optionalChanges = timeline.listChanges(tableId);
    simulation.runFor(Duration.ofSeconds(3));
    simulation.awaitResult(client.setChangeRetention(TABLE, DAY));
    simulation.awaitResult(client.createTable(TABLE, RowKey.SCHEMA));
    Scenario.completeSwitchover(simulation);
    simulation.runFor(Duration.ofSeconds(30));
    stopWrites();

    List<String> allChanges = timeline.listChanges(tableId);
    assertThat(describeChanges(awaitChanges(startConsumer(ChangeOptions.DEFAULT))))
        .containsAll(
            allChanges.stream().filter(change -> !optionalChanges.contains(change)).toList())
        .isSubsetOf(allChanges);
    assertCopy(startConsumer(ChangeOptions.DEFAULT.withStart(ChangeOptions.Start.COPY)));

    simulation.awaitResult(client.setChangeRetention(TABLE, null));
    assertThatThrownBy(() -> readPage(ChangeOptions.DEFAULT))
        .hasMessageContaining("no change feed");
  }

  @SeededTest
  void logBudgetEndsACursorWithAnErrorAndNoGap(long seed) {
    startSimulation(
        seed,
        DeploymentSettings.DEFAULT.withNode(NodeSettings.DEFAULT.withDiskLimits(1 << 16, 1 << 20)),
        DAY);
    String cursor = readPage(ChangeOptions.DEFAULT).getCursor();
    simulation.runFor(Duration.ofSeconds(30));
    stopWrites();

    assertThatThrownBy(() -> readPage(ChangeOptions.DEFAULT.withCursor(cursor)))
        .hasMessageContaining("no replica has changes before");
    assertThat(describeChanges(awaitChanges(startConsumer(ChangeOptions.DEFAULT))))
        .isNotEmpty()
        .isSubsetOf(timeline.listChanges(tableId));
  }

  @SeededTest
  void cursorBeyondAnEmptiedStreamGetsAnErrorAtOnce(long seed) {
    startSimulation(seed, DeploymentSettings.DEFAULT, DAY);
    simulation.runFor(Duration.ofSeconds(20));
    String cursor = emptyStreamsAfterFirstCursor(ChangeOptions.Start.LATEST);

    assertThatThrownBy(() -> readPage(ChangeOptions.DEFAULT.withCursor(cursor)))
        .hasMessageContaining("is not in the stream");
  }

  @SeededTest
  void firstCursorGetsAnErrorAfterAnEmptiedStreamHasGrownPastIt(long seed) {
    assertErrorAfterRegrowth(seed, ChangeOptions.Start.LATEST);
  }

  @SeededTest
  void cursorOfACopyGetsAnErrorAfterAnEmptiedStreamHasGrownPastIt(long seed) {
    assertErrorAfterRegrowth(seed, ChangeOptions.Start.COPY);
  }

  private void assertErrorAfterRegrowth(long seed, ChangeOptions.Start start) {
    startSimulation(seed, DeploymentSettings.DEFAULT, DAY);
    String cursor = emptyStreamsAfterFirstCursor(start);
    writing = true;
    writeNextRow();
    simulation.runFor(Duration.ofSeconds(40));

    assertThatThrownBy(() -> readPage(ChangeOptions.DEFAULT.withCursor(cursor)))
        .hasMessageContaining("is not in the stream");
  }

  private String emptyStreamsAfterFirstCursor(ChangeOptions.Start start) {
    stopWrites();
    String cursor = readPage(ChangeOptions.DEFAULT.withStart(start)).getCursor();
    Scenario.requireCompleted(simulation.awaitResult(simulation.getOperator().startOffline()));
    simulation.getPair().getServers().forEach(SimulatedServer::cutPower);
    simulation.getDeployment().getThirdCluster().getServers().forEach(SimulatedServer::cutPower);
    for (SimulatedServer server : simulation.getPair().getServers()) {
      server.getDisk().restoreImage(new DiskImage());
      server.start();
    }
    simulation.runFor(Duration.ofSeconds(5));
    simulation.awaitResult(
        simulation
            .getOperator()
            .recoverPartitions(
                new AdminRequest.RecoverPartitions(EAST, List.of(), null, true, true, true)));
    Scenario.writeToEveryPartition(simulation);
    return cursor;
  }

  @SeededTest
  void invalidCursorsAndTablesAreRefused(long seed) {
    startSimulation(seed, DeploymentSettings.DEFAULT, DAY);
    String cursor = readPage(ChangeOptions.DEFAULT.withShare(0, 2)).getCursor();

    assertThat(readPage(ChangeOptions.DEFAULT.withCursor(cursor).withShare(1, 4)).getProgress())
        .extracting(ChangePage.Progress::partition)
        .containsExactly(1);
    assertThatThrownBy(() -> readPage(ChangeOptions.DEFAULT.withCursor(cursor).withShare(1, 2)))
        .hasMessageContaining("the cursor has partitions 0 to 1");
    for (String invalid : List.of("", "?", "AAAA", cursor.substring(1), cursor + "AAAA")) {
      assertThatThrownBy(() -> readPage(ChangeOptions.DEFAULT.withCursor(invalid)))
          .hasMessageContaining("is not the cursor");
    }
    assertThatThrownBy(() ->
            simulation.awaitResult(
                ChangeRead.readPage(router, client, RowKey.TABLE, ChangeOptions.DEFAULT, SETTINGS)))
        .hasMessageContaining("set-change-retention");
    simulation.awaitResult(client.dropTable(TABLE));
    simulation.awaitResult(client.createTable(TABLE, RowKey.SCHEMA.withChangeRetention(DAY)));
    assertThatThrownBy(() -> readPage(ChangeOptions.DEFAULT.withCursor(cursor)))
        .hasMessageContaining("of tableId=" + tableId);
  }

  private ChangePage readPage(ChangeOptions options) {
    return simulation.awaitResult(ChangeRead.readPage(router, client, TABLE, options, SETTINGS));
  }

  @SeededTest
  void randomFaultsCauseNoGapAndShowNoLostWrite(long seed) {
    var queue = new EventQueue(seed);
    DeploymentSettings drawn = DeploymentSettings.drawSettings(queue);
    startSimulation(
        queue, drawn.withNode(drawn.node().withDiskLimits(Long.MAX_VALUE, 1 << 20)), DAY);
    ChangeConsumer following = startConsumer(ChangeOptions.DEFAULT);
    var operator = new RandomOperator(simulation.getOperator(), simulation.getDeployment());
    var faults = new FaultInjector(simulation.getDeployment(), List.of());
    operator.start();
    faults.start();
    simulation.runFor(events.drawDuration(1000, 15_000));
    ChangeConsumer copy = startConsumer(ChangeOptions.DEFAULT.withStart(ChangeOptions.Start.COPY));
    simulation.runFor(Duration.ofSeconds(15));
    operator.stop();
    faults.stop();
    simulation.runUntil("every command had ended", operator::isIdle);
    simulation.runFor(Duration.ofSeconds(10));
    stopWrites();

    assertEveryChange(following);
    assertCopy(copy);
  }
}
