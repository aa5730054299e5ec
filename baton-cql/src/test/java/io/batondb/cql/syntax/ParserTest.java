package io.batondb.cql.syntax;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.datastax.oss.protocol.internal.ProtocolConstants.ErrorCode;
import io.batondb.cql.syntax.Relation.Operator;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class ParserTest {
  private static final List<String> SEPARATORS =
      List.of(" ", "\n", "\t ", "/* ' ? */", " -- \" ;\n", "// $$\r\n");
  private static final List<String> FRAGMENTS =
      List.of(
          "'", "\"", "$", ";", "?", "--", "/*", "\\", "\n", "\0", "é", "📦", "%s", "Select", " ");
  private static final Map<Operator, String> SYMBOLS =
      Map.of(
          Operator.EQUAL,
          "=",
          Operator.NOT_EQUAL,
          "!=",
          Operator.LESS,
          "<",
          Operator.LESS_OR_EQUAL,
          "<=",
          Operator.GREATER,
          ">",
          Operator.GREATER_OR_EQUAL,
          ">=");

  /** Draws a syntax tree, and writes its text with any separators and letter case. */
  private static final class StatementWriter {
    final Random random;
    final StringBuilder text = new StringBuilder();
    int markerCount;

    StatementWriter(Random random) {
      this.random = random;
    }

    <T> T drawElement(List<T> elements) {
      return elements.get(random.nextInt(elements.size()));
    }

    void writeToken(String token) {
      text.append(token).append(drawElement(SEPARATORS));
    }

    void writeKeyword(String word) {
      writeToken(random.nextBoolean() ? word : word.toUpperCase(Locale.ROOT));
    }

    String drawText() {
      return random
          .ints(random.nextInt(1, 5), 0, FRAGMENTS.size())
          .mapToObj(FRAGMENTS::get)
          .collect(Collectors.joining());
    }

    String writeName() {
      if (random.nextBoolean()) {
        String name = drawElement(List.of("a", "e1", "key", "count", "exists", "json", "x_y"));
        writeKeyword(name);
        return name;
      }
      String name = drawText();
      writeToken('"' + name.replace("\"", "\"\"") + '"');
      return name;
    }

    Term writeTerm() {
      if (random.nextInt(4) == 0) {
        boolean isNamed = random.nextBoolean();
        writeToken(isNamed ? ":" : "?");
        return new Term.Marker(markerCount++, isNamed ? writeName() : null);
      }
      Term.Kind kind = drawElement(List.of(Term.Kind.values()));
      String content =
          switch (kind) {
            case STRING -> drawText();
            case INTEGER -> Long.toString(random.nextLong() >> random.nextInt(Long.SIZE));
            case FLOAT -> Double.toString(Double.longBitsToDouble(random.nextLong()));
            case BOOLEAN -> Boolean.toString(random.nextBoolean());
            case UUID -> new UUID(random.nextLong(), random.nextLong()).toString();
            case HEX -> "0x" + HexFormat.of().toHexDigits(random.nextInt());
            case NULL -> "null";
          };
      writeToken(kind == Term.Kind.STRING ? "'" + content.replace("'", "''") + "'" : content);
      return new Term.Literal(kind, content);
    }

    List<Relation> writeRelations(String keyword) {
      var relations = new ArrayList<Relation>();
      do {
        writeKeyword(relations.isEmpty() ? keyword : "and");
        List<String> columns = List.of(writeName());
        Operator operator = drawElement(List.of(Operator.values()));
        writeKeyword(SYMBOLS.getOrDefault(operator, "in ("));
        Term value = writeTerm();
        if (operator == Operator.IN) {
          writeToken(",");
          value = new Term.Tuple(List.of(value, writeTerm()));
          writeToken(")");
        }
        relations.add(new Relation(columns, false, operator, value));
      } while (random.nextBoolean());
      return relations;
    }

    Statement writeUpdate() {
      writeKeyword("update");
      var table = new TableName("current", writeName());
      writeKeyword("set");
      String column = writeName();
      writeToken("=");
      List<Statement.Assignment> assignments =
          List.of(new Statement.Assignment(column, writeTerm()));
      return new Statement.Update(
          table, assignments, writeRelations("where"), false, writeRelations("if"));
    }
  }

  @Test
  void namesAndLiteralsKeepTheirContentWhateverSeparatesThem() {
    var random = new Random(1);
    for (int round = 0; round < 20_000; round++) {
      var writer = new StatementWriter(random);
      Statement expected = writer.writeUpdate();

      assertThat(Parser.parseStatement(writer.text.toString(), "current"))
          .as("%s", writer.text)
          .isEqualTo(expected);
    }
  }

  @Test
  void syntaxErrorNamesItsLineItsColumnAndBothTokens() {
    assertThatThrownBy(() -> Parser.parseStatement("SELECT *\n  FORM t", "k"))
        .hasMessage("line 2, column 3: expected FROM, found 'form'")
        .extracting(failure -> ((CqlException) failure).getCode())
        .isEqualTo(ErrorCode.SYNTAX_ERROR);
  }

  @Test
  void tableWithoutAKeyspaceIsInvalidUnlessThereIsADefault() {
    assertThatThrownBy(() -> Parser.parseStatement("SELECT * FROM t", null))
        .hasMessageContaining("send USE first");
    assertThat(((Statement.Select) Parser.parseStatement("SELECT * FROM K.\"T\"", null)).table())
        .isEqualTo(new TableName("k", "T"));
  }

  @Test
  void depthLengthTokensAndMarkersAreBounded() {
    String start = "SELECT * FROM t WHERE ";
    Map.of(
            start + "(".repeat(100_000), "32 parentheses",
            start + "a = " + "(".repeat(100_000), "tuple values",
            start + "a IN (" + "1,".repeat(Parser.MAX_TOKEN_COUNT), "200000 tokens",
            start + "a IN (" + "?,".repeat(70_000), "65535 bind markers",
            start + " ".repeat(Parser.MAX_TEXT_LENGTH), "the limit is 4194304")
        .forEach((text, message) ->
            assertThatThrownBy(() -> Parser.parseStatement(text, "k"))
                .isInstanceOf(CqlException.class)
                .hasMessageContaining(message));
  }
}
