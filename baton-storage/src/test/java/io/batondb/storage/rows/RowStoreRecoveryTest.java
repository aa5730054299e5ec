package io.batondb.storage.rows;

import static io.batondb.storage.rows.TestRows.SCAN;
import static io.batondb.storage.rows.TestRows.createLookup;
import static io.batondb.storage.rows.TestRows.createRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class RowStoreRecoveryTest {
  private static final int BUFFER_BYTES = 64 << 10;
  private static final int ROWS_PER_CHECKPOINT = 300;

  @TempDir Path directory;

  /**
   * Writes one partition key per checkpoint until it is killed, and prints the number of each
   * durable checkpoint.
   */
  public static final class WriterProcess {
    private WriterProcess() {}

    public static void main(String[] arguments) throws IOException {
      try (var driver = new StoreDriver(Path.of(arguments[0]), BUFFER_BYTES)) {
        for (int checkpointNumber = getCheckpointNumber(driver) + 1;
            !System.out.checkError();
            checkpointNumber++) {
          driver
              .getStore()
              .write(
                  checkpointNumber % 3,
                  createRows(checkpointNumber, 0, ROWS_PER_CHECKPOINT, checkpointNumber % 7 * 50));
          driver.checkpointStates(createStates(checkpointNumber));
          System.out.println(checkpointNumber);
        }
      }
    }
  }

  private static Map<Integer, byte[]> createStates(int checkpointNumber) {
    return Map.of(0, ByteBuffer.allocate(Integer.BYTES).putInt(checkpointNumber).array());
  }

  private static int getCheckpointNumber(StoreDriver driver) {
    byte[] state = driver.getStore().getRecoveredState(0);
    return state == null ? 0 : ByteBuffer.wrap(state).getInt();
  }

  @Test
  void killedProcessKeepsEveryCheckpointedRow() throws Exception {
    var random = new SplittableRandom(1);
    for (int round = 0; round < 3; round++) {
      int confirmedNumber = runAndKillWriter(10 + random.nextInt(20), random.nextInt(10));
      try (var driver = new StoreDriver(directory, BUFFER_BYTES)) {
        assertThat(getCheckpointNumber(driver)).isGreaterThanOrEqualTo(confirmedNumber);
        for (int checkpointNumber = 1;
            checkpointNumber <= getCheckpointNumber(driver);
            checkpointNumber++) {
          assertThat(
                  driver
                      .readPage(checkpointNumber % 3, createLookup(checkpointNumber, 1000, false))
                      .rows()
                      .rowCount())
              .isEqualTo(ROWS_PER_CHECKPOINT);
        }
      }
    }
  }

  private int runAndKillWriter(int checkpointCount, int delayMillis) throws Exception {
    Process writer =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx128m",
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                WriterProcess.class.getName(),
                directory.toString())
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    try {
      String lastLine =
          writer.inputReader().lines().skip(checkpointCount - 1).findFirst().orElseThrow();
      Thread.sleep(delayMillis);
      return Integer.parseInt(lastLine);
    } finally {
      writer.destroyForcibly().waitFor();
    }
  }

  private Path createStoreWithRows() throws IOException {
    return createStoreWithRows(directory);
  }

  private static Path createStoreWithRows(Path directory) throws IOException {
    try (var driver = new StoreDriver(directory, 4 << 20)) {
      driver.getStore().write(0, createRows(1, 0, 1000, 500));
      driver.checkpointStates(Map.of(0, new byte[1]));
    }
    return TestRows.listTableFiles(directory).getFirst().toPath();
  }

  private static void invertByte(Path file, long offset) throws IOException {
    byte[] contents = Files.readAllBytes(file);
    contents[(int) offset] ^= (byte) 0xff;
    Files.write(file, contents);
  }

  private void openAndClose() throws IOException {
    new StoreDriver(directory, BUFFER_BYTES).close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"missingTable", "truncatedTable", "damagedFooter", "damagedBlock"})
  void damagedRowFileFailsOnlyItsKeyspaceInEveryRun(String damage) throws IOException {
    Path table = createStoreWithRows();
    switch (damage) {
      case "missingTable" -> Files.delete(table);
      case "truncatedTable" -> Files.write(table, Arrays.copyOf(Files.readAllBytes(table), 1000));
      case "damagedFooter" -> invertByte(table, Files.size(table) - 1);
      default -> invertByte(table, Files.size(table) / 2);
    }

    try (var driver = new StoreDriver(directory, BUFFER_BYTES)) {
      assertThat(driver.findPage(0, SCAN)).isEmpty();
      for (int keyspace = 0; keyspace <= 8; keyspace++) {
        driver.getStore().write(keyspace, createRows(2, 0, 10, 50));
      }
      driver.checkpointStates(Map.of());
    }

    try (var driver = new StoreDriver(directory, BUFFER_BYTES)) {
      assertThat(driver.getStore().isDamaged(0)).isTrue();
      assertThat(driver.findPage(0, createLookup(2, 10, false))).isEmpty();
      for (int keyspace = 1; keyspace <= 8; keyspace++) {
        assertThat(driver.readPage(keyspace, SCAN).rows().rowCount()).isEqualTo(10);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "missingManifest",
        "damagedManifest",
        "emptyManifest",
        "missingStates",
        "damagedStates"
      })
  void damagedMetadataIsReportedAtOpen(String damage) throws IOException {
    createStoreWithRows();
    Path manifest = directory.resolve(Manifest.FILE_NAME);
    Path states = TestRows.listTableFiles(directory).getLast().toPath();
    switch (damage) {
      case "missingManifest" -> Files.delete(manifest);
      case "damagedManifest" -> invertByte(manifest, Files.size(manifest) - 10);
      case "missingStates" -> Files.delete(states);
      case "damagedStates" -> invertByte(states, 0);
      default -> Files.write(manifest, new byte[0]);
    }
    assertThatThrownBy(this::openAndClose)
        .isInstanceOf(CorruptRowStoreException.class)
        .hasMessageContaining(directory.toString());
  }

  @Test
  void secondOpenIsRefusedButIsNotCorruption() throws IOException {
    try (var _ = new StoreDriver(directory, BUFFER_BYTES)) {
      assertThatThrownBy(this::openAndClose)
          .isExactlyInstanceOf(IOException.class)
          .hasMessageContaining("lock");
    }
    openAndClose();
  }

  @Test
  void unlistedFileIsDeletedOnlyByAnOpenThatHoldsTheLock() throws IOException {
    Path unlistedFile = directory.resolve(RunFiles.formatName(7));
    try (var _ = new StoreDriver(directory, BUFFER_BYTES)) {
      Files.createFile(unlistedFile);
      assertThatThrownBy(this::openAndClose).hasMessageContaining("lock");
      assertThat(unlistedFile).exists();
    }
    openAndClose();
    assertThat(unlistedFile).doesNotExist();
  }

  @Test
  void similarFileDoesNotHideALostFile(@TempDir Path otherDirectory) throws IOException {
    Path table = createStoreWithRows();
    Path similarTable = createStoreWithRows(otherDirectory);
    assertThat(similarTable).hasSize(Files.size(table));
    Files.delete(table);
    Files.move(similarTable, table);

    try (var driver = new StoreDriver(directory, BUFFER_BYTES)) {
      assertThat(driver.findPage(0, SCAN)).isEmpty();
    }
  }

  @Test
  void failedTaskOfAFlushCheckpointsNoState() throws IOException {
    try (var driver = new StoreDriver(directory, 64 << 10)) {
      driver.checkpointStates(createStates(1));
      // The states have the first file, so the third one is that of the flush's second task.
      Files.createDirectory(directory.resolve(RunFiles.formatName(3)));
      for (int keyspace = 0; keyspace < 3; keyspace++) {
        driver.getStore().write(keyspace, createRows(1, 0, 100, 50));
      }
      assertThatThrownBy(() -> driver.checkpointStates(createStates(2)))
          .hasRootCauseInstanceOf(FileSystemException.class);
    }
    try (var driver = new StoreDriver(directory, BUFFER_BYTES)) {
      assertThat(getCheckpointNumber(driver)).isEqualTo(1);
    }
  }

  @Test
  void unknownFormatVersionIsRefusedButIsNotCorruption() throws Exception {
    createStoreWithRows();
    ByteBuffer contents = ByteBuffer.allocate(2 * Integer.BYTES).putInt(99);
    var checksum = new CRC32C();
    checksum.update(contents.array(), 0, Integer.BYTES);
    Files.write(
        directory.resolve(Manifest.FILE_NAME), contents.putInt((int) checksum.getValue()).array());
    assertThatThrownBy(this::openAndClose)
        .isExactlyInstanceOf(IOException.class)
        .hasMessageContaining("formatVersion=99");
  }
}
