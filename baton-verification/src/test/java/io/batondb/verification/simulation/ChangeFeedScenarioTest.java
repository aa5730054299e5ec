package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.cluster.Deployment.EAST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.batondb.client.Change;
import io.batondb.client.ChangeOptions;
import io.batondb.client.ChangePage;
import io.batondb.client.ChangeRead;
import io.batondb.client.ClientCore;
import io.batondb.client.Futures;
import io.batondb.core.common.NodeSettings;
import io.batondb.producer.Router;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.check.RowTimeline;
import io.batondb.verification.simulation.cluster.DeploymentSettings;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.fault.FaultInjector;
import io.batondb.verification.simulation.operator.RandomOperator;
import io.batondb.verification.simulation.runtime.EventQueue;
import io.batondb.verification.simulation.workload.RowKey;
import io.batondb.verification.simulation.workload.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Consumers of a change feed get exactly the writes that survive, in order, or an error. */
final class ChangeFeedScenarioTest {
  private static final String TABLE = "followed";
  private static final Duration DAY = Duration.ofDays(1);
  private static final ChangeRead.Settings SETTINGS =
      new ChangeRead.Settings(Simulation.PROGRESS_TIMEOUT, 1 << 20, _ -> {});

  private Simulation simulation;
  private EventQueue events;
  private RowTimeline timeline;
  private Router router;
  private ClientCore client;
  private int tableId;
  private int writeCount;
  private int pendingWriteCount;
  private boolean writing;

  /** Reads pages for ever, and continues after every retryable failure. */
  private final class Consumer {
    final List<Change> changes = new ArrayList<>();
    ChangeOptions options;
    @Nullable Throwable failure;
    int caughtUpCount;

    Consumer(ChangeOptions start) {
      options = start.withMaxWait(Duration.ofMillis(300));
      readNextPage();
    }

    private void readNextPage() {
      ChangeRead.readPage(router, client, TABLE, options, SETTINGS)
          .whenComplete((page, cause) -> {
            if (page != null) {
              page.streamChanges().forEach(changes::add);
              options = options.withCursor(page.getCursor());
              caughtUpCount += page.isCaughtUp() ? 1 : 0;
            } else if (!(Futures.unwrapFailure(cause) instanceof BatonException exception
                && exception.getCode().isRetryable())) {
              failure = cause;
              return;
            }
            router.getScheduler().schedule(events.drawDuration(1, 200), this::readNextPage);
          });
    }

    List<Change> awaitChanges() {
      int expectedCount = caughtUpCount + 2;
      simulation.runUntil(
          "the consumer had caught up", () -> failure != null || caughtUpCount >= expectedCount);
      assertThat(failure).isNull();
      return changes;
    }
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

  private static List<String> describeChanges(List<Change> changes) {
    return changes.stream()
        .sorted(Comparator.comparingInt(Change::partition))
        .map(change ->
            RowTimeline.describeChange(
                change.partition(),
                change.position(),
                change.version(),
                RowKey.toEntry(change.row())))
        .toList();
  }

  private void assertEveryChange(Consumer... consumers) {
    assertThat(
            describeChanges(
                Stream.of(consumers)
                    .flatMap(consumer -> consumer.awaitChanges().stream())
                    .toList()))
        .isNotEmpty()
        .isEqualTo(timeline.listChanges(tableId));
  }

  private void assertCopy(Consumer consumer) {
    var latest = new TreeMap<String, Change>();
    consumer
        .awaitChanges()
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

  @SeededTest
  void cursorSurvivesASwitchoverAFailoverAndARejoin(long seed) {
    startSimulation(seed, DeploymentSettings.DEFAULT, DAY);
    var first = new Consumer(ChangeOptions.DEFAULT.withShare(0, 3));
    var second = new Consumer(ChangeOptions.DEFAULT.withShare(1, 3));
    simulation.runFor(Duration.ofSeconds(2));
    Scenario.completeSwitchover(simulation);
    simulation.runFor(Duration.ofSeconds(2));
    Scheduler.Cancellable cut = Scenario.blockStream(simulation);
    simulation.runFor(Duration.ofSeconds(2));
    var copy = new Consumer(ChangeOptions.DEFAULT.withStart(ChangeOptions.Start.COPY));
    simulation.runFor(Duration.ofSeconds(2));
    Scenario.completeFailover(simulation);
    cut.cancel();
    assertThat(Scenario.awaitFinalReport(simulation).counts())
        .anyMatch(count -> count.tableId() == tableId);
    Scenario.completeRejoin(simulation, false);
    Scenario.completeSwitchover(simulation);
    stopWrites();

    assertEveryChange(first, second, new Consumer(ChangeOptions.DEFAULT.withShare(2, 3)));
    assertCopy(copy);
    assertThat(
            new Consumer(ChangeOptions.DEFAULT.withStart(ChangeOptions.Start.LATEST))
                .awaitChanges())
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

    assertEveryChange(new Consumer(ChangeOptions.DEFAULT));
  }

  @SeededTest
  void consumerBehindTheRetentionGetsAnErrorAndTheLogIsFreed(long seed) {
    startSimulation(
        seed,
        DeploymentSettings.DEFAULT.withNode(Scenario.checkpointEvery(Duration.ofMillis(300))),
        Duration.ofSeconds(10));
    var following = new Consumer(ChangeOptions.DEFAULT);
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
    assertThat(describeChanges(new Consumer(ChangeOptions.DEFAULT).awaitChanges()))
        .containsAll(
            describeChanges(
                following.changes.stream()
                    .filter(change -> change.version() > retainedMicros + 1_000_000)
                    .toList()))
        .isSubsetOf(
            describeChanges(
                following.changes.stream()
                    .filter(change -> change.version() > retainedMicros - 2_000_000)
                    .toList()));
    assertCopy(new Consumer(ChangeOptions.DEFAULT.withStart(ChangeOptions.Start.COPY)));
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
    List<String> earlierChanges = timeline.listChanges(tableId);

    simulation.awaitResult(client.setChangeRetention(TABLE, Duration.ofSeconds(10)));
    List<String> optionalChanges = timeline.listChanges(tableId);
    simulation.runFor(Duration.ofSeconds(3));
    simulation.awaitResult(client.setChangeRetention(TABLE, DAY));
    simulation.awaitResult(client.createTable(TABLE, RowKey.SCHEMA));
    Scenario.completeSwitchover(simulation);
    simulation.runFor(Duration.ofSeconds(30));
    stopWrites();

    List<String> allChanges = timeline.listChanges(tableId);
    assertThat(describeChanges(new Consumer(ChangeOptions.DEFAULT).awaitChanges()))
        .containsAll(
            allChanges.stream().filter(change -> !optionalChanges.contains(change)).toList())
        .isSubsetOf(allChanges)
        .doesNotContainAnyElementsOf(earlierChanges);
    assertCopy(new Consumer(ChangeOptions.DEFAULT.withStart(ChangeOptions.Start.COPY)));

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
    assertThat(describeChanges(new Consumer(ChangeOptions.DEFAULT).awaitChanges()))
        .isNotEmpty()
        .isSubsetOf(timeline.listChanges(tableId));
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
        .hasMessageContaining("--change-retention");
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
    var following = new Consumer(ChangeOptions.DEFAULT);
    var operator = new RandomOperator(simulation.getOperator(), simulation.getDeployment());
    var faults = new FaultInjector(simulation.getDeployment(), List.of());
    operator.start();
    faults.start();
    simulation.runFor(events.drawDuration(1000, 15_000));
    var copy = new Consumer(ChangeOptions.DEFAULT.withStart(ChangeOptions.Start.COPY));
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
