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
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.CompactionOptions;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.RocksDBException;

/** The last append to the MANIFEST has its length, but wrong bytes before its end. */
final class LegacyTornManifestTest {
  private static final int BUFFER_BYTES = 4 << 20;
  private static final int ROW_COUNT = 1000;
  private static final int DAMAGED_BYTES = 4;

  @TempDir Path directory;
  @TempDir Path savedDirectory;

  @BeforeEach
  void writeTwoCheckpoints() throws IOException, RocksDBException {
    try (var writer = new LegacyStoreWriter(directory)) {
      writer.writeRows("rows-0", 0, createRows(1, 0, ROW_COUNT, 500).getFirst());
      writer.writeCheckpoint(Map.of(0, new byte[] {1}));
      writer.writeCheckpoint(Map.of(0, new byte[] {2}));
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

  private List<Integer> listRecordOffsets() throws IOException {
    var contents =
        ByteBuffer.wrap(Files.readAllBytes(getManifest())).order(ByteOrder.LITTLE_ENDIAN);
    return Stream.iterate(
            0, start -> start < contents.limit(), start -> start + 7 + contents.getChar(start + 4))
        .toList();
  }

  /** Writes random bytes at {@code offset} of the record that is {@code age} before the last. */
  private void damageRecord(int age, int offset) throws IOException {
    var contents = ByteBuffer.wrap(Files.readAllBytes(getManifest()));
    List<Integer> starts = listRecordOffsets();
    var staleBytes = new byte[DAMAGED_BYTES];
    new Random(offset).nextBytes(staleBytes);
    Files.write(
        getManifest(), contents.put(starts.reversed().get(age) + offset, staleBytes).array());
  }

  private void restoreStagingLink() throws IOException {
    Files.createLink(directory.resolve("flush-9.tmp"), listTables().getLast());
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
    try (var files = new LegacyStoreWriter(directory)) {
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

  /** See journal/torn-manifest-discards-rows.md. */
  @Test
  @Tag("expected-failure")
  void tornAppendOfSeveralRecordsWithAMergeOfCheckpointsCostsNothing() throws Exception {
    compactMetadata(false);
    byte[] contents = Files.readAllBytes(getManifest());
    byte[] record = Arrays.copyOfRange(contents, listRecordOffsets().getLast(), contents.length);
    Files.write(getManifest(), record, StandardOpenOption.APPEND);
    damageRecord(1, 30);
    assertThatThrownBy(() -> assertOpensAtCheckpoint(2))
        .as("an expected failure; remove the mark if the bug is fixed")
        .isInstanceOf(CorruptRowStoreException.class)
        .hasMessageContaining("checksum mismatch");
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
  void tornAppendOfSeveralRecordsCostsOnlyItsCheckpoint() throws IOException {
    restoreStagingLink();
    damageRecord(1, 7);
    assertOpensAtCheckpoint(1);
  }

  @Test
  void damagedRecordBeforeACompletedCheckpointIsNotDropped() throws IOException {
    assertEachRecordIsNeeded();
  }

  @Test
  void damagedRecordOfANewManifestIsNotDropped() throws Exception {
    try (var writer = new LegacyStoreWriter(directory)) {
      writer.writeCheckpoint(Map.of(0, new byte[] {3}));
    }
    assertEachRecordIsNeeded();
  }

  /** No file of the earlier records is missing, and no ingested file is left of the later ones. */
  @Test
  void damagedRecordBeforeMergedCheckpointsIsNotDropped() throws Exception {
    try (var files = new LegacyStoreWriter(directory);
        var options = new CompactionOptions()) {
      List<Path> earlierTables = listTables();
      for (byte state = 3; state <= 4; state++) {
        files.writeCheckpoint(Map.of(0, new byte[] {state}));
      }
      List<LiveFileMetaData> inputs =
          files.getDatabase().getLiveFilesMetaData().stream()
              .filter(table -> !earlierTables.contains(Path.of(directory + table.fileName())))
              .toList();
      List<String> names = inputs.stream().map(LiveFileMetaData::fileName).toList();
      int outputLevel = inputs.stream().mapToInt(LiveFileMetaData::level).max().orElseThrow();
      files.getDatabase().compactFiles(options, names, outputLevel, 0, null);
      assertThat(listTables()).containsAll(earlierTables).hasSize(earlierTables.size() + 1);
    }
    assertEachRecordIsNeeded();
  }

  private void assertEachRecordIsNeeded() throws IOException {
    byte[] intact = Files.readAllBytes(getManifest());
    for (int age = listRecordOffsets().size() - 1; age >= 0; age--) {
      damageRecord(age, 7);
      assertRefusedAndUnchanged();
      Files.write(getManifest(), intact);
      Files.deleteIfExists(directory.resolve("CORRUPT"));
    }
    new StoreDriver(directory, BUFFER_BYTES).close();
  }

  @Test
  void invalidTailStartsWhereRandomBytesReplaceTheRecords() throws IOException {
    byte[] contents = Files.readAllBytes(getManifest());
    assertThat(new LegacyManifestRecords(contents).findInvalidTail()).isEmpty();
    var random = new Random(1);
    for (int attempt = 0; attempt < 100; attempt++) {
      var tail = new byte[1 + random.nextInt(40_000)];
      random.nextBytes(tail);
      byte[] extended = Arrays.copyOf(contents, contents.length + tail.length);
      System.arraycopy(tail, 0, extended, contents.length, tail.length);
      assertThat(new LegacyManifestRecords(extended).findInvalidTail()).hasValue(contents.length);
    }
  }

  /** The file system has saved the MANIFEST's new length, but not the append's last sector. */
  @Test
  void zeroedLastSectorCostsOnlyItsCheckpoint() throws Exception {
    byte checkpointNumber = 2;
    try (var writer = new LegacyStoreWriter(directory)) {
      // Each checkpoint appends one record. The last one must have its header in an earlier sector.
      writer.writeCheckpoint(Map.of(0, new byte[] {++checkpointNumber}));
      long previousBytes;
      long sectorStart;
      do {
        previousBytes = Files.size(getManifest());
        writer.writeCheckpoint(Map.of(0, new byte[] {++checkpointNumber}));
        sectorStart = Files.size(getManifest()) / 512 * 512;
      } while (sectorStart < previousBytes + 8 || sectorStart > Files.size(getManifest()) - 8);
    }
    byte[] contents = Files.readAllBytes(getManifest());
    Arrays.fill(contents, contents.length / 512 * 512, contents.length, (byte) 0);
    Files.write(getManifest(), contents);

    assertOpensAtCheckpoint(checkpointNumber - 1);
  }
}
