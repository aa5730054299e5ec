package io.batondb.verification.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.client.Condition;
import io.batondb.client.ConditionalResult;
import io.batondb.client.RowWrite;
import io.batondb.protocol.Receipt;
import io.batondb.protocol.message.FieldComparison;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each history has one wrong answer, which the check must find. */
class UpdateHistoryTest {
  private final UpdateHistory history = new UpdateHistory(new History(() -> 0), "at");
  private long position;

  private static Map<String, Object> createRow(long hop, String value, long seconds) {
    return Map.of("hop", hop, "value", value, "at", Instant.ofEpochSecond(seconds));
  }

  private void recordWrite(
      Condition condition, Map<String, Object> currentRow, List<Map<String, Object>> rows) {
    history
        .beginCall(
            "p",
            rows.stream().map(row -> new RowWrite(RowWrite.Kind.PATCH, row, condition)).toList(),
            1)
        .acknowledge(
            new ConditionalResult(
                currentRow == null, new Receipt(1, 0, ++position, position), null, currentRow));
  }

  private void recordRead(List<Map<String, Object>> rows) {
    history.beginCall("p", List.of(), 1).recordRows(rows);
  }

  private void assertViolation(Violation.Rule expected) {
    assertThat(history.findViolations(List.of()))
        .extracting(Violation::rule)
        .containsExactly(expected);
  }

  @BeforeEach
  void recordValidClaims() {
    recordWrite(Condition.ifAbsent(), null, List.of(createRow(0, "first", 5)));
    recordWrite(Condition.ifAbsent(), createRow(0, "first", 5), List.of(createRow(0, "second", 6)));
    recordRead(List.of(createRow(0, "first", 5)));
    assertThat(history.findViolations(List.of())).isEmpty();
  }

  @Test
  void findsASecondClaim() {
    recordWrite(Condition.ifAbsent(), null, List.of(createRow(0, "third", 7)));
    assertViolation(Violation.Rule.CONDITION);
  }

  @Test
  void findsARefusalOfTheCurrentTag() {
    history.recordTag("00000000000000aa", createRow(0, "first", 5));
    recordWrite(
        Condition.ifUnchanged("00000000000000aa"),
        createRow(0, "first", 5),
        List.of(createRow(0, "third", 7)));

    assertViolation(Violation.Rule.CONDITION);
  }

  @Test
  void findsAWrongCurrentRow() {
    recordWrite(Condition.ifAbsent(), createRow(0, "second", 6), List.of(createRow(0, "third", 7)));
    assertViolation(Violation.Rule.CONDITION);
  }

  @Test
  void findsAnAtomicWriteThatHasIgnoredItsSecondCondition() {
    var writes =
        List.of(
            new RowWrite(RowWrite.Kind.PATCH, createRow(1, "free", 7), Condition.ifAbsent()),
            new RowWrite(
                RowWrite.Kind.PATCH,
                createRow(0, "third", 7),
                Condition.NONE.andCompare("value", FieldComparison.Operator.LESS, "first")));
    history.beginCall("p", writes, 1).acknowledge(new Receipt(1, 0, ++position, position));
    assertViolation(Violation.Rule.CONDITION);
  }

  @Test
  void findsALostColumn() {
    recordWrite(Condition.NONE, null, List.of(Map.of("hop", 0L, "note", "n")));
    recordRead(List.of(createRow(0, "first", 5)));
    assertViolation(Violation.Rule.LINEARIZABILITY);
  }

  @Test
  void findsAnEarlierEventThatHasReplacedALaterOne() {
    recordWrite(Condition.NONE, null, List.of(createRow(0, "late", 4)));
    recordRead(List.of(createRow(0, "late", 4)));
    assertViolation(Violation.Rule.LINEARIZABILITY);
  }

  @Test
  void findsAPartOfAnAtomicWrite() {
    UpdateHistory.Call read = history.beginCall("p", List.of(), 1);
    recordWrite(Condition.NONE, null, List.of(createRow(0, "a", 8), createRow(1, "b", 8)));
    read.recordRows(List.of(createRow(0, "a", 8)));
    assertViolation(Violation.Rule.LINEARIZABILITY);
  }
}
