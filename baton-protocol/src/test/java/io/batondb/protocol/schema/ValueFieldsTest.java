package io.batondb.protocol.schema;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ValueFieldsTest {
  private static final List<String> NAMES = List.of("a", "b", "c", "d");
  private static final RowCodec CODEC =
      new RowCodec(
          new TableSchema(
              Stream.of("a", "key", "b", "c", "d")
                  .map(name -> new Column(name, ColumnType.TEXT))
                  .toList(),
              "key",
              List.of()));

  @Test
  void mergeAndComparisonAgreeWithTheDecodedRows() {
    var random = new Random(1);
    for (int round = 0; round < 5000; round++) {
      Map<String, String> stored = drawColumns(random);
      Map<String, String> written = drawColumns(random);
      var merged = new HashMap<>(stored);
      merged.putAll(written);
      BitSet positions = CODEC.findValuePositions(written.keySet());

      assertThat(
              ValueFields.mergeFields(
                  CODEC.encodeValue(stored), CODEC.encodeValue(written), positions))
          .isEqualTo(CODEC.encodeValue(merged));
      for (String name : NAMES) {
        int position = CODEC.findValuePosition(name);
        byte[] value = encodeValue(stored, random.nextBoolean());
        String field = stored.get(name);
        List<String> operands = new ArrayList<>(written.values());
        String first = operands.isEmpty() ? null : operands.get(0);
        byte[] encoded = CODEC.encodeOperands(position, operands);

        assertThat(ValueFields.equalsAny(value, position, encoded))
            .isEqualTo(operands.contains(field));
        assertThat(ValueFields.hasOrder(value, position, encoded, order -> order < 0))
            .isEqualTo(field != null && first != null && field.compareTo(first) < 0);
      }
    }
  }

  @Test
  void rowStaysImplicitUnderImplicitWritesAndEndsWithItsLastField() {
    var random = new Random(1);
    for (int round = 0; round < 5000; round++) {
      Map<String, String> stored = drawColumns(random);
      Map<String, String> written = drawColumns(random);
      boolean isStoredImplicit = random.nextBoolean();
      boolean isWrittenImplicit = random.nextBoolean();
      var merged = new HashMap<>(stored);
      merged.putAll(written);
      merged.values().removeIf(Objects::isNull);
      boolean isImplicit = isStoredImplicit && isWrittenImplicit;

      byte[] result =
          ValueFields.mergeFields(
              stored.isEmpty() && isStoredImplicit ? null : encodeValue(stored, isStoredImplicit),
              encodeValue(written, isWrittenImplicit),
              CODEC.findValuePositions(written.keySet()));

      assertThat(result)
          .isEqualTo(isImplicit && merged.isEmpty() ? null : encodeValue(merged, isImplicit));
      if (result != null) {
        assertThat(ValueFields.isImplicit(result)).isEqualTo(isImplicit);
        assertThat(CODEC.decodeMutation(CODEC.encodeKey(Map.of("key", "k")), result))
            .containsAllEntriesOf(merged);
      }
    }
  }

  @Test
  void truncatedOperandAndUnknownPositionAreRefused() {
    byte[] operands = CODEC.encodeOperands(0, List.of("abc"));

    assertThatThrownBy(() -> CODEC.validateOperands(0, Arrays.copyOf(operands, 3)))
        .hasMessageContaining("exceeds its buffer");
    assertThatThrownBy(() -> CODEC.validateOperands(NAMES.size(), operands))
        .hasMessageContaining("more than the schema's");
  }

  private static byte[] encodeValue(Map<String, String> columns, boolean isImplicit) {
    byte[] value = CODEC.encodeValue(columns);
    return isImplicit ? ValueFields.markImplicit(value) : value;
  }

  private static Map<String, String> drawColumns(Random random) {
    String[] values = {null, "", "x", "y".repeat(127), "z".repeat(20_000)};
    var columns = new HashMap<String, String>();
    for (String name : NAMES) {
      if (random.nextBoolean()) {
        columns.put(name, values[random.nextInt(values.length)]);
      }
    }
    return columns;
  }
}
