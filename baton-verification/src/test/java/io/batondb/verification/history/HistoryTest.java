package io.batondb.verification.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.batondb.protocol.Receipt;
import io.batondb.protocol.cluster.LossReport;
import io.batondb.protocol.message.Consistency;
import io.batondb.verification.history.Violation.Rule;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class HistoryTest {
  private static final String KEY = "parcel";

  private final History history = new History(() -> 0);
  private final Writer client = history.createWriter("client", WritePath.CLIENT);
  private final Writer http = history.createWriter("http", WritePath.HTTP);
  private final Writer link = history.createWriter("link", WritePath.INBOUND);
  private long lastPosition;

  @Test
  void acceptsEitherValueWhileWriteIsInFlight() {
    Write first = acknowledge(client.beginPut(KEY), 10);
    Write second = http.beginPut(KEY);
    read(first);
    read(second);
    acknowledge(second, 20);
    finishWith(second);
    assertViolations();
  }

  @Test
  void rejectsTwoClustersInOneEpoch() {
    client.beginPut("a").acknowledge(new Receipt(1, 0, 1, 10), "east");
    http.beginPut("b").acknowledge(new Receipt(1, 1, 1, 10), "west");
    assertViolations(Rule.SINGLE_OWNER);
    assertThatThrownBy(history::verify)
        .hasMessageContaining("epoch=1 belongs to both east and west");
  }

  @Test
  void rejectsOldEpochBehindNewEpochInStream() {
    client.beginPut("a").acknowledge(new Receipt(2, 0, 1, 10), null);
    http.beginPut("b").acknowledge(new Receipt(1, 0, 2, 20), null);
    assertViolations(Rule.SINGLE_OWNER);
  }

  @Test
  void rejectsSharedPosition() {
    client.beginPut("a").acknowledge(new Receipt(1, 0, 1, 10), null);
    http.beginPut("b").acknowledge(new Receipt(1, 0, 1, 10), null);
    link.beginPut("c").acknowledge(new Receipt(1, 0, 1, 10), "third");
    assertViolations(Rule.UNIQUE_POSITION);
  }

  @Test
  void rejectsDecreasingLeaderVersion() {
    acknowledge(client.beginPut("a"), 20);
    acknowledge(http.beginPut("b"), 10);
    assertViolations(Rule.VERSION_ORDER);
  }

  @Test
  void rejectsRetryWithAnotherReceipt() {
    Write write = acknowledge(client.beginPut(KEY), 10);
    write.acknowledge(write.getReceipt(), "west");
    write.acknowledge(new Receipt(2, 0, 0, 0), "west");
    assertViolations();
    acknowledge(write, 20);
    assertViolations(Rule.EXACTLY_ONCE);
  }

  @Test
  void rejectsReorderedWritesOfOneWriter() {
    Write first = client.beginPut("a");
    acknowledge(client.beginPut("b"), 10);
    acknowledge(first, 20);
    assertViolations(Rule.PRODUCER_ORDER);
  }

  @Test
  void rejectsStaleStrongReadOnly() {
    Write first = acknowledge(client.beginPut(KEY), 10);
    acknowledge(http.beginPut(KEY), 20);
    history.recordRead(history.getTime(), KEY, first.getValue(), Consistency.STALE);
    assertViolations();
    read(first);
    assertViolations(Rule.LINEARIZABILITY);
  }

  @Test
  void rejectsReadThatGoesBackwardsWhileWriteIsInFlight() {
    Write first = acknowledge(client.beginPut(KEY), 10);
    Write second = http.beginPut(KEY);
    read(second);
    read(first);
    assertViolations(Rule.LINEARIZABILITY);
    acknowledge(second, 20);
    assertViolations(Rule.LINEARIZABILITY);
  }

  @Test
  void rejectsWriteOfUnknownOutcomeThatIsAppliedTwice() {
    Write unknown = client.beginPut(KEY);
    read(unknown);
    acknowledge(http.beginPut(KEY), 20);
    read(unknown);
    assertViolations(Rule.LINEARIZABILITY);
  }

  @Test
  void rejectsAlternatingWritesOfUnknownOutcome() {
    Write first = client.beginPut(KEY);
    Write second = http.beginPut(KEY);
    read(second);
    read(first);
    assertViolations();
    read(second);
    assertViolations(Rule.LINEARIZABILITY);
  }

  @Test
  void rejectsAbsentRowWithoutLaterDelete() {
    acknowledge(client.beginDelete(KEY), 10);
    acknowledge(client.beginPut(KEY), 20);
    read(null);
    assertViolations(Rule.LINEARIZABILITY);
  }

  @Test
  void rejectsRowThatReturnsAfterDelete() {
    Write unknown = client.beginPut(KEY);
    Write delete = http.beginDelete(KEY);
    read(unknown);
    read(null);
    read(unknown);
    acknowledge(delete, 10);
    assertViolations(Rule.LINEARIZABILITY);
  }

  @Test
  void letsDeleteOfUnknownOutcomeExplainOneAbsence() {
    http.beginDelete(KEY);
    acknowledge(client.beginPut(KEY), 10);
    read(null);
    read(null);
    assertViolations();
    acknowledge(client.beginPut(KEY), 20);
    read(null);
    assertViolations(Rule.LINEARIZABILITY);
  }

  @Test
  void rejectsVisibleRefusedPut() {
    Write refused = client.beginPut(KEY);
    refused.refuse();
    history.recordRead(history.getTime(), KEY, refused.getValue(), Consistency.STALE);
    assertViolations(Rule.REFUSED_WRITE_VISIBLE);
  }

  @Test
  void rejectsVisibleRefusedDelete() {
    acknowledge(client.beginPut(KEY), 10);
    http.beginDelete(KEY).refuse();
    finishWith(null);
    assertViolations(Rule.FINAL_CONTENTS);
  }

  @Test
  void rejectsValueFromAnotherKeyOrFromTheFuture() {
    read(acknowledge(client.beginPut("other"), 10));
    history.recordRead(history.getTime(), "future", "http#0", Consistency.STRONG);
    http.beginPut("future");
    assertViolations(Rule.UNWRITTEN_VALUE, Rule.UNWRITTEN_VALUE);
  }

  @Test
  void rejectsLostWrite() {
    Write first = acknowledge(client.beginPut(KEY), 10);
    acknowledge(http.beginPut(KEY), 20);
    finishWith(first);
    assertViolations(Rule.FINAL_CONTENTS);
  }

  @Test
  void rejectsClustersThatDifferInWriteOfUnknownOutcome() {
    Write unknown = client.beginPut(KEY);
    history.recordFinalContents("east", Map.of(KEY, unknown.getValue()));
    history.recordFinalContents("west", Map.of());
    assertViolations(Rule.FINAL_CONTENTS);
  }

  @Test
  void rejectsLateBulkRowThatOverwritesNewerWrite() {
    Writer load = history.createWriter("load", WritePath.LOAD);
    Write scan = acknowledge(client.beginPut(KEY), 20);
    Write bulkRow = load.beginPut(KEY);
    bulkRow.acknowledgeLoaded(10);
    finishWith(scan);
    assertViolations();
    finishWith(bulkRow);
    assertViolations(Rule.FINAL_CONTENTS);
  }

  @Test
  void rejectsLoadBelowEarlierWriteUnlessBackdated() {
    acknowledge(client.beginPut(KEY), 20);
    history.createWriter("backdated", WritePath.BACKDATED_LOAD).beginPut(KEY).acknowledgeLoaded(10);
    assertViolations();
    history.createWriter("load", WritePath.LOAD).beginPut(KEY).acknowledgeLoaded(10);
    assertViolations(Rule.LINEARIZABILITY);
  }

  @Test
  void rejectsEarlierRowOfLoadThatWins() {
    Writer load = history.createWriter("load", WritePath.LOAD);
    Write first = load.beginPut(KEY);
    load.beginPut(KEY).acknowledgeLoaded(0);
    first.acknowledgeLoaded(0);
    finishWith(first);
    assertViolations(Rule.PRODUCER_ORDER);
  }

  @Test
  void requiresInboundWriteOnlyInFinalContents() {
    Write scan = acknowledge(client.beginPut(KEY), 10);
    Write inbound = acknowledge(link.beginPut(KEY), 20);
    read(scan);
    finishWith(inbound);
    assertViolations();
    finishWith(scan);
    assertViolations(Rule.FINAL_CONTENTS);
  }

  @Test
  void requiresRowOfLoadThatAFailoverHasNotLost() {
    Write bulkRow = history.createWriter("load", WritePath.LOAD).beginPut(KEY);
    bulkRow.acknowledgeLoaded(10, 1, false);
    recordFailover(history.getTime());
    finishWith(null);
    history.recordLostLoadRows(2, bulkRow::equals, _ -> false);
    assertViolations();

    history.recordLostLoadRows(2, _ -> false, _ -> false);
    assertViolations(Rule.FINAL_CONTENTS);
  }

  @Test
  void rejectsOutdatedReadDuringAFailover() {
    Write first = acknowledge(client.beginPut(KEY), 10);
    Write last = acknowledge(http.beginPut(KEY), 20);
    long startedAt = history.getTime();
    read(first);
    recordFailover(startedAt);
    finishWith(last);
    assertViolations(Rule.LINEARIZABILITY);
  }

  @Test
  void acceptsLostAndSurvivingValueDuringAFailover() {
    Write surviving = acknowledge(client.beginPut(KEY), 10);
    Write lost = client.beginPut(KEY);
    lost.acknowledge(new Receipt(1, 0, lastPosition + 1, 20), "east");
    long startedAt = history.getTime();
    read(lost);
    read(surviving);
    recordFailover(startedAt);
    finishWith(surviving);
    assertViolations();
  }

  /** Records a failover to epoch 2 that ends now, and keeps the writes up to lastPosition. */
  private void recordFailover(long startedAt) {
    var range = new LossReport.Range(0, lastPosition, 0, 0, 0, false, null, null);
    history.recordFailover(
        new LossReport(2, "east", false, null, null, List.of(range), List.of(), List.of()),
        startedAt,
        history.getTime());
  }

  private Write acknowledge(Write write, long version) {
    write.acknowledge(new Receipt(1, 0, ++lastPosition, version), "east");
    return write;
  }

  private void read(Write write) {
    history.recordRead(
        history.getTime(), KEY, write == null ? null : write.getValue(), Consistency.STRONG);
  }

  private void finishWith(Write write) {
    Map<String, String> contents = write == null ? Map.of() : Map.of(KEY, write.getValue());
    history.recordFinalContents("east", contents);
    history.recordFinalContents("west", contents);
  }

  private void assertViolations(Rule... expectedRules) {
    assertThat(history.findViolations()).extracting(Violation::rule).containsExactly(expectedRules);
  }
}
