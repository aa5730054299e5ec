package io.batondb.format;

import io.batondb.protocol.schema.Column;
import io.batondb.protocol.schema.RowCodec;
import java.util.List;
import java.util.function.Predicate;

/**
 * Whether an input may lack a column of its table. A row is replaced whole, so such an input sets
 * the column's stored values to null.
 */
public enum MissingColumns {
  /** A CSV header, and the first rows of JSON Lines together, must name every column. */
  REFUSE,
  /** For a part of an input, whose JSON rows may all omit a column because it is null in them. */
  REFUSE_IN_HEADER,
  ALLOW;

  static List<String> listAbsent(RowCodec codec, Predicate<Column> isPresent) {
    return codec.getSchema().columns().stream()
        .filter(isPresent.negate())
        .map(Column::name)
        .toList();
  }

  /** Returns the end of the message that refuses an input without {@code names}. */
  static String describeEffect(List<String> names) {
    return "columns %s, whose stored values would become null; add them, or load with --allow-missing-columns (over HTTP, allowMissingColumns=true)"
        .formatted(names);
  }
}
