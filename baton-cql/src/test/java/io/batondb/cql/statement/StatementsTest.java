package io.batondb.cql.statement;

import static io.batondb.cql.statement.StatementFixture.bind;
import static io.batondb.cql.statement.StatementFixture.createOptions;
import static io.batondb.cql.statement.StatementFixture.prepare;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.datastax.oss.protocol.internal.ProtocolConstants;
import io.batondb.protocol.Permission;
import io.batondb.protocol.message.BatchAttributes;
import io.batondb.protocol.schema.RowRange;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What the differential test cannot see: the encoded writes, permissions, limits and forgeries. */
class StatementsTest {
  private static final String INSERT =
      "INSERT INTO t (k, c, d, v, at) VALUES (1, 'a', 2, :v, null)";
  private static final ByteBuffer BLOB = ByteBuffer.allocate(3);

  private static List<BatchAttributes> listAttributes(Execution execution) {
    return ((WriteExecution) execution)
        .writes().stream().map(write -> write.mutation().write().attributes()).toList();
  }

  private static String formatNumbers(int count) {
    return IntStream.range(0, count)
        .mapToObj(Integer::toString)
        .collect(Collectors.joining(",", "(", ")"));
  }

  private static RowRange createRange(int key, String bound) {
    return StatementFixture.TABLE.codec().createRange(key, List.of(bound), List.of(), false);
  }

  private static byte[] encodeKey(int key, String clustering) {
    return StatementFixture.TABLE.codec().encodeKey(Map.of("k", key, "c", clustering, "d", 0));
  }

  @Test
  void insertOfEveryColumnIsAPutAloneAndInABatch() {
    BatchAttributes expected = BatchAttributes.NONE.withRowWidth(3);
    String batch =
        "BEGIN BATCH " + INSERT + " DELETE FROM t WHERE k = 1 AND c = 'b' AND d = 2 APPLY BATCH";

    assertThat(listAttributes(bind(INSERT, BLOB))).containsExactly(expected);
    assertThat(listAttributes(bind(batch, BLOB))).containsExactly(expected);
    assertThat(listAttributes(bind(INSERT, ProtocolConstants.UNSET_VALUE)).getFirst().updates())
        .hasSize(1);
  }

  @Test
  void updateWithOnlyUnsetValuesWritesNothing() {
    assertThat(
            listAttributes(
                bind(
                    "UPDATE t SET v = ? WHERE k = 1 AND c = 'a' AND d = 2",
                    ProtocolConstants.UNSET_VALUE)))
        .isEmpty();
  }

  @Test
  void conditionAlsoNeedsThePermissionToRead() {
    assertThat(bind("SELECT * FROM t").getPermissions()).containsExactly(Permission.READ);
    assertThat(bind(INSERT, BLOB).getPermissions()).containsExactly(Permission.WRITE);
    assertThat(bind("BEGIN BATCH " + INSERT + " IF NOT EXISTS APPLY BATCH", BLOB).getPermissions())
        .containsExactlyInAnyOrder(Permission.READ, Permission.WRITE);
  }

  @Test
  void namedValuesFollowTheirMarkersOrColumns() {
    PreparedStatement statement = prepare("UPDATE t SET v = :data WHERE k = 1 AND c = ? AND d = 2");

    assertThat(
            listAttributes(
                statement.bind(createOptions(List.of(), Map.of("c", BLOB, "data", BLOB), null))))
        .hasSize(1);
    assertThatThrownBy(
            () -> statement.bind(createOptions(List.of(), Map.of("c", BLOB, "v", BLOB), null)))
        .hasMessage("no value has the name 'data'");
  }

  @Test
  void namedValueCannotBeRepeatedWithoutBound() {
    PreparedStatement statement =
        prepare("SELECT * FROM t WHERE k = 1 AND c IN (" + ":c,".repeat(9999) + ":c)");

    assertThatThrownBy(() ->
            statement.bind(createOptions(List.of(), Map.of("c", ByteBuffer.allocate(1000)), null)))
        .hasMessageContaining("to 10000000 bytes");
  }

  @Test
  void inCannotMultiplyARequestWithoutBound() {
    String hundred = formatNumbers(100);

    assertThatThrownBy(() ->
            bind(
                "SELECT * FROM t WHERE k IN %s AND c = '' AND d IN %s"
                    .formatted(hundred, formatNumbers(101))))
        .hasMessageContaining("more than 10000 keys");
    assertThatThrownBy(() ->
            bind(
                "UPDATE t SET v = ? WHERE k IN %s AND c = '' AND d = 1".formatted(hundred),
                ByteBuffer.allocate(1 << 19)))
        .hasMessageContaining("more than 16777216 bytes");
    assertThatThrownBy(() ->
            bind(
                "UPDATE t SET v = ? WHERE k = 1 AND c = '' AND d IN " + formatNumbers(3),
                ByteBuffer.allocate(1 << 19)))
        .hasMessageContaining("the limit is 1048576");
    assertThatThrownBy(
            () -> bind("DELETE FROM t WHERE k = 1 AND c = '' AND d IN " + formatNumbers(1001)))
        .hasMessageContaining("1001 rows of one partition key");
  }

  @Test
  void pagingStateIsRefusedIfItIsDamagedOrFromAnotherQuery() {
    List<RowRange> ranges = List.of(createRange(1, "m"));
    ByteBuffer state = new PagingState(new ReadPosition(0, encodeKey(1, "a")), 5).encode(1, ranges);

    assertThat(PagingState.decode(state, 1, ranges).remainingRowCount()).isEqualTo(5);
    assertThatThrownBy(() -> PagingState.decode(state, 2, ranges))
        .hasMessageContaining("another table");
    for (RowRange other :
        List.of(createRange(1, "n"), createRange(2, "m"), ranges.getFirst().withReverse(true))) {
      assertThatThrownBy(() -> PagingState.decode(state, 1, List.of(other)))
          .hasMessageContaining("another table");
    }
    for (int index = 0; index < state.limit(); index++) {
      byte[] damaged = new byte[state.limit()];
      state.get(0, damaged);
      damaged[index] ^= 1;
      assertThatThrownBy(() -> PagingState.decode(ByteBuffer.wrap(damaged), 1, ranges))
          .hasMessageContaining("malformed");
    }
  }

  @Test
  void forgedPagingStateCannotLeaveItsRanges() {
    RowRange range = createRange(1, "m");
    List<RowRange> ranges = List.of(range);

    assertThat(new ReadPosition(0, encodeKey(1, "z")).getRemainder(range).lowerKey())
        .isEqualTo(range.lowerKey());
    for (ReadPosition position :
        List.of(new ReadPosition(0, encodeKey(2, "a")), ReadPosition.forRangeStart(1))) {
      assertThatThrownBy(
              () -> PagingState.decode(new PagingState(position, 1).encode(1, ranges), 1, ranges))
          .hasMessageContaining("malformed");
    }
  }
}
