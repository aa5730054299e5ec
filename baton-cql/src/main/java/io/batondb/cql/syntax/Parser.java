package io.batondb.cql.syntax;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Parses the subset of CQL. No rule is recursive, so the stack depth is constant, and time and
 * memory are proportional to the text.
 */
public final class Parser {
  /** Leaves room for a row of the largest size in hexadecimal. */
  public static final int MAX_TEXT_LENGTH = 4 << 20;

  static final int MAX_TOKEN_COUNT = 200_000;

  private static final List<String> UNSUPPORTED_STATEMENTS =
      List.of("truncate", "grant", "revoke", "list", "describe", "desc", "add");

  private Parser() {}

  /**
   * Parses one statement, which may end with semicolons.
   *
   * @param keyspace that of each table without one, or null to refuse such a table
   * @throws CqlException SYNTAX_ERROR, or INVALID for a feature outside the subset or a limit
   */
  public static Statement parseStatement(String text, @Nullable String keyspace) {
    if (text.length() > MAX_TEXT_LENGTH) {
      throw CqlException.invalid(
          "the statement has %d characters; the limit is %d", text.length(), MAX_TEXT_LENGTH);
    }
    var tokens = new TokenReader(text, keyspace);
    Statement statement = parseBody(tokens);
    while (tokens.isAt(";")) {
      tokens.readToken();
    }
    if (tokens.peekToken(0).type() != Token.Type.END) {
      throw tokens.createError("the end of the statement");
    }
    return statement;
  }

  private static Statement parseBody(TokenReader tokens) {
    Token first = tokens.peekToken(0);
    return switch (first.type() == Token.Type.WORD ? first.text() : "") {
      case "select" -> new DataParser(tokens).parseSelect();
      case "insert", "update", "delete" -> new DataParser(tokens).parseModification();
      case "begin" -> new DataParser(tokens).parseBatch();
      case "create" -> new SchemaParser(tokens).parseCreate();
      case "alter" -> new SchemaParser(tokens).parseAlter();
      case "drop" -> new SchemaParser(tokens).parseDrop();
      case "use" -> {
        tokens.consume("use");
        yield new Statement.Use(new SchemaParser(tokens).readKeyspaceName());
      }
      default -> {
        UNSUPPORTED_STATEMENTS.forEach(tokens::refuseKeywords);
        throw tokens.createError("a statement");
      }
    };
  }
}
