package io.batondb.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.batondb.protocol.BatonException;
import io.batondb.protocol.schema.Column;
import io.batondb.protocol.schema.ColumnType;
import java.time.ZoneId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ValueTextTest {
  private static final Column TIME = new Column("time", ColumnType.TIMESTAMP);
  private static final ZoneId BERLIN = ZoneId.of("Europe/Berlin");

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          TIMESTAMP | 2024-01-31T12:00:00.25Z      | 2024-01-31T12:00:00.250Z
          TIMESTAMP | 2024-01-31t12:00:00,25z      | 2024-01-31T12:00:00.250Z
          TIMESTAMP | 2024-01-31 14:00+02          | 2024-01-31T12:00:00Z
          TIMESTAMP | 2024-01-31 17:30:00 +0530    | 2024-01-31T12:00:00Z
          TIMESTAMP | 2024-01-31T07:00:00-05:00    | 2024-01-31T12:00:00Z
          TIMESTAMP | 2024-01-31 12:00:00 UTC      | 2024-01-31T12:00:00Z
          TIMESTAMP | 1706702400.5                 | 2024-01-31T12:00:00.500Z
          TIMESTAMP | 1706702400001                | 2024-01-31T12:00:00.001Z
          TIMESTAMP | 1706702400000001             | 2024-01-31T12:00:00.000001Z
          TIMESTAMP | 1706702400000001999          | 2024-01-31T12:00:00.000001999Z
          BIGINT    | +12.0                        | 12
          DOUBLE    | 1e3                          | 1000.0
          DOUBLE    | -inf                         | -Infinity
          BOOLEAN   | TRUE                         | true
          BOOLEAN   | 0                            | false
          BLOB      | -_8                          | +/8=
          """)
  void usualSpellingsAreAccepted(ColumnType type, String text, String expected) {
    assertThat(ValueText.format(ValueText.DEFAULT.parse(new Column("value", type), text)))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          TIMESTAMP | 2024-01-31 12:00:00          | --time-zone
          TIMESTAMP | 2024-01-31                   | --time-zone
          TIMESTAMP | 01/02/2024 12:00             | --time-format
          TIMESTAMP | 20240131                     | unknown unit
          TIMESTAMP | -170670240                   | unknown unit
          TIMESTAMP | 2024-02-30T12:00:00Z         | out of range
          TIMESTAMP | 2024-02-30 12:00:00+01       | out of range
          BIGINT    | 1.000                        | 64-bit integer
          BIGINT    | 9223372036854775808          | 64-bit integer
          DOUBLE    | 1,5                          | --decimal-comma
          DOUBLE    | 5d                           | not a number
          DOUBLE    | 1e999                        | out of range
          BOOLEAN   | 2                            | true or false
          BLOB      | a!                           | base64
          """)
  void ambiguousSpellingsAreRejected(ColumnType type, String text, String expectedReason) {
    assertThatThrownBy(() -> ValueText.DEFAULT.parse(new Column("value", type), text))
        .isInstanceOf(BatonException.class)
        .hasMessageContainingAll("column value", text, expectedReason);
  }

  @Test
  void optionsResolveAmbiguousSpellings() {
    assertThat(parseTime("dd/MM/yyyy HH:mm", "01/02/2024 12:00")).isEqualTo("2024-02-01T11:00:00Z");
    assertThat(parseTime("epoch-millis", "-1500")).isEqualTo("1969-12-31T23:59:58.500Z");
    assertThat(parseTime(null, "2024-07-01")).isEqualTo("2024-06-30T22:00:00Z");
    var decimalComma = new ValueText(new ValueOptions(null, null, true, false, BlobFormat.AUTO));
    var weight = new Column("weight", ColumnType.DOUBLE);
    assertThat(decimalComma.parse(weight, "1,5")).isEqualTo(1.5);
    assertThatThrownBy(() -> decimalComma.parse(weight, "1.234")).hasMessageContaining("1234,5");
  }

  @Test
  void timesThatOptionsCannotResolveAreRejected() {
    assertThatThrownBy(() -> parseTime(null, "2024-10-27 02:30"))
        .hasMessageContaining("occurs 2 times");
    assertThatThrownBy(() -> parseTime(null, "2024-03-31 02:30"))
        .hasMessageContaining("occurs 0 times");
    assertThatThrownBy(() -> parseTime("dd/MM/yyyy hh:mm", "01/02/2024 03:00"))
        .hasMessageContaining("incomplete");
    assertThatThrownBy(() -> parseTime("iso", "")).hasMessageContaining("invalid timeFormat 'iso'");
  }

  private static String parseTime(String timeFormat, String text) {
    return new ValueText(new ValueOptions(BERLIN, timeFormat, false, false, BlobFormat.AUTO))
        .parse(TIME, text)
        .toString();
  }
}
