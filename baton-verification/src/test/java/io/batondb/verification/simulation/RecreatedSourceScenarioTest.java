package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.LinkFixture.LINK;
import static io.batondb.verification.simulation.LinkFixture.TABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.batondb.core.control.metadata.Documents;
import io.batondb.protocol.Json;
import io.batondb.protocol.cluster.InboundLinks;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.runtime.PathFilter;
import io.batondb.verification.simulation.storage.SimulatedRoleStore;
import io.batondb.verification.simulation.workload.RowKey;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** A linked table that is dropped in the source and created again, with fewer rows. */
final class RecreatedSourceScenarioTest {
  private static final int OLD_KEY_COUNT = 50;
  private static final int NEW_KEY_COUNT = 20;
  private static final String STALL_ADVICE =
      "baton inbound resume %s --accept-stale-rows %s".formatted(LINK, TABLE);

  private static LinkFixture createDeliveredRows(long seed) {
    var fixture = new LinkFixture(seed);
    fixture.createTargetTable();
    fixture.createLink();
    fixture.putRows(OLD_KEY_COUNT, 10);
    fixture.verifyTarget();
    return fixture;
  }

  private static void recreateTable(LinkFixture fixture, LinkFixture.Side side) {
    fixture.awaitResult(side.client().dropTable(TABLE));
    fixture.awaitResult(side.client().createTable(TABLE, RowKey.SCHEMA));
  }

  /** Writes new rows to the source, which must not reach the target. */
  private static void verifyStall(LinkFixture fixture) {
    Map<String, String> oldValues = fixture.readTargetValues();
    fixture.putRows(NEW_KEY_COUNT, 10);
    fixture.waitForError(STALL_ADVICE);
    fixture.events.runFor(Duration.ofSeconds(15));
    assertThat(fixture.readTargetValues()).isEqualTo(oldValues);
  }

  @SeededTest
  void linkStallsAlsoAfterARestartUntilTheTargetTableIsCreatedAgain(long seed) {
    LinkFixture fixture = createDeliveredRows(seed);
    recreateTable(fixture, fixture.source);
    fixture.expectedValues.clear();
    verifyStall(fixture);
    fixture.source.pair().getServers().forEach(SimulatedServer::cutPower);
    fixture.source.pair().getServers().forEach(SimulatedServer::start);
    verifyStall(fixture);

    recreateTable(fixture, fixture.target);
    fixture.verifyTarget();
  }

  @SeededTest
  void staleRowsAreAcceptedForOneReplacementOnly(long seed) {
    LinkFixture fixture = createDeliveredRows(seed);
    for (int round = 0; round < 2; round++) {
      recreateTable(fixture, fixture.source);
      fixture.changeLinks(new AdminRequest.UpdateLink(LINK, false, null));
      verifyStall(fixture);
      fixture.changeLinks(new AdminRequest.UpdateLink(LINK, false, null, List.of(TABLE)));
      fixture.verifyTarget();
    }
    assertThatThrownBy(() ->
            fixture.changeLinks(new AdminRequest.UpdateLink(LINK, false, null, List.of("scan"))))
        .hasMessageContaining("table=scan is not a table of link=" + LINK);
  }

  @SeededTest
  void newLinkKnowsTheTableOfTheDroppedOne(long seed) {
    LinkFixture fixture = createDeliveredRows(seed);
    fixture.changeLinks(new AdminRequest.DropLink(LINK));
    recreateTable(fixture, fixture.source);
    fixture.createLink();
    verifyStall(fixture);
    fixture.changeLinks(new AdminRequest.CreateLink(fixture.describeLink(), List.of(TABLE)));
    fixture.verifyTarget();
  }

  @SeededTest
  void firstRowsOfATableWaitForTheSourcesRoleStore(long seed) {
    var fixture = new LinkFixture(seed);
    fixture.createLink();
    fixture.putRows(OLD_KEY_COUNT, 10);
    Scheduler.Cancellable outage =
        fixture
            .deployment
            .getNetwork()
            .block(PathFilter.around(fixture.source.pair().getRoleStore().getMachine()::equals));
    fixture.createTargetTable();
    fixture.waitForError("role store");
    assertThat(fixture.readTargetValues()).isEmpty();
    outage.cancel();
    fixture.verifyTarget();
  }

  @SeededTest
  void restoredSourceDoesNotSendATableThatItHadDropped(long seed) {
    LinkFixture fixture = createDeliveredRows(seed);
    SimulatedPair source = fixture.source.pair();
    Map<String, String> backupValues = Map.copyOf(fixture.expectedValues);
    source.getServers().forEach(SimulatedServer::kill);
    source.getServers().forEach(server -> server.getDisk().createBackup());
    fixture.events.runFor(Duration.ofSeconds(1));
    long backupNanos = fixture.events.getNanoTime();
    source.getServers().forEach(SimulatedServer::start);
    recreateTable(fixture, fixture.source);
    recreateTable(fixture, fixture.target);
    fixture.expectedValues.clear();
    fixture.putRows(1, 10);
    fixture.verifyTarget();

    source.getServers().forEach(SimulatedServer::kill);
    fixture.events.runFor(Duration.ofSeconds(1));
    source
        .getServers()
        .forEach(server -> server.getDisk().restoreImage(server.getDisk().findBackup()));
    source.getRoleStore().discardRevisionsAfter(backupNanos);
    source.getServers().forEach(SimulatedServer::start);
    fixture.events.runFor(Duration.ofSeconds(20));

    assertThat(fixture.readTargetValues()).isEqualTo(fixture.expectedValues);
    fixture.waitForError("as after a restore");
    fixture.expectedValues.putAll(backupValues);
    recreateTable(fixture, fixture.target);
    fixture.verifyTarget();
  }

  /** Release 0.1.0 stored no bindings. */
  @SeededTest
  void pausedLinkWithoutABindingKnowsTheDroppedTable(long seed) {
    LinkFixture fixture = createDeliveredRows(seed);
    fixture.setPaused(true);
    SimulatedRoleStore store = fixture.source.pair().getRoleStore();
    InboundLinks links = Json.decode(store.getDocument(Documents.LINKS).data(), InboundLinks.class);
    Scheduler.Cancellable cut = fixture.deployment.getNetwork().block(fixture.selectLinkTraffic());
    fixture.source.pair().getServers().forEach(SimulatedServer::kill);
    store.applyTransaction(
        List.of(Documents.put(Documents.LINKS, links.version(), links.withBindings(List.of()))));
    fixture.source.pair().getServers().forEach(SimulatedServer::start);
    recreateTable(fixture, fixture.source);
    cut.cancel();
    fixture.setPaused(false);

    verifyStall(fixture);
    fixture.changeLinks(new AdminRequest.UpdateLink(LINK, false, null, List.of(TABLE)));
    fixture.verifyTarget();
  }
}
