package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.LinkFixture.LINK;
import static io.batondb.verification.simulation.LinkFixture.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.core.common.NodeSettings;
import io.batondb.producer.Destination;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Message;
import io.batondb.protocol.cluster.PairStatus;
import io.batondb.protocol.cluster.RoleChange;
import io.batondb.protocol.cluster.Transition;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.protocol.message.Failure;
import io.batondb.protocol.message.LinkSequence;
import io.batondb.protocol.message.WriteRequest;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.protocol.schema.Column;
import io.batondb.protocol.schema.ColumnType;
import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.cluster.Deployment;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.operator.Operator;
import io.batondb.verification.simulation.runtime.Machine;
import io.batondb.verification.simulation.runtime.PathFilter;
import io.batondb.verification.simulation.workload.RowKey;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** An inbound link whose source's log no longer reaches back to the target's cursors. */
final class BackfillScenarioTest {
  private static final String APP_TABLE = "app";
  private static final int KEY_COUNT = 600;
  private static final int VALUE_BYTES = 10_000;
  private static final long LOG_BUDGET_BYTES = 1 << 20;
  private static final Duration GRACE = Duration.ofSeconds(20);

  /**
   * Returns a fixture whose source has several pages of rows in each partition, and has truncated
   * its log.
   */
  private static LinkFixture createExistingRows(long seed) {
    var fixture = new LinkFixture(seed);
    fixture.createTargetTable();
    fixture.putRows(KEY_COUNT, VALUE_BYTES);
    fixture.waitForTruncation();
    return fixture;
  }

  private static void startSlowBackfill(LinkFixture fixture) {
    fixture.deployment.getNetwork().limitBandwidth(fixture.selectLinkTraffic(), 1 << 20);
    fixture.createLink();
    fixture.runUntil("the first page", () -> fixture.countBackfillPages() > 0);
  }

  private static SimulatedServer getFirstSender(LinkFixture fixture) {
    Machine machine =
        fixture.sentRequests.stream()
            .filter(LinkFixture.Sent::isBackfillPage)
            .findFirst()
            .orElseThrow()
            .sender();
    return Objects.requireNonNull(fixture.source.pair().findServer(machine));
  }

  @SeededTest
  void newLinkSendsRowsAndTombstonesAndKeepsNewerRowsOfTheTarget(long seed) {
    var fixture = new LinkFixture(seed);
    fixture.createTargetTable();
    fixture.awaitResult(
        fixture.target.client().put(TABLE, Map.of("parcel", "p1", "hop", 0L, "value", "older")));
    fixture.putRows(KEY_COUNT, VALUE_BYTES);
    fixture.deleteRow(1);
    fixture.waitForTruncation();
    fixture.awaitResult(
        fixture.target.client().put(TABLE, Map.of("parcel", "p500", "hop", 0L, "value", "newer")));
    fixture.expectedValues.put("p500", "newer");

    startSlowBackfill(fixture);

    PairStatus.LinkStatus status = fixture.getStatus();
    assertThat(status.backfillCount()).isPositive();
    assertThat(status.backfilledRowCount()).isPositive();
    assertThat(status.pendingPositions()).isNull();
    fixture.putRows(1, 10);
    fixture.deleteRow(2);
    fixture.verifyTarget();
  }

  @SeededTest
  void tableThatTheTargetCreatesLaterOrAgainIsBackfilled(long seed) {
    var fixture = new LinkFixture(seed);
    fixture.createLink(TABLE);
    fixture.putRows(KEY_COUNT, VALUE_BYTES);
    fixture.waitForError("table=scans does not exist in the target");
    for (int round = 0; round < 2; round++) {
      fixture.waitForTruncation();
      fixture.sentRequests.clear();

      fixture.createTargetTable();
      fixture.runUntil("the first page", () -> fixture.countBackfillPages() > 0);

      fixture.verifyTarget();
      fixture.awaitResult(fixture.target.client().dropTable(TABLE));
    }
  }

  @SeededTest
  void pausedLinkStaysWithinTheLogBudgetAndLosesNoDelete(long seed) {
    LinkFixture fixture = startLinkWithSmallBudget(seed);
    fixture.setPaused(true);
    exceedLogBudget(fixture);
    assertThat(fixture.getStatus().describeState()).isEqualTo("paused");

    fixture.setPaused(false);

    fixture.verifyTarget();
    assertThat(fixture.countBackfillPages()).isPositive();
  }

  @SeededTest
  void restartedMajorityDoesNotWaitForALogThatTheBudgetHasTruncated(long seed) {
    LinkFixture fixture = startLinkWithSmallBudget(seed);
    fixture.setPaused(true);
    exceedLogBudget(fixture);
    List<SimulatedServer> servers = fixture.source.pair().getServers();
    servers.getLast().kill();
    fixture.events.runFor(Duration.ofSeconds(5));
    for (SimulatedServer server : servers.subList(0, 2)) {
      server.kill();
      server.start();
      fixture.runUntil("the server was ready", server::isReady);
    }

    fixture.setPaused(false);

    fixture.verifyTarget();
  }

  @SeededTest
  void cutLinkStaysWithinTheLogBudgetAndLosesNoDelete(long seed) {
    LinkFixture fixture = startLinkWithSmallBudget(seed);
    Scheduler.Cancellable cut = fixture.deployment.getNetwork().block(fixture.selectLinkTraffic());
    exceedLogBudget(fixture);
    fixture.waitForError("the target has confirmed nothing");

    cut.cancel();

    fixture.verifyTarget();
    assertThat(fixture.countBackfillPages()).isPositive();
  }

  @SeededTest
  void throttledLinkStaysWithinTheLogBudgetAndLosesNoDelete(long seed) {
    LinkFixture fixture = startLinkWithSmallBudget(seed);
    fixture.awaitResult(fixture.target.client().createTable(APP_TABLE, RowKey.SCHEMA));
    List<Scheduler.Cancellable> flushBacklogs =
        fixture.target.pair().getServers(Deployment.EAST).stream()
            .map(server -> server.getDisk().addFlushBacklog())
            .toList();
    startAppWrites(fixture);
    exceedLogBudget(fixture);
    fixture.waitForError("the target has confirmed nothing");

    flushBacklogs.forEach(Scheduler.Cancellable::cancel);

    fixture.verifyTarget();
    assertThat(fixture.countBackfillPages()).isPositive();
  }

  /** Writes to every partition of the target once per {@link Scenario#REQUEST_INTERVAL}. */
  @SuppressWarnings("FutureReturnValueIgnored")
  private static void startAppWrites(LinkFixture fixture) {
    for (RowKey key : RowKey.listKeysByPartition(fixture.target.pair().getPartitionCount())) {
      fixture.target.client().delete(APP_TABLE, key.toColumns());
    }
    fixture.events.schedule(Scenario.REQUEST_INTERVAL, () -> startAppWrites(fixture));
  }

  private static LinkFixture startLinkWithSmallBudget(long seed) {
    var fixture = new LinkFixture(seed, LOG_BUDGET_BYTES, GRACE);
    fixture.createTargetTable();
    fixture.createLink();
    fixture.putRows(KEY_COUNT + 1, 10);
    fixture.verifyTarget();
    return fixture;
  }

  /**
   * Writes more than a link holds in flight, and a delete that becomes older than the grace period.
   */
  private static void exceedLogBudget(LinkFixture fixture) {
    for (int count = 0; count < 4; count++) {
      fixture.putRows(KEY_COUNT, VALUE_BYTES);
    }
    fixture.deleteRow(KEY_COUNT);
    fixture.putRows(KEY_COUNT, VALUE_BYTES);
    fixture.waitForTruncation();
    fixture.waitForTruncation();
    assertThat(fixture.getSourceLogBytes()).isLessThan(2 * LOG_BUDGET_BYTES);
    fixture.sentRequests.clear();
  }

  @SeededTest
  void backfillSurvivesLeaderChangesAndSwitchoversUnderWrites(long seed) {
    LinkFixture fixture = createExistingRows(seed);
    Operator operator = fixture.createOperator();
    startSlowBackfill(fixture);

    for (int round = 0; round < 3; round++) {
      SimulatedServer server =
          round == 0
              ? getFirstSender(fixture)
              : fixture.events.drawElement(fixture.source.pair().getServers());
      server.kill();
      fixture.putRows(20, 10);
      fixture.deleteRow(100 + round);
      server.start();
      fixture.events.runFor(fixture.events.drawDuration(0, 2000));
      RoleChange change =
          fixture.awaitResult(
              operator.startSwitchover(true, Duration.ofSeconds(30), Scenario.LONG_TIMEOUT));
      assertThat(change.outcome()).isEqualTo(RoleChange.Outcome.COMPLETED);
    }

    fixture.verifyTarget();
  }

  @SeededTest
  void switchoverAndCatalogChangeDoNotRestartABackfill(long seed) {
    LinkFixture fixture = createExistingRows(seed);
    Operator operator = fixture.createOperator();
    startSlowBackfill(fixture);

    CompletableFuture<RoleChange> switchover =
        operator.startSwitchover(true, Duration.ofSeconds(30), Scenario.LONG_TIMEOUT);
    fixture.awaitResult(
        fixture.target.client().addColumn(TABLE, new Column("note", ColumnType.TEXT)));
    fixture.awaitResult(switchover);

    fixture.verifyTarget();
    assertThat(
            fixture.sentRequests.stream()
                .filter(LinkFixture.Sent::isBackfillPage)
                .map(sent -> ((WriteRequest) sent.request()).batch())
                .map(batch -> batch.producer() + "/" + LinkSequence.getPosition(batch.sequence()))
                .distinct())
        .as("snapshots")
        .hasSize(fixture.source.pair().getPartitionCount());
  }

  @SeededTest
  void delayedPagesOfADeposedLeaderDoNotOverwriteLaterRowsOfEqualVersion(long seed) {
    var fixture = new LinkFixture(seed);
    fixture.createTargetTable();
    long version = fixture.source.router().getScheduler().getWallMicros();
    fixture.loadRows(KEY_COUNT, VALUE_BYTES, version);
    fixture.waitForTruncation();
    startSlowBackfill(fixture);
    SimulatedServer deposed = getFirstSender(fixture);
    fixture.deployment.getNetwork().block(PathFilter.around(deposed.getMachine()::equals));
    fixture.events.runFor(Duration.ofMillis(100));
    List<LinkFixture.Sent> delayed =
        fixture.sentRequests.stream()
            .filter(sent ->
                sent.sender().equals(deposed.getMachine())
                    && sent.request() instanceof WriteRequest)
            .toList();

    fixture.loadRows(KEY_COUNT, 10, version);
    // An even seed delivers the pages during the next backfill too.
    if (seed % 2 == 0) {
      deliverRequests(fixture, delayed);
    }
    fixture.verifyTarget();
    deliverRequests(fixture, delayed);

    assertThat(delayed).anyMatch(LinkFixture.Sent::isBackfillPage);
    fixture.verifyTarget();
  }

  private static void deliverRequests(LinkFixture fixture, List<LinkFixture.Sent> requests) {
    for (LinkFixture.Sent sent : requests) {
      var response = new CompletableFuture<Message>();
      fixture.target.router().send(Destination.OWNER_LEADER, sent.request(), response::complete);
      assertThat(fixture.awaitResult(response))
          .matches(answer ->
              !(answer instanceof Failure failure) || failure.code() == ErrorCode.SEQUENCE_GAP);
    }
  }

  @SeededTest
  void rowsThatAForcedFailoverHasLostAreBackfilled(long seed) {
    var fixture = new LinkFixture(seed, LOG_BUDGET_BYTES, NodeSettings.DEFAULT.tombstoneGrace());
    fixture.createTargetTable();
    fixture.createLink();
    fixture.putRows(10, 10);
    fixture.verifyTarget();
    SimulatedPair pair = fixture.target.pair();
    pair.getServers(Deployment.WEST).forEach(SimulatedServer::kill);
    fixture.putRows(KEY_COUNT, VALUE_BYTES);
    fixture.verifyTarget();
    fixture.waitForTruncation();
    fixture.sentRequests.clear();

    pair.getServers(Deployment.EAST).forEach(SimulatedServer::kill);
    pair.getServers(Deployment.WEST).forEach(SimulatedServer::start);
    fixture.runUntil(
        "a failover could run",
        () ->
            fixture.awaitResult(fixture.target.client().getStatus()).failoverBlockers().isEmpty());
    fixture.call(
        fixture.target,
        new Destination.AnyServer(Deployment.WEST),
        new AdminRequest.StartTransition(
            new Transition("failover", Transition.Kind.FAILOVER, Deployment.WEST, false, "test", 0),
            1),
        AdminRequest.TransitionResponse.class);

    fixture.runUntil("the first page", () -> fixture.countBackfillPages() > 0);
    fixture.verifyTarget();
  }

  @SeededTest
  void tombstonesOfABackfillDoNotRaiseTheHorizonAboveItsLaterPages(long seed) {
    var fixture = new LinkFixture(seed, 4, 2, NodeSettings.DEFAULT.withTombstoneGrace(GRACE));
    fixture.createTargetTable();
    fixture.putRows(3 * KEY_COUNT / 2, VALUE_BYTES);
    fixture.waitForTruncation();
    IntStream.range(0, 100).forEach(fixture::deleteRow);

    fixture.deployment.getNetwork().limitBandwidth(fixture.selectLinkTraffic(), 500_000);
    fixture.createLink();

    fixture.verifyTarget();
    assertThat(fixture.countBackfillPages()).isPositive();
  }

  @SeededTest
  void rowsBelowTheHorizonStallTheLinkUntilTheOperatorSkipsThem(long seed) {
    var fixture = new LinkFixture(seed, Long.MAX_VALUE, GRACE);
    fixture.createTargetTable();
    fixture.putRows(KEY_COUNT, VALUE_BYTES);
    fixture.events.runFor(Duration.ofSeconds(2));
    for (RowKey key : RowKey.listKeysByPartition(fixture.target.pair().getPartitionCount())) {
      fixture.awaitResult(fixture.target.client().delete(TABLE, key.toColumns()));
    }
    fixture.waitForTruncation();
    long skipBeforeMicros = fixture.source.router().getScheduler().getWallMicros();
    fixture.expectedValues.clear();
    fixture.putRows(20, 10);

    fixture.createLink();
    fixture.waitForError("--skip-before");
    fixture.changeLinks(new AdminRequest.UpdateLink(LINK, false, skipBeforeMicros));

    fixture.verifyTarget();
  }
}
