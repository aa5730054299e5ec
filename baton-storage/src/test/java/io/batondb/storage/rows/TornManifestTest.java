package io.batondb.storage.rows;

import static io.batondb.storage.rows.TestRows.createLookup;
import static io.batondb.storage.rows.TestRows.createRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.RocksDBException;

/** The last record of the MANIFEST has its length, but wrong bytes before its end. */
final class TornManifestTest {
  private static final int BUFFER_BYTES = 4 << 20;
  private static final int ROW_COUNT = 1000;
  private static final int DAMAGED_BYTES = 4;

  @TempDir Path directory;
  @TempDir Path savedDirectory;

  @BeforeEach
  void writeTwoCheckpoints() throws IOException {
    try (var driver = new StoreDriver(directory, BUFFER_BYTES)) {
      driver.getStore().write(0, createRows(1, 0, ROW_COUNT, 500));
      driver.checkpointStates(Map.of(0, new byte[] {1}));
      driver.checkpointStates(Map.of(0, new byte[] {2}));
    }
  }

  private Path getManifest() throws IOException {
    return directory.resolve(Files.readString(directory.resolve("CURRENT")).trim());
  }

  private List<Path> listTables() {
    return Stream.of(directory.toFile().listFiles((_, name) -> name.endsWith(".sst")))
        .sorted()
        .map(File::toPath)
        .toList();
  }

  /** Writes random bytes at {@code offset} of the record that is {@code age} before the last. */
  private void damageRecord(int age, int offset) throws IOException {
    var contents =
        ByteBuffer.wrap(Files.readAllBytes(getManifest())).order(ByteOrder.LITTLE_ENDIAN);
    List<Integer> starts =
        Stream.iterate(
                0,
                start -> start < contents.limit(),
                start -> start + 7 + contents.getChar(start + 4))
            .toList();
    var staleBytes = new byte[DAMAGED_BYTES];
    new Random(offset).nextBytes(staleBytes);
    Files.write(
        getManifest(), contents.put(starts.reversed().get(age) + offset, staleBytes).array());
  }

  private void restoreStagingLink() throws IOException {
    Files.createLink(new StoreDirectory(directory).getStagingFile(9), listTables().getLast());
  }

  private void assertOpensAtCheckpoint(int checkpointNumber) throws IOException {
    try (var driver = new StoreDriver(directory, BUFFER_BYTES)) {
      assertThat(driver.getStore().getRecoveredState(0)).containsExactly(checkpointNumber);
      assertThat(driver.readPage(0, createLookup(1, ROW_COUNT, false)).rows().rowCount())
          .isEqualTo(ROW_COUNT);
    }
  }

  private void assertRefusedAndUnchanged() throws IOException {
    byte[] manifest = Files.readAllBytes(getManifest());
    List<Path> tables = listTables();
    assertThatThrownBy(() -> new StoreDriver(directory, BUFFER_BYTES))
        .isInstanceOf(CorruptRowStoreException.class);
    assertThat(getManifest()).hasBinaryContent(manifest);
    assertThat(listTables()).isEqualTo(tables);
  }

  /** Merges the metadata's files. The result has the inputs too unless it is {@code completed}. */
  private void compactMetadata(boolean completed) throws IOException, RocksDBException {
    List<Path> tables = listTables();
    for (Path table : tables) {
      Files.createLink(savedDirectory.resolve(table.getFileName()), table);
    }
    try (var files =
        new RowFiles(new StoreDirectory(directory), RowStoreSettings.forHeap(256 << 20))) {
      files.getDatabase().compactRange();
    }
    List<Path> inputs = tables.stream().filter(Files::notExists).toList();
    assertThat(inputs).isNotEmpty();
    for (Path input : completed ? List.<Path>of() : inputs) {
      Files.createLink(input, savedDirectory.resolve(input.getFileName()));
    }
  }

  @ParameterizedTest(name = "offset={0}")
  @ValueSource(ints = {7, 30, 60})
  void tornIngestionCostsOnlyItsCheckpoint(int offset) throws IOException {
    restoreStagingLink();
    damageRecord(0, offset);
    assertOpensAtCheckpoint(1);
  }

  @Test
  void tornCompactionCostsNothing() throws Exception {
    compactMetadata(false);
    damageRecord(0, 30);
    assertOpensAtCheckpoint(2);
  }

  @Test
  void damagedRecordOfACompletedCheckpointIsNotDropped() throws IOException {
    damageRecord(0, 30);
    assertRefusedAndUnchanged();
  }

  @Test
  void damagedRecordOfACompletedCompactionIsNotDropped() throws Exception {
    compactMetadata(true);
    damageRecord(0, 30);
    assertRefusedAndUnchanged();
  }

  @Test
  void damagedRecordBeforeAnIntactOneIsNotDropped() throws IOException {
    restoreStagingLink();
    damageRecord(1, 7);
    assertRefusedAndUnchanged();
  }

  @Test
  void invalidTailStartsWhereRandomBytesReplaceTheRecords() throws IOException {
    byte[] contents = Files.readAllBytes(getManifest());
    assertThat(new ManifestRecords(contents).findInvalidTail()).isEmpty();
    var random = new Random(1);
    for (int attempt = 0; attempt < 100; attempt++) {
      var tail = new byte[1 + random.nextInt(40_000)];
      random.nextBytes(tail);
      byte[] extended = Arrays.copyOf(contents, contents.length + tail.length);
      System.arraycopy(tail, 0, extended, contents.length, tail.length);
      assertThat(new ManifestRecords(extended).findInvalidTail()).hasValue(contents.length);
    }
  }
}
