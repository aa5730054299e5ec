package io.batondb.cql.syntax;

import io.batondb.protocol.Diagnostics;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.function.IntPredicate;

/** Splits a statement into tokens, in time proportional to its length. */
final class Lexer {
  private static final String UUID_SHAPE = "xxxxxxxx-xxxx-xxxx-xxxx-xxxxxxxxxxxx";
  private static final List<String> TWO_CHARACTER_SYMBOLS = List.of("<=", ">=", "!=", "+=", "-=");
  private static final String SYMBOLS = "()[]{}<>=,;.:?*+-/%";
  private static final List<String> DURATION_UNITS =
      List.of("y", "mo", "w", "d", "h", "m", "s", "ms", "us", "ns");

  private final String text;
  private int offset;

  Lexer(String text) {
    this.text = text;
  }

  /** Returns the next token, and one of type END from the end of the text on. */
  Token readToken() {
    skipSeparators();
    int start = offset;
    if (start == text.length()) {
      return new Token(Token.Type.END, "", start, null);
    }
    char first = text.charAt(start);
    if (first == '\'') {
      return createLiteral(Term.Kind.STRING, readQuoted(first), start);
    }
    if (first == '"') {
      return new Token(Token.Type.QUOTED_NAME, readQuoted(first), start, null);
    }
    if (text.startsWith("$$", start)) {
      offset = findEnd("$$", "string");
      return createLiteral(Term.Kind.STRING, text.substring(start + 2, offset - 2), start);
    }
    if (isAtUuid()) {
      offset += UUID_SHAPE.length();
      return createLiteral(Term.Kind.UUID, text.substring(start, offset), start);
    }
    if (text.regionMatches(/* ignoreCase= */ true, start, "0x", 0, 2)) {
      offset = skipWhile(start + 2, HexFormat::isHexDigit);
      return createLiteral(Term.Kind.HEX, text.substring(start, offset), start);
    }
    int unsignedStart = first == '-' ? start + 1 : start;
    if (isDigit(getCharacter(unsignedStart))) {
      return readNumber(unsignedStart);
    }
    return isLetter(getCharacter(unsignedStart)) ? readWord(unsignedStart) : readSymbol();
  }

  /** Returns a syntax error at {@code errorOffset}, with its line and column from 1. */
  CqlException createError(int errorOffset, String reason) {
    long line = 1 + text.chars().limit(errorOffset).filter(character -> character == '\n').count();
    return CqlException.syntax(
        "line %d, column %d: %s",
        line, errorOffset - text.lastIndexOf('\n', errorOffset - 1), reason);
  }

  private void skipSeparators() {
    while (true) {
      offset = skipWhile(offset, character -> " \t\r\n".indexOf(character) >= 0);
      if (text.startsWith("--", offset) || text.startsWith("//", offset)) {
        int start = offset;
        offset = skipWhile(offset, character -> character != '\n' && character != '\r');
        if (offset == text.length()) {
          throw createError(start, "the comment has no closing line break");
        }
      } else if (text.startsWith("/*", offset)) {
        offset = findEnd("*/", "comment");
      } else {
        return;
      }
    }
  }

  /** Returns the offset after the {@code delimiter} that closes what two characters open here. */
  private int findEnd(String delimiter, String description) {
    int end = text.indexOf(delimiter, offset + 2);
    if (end < 0) {
      throw createError(offset, "the %s has no closing %s".formatted(description, delimiter));
    }
    return end + delimiter.length();
  }

  private String readQuoted(char quote) {
    int start = offset;
    var content = new StringBuilder();
    while (true) {
      int end = text.indexOf(quote, offset + 1);
      if (end < 0) {
        throw createError(start, "the quote %s is not closed".formatted(quote));
      }
      content.append(text, offset + 1, end);
      offset = end + 1;
      if (getCharacter(offset) != quote) {
        return content.toString();
      }
      content.append(quote);
    }
  }

  private boolean isAtUuid() {
    for (int index = 0; index < UUID_SHAPE.length(); index++) {
      char character = getCharacter(offset + index);
      if (UUID_SHAPE.charAt(index) == '-' ? character != '-' : !HexFormat.isHexDigit(character)) {
        return false;
      }
    }
    return true;
  }

  private Token readNumber(int digitsStart) {
    int start = offset;
    int integerEnd = skipWhile(digitsStart, Lexer::isDigit);
    String suffix = text.substring(integerEnd, skipWhile(integerEnd, Lexer::isLetter));
    if (DURATION_UNITS.contains(suffix.toLowerCase(Locale.ROOT))) {
      throw CqlException.unsupported("duration literals");
    }
    offset =
        getCharacter(integerEnd) == '.' ? skipWhile(integerEnd + 1, Lexer::isDigit) : integerEnd;
    if (getCharacter(offset) == 'e' || getCharacter(offset) == 'E') {
      int exponentStart = offset + ("+-".indexOf(getCharacter(offset + 1)) >= 0 ? 2 : 1);
      if (isDigit(getCharacter(exponentStart))) {
        offset = skipWhile(exponentStart, Lexer::isDigit);
      }
    }
    return createLiteral(
        offset == integerEnd ? Term.Kind.INTEGER : Term.Kind.FLOAT,
        text.substring(start, offset),
        start);
  }

  /** A minus sign precedes {@code wordStart} if that is not the current offset. */
  private Token readWord(int wordStart) {
    int start = offset;
    offset =
        skipWhile(
            wordStart, character -> isLetter(character) || isDigit(character) || character == '_');
    String word = text.substring(start, offset).toLowerCase(Locale.ROOT);
    return switch (word) {
      case "true", "false" -> createLiteral(Term.Kind.BOOLEAN, word, start);
      case "null" -> createLiteral(Term.Kind.NULL, word, start);
      case "nan", "-nan" -> createLiteral(Term.Kind.FLOAT, "NaN", start);
      case "infinity" -> createLiteral(Term.Kind.FLOAT, "Infinity", start);
      case "-infinity" -> createLiteral(Term.Kind.FLOAT, "-Infinity", start);
      default -> {
        if (wordStart == start) {
          yield new Token(Token.Type.WORD, word, start, null);
        }
        offset = start;
        yield readSymbol();
      }
    };
  }

  private Token readSymbol() {
    int start = offset;
    for (String symbol : TWO_CHARACTER_SYMBOLS) {
      if (text.startsWith(symbol, start)) {
        offset += symbol.length();
        return new Token(Token.Type.SYMBOL, symbol, start, null);
      }
    }
    String symbol = Character.toString(text.codePointAt(start));
    if (!SYMBOLS.contains(symbol)) {
      throw createError(start, "unexpected character " + Diagnostics.describeValue(symbol));
    }
    offset++;
    return new Token(Token.Type.SYMBOL, symbol, start, null);
  }

  private static Token createLiteral(Term.Kind kind, String content, int start) {
    return new Token(Token.Type.LITERAL, content, start, kind);
  }

  private int skipWhile(int start, IntPredicate isSkipped) {
    int end = start;
    while (end < text.length() && isSkipped.test(text.charAt(end))) {
      end++;
    }
    return end;
  }

  /** Returns U+0000, which no token starts with, beyond the end. */
  private char getCharacter(int index) {
    return index < text.length() ? text.charAt(index) : '\0';
  }

  private static boolean isDigit(int character) {
    return character >= '0' && character <= '9';
  }

  private static boolean isLetter(int character) {
    return (character >= 'a' && character <= 'z') || (character >= 'A' && character <= 'Z');
  }
}
