package io.batondb.format;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How the fields of a delimited file are written.
 *
 * @param dialect if null, RFC 4180, and a value that another dialect reads differently is an error
 * @param delimiter if null, whichever of comma, semicolon, tab and vertical bar the file has
 * @param columnNames the names of the fields of a file without a header; empty if it has one
 */
public record CsvLayout(
    @Nullable Dialect dialect, @Nullable Character delimiter, List<String> columnNames) {
  public static final CsvLayout DEFAULT = new CsvLayout(null, null, List.of());

  /** No column name contains any of these, so the one in a header is the delimiter. */
  private static final String DELIMITERS = ",;\t|";

  public CsvLayout {
    columnNames = List.copyOf(columnNames);
  }

  /** Returns the delimiter of a file with {@code firstLine}, or null if several would fit. */
  @Nullable Character findDelimiter(String firstLine) {
    if (delimiter != null) {
      return delimiter;
    }
    char usual = dialect == Dialect.POSTGRESQL ? '\t' : ',';
    if (columnNames.isEmpty()) {
      return (char)
          firstLine.chars().filter(next -> DELIMITERS.indexOf(next) >= 0).findFirst().orElse(usual);
    }
    String unquoted =
        dialect == Dialect.POSTGRESQL ? firstLine : firstLine.replaceAll("\"[^\"]*+(\"|$)", "");
    List<Character> present =
        DELIMITERS
            .chars()
            .filter(next -> unquoted.indexOf(next) >= 0)
            .mapToObj(next -> (char) next)
            .toList();
    boolean writerIsKnown = dialect != null && dialect != Dialect.RFC4180;
    if (present.isEmpty()
        || columnNames.size() == 1
        || (writerIsKnown && present.contains(usual))) {
      return usual;
    }
    List<Character> fitting =
        present.size() == 1
            ? present
            : present.stream()
                .filter(candidate ->
                    unquoted.chars().filter(next -> next == candidate).count()
                        == columnNames.size() - 1)
                .toList();
    return fitting.size() == 1 ? fitting.getFirst() : null;
  }
}
