package io.batondb.cql.syntax;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A value in a statement. */
public sealed interface Term {
  /** The lexical class of a literal. */
  enum Kind {
    STRING,
    INTEGER,
    FLOAT,
    BOOLEAN,
    UUID,
    HEX,
    NULL
  }

  /** {@code text} has no quotes or escapes. That of a boolean is in lower case. */
  record Literal(Kind kind, String text) implements Term {}

  /**
   * A bind marker.
   *
   * @param index counts the statement's markers from 0, in the order of its text
   * @param name null for {@code ?}
   */
  record Marker(int index, @Nullable String name) implements Term {}

  /** Terms in parentheses: a tuple, or the operands of {@code IN}. */
  record Tuple(List<Term> elements) implements Term {}

  /** A map of constants, which only an option can have. */
  record OptionMap(Map<String, String> entries) implements Term {}
}
