package io.batondb.verification.drivers;

import com.datastax.oss.protocol.internal.ProtocolConstants;
import com.datastax.oss.protocol.internal.ProtocolConstants.BatchType;
import com.datastax.oss.protocol.internal.ProtocolConstants.ConsistencyLevel;
import io.batondb.protocol.schema.ColumnType;
import io.batondb.verification.drivers.RandomTable.Field;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Draws reads and writes of one table. About one in five has a mistake. */
final class RequestGenerator {
  private static final List<String> OPERATORS = List.of("=", "!=", "<", "<=", ">", ">=");

  private static final List<Integer> CONSISTENCY_LEVELS =
      List.of(ConsistencyLevel.LOCAL_ONE, ConsistencyLevel.QUORUM, ConsistencyLevel.ALL);

  private final RandomTable table;
  private final Random random;

  /** The keys that the statements of the current request prefer. */
  private final Map<Field, RandomValue> sharedKey = new HashMap<>();

  private List<ByteBuffer> values = new ArrayList<>();
  private double markerChance;

  RequestGenerator(RandomTable table, Random random) {
    this.table = table;
    this.random = random;
  }

  CqlRequest drawRequest() {
    sharedKey.clear();
    int pageSize = drawChance(0.3) ? CqlRequest.NO_PAGING : drawElement(List.of(1, 2, 3, 7, 5000));
    int kind = random.nextInt(20);
    int invalidLevel = kind < 12 ? ConsistencyLevel.SERIAL : ConsistencyLevel.ANY;
    int consistency = drawChance(0.005) ? invalidLevel : drawElement(CONSISTENCY_LEVELS);
    if (kind < 2) {
      List<CqlRequest.Part> parts = drawBatch(() -> drawPart(() -> formatWrite(0.15)));
      return new CqlRequest(
          parts, drawChance(0.7) ? BatchType.UNLOGGED : BatchType.LOGGED, pageSize, consistency);
    }
    Supplier<String> format =
        kind < 4 ? this::formatBatch : kind < 12 ? () -> formatWrite(0.3) : this::formatSelect;
    return new CqlRequest(List.of(drawPart(format)), CqlRequest.NO_BATCH, pageSize, consistency);
  }

  private CqlRequest.Part drawPart(Supplier<String> formatText) {
    values = new ArrayList<>();
    markerChance = drawElement(List.of(0.0, 0.5, 1.0));
    String text = formatText.get();
    if (drawChance(0.004)) {
      values.add(ByteBuffer.allocate(1));
    }
    return new CqlRequest.Part(text, values, random.nextBoolean());
  }

  private <T> List<T> drawBatch(Supplier<T> drawStatement) {
    for (Field field : table.listFields()) {
      if (!table.others().contains(field)
          && drawChance(table.partitionKey().contains(field) ? 0.9 : 0.6)) {
        sharedKey.put(field, drawElement(field.values()));
      }
    }
    return Stream.generate(drawStatement).limit(random.nextInt(1, 5)).toList();
  }

  private String formatBatch() {
    return "BEGIN %sBATCH %s APPLY BATCH"
        .formatted(
            drawChance(0.7) ? "UNLOGGED " : "",
            String.join(random.nextBoolean() ? "; " : " ", drawBatch(() -> formatWrite(0.15))));
  }

  private String formatWrite(double conditionChance) {
    boolean hasCondition = drawChance(conditionChance);
    int kind = random.nextInt(table.others().isEmpty() ? 8 : 16);
    if (kind < 6) {
      return formatInsert() + (hasCondition ? " IF NOT EXISTS" : "");
    }
    String start;
    if (kind < 8) {
      start = "DELETE FROM " + table.name();
    } else if (kind < 11) {
      start =
          "DELETE %s FROM %s".formatted(RandomTable.formatNames(drawWrittenFields()), table.name());
    } else {
      start =
          "UPDATE %s SET %s"
              .formatted(
                  table.name(),
                  join(
                      drawWrittenFields(),
                      ", ",
                      field -> field.name() + " = " + formatCell(field)));
    }
    String where =
        formatWhere(kind < 8 && !hasCondition && drawChance(0.5), hasCondition ? 0.03 : 0.15);
    return start + where + (hasCondition ? formatConditions() : "");
  }

  private String formatInsert() {
    var fields = new ArrayList<>(table.listFields());
    if (random.nextBoolean()) {
      fields.removeIf(field -> table.others().contains(field) && random.nextBoolean());
    }
    Collections.shuffle(fields, random);
    corruptList(fields);
    return "INSERT INTO %s (%s) VALUES (%s)"
        .formatted(
            table.name(),
            RandomTable.formatNames(fields),
            join(
                fields,
                ", ",
                field -> table.others().contains(field) ? formatCell(field) : formatValue(field)));
  }

  private List<Field> drawWrittenFields() {
    var fields = new ArrayList<>(table.others());
    Collections.shuffle(fields, random);
    fields.subList(random.nextInt(fields.size()) + 1, fields.size()).clear();
    corruptList(fields);
    return fields;
  }

  /** Rarely removes a column, or adds any. */
  private void corruptList(List<Field> fields) {
    if (drawChance(0.02)) {
      fields.add(drawElement(table.listFields()));
    } else if (drawChance(0.02) && fields.size() > 1) {
      fields.remove(random.nextInt(fields.size()));
    }
  }

  private String formatConditions() {
    if (table.others().isEmpty() || drawChance(0.3)) {
      return " IF EXISTS";
    }
    var fields = new ArrayList<Field>();
    do {
      fields.add(drawElement(table.others()));
    } while (drawChance(0.3));
    corruptList(fields);
    return " IF "
        + join(
            fields,
            " AND ",
            field ->
                drawChance(0.2)
                    ? formatIn(List.of(field), /* isTuple= */ false)
                    : "%s %s %s"
                        .formatted(
                            field.name(),
                            drawElement(OPERATORS),
                            drawChance(0.15) ? formatNull() : formatValue(field)));
  }

  private String formatSelect() {
    var text = new StringBuilder("SELECT ");
    if (drawChance(0.1)) {
      text.append(drawElement(List.of("count(*)", "COUNT(1)", "count(*) AS total")));
    } else if (drawChance(0.7)) {
      text.append("*");
    } else {
      List<Field> fields =
          Stream.generate(() -> drawElement(table.listFields()))
              .limit(random.nextInt(1, 4))
              .toList();
      text.append(join(fields, ", ", field -> field.name() + (drawChance(0.2) ? " AS other" : "")));
    }
    text.append(" FROM ").append(table.name());
    if (drawChance(0.92)) {
      text.append(formatWhere(drawChance(0.85), 0.3));
    }
    if (!table.clusteringKey().isEmpty() && drawChance(0.35)) {
      text.append(formatOrder());
    }
    if (drawChance(0.25)) {
      int limit = random.nextInt(drawChance(0.1) ? -1 : 1, 8);
      text.append(" LIMIT ")
          .append(
              formatTerm(
                  new RandomValue(
                      Integer.toString(limit),
                      ByteBuffer.allocate(Integer.BYTES).putInt(0, limit))));
    }
    return text.toString();
  }

  private String formatOrder() {
    List<Field> key = table.clusteringKey();
    int first = drawChance(0.8) ? 0 : random.nextInt(key.size());
    boolean reverse = random.nextBoolean();
    return " ORDER BY "
        + join(
            key.subList(first, random.nextInt(first, key.size()) + 1),
            ", ",
            field ->
                field.name()
                    + ((field.isDescending() ^ reverse ^ drawChance(0.05)) ? " DESC" : " ASC"));
  }

  /** The relations are shuffled before they are formatted, so that the values keep their order. */
  private String formatWhere(boolean mayBeRange, double inChance) {
    var relations = new ArrayList<Supplier<String>>();
    table
        .partitionKey()
        .forEach(field -> relations.add(() -> formatEquality(List.of(field), false, inChance)));
    List<Field> key = table.clusteringKey();
    int equalCount = mayBeRange ? random.nextInt(key.size() + 1) * random.nextInt(2) : key.size();
    for (int position = 0; position < equalCount; ) {
      boolean isTuple = drawChance(0.15);
      List<Field> fields =
          key.subList(position, (isTuple ? random.nextInt(position, equalCount) : position) + 1);
      position += fields.size();
      // Before a further relation, Cassandra 5.0 takes an empty value in a tuple of IN for unset.
      double chance = isTuple && position < equalCount ? 0 : inChance;
      relations.add(() -> formatEquality(fields, isTuple, chance));
    }
    for (String operator : List.of("<", ">")) {
      if (equalCount < key.size() && random.nextBoolean()) {
        boolean isTuple = drawChance(0.4);
        List<Field> fields =
            key.subList(
                equalCount, (isTuple ? random.nextInt(equalCount, key.size()) : equalCount) + 1);
        relations.add(
            () -> formatComparison(fields, isTuple, operator + (random.nextBoolean() ? "=" : "")));
      }
    }
    Collections.shuffle(relations, random);
    if (drawChance(0.03)) {
      relations.add(() ->
          formatComparison(
              List.of(drawElement(table.listFields())), drawChance(0.2), drawElement(OPERATORS)));
    } else if (drawChance(0.03) && relations.size() > 1) {
      relations.removeLast();
    }
    return " WHERE " + join(relations, " AND ", Supplier::get);
  }

  private String formatEquality(List<Field> fields, boolean isTuple, double inChance) {
    return drawChance(inChance)
        ? formatIn(fields, isTuple)
        : formatComparison(fields, isTuple, "=");
  }

  private String formatComparison(List<Field> fields, boolean isTuple, String operator) {
    return "%s %s %s"
        .formatted(
            formatColumns(fields, isTuple),
            operator,
            formatOperand(fields, isTuple, drawChance(markerChance / 2)));
  }

  private static String formatColumns(List<Field> fields, boolean isTuple) {
    return isTuple ? "(" + RandomTable.formatNames(fields) + ")" : fields.getFirst().name();
  }

  private String formatOperand(List<Field> fields, boolean isTuple, boolean isTupleMarker) {
    if (!isTuple) {
      return formatValue(fields.getFirst());
    }
    return isTupleMarker
        ? addMarker(drawTuple(fields))
        : "(" + join(fields, ", ", this::formatValue) + ")";
  }

  private String formatIn(List<Field> fields, boolean isTuple) {
    int count = drawChance(0.05) ? 0 : random.nextInt(1, 5);
    String start = formatColumns(fields, isTuple) + " IN ";
    if (!drawChance(markerChance / 2)) {
      boolean hasTupleMarkers = drawChance(markerChance / 2);
      return start
          + "("
          + join(
              Collections.nCopies(count, fields),
              ", ",
              _ -> formatOperand(fields, isTuple, hasTupleMarkers ^ drawChance(0.02)))
          + ")";
    }
    ByteBuffer elements =
        serializeElements(
            Stream.generate(
                    () -> isTuple ? drawTuple(fields) : drawValue(fields.getFirst()).bytes())
                .limit(count)
                .toList());
    return start
        + addMarker(
            ByteBuffer.allocate(Integer.BYTES + elements.remaining())
                .putInt(count)
                .put(elements)
                .flip());
  }

  private ByteBuffer drawTuple(List<Field> fields) {
    return serializeElements(fields.stream().map(field -> drawValue(field).bytes()).toList());
  }

  private static ByteBuffer serializeElements(List<ByteBuffer> elements) {
    ByteBuffer bytes =
        ByteBuffer.allocate(
            elements.stream().mapToInt(element -> Integer.BYTES + element.remaining()).sum());
    elements.forEach(element -> bytes.putInt(element.remaining()).put(element.duplicate()));
    return bytes.flip();
  }

  private String formatCell(Field field) {
    if (markerChance > 0 && drawChance(0.1)) {
      return addMarker(ProtocolConstants.UNSET_VALUE);
    }
    return drawChance(0.25) ? formatNull() : formatValue(field);
  }

  private String formatNull() {
    return formatTerm(new RandomValue("null", null));
  }

  private String formatValue(Field field) {
    if (drawChance(0.003)) {
      return RandomValue.draw(drawElement(List.of(ColumnType.values())), random).literal();
    }
    // Other bytes could be another NaN, of which BatonDB has one.
    if (field.type() != ColumnType.FLOAT
        && field.type() != ColumnType.DOUBLE
        && drawChance(0.003)) {
      return addMarker(RandomValue.draw(drawElement(List.of(ColumnType.values())), random).bytes());
    }
    return drawChance(0.003) ? formatCell(field) : formatTerm(drawValue(field));
  }

  private RandomValue drawValue(Field field) {
    RandomValue shared = sharedKey.get(field);
    if (shared != null) {
      return shared;
    }
    return drawChance(0.05) ? RandomValue.draw(field.type(), random) : drawElement(field.values());
  }

  private String formatTerm(RandomValue value) {
    return drawChance(markerChance) ? addMarker(value.bytes()) : value.literal();
  }

  private String addMarker(ByteBuffer bytes) {
    values.add(bytes);
    return drawChance(0.1) ? ":marker" + values.size() : "?";
  }

  private static <T> String join(List<T> elements, String separator, Function<T, String> format) {
    return elements.stream().map(format).collect(Collectors.joining(separator));
  }

  private boolean drawChance(double probability) {
    return random.nextDouble() < probability;
  }

  private <T> T drawElement(List<T> elements) {
    return RandomValue.drawElement(elements, random);
  }
}
