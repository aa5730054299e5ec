package io.batondb.cql.syntax;

import io.batondb.cql.syntax.Relation.Operator;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Parses values and comparisons, and numbers the bind markers of one statement. */
final class TermParser {
  /** The native protocol counts values in 16 bits. */
  private static final int MAX_MARKER_COUNT = 0xffff;

  private static final int MAX_PARENTHESIS_DEPTH = 32;
  private static final Map<String, Operator> OPERATORS =
      Map.of(
          "=", Operator.EQUAL,
          "!=", Operator.NOT_EQUAL,
          "<", Operator.LESS,
          "<=", Operator.LESS_OR_EQUAL,
          ">", Operator.GREATER,
          ">=", Operator.GREATER_OR_EQUAL,
          "in", Operator.IN);

  private final TokenReader tokens;
  private int markerCount;

  TermParser(TokenReader tokens) {
    this.tokens = tokens;
  }

  /** Parses a literal or a bind marker. */
  Term parseValue() {
    Term value;
    if (isAtMarker()) {
      value = parseMarker();
    } else if (tokens.peekToken(0).type() == Token.Type.LITERAL) {
      value = tokens.readToken().toLiteral();
    } else {
      tokens.refuseFunction();
      tokens.refuseAt("[", "collections");
      tokens.refuseAt("{", "collections or user-defined types");
      tokens.refuseAt("(", "tuple values or type casts");
      tokens.refuseAt("-", "arithmetic");
      throw tokens.createError("a literal or a bind marker");
    }
    refuseArithmetic();
    return value;
  }

  void refuseArithmetic() {
    Token next = tokens.peekToken(0);
    if (next.type() == Token.Type.SYMBOL && "+-*/%".contains(next.text())) {
      throw CqlException.unsupported("arithmetic");
    }
  }

  /** Parses the name of a whole column. */
  String parseColumn() {
    tokens.refuseFunction();
    String column = tokens.readColumnName();
    tokens.refuseAt("[", "collections");
    tokens.refuseAt(".", "user-defined types");
    return column;
  }

  /** Parses a comparison of one column, which is all that {@code IF} takes. */
  Relation parseComparison() {
    String column = parseColumn();
    tokens.refuseKeywords("contains");
    tokens.refuseKeywords("like");
    tokens.refuseKeywords("is", "not");
    return parseOperands(List.of(column), /* isTuple= */ false, this::parseValue);
  }

  /** Parses one relation of {@code WHERE}. */
  Relation parseRelation() {
    int depth = 0;
    while (tokens.isAt("(") && !isAtColumnTuple()) {
      if (++depth > MAX_PARENTHESIS_DEPTH) {
        throw CqlException.invalid(
            "a relation is in more than %d parentheses", MAX_PARENTHESIS_DEPTH);
      }
      tokens.readToken();
    }
    Relation relation =
        tokens.isAt("(")
            ? parseOperands(
                tokens.readParenthesized(tokens::readColumnName),
                /* isTuple= */ true,
                this::parseTuple)
            : parseComparison();
    for (; depth > 0; depth--) {
      tokens.consume(")");
    }
    return relation;
  }

  private boolean isAtColumnTuple() {
    return tokens.peekToken(2).matches(",") || tokens.peekToken(2).matches(")");
  }

  private Relation parseOperands(
      List<String> columns, boolean isTuple, Supplier<Term> parseOperand) {
    Token token = tokens.peekToken(0);
    Operator operator = OPERATORS.get(token.text());
    if (operator == null || !token.matches(token.text())) {
      throw tokens.createError("a comparison operator or IN");
    }
    tokens.readToken();
    Term value;
    if (operator != Operator.IN) {
      value = parseOperand.get();
    } else if (isAtMarker()) {
      value = parseMarker();
    } else {
      value =
          new Term.Tuple(
              tokens.tryConsume("(", ")") ? List.of() : tokens.readParenthesized(parseOperand));
    }
    if (isTuple
        && operator == Operator.IN
        && value instanceof Term.Tuple list
        && list.elements().stream().map(Term::getClass).distinct().count() > 1) {
      throw CqlException.syntax("the operands of IN must be all tuples, or all bind markers");
    }
    return new Relation(columns, isTuple, operator, value);
  }

  private Term parseTuple() {
    return isAtMarker()
        ? parseMarker()
        : new Term.Tuple(tokens.readParenthesized(this::parseValue));
  }

  boolean isAtMarker() {
    return tokens.isAt("?") || tokens.isAt(":");
  }

  private Term parseMarker() {
    if (markerCount == MAX_MARKER_COUNT) {
      throw CqlException.invalid("the statement has more than %d bind markers", MAX_MARKER_COUNT);
    }
    boolean isNamed = tokens.readToken().matches(":");
    return new Term.Marker(markerCount++, isNamed ? tokens.readName("a marker's name") : null);
  }
}
