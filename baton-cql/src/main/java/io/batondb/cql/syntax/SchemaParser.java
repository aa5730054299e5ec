package io.batondb.cql.syntax;

import io.batondb.cql.syntax.Statement.Ordering;
import io.batondb.protocol.Diagnostics;
import io.batondb.protocol.schema.Column;
import io.batondb.protocol.schema.ColumnType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/** Parses {@code CREATE}, {@code ALTER} and {@code DROP}. */
final class SchemaParser {
  private static final Set<String> UNSUPPORTED_OBJECTS =
      Set.of("index", "type", "function", "aggregate", "trigger", "role", "user", "identity");

  private record PrimaryKey(List<String> partitionKey, List<String> clusteringKey) {}

  private final TokenReader tokens;

  SchemaParser(TokenReader tokens) {
    this.tokens = tokens;
  }

  Statement parseCreate() {
    boolean isKeyspace = parseObjectKind("create");
    boolean ifNotExists = tokens.tryConsume("if", "not", "exists");
    return isKeyspace
        ? new Statement.CreateKeyspace(readKeyspaceName(), ifNotExists, parseOptions())
        : parseTable(tokens.readTableName(), ifNotExists);
  }

  Statement parseAlter() {
    boolean isKeyspace = parseObjectKind("alter");
    boolean ifExists = tokens.tryConsume("if", "exists");
    if (isKeyspace) {
      return new Statement.AlterKeyspace(readKeyspaceName(), ifExists, parseOptions());
    }
    TableName table = tokens.readTableName();
    if (tokens.tryConsume("add")) {
      boolean ifNotExists = tokens.tryConsume("if", "not", "exists");
      List<Column> columns =
          tokens.isAt("(") ? tokens.readParenthesized(this::parseColumn) : List.of(parseColumn());
      return new Statement.AddColumns(table, ifExists, ifNotExists, columns);
    }
    for (String action : List.of("alter", "drop", "rename")) {
      tokens.refuseAt(action, "ALTER TABLE " + action.toUpperCase(Locale.ROOT));
    }
    return new Statement.AlterTableOptions(table, ifExists, parseOptions());
  }

  Statement parseDrop() {
    boolean isKeyspace = parseObjectKind("drop");
    boolean ifExists = tokens.tryConsume("if", "exists");
    return isKeyspace
        ? new Statement.DropKeyspace(readKeyspaceName(), ifExists)
        : new Statement.DropTable(tokens.readTableName(), ifExists);
  }

  String readKeyspaceName() {
    return tokens.readName("a keyspace name");
  }

  /** Consumes {@code verb} and its object, and returns true for a keyspace, false for a table. */
  private boolean parseObjectKind(String verb) {
    for (String object : UNSUPPORTED_OBJECTS) {
      tokens.refuseKeywords(verb, object);
    }
    tokens.refuseKeywords(verb, "custom", "index");
    tokens.refuseKeywords(verb, "materialized", "view");
    tokens.refuseKeywords(verb, "or", "replace", "function");
    tokens.refuseKeywords(verb, "or", "replace", "aggregate");
    tokens.consume(verb);
    if (tokens.tryConsume("keyspace") || tokens.tryConsume("schema")) {
      return true;
    }
    if (tokens.tryConsume("table") || tokens.tryConsume("columnfamily")) {
      return false;
    }
    throw tokens.createError("KEYSPACE or TABLE");
  }

  private Statement parseTable(TableName table, boolean ifNotExists) {
    var columns = new ArrayList<Column>();
    var keys = new ArrayList<PrimaryKey>();
    tokens.consume("(");
    parseDefinition(columns, keys);
    while (tokens.tryConsume(",")) {
      if (!tokens.isAt(",") && !tokens.isAt(")")) {
        parseDefinition(columns, keys);
      }
    }
    tokens.consume(")");
    var order = new ArrayList<Ordering>();
    var options = new LinkedHashMap<String, Term>();
    for (String separator = "with"; tokens.tryConsume(separator); separator = "and") {
      tokens.refuseKeywords("compact", "storage");
      if (tokens.tryConsume("clustering", "order", "by")) {
        order.addAll(tokens.readParenthesized(this::parseOrdering));
      } else {
        parseOption(options);
      }
    }
    if (keys.size() != 1) {
      throw CqlException.invalid(
          "table %s declares PRIMARY KEY %d times, expected once",
          Diagnostics.describeValue(table.name()), keys.size());
    }
    return new Statement.CreateTable(
        table,
        ifNotExists,
        List.copyOf(columns),
        keys.getFirst().partitionKey(),
        keys.getFirst().clusteringKey(),
        List.copyOf(order),
        Collections.unmodifiableMap(options));
  }

  private void parseDefinition(List<Column> columns, List<PrimaryKey> keys) {
    if (!tokens.tryConsume("primary", "key")) {
      columns.add(parseColumn());
      if (tokens.tryConsume("primary", "key")) {
        keys.add(new PrimaryKey(List.of(columns.getLast().name()), List.of()));
      }
      return;
    }
    tokens.consume("(");
    List<String> partitionKey =
        tokens.isAt("(")
            ? tokens.readParenthesized(tokens::readColumnName)
            : List.of(tokens.readColumnName());
    List<String> clusteringKey =
        tokens.tryConsume(",") ? tokens.readList(",", tokens::readColumnName) : List.of();
    tokens.consume(")");
    keys.add(new PrimaryKey(partitionKey, clusteringKey));
  }

  private Column parseColumn() {
    var column = new Column(tokens.readColumnName(), parseType());
    tokens.refuseAt("static", "static columns");
    tokens.refuseKeywords("masked", "with");
    return column;
  }

  private ColumnType parseType() {
    for (ColumnType type : ColumnType.values()) {
      if (tokens.tryConsume(type.toString())) {
        return type;
      }
    }
    if (tokens.tryConsume("varchar")) {
      return ColumnType.TEXT;
    }
    if (!tokens.isAtName()
        && !tokens.isAt("set")
        && tokens.peekToken(0).literalKind() != Term.Kind.STRING) {
      throw tokens.createError("a type");
    }
    throw CqlException.unsupported(
        "the type %s; its types are %s"
            .formatted(
                Diagnostics.describeValue(tokens.peekToken(0).text()),
                List.of(ColumnType.values())));
  }

  private Ordering parseOrdering() {
    String column = tokens.readColumnName();
    boolean isDescending = tokens.tryConsume("desc");
    if (!isDescending && !tokens.tryConsume("asc")) {
      throw tokens.createError("ASC or DESC");
    }
    return new Ordering(column, isDescending);
  }

  private Map<String, Term> parseOptions() {
    var options = new LinkedHashMap<String, Term>();
    tokens.consume("with");
    do {
      parseOption(options);
    } while (tokens.tryConsume("and"));
    return Collections.unmodifiableMap(options);
  }

  private void parseOption(Map<String, Term> options) {
    String name = tokens.readName("an option's name");
    tokens.consume("=");
    Term value;
    if (tokens.isAt("{")) {
      value = parseMap();
    } else {
      value =
          tokens.isAtName()
              ? new Term.Literal(Term.Kind.STRING, tokens.readToken().text())
              : parseConstant();
    }
    if (options.put(name, value) != null) {
      throw CqlException.syntax("option %s appears twice", Diagnostics.describeValue(name));
    }
  }

  private Term parseMap() {
    var entries = new LinkedHashMap<String, String>();
    tokens.consume("{");
    if (!tokens.isAt("}")) {
      do {
        String key = parseConstant().text();
        tokens.consume(":");
        if (entries.put(key, parseConstant().text()) != null) {
          throw CqlException.syntax("key %s appears twice", Diagnostics.describeValue(key));
        }
      } while (tokens.tryConsume(","));
    }
    tokens.consume("}");
    return new Term.OptionMap(Collections.unmodifiableMap(entries));
  }

  private Term.Literal parseConstant() {
    Term.Kind kind = tokens.peekToken(0).literalKind();
    if (kind == null || kind == Term.Kind.NULL) {
      throw tokens.createError("a constant");
    }
    return tokens.readToken().toLiteral();
  }
}
