package io.batondb.storage.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.batondb.raft.LogEntry;
import io.batondb.raft.LogWrite;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LocalLogDirectoryTest {
  @TempDir Path path;

  /** The second process of {@link #secondProcessCannotOpenDirectory}. */
  public static void main(String[] arguments) throws IOException {
    WriteAheadLog.open(Path.of(arguments[0]), Runnable::run, _ -> {}).close();
  }

  @ParameterizedTest(name = "directIo={0}")
  @ValueSource(booleans = {false, true})
  void entriesOfAllSizesSurviveRestart(boolean directIo) throws IOException {
    Path directory = path.resolve("data/log");
    List<Integer> payloadSizes = List.of(0, 200, 17 << 20, 4096, 100_000, 100_000, 1);
    List<LogEntry> expected = new ArrayList<>();
    try (LogDriver driver = new LogDriver(LocalLogDirectory.open(directory, directIo))) {
      for (int payloadBytes : payloadSizes) {
        LogWrite write = LogDriver.createAppend(0, expected.size() + 1, payloadBytes);
        driver.commitWrite(write);
        expected.addAll(write.entries());
      }
      assertThat(driver.log.getUsableDiskBytes()).isPositive();
    }
    try (LogDriver driver = new LogDriver(LocalLogDirectory.open(directory, directIo))) {
      assertThat(GroupModel.describeEntries(driver.readRecoveredEntries(0)))
          .isEqualTo(GroupModel.describeEntries(expected));
    }
  }

  @Test
  void secondProcessCannotOpenDirectory() throws IOException, InterruptedException {
    try (var _ = WriteAheadLog.open(path, Runnable::run, _ -> {})) {
      // The refused attempt in this process must not release the lock.
      assertThatThrownBy(() -> WriteAheadLog.open(path, Runnable::run, _ -> {}))
          .isExactlyInstanceOf(IOException.class)
          .hasMessageContaining("already open");
      Process process =
          new ProcessBuilder(
                  Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                  "-cp",
                  System.getProperty("java.class.path"),
                  getClass().getName(),
                  path.toString())
              .redirectErrorStream(true)
              .start();
      assertThat(process.getInputStream())
          .asString(StandardCharsets.UTF_8)
          .contains("locked by another process");
      assertThat(process.waitFor()).isNotZero();
    }
  }
}
