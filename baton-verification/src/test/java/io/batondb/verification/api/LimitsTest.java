package io.batondb.verification.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.batondb.cli.ExitStatus;
import io.batondb.client.ReadOptions;
import io.batondb.client.WriteResult;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Json;
import io.batondb.protocol.Limits;
import io.batondb.protocol.schema.Column;
import io.batondb.protocol.schema.ColumnType;
import io.batondb.protocol.schema.TableSchema;
import io.batondb.verification.process.CommandResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Tries each limit, and one more, against servers with the smallest supported heap. */
@Tag("process")
class LimitsTest {
  static final TableSchema SCHEMA =
      new TableSchema(
          List.of(new Column("id", ColumnType.TEXT), new Column("note", ColumnType.TEXT)),
          "id",
          List.of());

  /** The encoding adds 2 bytes to this key and 3 bytes to this value. */
  private static final String LARGEST_ID = "k".repeat(Limits.MAX_KEY_BYTES - 2);

  /** Random, because a repeated character would take a quarter of its size in the log. */
  static final String LARGEST_NOTE = generateText(Limits.MAX_ROW_BYTES - 3);

  private static final Map<String, Object> LARGEST_ROW =
      Map.of("id", LARGEST_ID, "note", LARGEST_NOTE);

  /** Rows that are one byte too large, by the limit that their error names. */
  private static final Map<String, Map<String, Object>> OVERSIZED_ROWS =
      Map.of(
          "1024", Map.of("id", LARGEST_ID + "k", "note", ""),
          "1048576", Map.of("id", "a", "note", LARGEST_NOTE + "v"));

  static final Duration LONG_TIMEOUT = Duration.ofMinutes(5);
  private static final int LARGE_ROW_COUNT = 100;
  private static final int MAX_ARRAY_ROW_COUNT = 100_000;

  private static TestPair pair;
  private static HttpEndpoint http;

  @TempDir Path directory;
  private String table;
  private String tablePath;

  @BeforeAll
  static void startPair(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path pairDirectory)
      throws Exception {
    pair = new TestPair(pairDirectory, TestPair.SETTINGS.withJvmOptions(List.of("-Xmx256m")));
    http = pair.getActiveHttp();
  }

  @AfterAll
  static void stopPair() throws IOException {
    try (TestPair _ = pair) {
      runCommand("verify").requireStatus(ExitStatus.OK);
    }
  }

  @BeforeEach
  void createTable(TestInfo test) {
    String name = test.getTestMethod().orElseThrow().getName().toLowerCase(Locale.ROOT);
    table = pair.client.createTable(name, SCHEMA).name();
    tablePath = "/v1/tables/" + table;
  }

  @AfterEach
  void requireRunningServers() throws IOException {
    assertThat(pair.deployment.list()).filteredOn(process -> !process.running()).isEmpty();
  }

  @Test
  void clientEnforcesKeyAndRowSize() {
    pair.client.put(table, LARGEST_ROW);
    OVERSIZED_ROWS.forEach((limit, row) ->
        assertThatThrownBy(() -> pair.client.put(table, row))
            .hasFieldOrPropertyWithValue("code", ErrorCode.TOO_LARGE)
            .hasMessageContaining(limit));
    requireOnlyLargestRow();
  }

  @Test
  void httpEnforcesKeyAndRowSize() {
    http.send("POST", tablePath + "/rows", formatJson(LARGEST_ROW)).requireSuccess();
    http.send("PUT", tablePath + "/loads/a/chunks/1", formatJson(LARGEST_ROW)).requireSuccess();
    OVERSIZED_ROWS.forEach((limit, row) -> {
      http.send("POST", tablePath + "/rows", formatJson(row)).requireError(413, "TOO_LARGE", limit);
      http.send("PUT", tablePath + "/loads/a/chunks/2", formatJson(row))
          .requireError(413, "TOO_LARGE", limit);
    });
    assertThat(
            http.readColumn(tablePath + "/rows/" + LARGEST_ID, "note")
                .equals(List.of(LARGEST_NOTE)))
        .isTrue();
    http.get(tablePath + "/rows/" + LARGEST_ID + "k").requireError(413, "TOO_LARGE", "1024");
    requireOnlyLargestRow();
  }

  @Test
  void loaderEnforcesKeyAndRowSize() throws IOException {
    loadRows(List.of(LARGEST_ROW)).requireStatus(ExitStatus.OK);
    for (Map.Entry<String, Map<String, Object>> oversized : OVERSIZED_ROWS.entrySet()) {
      assertThat(loadRows(List.of(oversized.getValue())).requireStatus(ExitStatus.FAILED).err())
          .contains(oversized.getKey());
    }
    requireOnlyLargestRow();
  }

  @Test
  void clientSplitsABatchThatExceedsARequest() {
    pair.client.putAll(table, createLargeRows("", 48)).forEach(WriteResult::getReceiptOrThrow);
    requireRowCount(48);
  }

  private static String generateText(int length) {
    var bytes = new byte[length];
    new SplittableRandom(1).nextBytes(bytes);
    return Base64.getUrlEncoder().encodeToString(bytes).substring(0, length);
  }

  static void runConcurrently(int taskCount, IntConsumer task) {
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      IntStream.range(0, taskCount)
          .mapToObj(index -> CompletableFuture.runAsync(() -> task.accept(index), executor))
          .toList()
          .forEach(CompletableFuture::join);
    }
  }

  @Test
  void loaderSplitsAFileThatExceedsARequest() throws IOException {
    loadRows(createLargeRows("", LARGE_ROW_COUNT)).requireStatus(ExitStatus.OK);
    requireRowCount(LARGE_ROW_COUNT);
  }

  @Test
  void httpEnforcesRequestSize() {
    String array = padToLimit(formatJson(createLargeRows("", 15)));
    http.send("POST", tablePath + "/rows", array).requireSuccess();
    http.send("POST", tablePath + "/rows", array + " ").requireError(413, "TOO_LARGE", "16777216");
    String chunk = createLargestChunk("chunk");
    http.send("PUT", tablePath + "/loads/a/chunks/1", chunk).requireSuccess();
    http.send("PUT", tablePath + "/loads/a/chunks/2", chunk + " ")
        .requireError(413, "TOO_LARGE", "16777216");
    requireRowCount(30);
  }

  /** Together, the chunks have as many bytes as a server's heap. */
  @Test
  void concurrentLargestChunksAreSavedOrRefusedAsRetryable() {
    int loadCount = 16;
    runConcurrently(loadCount, index -> commitChunk("load" + index));
    requireRowCount(loadCount * 15);
  }

  private void commitChunk(String loadId) {
    String chunk = createLargestChunk(loadId + "-");
    long deadline = System.nanoTime() + LONG_TIMEOUT.toNanos();
    HttpEndpoint.Reply reply;
    do {
      reply = http.send("PUT", tablePath + "/loads/" + loadId + "/chunks/1", chunk);
    } while (reply.json().path("retryable").asBoolean(false) && System.nanoTime() < deadline);
    reply.requireSuccess();
  }

  @Test
  void chunkOfTinyRowsIsLimitedByItsEncodedSize() {
    String chunk = "id\n" + "a\n".repeat(Limits.MAX_REQUEST_BYTES / 2 - 2);
    http.send(
            "PUT",
            tablePath + "/loads/a/chunks/1?allowMissingColumns=true",
            chunk,
            "Content-Type",
            "text/csv")
        .requireError(413, "TOO_LARGE", "16777216");
    requireRowCount(0);
  }

  @Test
  void arraysAndPagesEnforceTheirRowCounts() {
    List<Map<String, String>> rows =
        IntStream.rangeClosed(0, MAX_ARRAY_ROW_COUNT)
            .mapToObj(id -> Map.of("id", "" + id))
            .toList();
    http.send("POST", tablePath + "/rows", formatJson(rows))
        .requireError(413, "TOO_LARGE", "100000");
    requireRowCount(0);
    http.send("POST", tablePath + "/rows", formatJson(rows.subList(1, rows.size())))
        .requireSuccess();
    requireRowCount(MAX_ARRAY_ROW_COUNT);
    assertThat(http.readColumn(tablePath + "/rows?limit=10000", "id"))
        .hasSize(Limits.MAX_PAGE_ROWS);
    http.get(tablePath + "/rows?limit=10001").requireError(400, "INVALID_REQUEST", "10000");
    assertThatThrownBy(() -> ReadOptions.STRONG.withLimit(Limits.MAX_PAGE_ROWS + 1))
        .hasMessageContaining("limit=10001");
  }

  @Test
  void loadsEnforceTheirChunkCount() {
    String load = tablePath + "/loads/a";
    String row = "{\"id\":\"a\"}";
    http.send("PUT", load + "/chunks/1", row).requireSuccess();
    http.send("PUT", load + "/chunks/1000000", row).requireError(409, "SEQUENCE_GAP", "2");
    http.send("PUT", load + "/chunks/1000001", row).requireError(400, "INVALID_REQUEST", "1000000");
    http.send("POST", load + "/complete?chunkCount=1000000", "")
        .requireError(409, "SEQUENCE_GAP", "2");
    http.send("POST", load + "/complete?chunkCount=1000001", "")
        .requireError(400, "INVALID_REQUEST", "1000000");
  }

  private void requireOnlyLargestRow() {
    // A failed equality assertion would print megabytes.
    assertThat(pair.client.scanAll(table, ReadOptions.STRONG).map(LARGEST_ROW::equals))
        .containsExactly(true);
  }

  private void requireRowCount(int expectedCount) {
    ReadOptions options = ReadOptions.STRONG.withLimit(Limits.MAX_PAGE_ROWS);
    assertThat(pair.client.scanAll(table, options).count()).isEqualTo(expectedCount);
  }

  private CommandResult loadRows(List<Map<String, Object>> rows) throws IOException {
    Path file = Files.createTempFile(directory, "rows", ".jsonl");
    Files.write(file, rows.stream().map(LimitsTest::formatJson).toList());
    return runCommand("load", table, file.toString());
  }

  private static CommandResult runCommand(String... arguments) {
    String config = "--config=" + pair.deployment.getDirectClientConfigFile();
    return CommandResult.execute(Stream.concat(Stream.of(arguments), Stream.of(config)).toList());
  }

  static List<Map<String, Object>> createLargeRows(String idPrefix, int rowCount) {
    return IntStream.range(0, rowCount)
        .mapToObj(index -> Map.<String, Object>of("id", idPrefix + index, "note", LARGEST_NOTE))
        .toList();
  }

  private static String createLargestChunk(String idPrefix) {
    return padToLimit(
        createLargeRows(idPrefix, 15).stream()
            .map(LimitsTest::formatJson)
            .collect(Collectors.joining("\n")));
  }

  private static String padToLimit(String body) {
    return body + " ".repeat(Limits.MAX_REQUEST_BYTES - body.length());
  }

  private static String formatJson(Object value) {
    return Json.MAPPER.writeValueAsString(value);
  }
}
