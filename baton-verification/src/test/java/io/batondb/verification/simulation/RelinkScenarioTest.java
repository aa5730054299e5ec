package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.LinkFixture.LINK;
import static io.batondb.verification.simulation.LinkFixture.TABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.batondb.protocol.message.AdminRequest;
import io.batondb.verification.simulation.Scenario.SeededTest;
import java.time.Duration;
import java.util.List;

/** An inbound link that is dropped and created again, with deletes in between. */
final class RelinkScenarioTest {
  private static final int KEY_COUNT = 200;
  private static final int VALUE_BYTES = 30_000;
  private static final Duration GRACE = Duration.ofSeconds(100);

  private static LinkFixture createDeliveredRows(long seed) {
    var fixture = new LinkFixture(seed, Long.MAX_VALUE, GRACE);
    fixture.createTargetTable();
    fixture.createLink();
    fixture.putRows(KEY_COUNT + 1, 10);
    fixture.verifyTarget();
    return fixture;
  }

  /** Deletes a row, and writes enough that the log can be truncated past the delete. */
  private static void deleteLastRow(LinkFixture fixture) {
    fixture.deleteRow(KEY_COUNT);
    for (int count = 0; count < 4; count++) {
      fixture.putRows(KEY_COUNT, VALUE_BYTES);
    }
  }

  private static void dropLink(LinkFixture fixture) {
    fixture.changeLinks(new AdminRequest.DropLink(LINK));
    fixture.events.runFor(Duration.ofSeconds(1));
    fixture.sentRequests.clear();
  }

  @SeededTest
  void newLinkWithinTheGracePeriodDeliversADeleteThatIsOlderThanIt(long seed) {
    LinkFixture fixture = createDeliveredRows(seed);
    fixture.setPaused(true);
    deleteLastRow(fixture);
    fixture.events.runFor(GRACE.plusSeconds(10));
    dropLink(fixture);
    fixture.waitForTruncation();
    fixture.waitForTruncation();

    fixture.createLink();

    fixture.verifyTarget();
    assertThat(fixture.countBackfillPages()).isPositive();
  }

  @SeededTest
  void newLinkAfterTheCollectionIsRefusedUntilStaleRowsAreAccepted(long seed) {
    LinkFixture fixture = createDeliveredRows(seed);
    String staleValue = fixture.expectedValues.get("p" + KEY_COUNT);
    dropLink(fixture);
    deleteLastRow(fixture);
    fixture.events.runFor(GRACE);
    fixture.waitForTruncation();

    assertThatThrownBy(fixture::createLink).hasMessageContaining("--accept-stale-rows " + TABLE);
    fixture.changeLinks(new AdminRequest.CreateLink(fixture.describeLink("other")));
    dropLink(fixture);
    assertThatThrownBy(() -> fixture.createLink(TABLE)).hasMessageContaining("tables=[scans]");
    fixture.changeLinks(new AdminRequest.CreateLink(fixture.describeLink(), List.of(TABLE)));

    fixture.expectedValues.put("p" + KEY_COUNT, staleValue);
    fixture.verifyTarget();
    dropLink(fixture);
    fixture.createLink();
    fixture.verifyTarget();
  }

  @SeededTest
  void newLinkWithoutTheSkipTimeStallsUntilTheTableIsSentAgain(long seed) {
    LinkFixture fixture = createDeliveredRows(seed);
    skipChanges(fixture);
    dropLink(fixture);

    fixture.createLink();

    requireStallAtSkippedRows(fixture);
    fixture.changeLinks(new AdminRequest.UpdateLink(LINK, false, null, List.of(TABLE)));
    fixture.verifyTarget();
    dropLink(fixture);
    fixture.createLink();
    fixture.verifyTarget();
  }

  @SeededTest
  void lowerSkipTimeStallsUntilItIsRaisedOrTheTargetHasANewTable(long seed) {
    LinkFixture fixture = createDeliveredRows(seed);
    long skipBeforeMicros = skipChanges(fixture);
    fixture.changeLinks(new AdminRequest.UpdateLink(LINK, false, 1L));
    requireStallAtSkippedRows(fixture);
    fixture.changeLinks(new AdminRequest.UpdateLink(LINK, false, skipBeforeMicros));
    waitForEmptyBacklog(fixture);
    fixture.changeLinks(new AdminRequest.UpdateLink(LINK, false, 1L));
    requireStallAtSkippedRows(fixture);

    fixture.awaitResult(fixture.target.client().dropTable(TABLE));
    fixture.createTargetTable();

    fixture.verifyTarget();
  }

  /** Returns the skip time, which follows a put, an update and a delete that the target lacks. */
  private static long skipChanges(LinkFixture fixture) {
    fixture.setPaused(true);
    fixture.putRows(KEY_COUNT + 2, 10);
    fixture.deleteRow(0);
    fixture.events.runFor(Duration.ofSeconds(1));
    long skipBeforeMicros = fixture.source.router().getScheduler().getWallMicros();
    fixture.changeLinks(new AdminRequest.UpdateLink(LINK, false, skipBeforeMicros));
    fixture.events.runFor(Duration.ofSeconds(15));
    waitForEmptyBacklog(fixture);
    assertThat(fixture.readTargetValues()).containsKey("p0");
    return skipBeforeMicros;
  }

  private static void waitForEmptyBacklog(LinkFixture fixture) {
    fixture.runUntil(
        "the link had no backlog",
        () -> Long.valueOf(0).equals(fixture.getStatus().pendingPositions()));
    assertThat(fixture.getStatus().errors()).isEmpty();
  }

  private static void requireStallAtSkippedRows(LinkFixture fixture) {
    fixture.waitForError("has skipped the rows and deletes before");
    fixture.events.runFor(Duration.ofSeconds(2));
    assertThat(fixture.getStatus().pendingPositions()).isNull();
  }

  @SeededTest
  void tableWithoutDeletesIsLinkedAgainAtAnyTime(long seed) {
    LinkFixture fixture = createDeliveredRows(seed);
    dropLink(fixture);
    fixture.putRows(KEY_COUNT, VALUE_BYTES);
    fixture.events.runFor(GRACE.multipliedBy(2));

    fixture.createLink();

    fixture.verifyTarget();
  }
}
