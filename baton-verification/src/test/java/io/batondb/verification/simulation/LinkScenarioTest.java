package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.LinkFixture.LINK;
import static io.batondb.verification.simulation.LinkFixture.TABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.batondb.client.ReadOptions;
import io.batondb.core.common.NodeSettings;
import io.batondb.producer.Destination;
import io.batondb.protocol.Message;
import io.batondb.protocol.cluster.InboundLink;
import io.batondb.protocol.cluster.InboundLinks;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.protocol.message.CursorRequest;
import io.batondb.protocol.message.WriteRequest;
import io.batondb.protocol.runtime.Lane;
import io.batondb.protocol.schema.Column;
import io.batondb.protocol.schema.ColumnType;
import io.batondb.protocol.schema.TableSchema;
import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.workload.RowKey;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** An inbound link that follows its source's log, under an operator's changes. */
final class LinkScenarioTest {
  private static final int KEY_COUNT = 400;
  private static final int VALUE_BYTES = 10_000;
  private static final long WRITTEN_BYTES = (long) KEY_COUNT * VALUE_BYTES;

  private static LinkFixture startLink(long seed) {
    var fixture = new LinkFixture(seed);
    fixture.createTargetTable();
    fixture.createLink();
    fixture.putRows(10, 10);
    fixture.verifyTarget();
    return fixture;
  }

  @SeededTest
  void pausedLinkKeepsTheLogAcrossRestartsAndResumesWithoutABackfill(long seed) {
    LinkFixture fixture = startLink(seed);
    fixture.setPaused(true);
    Map<String, String> valuesBefore = fixture.readTargetValues();
    fixture.putRows(KEY_COUNT, VALUE_BYTES);

    fixture.source.pair().getServers().forEach(SimulatedServer::kill);
    fixture.source.pair().getServers().forEach(SimulatedServer::start);
    fixture.waitForTruncation();

    assertThat(fixture.readTargetValues()).isEqualTo(valuesBefore);
    assertThat(fixture.getStatus().describeState()).isEqualTo("paused");
    assertThat(fixture.getStatus().pendingPositions()).isGreaterThanOrEqualTo(KEY_COUNT);
    fixture.setPaused(false);
    fixture.verifyTarget();
    assertThat(fixture.countBackfillPages()).isZero();
    fixture.waitForTruncation();
    assertThat(fixture.getSourceLogBytes()).isLessThan(WRITTEN_BYTES / 2);
  }

  @SeededTest
  void droppedLinkReleasesTheLogAndDisconnects(long seed) {
    LinkFixture fixture = startLink(seed);
    fixture.setPaused(true);
    fixture.putRows(KEY_COUNT, VALUE_BYTES);
    fixture.waitForTruncation();
    assertThat(fixture.getSourceLogBytes()).isGreaterThan(WRITTEN_BYTES);

    fixture.changeLinks(new AdminRequest.DropLink(LINK));
    fixture.events.runFor(Duration.ofSeconds(1));
    var messages = new ArrayList<Message>();
    fixture
        .deployment
        .getNetwork()
        .addObserver((sender, receiver, message) -> {
          if (fixture.selectLinkTraffic().matches(sender, receiver, Lane.CLIENT)) {
            messages.add(message);
          }
        });
    fixture.waitForTruncation();

    assertThat(messages).isEmpty();
    assertThat(fixture.getSourceLogBytes()).isLessThan(WRITTEN_BYTES / 2);
    assertThat(fixture.awaitResult(fixture.source.client().getStatus()).links()).isEmpty();
  }

  @SeededTest
  void onlyChosenTablesAreSent(long seed) {
    var fixture = new LinkFixture(seed);
    fixture.createTargetTable();
    fixture.createLink("later");
    fixture.putRows(10, 10);
    fixture.waitForError("table=later does not exist in the source");

    List.of(fixture.source, fixture.target)
        .forEach(side -> fixture.awaitResult(side.client().createTable("later", RowKey.SCHEMA)));
    fixture.awaitResult(fixture.source.client().put("later", Map.of("parcel", "a", "hop", 0L)));

    fixture.runUntil(
        "the row arrived",
        () ->
            fixture
                .awaitResult(
                    fixture
                        .target
                        .client()
                        .get("later", new RowKey("a", 0).toColumns(), ReadOptions.STRONG))
                .isPresent());
    fixture.expectedValues.clear();
    fixture.verifyTarget();
  }

  @SeededTest
  void columnOfTheTargetIsNullAndColumnOfTheSourceStallsUntilTheTargetHasIt(long seed) {
    LinkFixture fixture = startLink(seed);
    fixture.awaitResult(
        fixture.target.client().addColumn(TABLE, new Column("note", ColumnType.TEXT)));
    fixture.putRows(20, 10);
    fixture.verifyTarget();

    var weight = new Column("weight", ColumnType.BIGINT);
    fixture.awaitResult(fixture.source.client().addColumn(TABLE, weight));
    fixture.awaitResult(
        fixture
            .source
            .client()
            .put(TABLE, Map.of("parcel", "heavy", "hop", 0L, "value", "v", "weight", 7L)));
    fixture.expectedValues.put("heavy", "v");
    fixture.waitForError("the target table lacks source columns [weight:");
    fixture.awaitResult(fixture.target.client().addColumn(TABLE, weight));

    fixture.verifyTarget();
    Map<String, @Nullable Object> row =
        fixture
            .awaitResult(
                fixture
                    .target
                    .client()
                    .get(TABLE, new RowKey("heavy", 0).toColumns(), ReadOptions.STRONG))
            .orElseThrow();
    assertThat(row.get("weight")).isEqualTo(7L);
    assertThat(row.get("note")).isNull();
  }

  @SeededTest
  void versionInTheFutureStallsTheLinkUntilTheTargetsClockIsNear(long seed) {
    LinkFixture fixture = startLink(seed);
    Map<String, String> valuesBefore = fixture.readTargetValues();
    setSourceTime(fixture, Duration.ofSeconds(65));
    fixture.putRows(20, 10);
    setSourceTime(fixture, Duration.ZERO);

    // After a change of leader, the error names the source's stream time until the next attempt.
    fixture.runUntil("the link had an error", () -> !fixture.getStatus().errors().isEmpty());
    for (int count = 0; count < 20; count++) {
      fixture.events.runFor(Duration.ofMillis(700));
      assertThat(fixture.getStatus().errors()).isNotEmpty();
    }

    fixture.waitForError("ahead of the agreed time");
    assertThat(fixture.readTargetValues()).isEqualTo(valuesBefore);
    fixture.verifyTarget();
  }

  /** The source follows a step of its clocks only if the operator accepts it. */
  private static void setSourceTime(LinkFixture fixture, Duration offset) {
    var source = fixture.source.pair();
    source.getServers().forEach(server -> server.getMachine().setClockOffset(offset));
    fixture.events.runFor(Duration.ofSeconds(3));
    fixture.call(
        fixture.source,
        Destination.ANY_SERVER,
        new AdminRequest.AcceptTime(source.getClusters().getFirst(), true),
        AdminRequest.TimeStep.class);
    fixture.events.runFor(Duration.ofSeconds(1));
  }

  @SeededTest
  void linkNeverPushesToAnotherPair(long seed) {
    var fixture = new LinkFixture(seed);
    fixture.createTargetTable();
    fixture.changeLinks(
        new AdminRequest.CreateLink(
            new InboundLink(LINK, "other-id", fixture.target.pair().getSeeds())));
    fixture.putRows(10, 10);
    fixture.events.runFor(Duration.ofSeconds(15));

    fixture.waitForError("no server of targetPairId=other-id");
    assertThat(fixture.getStatus().errors())
        .anyMatch(error -> error.contains(fixture.target.pair().getRoles().pairId()));
    assertThat(fixture.readTargetValues()).isEmpty();
  }

  @Test
  void targetMustShareAnExpiryByANonKeyColumn() {
    var fixture = new LinkFixture(1);
    var schema =
        new TableSchema(
            List.of(new Column("id", ColumnType.TEXT), new Column("at", ColumnType.TIMESTAMP)),
            "id",
            List.of());
    fixture.awaitResult(
        fixture.source.client().createTable("events", schema.withTtl(Duration.ofDays(1), "at")));
    fixture.awaitResult(fixture.target.client().createTable("events", schema));

    fixture.createLink();

    fixture.waitForError("ttlColumn=at");
  }

  @Test
  void invalidLinksAreRefused() {
    var fixture = new LinkFixture(1);
    fixture.createLink(TABLE);
    fixture.createLink(TABLE);
    SimulatedPair source = fixture.source.pair();
    SimulatedPair target = fixture.target.pair();
    var toSource =
        new AdminRequest.CreateLink(
            new InboundLink("back", source.getRoles().pairId(), source.getSeeds()));

    assertThatThrownBy(() -> fixture.createLink("other"))
        .hasMessageContaining("exists with other settings");
    assertThatThrownBy(() ->
            fixture.changeLinks(
                new AdminRequest.CreateLink(
                    new InboundLink("second", target.getRoles().pairId(), target.getSeeds()))))
        .hasMessageContaining("already pushes");
    assertThatThrownBy(() -> fixture.changeLinks(toSource))
        .hasMessageContaining("is the source itself");
    assertThatThrownBy(() ->
            fixture.call(fixture.target, Destination.ANY_SERVER, toSource, InboundLinks.class))
        .hasMessageContaining("must be a single cluster");
    assertThatThrownBy(() -> fixture.changeLinks(new AdminRequest.UpdateLink("absent", true, null)))
        .hasMessageContaining("link=absent does not exist");
  }

  /**
   * With {@code -Dbatondb.link.fullScale=true}: 64 source partitions, 1,024 target partitions and
   * 100,000 rows a second.
   */
  @Test
  void requestRateFollowsTheTargetsPartitionCount() {
    boolean fullScale = Boolean.getBoolean("batondb.link.fullScale");
    int partitionCount = fullScale ? 1024 : 64;
    var fixture = new LinkFixture(1, partitionCount / 16, partitionCount, NodeSettings.DEFAULT);
    fixture.createTargetTable();
    fixture.createLink();
    fixture.verifyTarget();

    fixture.sentRequests.clear();
    fixture.events.runFor(Duration.ofSeconds(10));
    assertThat(countRequests(fixture, WriteRequest.class))
        .as("empty batches")
        .isBetween(1L, partitionCount * 11L / 10);
    assertThat(countRequests(fixture, CursorRequest.class))
        .as("cursor reads")
        .isBetween(1L, partitionCount * 11L / 10);

    fixture.sentRequests.clear();
    int rowsPerTick = partitionCount * 5;
    for (int tick = 0; tick < 40; tick++) {
      var _ = fixture.source.client().putAll(TABLE, fixture.createRows(rowsPerTick, 10));
      fixture.events.runFor(Duration.ofMillis(50));
    }
    assertThat(countRequests(fixture, WriteRequest.class) / 2)
        .as("batches per second")
        .isBetween(1L, Math.min(4300, partitionCount * 21L));
    fixture.events.runFor(Duration.ofSeconds(1));
    assertThat(fixture.getStatus().pendingPositions()).isLessThan(partitionCount);
  }

  private static long countRequests(LinkFixture fixture, Class<? extends Message> type) {
    return fixture.sentRequests.stream().filter(sent -> type.isInstance(sent.request())).count();
  }
}
