package io.batondb.verification.drivers;

import io.batondb.protocol.schema.ColumnType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A table with a random key and types. Each column has few values, so that statements collide. */
record RandomTable(
    String name, List<Field> partitionKey, List<Field> clusteringKey, List<Field> others) {
  /** One column. */
  record Field(String name, ColumnType type, boolean isDescending, List<RandomValue> values) {
    static Field draw(String name, boolean isKey, int valueCount, Random random) {
      ColumnType type = RandomValue.drawElement(List.of(ColumnType.values()), random);
      return new Field(
          name,
          type,
          random.nextInt(3) == 0,
          Stream.generate(() -> RandomValue.draw(type, random))
              .filter(value -> !isKey || !value.literal().equals("-0.0"))
              .limit(valueCount)
              .toList());
    }

    String formatDefinition() {
      return name + " " + type;
    }
  }

  static RandomTable draw(String name, Random random) {
    var names = new ArrayList<>(List.of("a", "b", "c", "d", "e", "\"F\"", "key", "h_1", "text"));
    Collections.shuffle(names, random);
    int partitionCount = random.nextInt(1, 3);
    int clusteringCount = random.nextInt(4);
    return new RandomTable(
        name,
        drawFields(names, /* isKey= */ true, partitionCount, partitionCount == 1 ? 4 : 2, random),
        drawFields(
            names,
            /* isKey= */ true,
            clusteringCount,
            clusteringCount == 1 ? 12 : 7 - clusteringCount,
            random),
        drawFields(names, /* isKey= */ false, random.nextInt(4), 3, random));
  }

  private static List<Field> drawFields(
      List<String> names, boolean isKey, int count, int valueCount, Random random) {
    var fields = new ArrayList<Field>();
    while (fields.size() < count) {
      fields.add(Field.draw(names.removeLast(), isKey, valueCount, random));
    }
    return fields;
  }

  List<Field> listFields() {
    return Stream.of(partitionKey, clusteringKey, others).flatMap(List::stream).toList();
  }

  String formatCreation(Random random) {
    var fields = new ArrayList<>(listFields());
    Collections.shuffle(fields, random);
    String order =
        clusteringKey.stream()
            .map(field -> field.name() + (field.isDescending() ? " DESC" : " ASC"))
            .collect(Collectors.joining(", ", " WITH CLUSTERING ORDER BY (", ")"));
    return "CREATE TABLE %s (%s, PRIMARY KEY ((%s)%s))%s"
        .formatted(
            name,
            fields.stream().map(Field::formatDefinition).collect(Collectors.joining(", ")),
            formatNames(partitionKey),
            clusteringKey.isEmpty() ? "" : ", " + formatNames(clusteringKey),
            clusteringKey.isEmpty() ? "" : order);
  }

  /** Adds a column to this object, and returns the statement that does so. */
  String addColumn(Random random) {
    others.add(Field.draw("added", /* isKey= */ false, 3, random));
    return "ALTER TABLE %s ADD %s".formatted(name, others.getLast().formatDefinition());
  }

  static String formatNames(List<Field> fields) {
    return fields.stream().map(Field::name).collect(Collectors.joining(", "));
  }
}
