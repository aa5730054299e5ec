package io.batondb.cli.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import io.batondb.format.ReadOptions;
import io.batondb.producer.load.LoadChunk;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.schema.Column;
import io.batondb.protocol.schema.ColumnType;
import io.batondb.protocol.schema.RowBlock;
import io.batondb.protocol.schema.RowCodec;
import io.batondb.protocol.schema.RowKeys;
import io.batondb.protocol.schema.Table;
import io.batondb.protocol.schema.TableSchema;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileChunkSourceTest {
  private static final TableSchema SCHEMA =
      new TableSchema(
          List.of(new Column("id", ColumnType.BIGINT), new Column("note", ColumnType.TEXT)),
          "id",
          List.of());
  private static final LoadTable TABLE = new LoadTable(new Table(1, "scans", SCHEMA), 1, 8);

  @TempDir Path directory = Path.of("");

  private final List<RejectedRow> rejectedRows = new ArrayList<>();

  @Test
  void routesEveryRowToItsPartitionInFileOrder() throws Exception {
    Path compressed = directory.resolve("b.gz");
    try (var output = new GZIPOutputStream(Files.newOutputStream(compressed))) {
      output.write(formatCsv(20_000, 30_000).getBytes(StandardCharsets.UTF_8));
    }
    List<LoadChunk> chunks =
        readAllChunks(
            writeFile("a.csv", formatCsv(0, 20_000)),
            writeFile("empty.csv", ""),
            compressed,
            writeFile("c.jsonl", "{\"id\": 30000, \"note\": null}"));
    var codec = new RowCodec(SCHEMA);
    List<Long> allIds = new ArrayList<>();
    for (int partition = 0; partition < TABLE.partitionCount(); partition++) {
      List<Long> ids = new ArrayList<>();
      for (LoadChunk chunk : chunks) {
        RowBlock block = chunk.blocks().get(partition);
        for (RowBlock.Reader row = block.createReader(); row.advance(); ) {
          assertThat(RowKeys.getPartition(block.data(), row.getKeyOffset(), TABLE.partitionCount()))
              .isEqualTo(partition);
          ids.add((Long) Objects.requireNonNull(codec.decodeValues(block.data(), row)[0]));
        }
      }
      assertThat(ids).isSorted();
      allIds.addAll(ids);
    }
    assertThat(allIds.stream().sorted().toList())
        .isEqualTo(LongStream.rangeClosed(0, 30_000).boxed().toList());
  }

  /** Open loads resume across releases only if these values never change. */
  @Test
  void keepsItsChunkBoundariesAndHashes() throws Exception {
    List<LoadChunk> chunks = readAllChunks(writeFile("a.csv", formatCsv(0, 300_000)));
    assertThat(chunks).hasSize(172);
    assertThat(chunks.getFirst().rowCount()).isEqualTo(128);
    assertThat(chunks.get(chunks.size() - 2).rowCount()).isEqualTo(8192);
    assertThat(chunks.getLast().checksum()).isEqualTo(-4426337805349478316L);
  }

  @Test
  void boundsAChunkOfLargeRows() throws Exception {
    List<LoadChunk> chunks =
        readAllChunks(
            writeFile("a.csv", "id,note\n" + ("1," + "x".repeat(600_000) + "\n").repeat(5)));
    assertThat(chunks).extracting(LoadChunk::rowCount).containsExactly(2, 2, 1);
  }

  /** Several chunks of records wait for their encoders, and all must fit in a heap of 128 MiB. */
  @Test
  void splitsAChunkOfShortFieldsInLittleMemory() throws Exception {
    Path path =
        writeFile(
            "a.csv",
            "id,note" + ",".repeat(5000) + "\n" + ("1" + ",2".repeat(5001) + "\n").repeat(300));
    var files =
        new InputFiles(List.of(path), ReadOptions.forFormat(null, StandardCharsets.UTF_8), _ -> {});
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    try (var splitter =
        new ChunkSplitter(files, new RowCodec(SCHEMA), ChunkSplitter.Position.START)) {
      assertThat(splitter.readChunk()).isNotNull();
      long initialBytes = threads.getCurrentThreadAllocatedBytes();
      ChunkSplitter.RecordChunk chunk = Objects.requireNonNull(splitter.readChunk());
      long allocatedBytes = threads.getCurrentThreadAllocatedBytes() - initialBytes;

      assertThat(chunk.records()).hasSize(105);
      assertThat(allocatedBytes).isLessThan(5 << 20);
    }
  }

  @Test
  void givesEqualChunksInAnyOrderAndReportsABadRowOnce() throws Exception {
    Path[] paths = {
      writeFile("a.csv", formatCsv(0, 5000) + "x,bad\n"), writeFile("b.csv", formatCsv(5000, 9000))
    };
    List<LoadChunk> expected = readAllChunks(paths);
    rejectedRows.clear();
    var random = new SplittableRandom(1);
    try (var source = createSource(rejectedRows::add, paths)) {
      for (int number = 1; number <= expected.size(); number++) {
        int earlierNumber = random.nextInt(number) + 1;
        assertThat(source.awaitChunk(number))
            .returns(expected.get(number - 1).checksum(), LoadChunk::checksum);
        assertThat(source.awaitChunk(earlierNumber))
            .returns(expected.get(earlierNumber - 1).checksum(), LoadChunk::checksum);
      }
      assertThat(source.awaitChunk(expected.size() + 1L)).isNull();
    }
    assertThat(rejectedRows)
        .singleElement()
        .satisfies(row -> {
          assertThat(row.text()).isEqualTo("x,bad");
          assertThat(row.error()).startsWith(paths[0] + ":5002: column id");
        });
  }

  @Test
  void failsAtTheFirstBadRowAfterTheChunksBeforeIt() throws Exception {
    try (var source =
        createSource(
            RowTally.FAIL_ON_BAD_ROW, writeFile("a.csv", formatCsv(0, 200) + "x,bad\ny,bad\n"))) {
      assertThat(source.awaitChunk(1)).returns(128, LoadChunk::rowCount);
      var failure = new CompletableFuture<BatonException>();
      source.readChunk(2, _ -> failure.cancel(false), failure::complete);
      assertThat(failure.get(1, TimeUnit.MINUTES)).hasMessageContaining("a.csv:202: column id");
    }
  }

  @Test
  void countsTheBadRowsAgainstTheWholeInputBeforeItGivesAChunk() throws Exception {
    Path mostlyBad = writeFile("a.csv", formatCsv(0, 1) + "x,bad\ny,bad\nz,bad\n");
    Path oneRow = writeFile("b.csv", formatCsv(1, 2));
    Path twoRows = writeFile("c.csv", formatCsv(2, 4));
    try (var source =
        createSource(rejectedRows::add, RejectLimit.DEFAULT, mostlyBad, oneRow, twoRows)) {
      assertThat(source.awaitChunk(1)).returns(1, LoadChunk::rowCount);
      assertThat(source.awaitChunk(2)).returns(1, LoadChunk::rowCount);
      assertThat(source.awaitChunk(3)).returns(2, LoadChunk::rowCount);
      assertThat(source.awaitChunk(4)).isNull();
    }
    assertThat(rejectedRows).hasSize(3);
    try (var source = createSource(_ -> {}, RejectLimit.DEFAULT, mostlyBad, oneRow)) {
      assertThatThrownBy(() -> source.awaitChunk(1))
          .hasMessageContaining("3 of the first 5 rows are bad, which is more than half");
    }
  }

  @Test
  void failsAtATruncatedGzipFile() throws Exception {
    var bytes = new ByteArrayOutputStream();
    try (var output = new GZIPOutputStream(bytes)) {
      output.write(formatCsv(0, 50_000).getBytes(StandardCharsets.UTF_8));
    }
    Path path =
        Files.write(
            directory.resolve("a.gz"), Arrays.copyOf(bytes.toByteArray(), bytes.size() / 2));
    assertThatThrownBy(() -> readAllChunks(path))
        .isInstanceOf(BatonException.class)
        .hasMessageContaining("cannot read " + path);
  }

  @Test
  void namesAMissingFileBeforeReadingAny() {
    assertThatThrownBy(
            () -> readAllChunks(writeFile("a.csv", "id\n1\n"), directory.resolve("b.csv")))
        .hasMessageEndingWith("b.csv: no such file");
  }

  private static String formatCsv(int fromId, int toId) {
    return IntStream.range(fromId, toId)
        .mapToObj(id -> id + ",note " + id + "\n")
        .collect(Collectors.joining("", "id,note\n", ""));
  }

  private Path writeFile(String name, String content) throws IOException {
    return Files.writeString(directory.resolve(name), content);
  }

  private static FileChunkSource createSource(Consumer<RejectedRow> onRejectedRow, Path... paths) {
    return createSource(onRejectedRow, null, paths);
  }

  private static FileChunkSource createSource(
      Consumer<RejectedRow> onRejectedRow, @Nullable RejectLimit limit, Path... paths) {
    return new FileChunkSource(
        new InputFiles(
            List.of(paths), ReadOptions.forFormat(null, StandardCharsets.UTF_8), _ -> {}),
        TABLE,
        new RowTally(onRejectedRow, limit, null));
  }

  private List<LoadChunk> readAllChunks(Path... paths) throws InterruptedException {
    List<LoadChunk> chunks = new ArrayList<>();
    try (var source = createSource(rejectedRows::add, paths)) {
      for (LoadChunk chunk = source.awaitChunk(1);
          chunk != null;
          chunk = source.awaitChunk(chunks.size() + 1L)) {
        chunks.add(chunk);
      }
    }
    return chunks;
  }
}
