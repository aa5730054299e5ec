package io.batondb.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.batondb.protocol.schema.Column;
import io.batondb.protocol.schema.ColumnType;
import io.batondb.protocol.schema.RowCodec;
import io.batondb.protocol.schema.TableSchema;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Input that has a plausible reading other than the intended one. */
class MisreadInputTest {
  private static final ReadOptions DEFAULT = ReadOptions.forFormat(null, UTF_8);
  private static final Column TIME = new Column("at", ColumnType.TIMESTAMP);
  private static final Column WEIGHT = new Column("weight", ColumnType.DOUBLE);
  private static final Column ID = new Column("id", ColumnType.TEXT);
  private static final Column NOTE = new Column("note", ColumnType.TEXT);
  private static final RowCodec NOTES =
      new RowCodec(new TableSchema(List.of(ID, NOTE), "id", List.of()));
  private static final RowCodec SCANS =
      new RowCodec(new TableSchema(List.of(ID, TIME), "id", List.of("at")));

  private final SplittableRandom random = new SplittableRandom(13);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "2027-01-08T09:30:00.0000001Z",
        "2027-01-08 10:30:00.000000999+01",
        "1799400600000000100",
        "1799400600.0000001",
        "1799400600000000.000000001"
      })
  void keyTimestampFinerThanAMicrosecondNeedsAnOption(String time) {
    var truncate = new ValueOptions(null, null, false, true, BlobFormat.AUTO);
    for (String text : List.of("id,at\na,%s\n", "{\"id\":\"a\",\"at\":\"%s\"}")) {
      assertThatThrownBy(() -> readRows(SCANS, text.formatted(time), DEFAULT))
          .hasMessageContainingAll(
              "column at", "finer than a microsecond", "--truncate-timestamps");
      assertThat(
              readRows(
                  SCANS,
                  text.formatted(time),
                  ReadOptions.forFormat(
                      null, UTF_8, CsvLayout.DEFAULT, MissingColumns.REFUSE, truncate)))
          .containsExactly("{\"id\":\"a\",\"at\":\"2027-01-08T09:30:00Z\"}");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "yyyyMMddHH",
        "yyMMddHHmm",
        "yyyyDDDHHmmss",
        "yyyyMMddHHmmssSS",
        "yyyyMMddHHmmssSSSSS"
      })
  void dateWithoutSeparatorsIsNeverReadAsAnEpochTime(String pattern) {
    var formatter = DateTimeFormatter.ofPattern(pattern).withZone(ZoneOffset.UTC);
    var explicit =
        new ValueText(new ValueOptions(ZoneOffset.UTC, pattern, false, false, BlobFormat.AUTO));
    for (int trial = 0; trial < 1000; trial++) {
      String text = formatter.format(drawTime("2020", "2070"));
      assertThatThrownBy(() -> ValueText.DEFAULT.parse(TIME, text))
          .hasMessageContainingAll("both an epoch time and a date", "--time-format epoch-");
      assertThat(formatter.format((Instant) explicit.parse(TIME, text))).isEqualTo(text);
    }
  }

  @ParameterizedTest
  @CsvSource({"[z], 4000, 256 characters", "[, 15000, 256 characters", "zv, 3, 4 zone names"})
  void expensiveTimeFormatIsRefused(String part, int partCount, String expectedLimit) {
    var options = new ValueOptions(null, part.repeat(partCount), false, false, BlobFormat.AUTO);
    assertThatThrownBy(() -> new ValueText(options))
        .hasMessageContainingAll("invalid timeFormat", "at most " + expectedLimit)
        .message()
        .hasSizeLessThan(400);
  }

  @Test
  void epochTimesBefore2030NeedNoOption() {
    for (int trial = 0; trial < 20_000; trial++) {
      Instant time = drawTime("2002", "2030");
      String text = time.getEpochSecond() + "000".repeat(trial % 4);
      assertThat(ValueText.DEFAULT.parse(TIME, text)).isEqualTo(time);
    }
    assertThat(
            new ValueText(new ValueOptions(null, "epoch-seconds", false, false, BlobFormat.AUTO))
                .parse(TIME, "2027010809"))
        .isEqualTo(Instant.ofEpochSecond(2027010809));
  }

  @ParameterizedTest
  @CsvSource({
    "z, 2026-07-01 12:00 BST, Europe/London, 2026-07-01T11:00:00Z",
    "z, 2026-07-01 12:00 IST, Asia/Kolkata, 2026-07-01T06:30:00Z",
    "z, 2026-07-01 12:00 ist, Europe/Dublin, 2026-07-01T11:00:00Z",
    "z, 2026-07-01 12:00 CST, Asia/Shanghai, 2026-07-01T04:00:00Z",
    "z, 2026-07-01 12:00 MST, America/Phoenix, 2026-07-01T19:00:00Z",
    "z, 2026-07-01 12:00 CET, Africa/Algiers, 2026-07-01T11:00:00Z",
    "z, 2026-10-25 02:30 CEST, Europe/Paris, 2026-10-25T00:30:00Z",
    "z, 2026-10-25 02:30 CET, Europe/Paris, 2026-10-25T01:30:00Z",
    "zzzz, 2026-07-01 12:00 Mountain Standard Time, America/Phoenix, 2026-07-01T19:00:00Z"
  })
  void zoneNameIsReadOnlyInARegionThatUsesIt(
      String letters, String text, ZoneId region, Instant expected) {
    assertThat(parseZonedTime(letters, text, region)).isEqualTo(expected);
    assertThatThrownBy(() -> parseZonedTime(letters, text, null))
        .hasMessageContainingAll(text, "--time-zone");
    assertThatThrownBy(() -> parseZonedTime(letters, text, ZoneId.of("America/Denver")))
        .hasMessageContainingAll(text, "America/Denver");
  }

  @ParameterizedTest
  @CsvSource({
    "z, UTC, 12",
    "z, GMT, 12",
    "z, Z, 12",
    "z, +02:00, 10",
    "z, GMT+02:00, 10",
    "z, Europe/London, 11",
    "VV, Europe/London, 11",
    "XXX z, +01:00 BST, 11"
  })
  void zoneThatHasOneMeaningNeedsNoOption(String letters, String zone, int expectedHour) {
    assertThat(parseZonedTime(letters, "2026-07-01 12:00 " + zone, null))
        .isEqualTo(Instant.parse("2026-07-01T" + expectedHour + ":00:00Z"));
  }

  private static Object parseZonedTime(String letters, String text, @Nullable ZoneId region) {
    return new ValueText(
            new ValueOptions(region, "yyyy-MM-dd HH:mm " + letters, false, false, BlobFormat.AUTO))
        .parse(TIME, text);
  }

  @ParameterizedTest
  @ValueSource(strings = {"id, note\n", "id,note\n"})
  void quoteAfterASpaceNeverBecomesText(String header) {
    var trimming =
        new ReadOptions(
            null,
            UTF_8,
            0,
            CsvLayout.DEFAULT,
            "",
            true,
            false,
            false,
            MissingColumns.REFUSE,
            ValueOptions.DEFAULT);
    assertThat(readRows(NOTES, header + "a, \" x, \"\"y\"\"\" \nb, \"\"\nc, 5\" \nd, \n", trimming))
        .containsExactly(
            "{\"id\":\"a\",\"note\":\" x, \\\"y\\\"\"}",
            "{\"id\":\"b\",\"note\":\"\"}",
            "{\"id\":\"c\",\"note\":\"5\\\"\"}",
            "{\"id\":\"d\",\"note\":null}");
    assertThatThrownBy(() -> readRows(NOTES, header + "a, \"Leeds\"\n", DEFAULT))
        .hasMessageContainingAll("input:2: column note", "--trim");
    assertThatThrownBy(() -> readRows(NOTES, header + "a,\u2003\"Leeds\"\n", trimming))
        .hasMessageContainingAll("input:2: column note", "opening quote");
  }

  private Instant drawTime(String firstYear, String endYear) {
    return Instant.ofEpochSecond(
        random.nextLong(
            Instant.parse(firstYear + "-01-01T00:00:00Z").getEpochSecond(),
            Instant.parse(endYear + "-01-01T00:00:00Z").getEpochSecond()));
  }

  @ParameterizedTest
  @ValueSource(strings = {"9007199254740993", "-12345678901234567", "1e-400", "-0.1e-330"})
  void numberThatADoubleWouldChangeIsRefused(String text) {
    assertThatThrownBy(() -> ValueText.DEFAULT.parse(WEIGHT, text))
        .hasMessageContainingAll("column weight", text, "double");
  }

  @Test
  void everyUsualSpellingOfALargeDoubleIsAccepted() {
    for (int trial = 0; trial < 5000; trial++) {
      double value = Math.scalb(1 + random.nextDouble(), random.nextInt(53, 90));
      for (BigDecimal written : List.of(new BigDecimal(value), BigDecimal.valueOf(value))) {
        assertThat(ValueText.DEFAULT.parse(WEIGHT, written.toPlainString())).isEqualTo(value);
      }
    }
    assertThat(ValueText.DEFAULT.parse(WEIGHT, "9007199254740993e0")).isEqualTo(0x1p53);
    assertThat(ValueText.DEFAULT.parse(WEIGHT, "0.000000e-12")).isEqualTo(0.0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"id\na\n", "{\"id\":\"a\"}\n"})
  void inputWithoutAColumnNeedsAnOption(String text) {
    assertThatThrownBy(() -> readRows(NOTES, text, DEFAULT))
        .hasMessageContainingAll("input:1: ", "columns [note]", "--allow-missing-columns");
    assertThat(readRows(NOTES, text, createOptions(MissingColumns.ALLOW)))
        .containsExactly("{\"id\":\"a\",\"note\":null}");
  }

  @Test
  void jsonRowsMayOmitAColumnThatALaterRowNames() {
    String sparseRows = "{\"id\":\"a\"}\n".repeat(10_000);
    assertThat(readRows(NOTES, sparseRows + "{\"id\":\"b\",\"note\":null}", DEFAULT))
        .hasSize(10_001)
        .endsWith("{\"id\":\"b\",\"note\":null}");
    assertThat(readRows(NOTES, sparseRows, createOptions(MissingColumns.REFUSE_IN_HEADER)))
        .hasSize(10_000);
  }

  @ParameterizedTest
  @ValueSource(strings = {"id,note\n", "\ufeffid,note\n", "\ufeff\"id\",\"note\"\n"})
  void headerOfAnAppendedFileIsNotARow(String header) {
    assertThatThrownBy(() -> readRows(NOTES, (header + "a,b\n").repeat(2), DEFAULT))
        .hasMessageContaining("input:3: the record repeats the header");
  }

  @Test
  void exportedRowThatEqualsTheHeaderLoadsBack() {
    var output = new StringWriter();
    var writer = new RowWriter(output, NOTES.getSchema(), TextFormat.CSV);
    writer.writeRow(Map.of("id", "id", "note", "note"));
    writer.flush();
    assertThat(readRows(NOTES, output.toString(), DEFAULT))
        .containsExactly("{\"id\":\"id\",\"note\":\"note\"}");
  }

  /** Member sizes vary, so that their ends fall on both sides of the decompressor's buffer. */
  @Test
  void gzipMembersAreReadWholeOrRefused() throws IOException {
    for (int trial = 0; trial < 300; trial++) {
      var content = new byte[trial % 2 == 0 ? random.nextInt(100) : 65_400 + trial];
      random.nextBytes(content);
      byte[] member = compressBytes(content);
      byte[] both = Arrays.copyOf(member, 2 * member.length);
      System.arraycopy(member, 0, both, member.length, member.length);
      assertThat(decompressBytes(member)).isEqualTo(content);
      assertThat(decompressBytes(both)).hasSize(2 * content.length);

      byte[] truncated = Arrays.copyOf(both, member.length + random.nextInt(1, 20));
      assertThatThrownBy(() -> decompressBytes(truncated)).isInstanceOf(IOException.class);
      both[member.length + random.nextInt(3)] ^= 0x40;
      assertThatThrownBy(() -> decompressBytes(both)).hasMessageContaining("follows a gzip member");
    }
  }

  private static byte[] compressBytes(byte[] content) throws IOException {
    var output = new ByteArrayOutputStream();
    try (var gzip = new GZIPOutputStream(output)) {
      gzip.write(content);
    }
    return output.toByteArray();
  }

  private static byte[] decompressBytes(byte[] data) throws IOException {
    return RowReader.decompress(new ByteArrayInputStream(data)).readAllBytes();
  }

  private static ReadOptions createOptions(MissingColumns missingColumns) {
    return ReadOptions.forFormat(
        null, UTF_8, CsvLayout.DEFAULT, missingColumns, ValueOptions.DEFAULT);
  }

  private static List<String> readRows(RowCodec codec, String text, ReadOptions options) {
    return RowReaderTest.readRows(codec, text.getBytes(UTF_8), options);
  }
}
