package io.batondb.cql.syntax;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One lexical unit of a statement.
 *
 * @param text without quotes and escapes; in lower case for a word
 * @param offset that of its first character in the statement
 * @param literalKind null unless the type is LITERAL
 */
record Token(Type type, String text, int offset, Term.@Nullable Kind literalKind) {
  enum Type {
    /** A keyword or an unquoted identifier. */
    WORD,
    QUOTED_NAME,
    LITERAL,
    SYMBOL,
    END
  }

  /** Returns whether this is the symbol or the word {@code expected}, which is in lower case. */
  boolean matches(String expected) {
    return (type == Type.WORD || type == Type.SYMBOL) && text.equals(expected);
  }

  Term.Literal toLiteral() {
    return new Term.Literal(Objects.requireNonNull(literalKind), text);
  }
}
