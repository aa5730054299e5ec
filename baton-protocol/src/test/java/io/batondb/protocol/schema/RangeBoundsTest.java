package io.batondb.protocol.schema;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Bounds that exclude a start or include an end, for values whose fields end with 00 or FF. */
class RangeBoundsTest {
  private static final List<Integer> LAST_VALUES = List.of(Integer.MIN_VALUE, 0, Integer.MAX_VALUE);

  /** The values are ascending. */
  static Stream<Arguments> listColumns() {
    return Stream.of(false, true)
        .flatMap(isDescending ->
            Stream.of(
                Arguments.of(
                    isDescending, ColumnType.TEXT, List.of("", "\0", "a", "a\0", "a\1", "b")),
                Arguments.of(
                    isDescending,
                    ColumnType.BLOB,
                    List.of(new byte[0], new byte[] {0}, new byte[] {-1}, new byte[] {-1, -1})),
                Arguments.of(isDescending, ColumnType.BOOLEAN, List.of(false, true)),
                Arguments.of(
                    isDescending,
                    ColumnType.INT,
                    List.of(Integer.MIN_VALUE, -1, 0, 255, 256, Integer.MAX_VALUE)),
                Arguments.of(
                    isDescending,
                    ColumnType.DOUBLE,
                    List.of(
                        Double.NEGATIVE_INFINITY,
                        -Double.MIN_VALUE,
                        0.0,
                        Double.POSITIVE_INFINITY,
                        Double.NaN)),
                Arguments.of(
                    isDescending,
                    ColumnType.TIMEUUID,
                    List.of(
                        new UUID(0x1000, 0x8080808080808080L),
                        new UUID(0xffffffffffff1fffL, 0x7f7f7f7f7f7f7f7fL)))));
  }

  @ParameterizedTest
  @MethodSource("listColumns")
  void boundSelectsItsRowsAndSurvivesTheKeyOfARangeDelete(
      boolean isDescending, ColumnType type, List<Object> ascending) {
    var codec =
        new RowCodec(
            new TableSchema(
                    List.of(
                        new Column("key", ColumnType.TEXT),
                        new Column("first", type),
                        new Column("last", ColumnType.INT)),
                    "key",
                    List.of("first", "last"))
                .withDescending(isDescending ? List.of("first") : List.of()));
    var rows = new ArrayList<List<Object>>();
    ascending.forEach(value ->
        rows.addAll(
            isDescending ? 0 : rows.size(),
            LAST_VALUES.stream().map(last -> List.of(value, last)).toList()));
    for (int index = 0; index < rows.size(); index++) {
      int prefixEnd = (index / LAST_VALUES.size() + 1) * LAST_VALUES.size();
      checkBound(codec, rows, rows.get(index), index + 1);
      checkBound(codec, rows, rows.get(index).subList(0, 1), prefixEnd);
    }
  }

  /** The rows before {@code splitIndex} are those up to and including {@code bound}. */
  private static void checkBound(
      RowCodec codec, List<List<Object>> rows, List<Object> bound, int splitIndex) {
    checkRange(
        codec,
        rows,
        codec.createRange("k", bound, true, List.of(), false),
        rows.subList(splitIndex, rows.size()));
    checkRange(
        codec,
        rows,
        codec.createRange("k", List.of(), false, bound, true),
        rows.subList(0, splitIndex));
  }

  private static void checkRange(
      RowCodec codec, List<List<Object>> rows, RowRange range, List<List<Object>> expected) {
    assertThat(
            rows.stream()
                .filter(row ->
                    range.containsKey(codec.encodeKey(new Object[] {"k", row.get(0), row.get(1)}))))
        .containsExactlyElementsOf(expected);
    if (!range.isEmpty()) {
      byte[] key = RangeKeys.encodeRange(range);
      DeletedRange decoded = codec.decodeDeletedRange(key);
      assertThat(
              RangeKeys.encodeRange(
                  codec.createRange(
                      decoded.partitionKey(),
                      decoded.from(),
                      decoded.excludesFrom(),
                      decoded.to(),
                      decoded.includesTo())))
          .isEqualTo(key);
    }
  }
}
