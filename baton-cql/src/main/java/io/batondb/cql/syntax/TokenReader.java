package io.batondb.cql.syntax;

import io.batondb.protocol.Diagnostics;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The position of the parser in one statement. Keywords are passed in lower case. */
final class TokenReader {
  /** These name something only in quotes. */
  private static final Set<String> RESERVED_WORDS =
      Set.of(
          ("add allow alter and apply asc authorize batch begin by columnfamily create delete desc "
                  + "describe drop entries execute from full grant if in index insert into is "
                  + "keyspace limit materialized modify norecursive not of on or order primary "
                  + "rename revoke schema select set table to token truncate unlogged update use "
                  + "using view where with")
              .split(" "));

  private final Lexer lexer;
  private final @Nullable String defaultKeyspace;
  private final List<Token> lookahead = new ArrayList<>(4);
  private int tokenCount;

  TokenReader(String text, @Nullable String defaultKeyspace) {
    lexer = new Lexer(text);
    this.defaultKeyspace = defaultKeyspace;
  }

  /** Returns the token that follows the next {@code distance} ones, without consuming any. */
  Token peekToken(int distance) {
    while (lookahead.size() <= distance) {
      lookahead.add(lexer.readToken());
    }
    return lookahead.get(distance);
  }

  Token readToken() {
    if (++tokenCount > Parser.MAX_TOKEN_COUNT) {
      throw CqlException.invalid("the statement has more than %d tokens", Parser.MAX_TOKEN_COUNT);
    }
    peekToken(0);
    return lookahead.removeFirst();
  }

  /** Returns whether the next tokens are the keywords or symbols {@code expected}. */
  boolean isAt(String... expected) {
    for (int index = 0; index < expected.length; index++) {
      if (!peekToken(index).matches(expected[index])) {
        return false;
      }
    }
    return true;
  }

  /** Consumes all of {@code expected} and returns true, or consumes nothing. */
  boolean tryConsume(String... expected) {
    boolean found = isAt(expected);
    for (int index = 0; found && index < expected.length; index++) {
      readToken();
    }
    return found;
  }

  void consume(String... expected) {
    for (String text : expected) {
      if (!tryConsume(text)) {
        throw createError(text.toUpperCase(Locale.ROOT));
      }
    }
  }

  /** Refuses the feature that the keywords {@code start} name, if they follow. */
  void refuseKeywords(String... start) {
    if (isAt(start)) {
      throw CqlException.unsupported(String.join(" ", start).toUpperCase(Locale.ROOT));
    }
  }

  void refuseAt(String start, String feature) {
    if (isAt(start)) {
      throw CqlException.unsupported(feature);
    }
  }

  /** Refuses a function call, if one follows. */
  void refuseFunction() {
    boolean isQualified = isAtName() && peekToken(1).matches(".") && peekToken(3).matches("(");
    if (isQualified || ((isAtName() || isAt("token")) && peekToken(1).matches("("))) {
      throw CqlException.unsupported(
          "functions, such as "
              + Diagnostics.describeValue(peekToken(isQualified ? 2 : 0).text() + "()"));
    }
  }

  boolean isAtName() {
    Token token = peekToken(0);
    return token.type() == Token.Type.WORD
        ? !RESERVED_WORDS.contains(token.text())
        : token.type() == Token.Type.QUOTED_NAME && !token.text().isEmpty();
  }

  /** {@code description} says what the name identifies, for the error. */
  String readName(String description) {
    if (!isAtName()) {
      throw createError(description);
    }
    return readToken().text();
  }

  String readColumnName() {
    return readName("a column name");
  }

  TableName readTableName() {
    String first = readName("a table name");
    if (tryConsume(".")) {
      return new TableName(first, readName("a table name"));
    }
    if (defaultKeyspace == null) {
      throw CqlException.invalid(
          "table %s has no keyspace; write KEYSPACE.TABLE, or send USE first",
          Diagnostics.describeValue(first));
    }
    return new TableName(defaultKeyspace, first);
  }

  /** Reads one or more elements with {@code separator} between them. */
  <T> List<T> readList(String separator, Supplier<T> readElement) {
    var elements = new ArrayList<T>();
    do {
      elements.add(readElement.get());
    } while (tryConsume(separator));
    return List.copyOf(elements);
  }

  /** Reads one or more elements with commas between them, in parentheses. */
  <T> List<T> readParenthesized(Supplier<T> readElement) {
    consume("(");
    List<T> elements = readList(",", readElement);
    consume(")");
    return elements;
  }

  /** Returns the syntax error for the next token, where {@code expected} is required. */
  CqlException createError(String expected) {
    Token token = peekToken(0);
    return lexer.createError(
        token.offset(),
        "expected %s, found %s"
            .formatted(
                expected,
                token.type() == Token.Type.END
                    ? "the end of the statement"
                    : Diagnostics.describeValue(token.text())));
  }
}
