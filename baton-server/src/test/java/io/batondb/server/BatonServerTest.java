package io.batondb.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.batondb.client.ReadOptions;
import io.batondb.protocol.cluster.RoleChange;
import io.batondb.protocol.schema.Column;
import io.batondb.protocol.schema.ColumnType;
import io.batondb.protocol.schema.TableSchema;
import io.batondb.server.config.RoleStoreAccess;
import io.batondb.server.config.ServerConfig;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Tag("extended")
class BatonServerTest {
  private static final TableSchema SCHEMA =
      new TableSchema(
          List.of(new Column("id", ColumnType.BIGINT), new Column("note", ColumnType.TEXT)),
          "id",
          List.of());
  private static final int ROW_COUNT = 200;

  @TempDir Path directory;
  private TestPair pair;
  private final List<Map<String, Object>> expectedRows = new ArrayList<>();

  @AfterEach
  void stopPair() {
    pair.close();
    assertThat(pair.getFatalErrors()).isEmpty();
  }

  private void startPair(String... serverNames) {
    pair = new TestPair(directory, serverNames);
    pair.callClient(client -> client.createTable("notes", SCHEMA));
  }

  private void writeRows(String note) {
    List<Map<String, Object>> rows =
        IntStream.range(0, ROW_COUNT)
            .mapToObj(index ->
                Map.<String, Object>of("id", (long) expectedRows.size() + index, "note", note))
            .toList();
    pair.callClient(client ->
        CompletableFuture.allOf(
            rows.stream().map(row -> client.put("notes", row)).toArray(CompletableFuture[]::new)));
    expectedRows.addAll(rows);
  }

  private void assertAllRowsReadable() {
    for (Map<String, Object> row : expectedRows) {
      assertThat(
              pair.callClient(client ->
                      client.get("notes", Map.of("id", row.get("id")), ReadOptions.STRONG))
                  .orElseThrow())
          .isEqualTo(row);
    }
  }

  @Test
  void rowsSurviveRollingAndFullRestart() {
    String[] names = {"east-1", "east-2", "east-3"};
    startPair(names);
    for (String name : names) {
      pair.stopServer(name);
      writeRows("without " + name);
      pair.startServer(name);
    }
    Stream.of(names).forEach(pair::stopServer);
    Stream.of(names).forEach(pair::startServer);
    assertAllRowsReadable();
  }

  @Test
  void storeThatFailsOnAFullDiskIsReopened() {
    startPair("east-1");
    writeRows("before");
    Path manifest = pair.getServerConfig("east-1").dataDirectory().resolve("rows/manifest");
    int openCount = readOpenCount(manifest);

    pair.getServer("east-1").handleFailure(new IOException("fsync: No space left on device"));

    assertThat(pair.getFatalErrors()).isEmpty();
    Conditions.waitUntil("the row store was reopened", () -> readOpenCount(manifest) > openCount);
    writeRows("after");
    assertAllRowsReadable();
  }

  /** Returns the manifest's second field, which follows the format version. */
  private static int readOpenCount(Path manifest) {
    try {
      return ByteBuffer.wrap(Files.readAllBytes(manifest)).getInt(Integer.BYTES);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Test
  void rowsSurviveSwitchoversInBothDirections() {
    startPair("east-1", "west-1");
    writeRows("first");
    assertThat(pair.switchOver("west", 1).outcome()).isEqualTo(RoleChange.Outcome.COMPLETED);
    writeRows("second");
    assertAllRowsReadable();
    assertThat(pair.switchOver("east", 2).outcome()).isEqualTo(RoleChange.Outcome.COMPLETED);
    assertAllRowsReadable();
  }

  @Test
  void refusesDirectoryInUseOrOfAnotherPairAndKeepsItsData() throws Exception {
    startPair("east-1");
    writeRows("kept");
    ServerConfig own = pair.getServerConfig("east-1");
    assertThatThrownBy(() -> pair.startServer(own))
        .isInstanceOf(UncheckedIOException.class)
        .hasMessageContaining("dataDirectory=");
    pair.stopServer("east-1");

    RoleStoreAccess otherPair = pair.createPair("/baton/other");
    pair.startServer(
        new ServerConfig(
            own.name(),
            own.address(),
            own.httpAddress(),
            own.dataDirectory(),
            otherPair,
            Map.of(),
            0));
    assertThat(pair.getFatalErrors().take()).hasMessageContaining("belongs to pairId=");
    pair.stopServer("east-1");
    pair.getFatalErrors().clear();

    pair.startServer(own);
    assertAllRowsReadable();
  }
}
