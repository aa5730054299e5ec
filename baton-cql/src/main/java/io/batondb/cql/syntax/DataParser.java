package io.batondb.cql.syntax;

import io.batondb.cql.syntax.Statement.Assignment;
import io.batondb.cql.syntax.Statement.Modification;
import io.batondb.cql.syntax.Statement.Ordering;
import io.batondb.cql.syntax.Statement.Selector;
import io.batondb.protocol.Diagnostics;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;

/** Parses the statements that read or write rows. */
final class DataParser {
  private final TokenReader tokens;
  private final TermParser terms;

  DataParser(TokenReader tokens) {
    this.tokens = tokens;
    terms = new TermParser(tokens);
  }

  Statement.Select parseSelect() {
    tokens.consume("select");
    // Both words can also name a column.
    Token second = tokens.peekToken(1);
    if (!second.matches("from") && !second.matches(",") && !second.matches("as")) {
      tokens.refuseAt("json", "SELECT JSON");
      tokens.refuseAt("distinct", "SELECT DISTINCT");
    }
    List<Selector> selectors =
        tokens.tryConsume("*") ? List.of() : tokens.readList(",", this::parseSelector);
    tokens.consume("from");
    TableName table = tokens.readTableName();
    List<Relation> where = tokens.isAt("where") ? parseWhere() : List.of();
    tokens.refuseKeywords("group", "by");
    List<Ordering> orderBy =
        tokens.tryConsume("order", "by") ? tokens.readList(",", this::parseOrdering) : List.of();
    tokens.refuseKeywords("per", "partition", "limit");
    Term limit = tokens.tryConsume("limit") ? parseLimit() : null;
    tokens.refuseKeywords("allow", "filtering");
    return new Statement.Select(table, selectors, where, orderBy, limit);
  }

  private Selector parseSelector() {
    String column = null;
    if (isAtRowCount()) {
      tokens.consume("count", "(");
      tokens.readToken();
      tokens.consume(")");
    } else if (tokens.peekToken(0).type() == Token.Type.LITERAL
        || terms.isAtMarker()
        || List.of("(", "[", "{", "-").stream().anyMatch(tokens::isAt)) {
      throw CqlException.unsupported("selecting a value or an expression");
    } else {
      column = terms.parseColumn();
    }
    terms.refuseArithmetic();
    return new Selector(column, tokens.tryConsume("as") ? tokens.readName("an alias") : null);
  }

  private boolean isAtRowCount() {
    if (!tokens.isAt("count", "(")) {
      return false;
    }
    Token argument = tokens.peekToken(2);
    return argument.matches("*")
        || (argument.literalKind() == Term.Kind.INTEGER && argument.text().equals("1"));
  }

  private Ordering parseOrdering() {
    String column = tokens.readColumnName();
    tokens.refuseKeywords("ann", "of");
    return new Ordering(column, !tokens.tryConsume("asc") && tokens.tryConsume("desc"));
  }

  private Term parseLimit() {
    if (!terms.isAtMarker() && tokens.peekToken(0).literalKind() != Term.Kind.INTEGER) {
      throw tokens.createError("an integer or a bind marker");
    }
    return terms.parseValue();
  }

  private List<Relation> parseWhere() {
    tokens.consume("where");
    return tokens.readList("and", terms::parseRelation);
  }

  Statement.Batch parseBatch() {
    tokens.consume("begin");
    tokens.refuseAt("counter", "counter batches");
    boolean isLogged = !tokens.tryConsume("unlogged");
    tokens.consume("batch");
    refuseUsing();
    var statements = new ArrayList<Modification>();
    while (!tokens.tryConsume("apply")) {
      statements.add(parseModification());
      tokens.tryConsume(";");
    }
    tokens.consume("batch");
    return new Statement.Batch(isLogged, List.copyOf(statements));
  }

  Modification parseModification() {
    if (tokens.tryConsume("insert")) {
      return parseInsert();
    }
    if (tokens.tryConsume("update")) {
      return parseUpdate();
    }
    if (tokens.tryConsume("delete")) {
      return parseDelete();
    }
    throw tokens.createError("INSERT, UPDATE, DELETE or APPLY BATCH");
  }

  private Modification parseInsert() {
    tokens.consume("into");
    TableName table = tokens.readTableName();
    tokens.refuseAt("json", "INSERT JSON");
    List<String> columns = tokens.readParenthesized(tokens::readColumnName);
    tokens.consume("values");
    List<Term> values = tokens.readParenthesized(terms::parseValue);
    boolean ifNotExists = tokens.tryConsume("if");
    if (ifNotExists) {
      tokens.consume("not", "exists");
    }
    refuseUsing();
    return new Statement.Insert(table, columns, values, ifNotExists);
  }

  private Modification parseUpdate() {
    TableName table = tokens.readTableName();
    refuseUsing();
    tokens.consume("set");
    List<Assignment> assignments = tokens.readList(",", this::parseAssignment);
    var columns = new HashSet<String>();
    for (Assignment assignment : assignments) {
      if (!columns.add(assignment.column())) {
        throw CqlException.syntax(
            "column %s is set twice", Diagnostics.describeValue(assignment.column()));
      }
    }
    List<Relation> where = parseWhere();
    boolean ifExists = tryConsumeIfExists();
    return new Statement.Update(table, assignments, where, ifExists, parseConditions(ifExists));
  }

  private Assignment parseAssignment() {
    String column = terms.parseColumn();
    boolean isIncrement = tokens.isAt("+=") || tokens.isAt("-=");
    if (!isIncrement) {
      tokens.consume("=");
      isIncrement = tokens.isAtName() && startsWithSign(tokens.peekToken(1));
    }
    if (isIncrement) {
      throw CqlException.unsupported("counters, or adding to a collection");
    }
    return new Assignment(column, terms.parseValue());
  }

  private static boolean startsWithSign(Token token) {
    return token.matches("+") || token.text().startsWith("-");
  }

  private Modification parseDelete() {
    List<String> columns =
        tokens.isAt("from") ? List.of() : tokens.readList(",", terms::parseColumn);
    tokens.consume("from");
    TableName table = tokens.readTableName();
    refuseUsing();
    List<Relation> where = parseWhere();
    boolean ifExists = tryConsumeIfExists();
    return new Statement.Delete(table, columns, where, ifExists, parseConditions(ifExists));
  }

  /** A column can be named {@code exists}. */
  private boolean tryConsumeIfExists() {
    if (!tokens.isAt("if", "exists")) {
      return false;
    }
    Token next = tokens.peekToken(2);
    boolean isOperator = next.type() == Token.Type.SYMBOL ? !next.matches(";") : next.matches("in");
    return !isOperator && tokens.tryConsume("if", "exists");
  }

  private List<Relation> parseConditions(boolean ifExists) {
    return !ifExists && tokens.tryConsume("if")
        ? tokens.readList("and", terms::parseComparison)
        : List.of();
  }

  private void refuseUsing() {
    tokens.refuseKeywords("using", "ttl");
    tokens.refuseKeywords("using", "timestamp");
  }
}
