package io.batondb.storage.log;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Old entries leave the active segment, the sealed ones and the recycled files. */
@Timeout(60)
class LogErasureTest {
  private static final int ENTRY_COUNT = 40;
  private static final int PAYLOAD_BYTES = 20_000;
  private static final List<String> MARKERS =
      LongStream.rangeClosed(1, ENTRY_COUNT)
          .mapToObj(index -> LogDriver.createEntry(0, index, PAYLOAD_BYTES).payload())
          .map(payload -> new String(payload, 0, 32, ISO_8859_1))
          .toList();

  @TempDir Path directory;

  private LogDriver openLog(Duration erasureDelay) throws IOException {
    return new LogDriver(
        LocalLogDirectory.open(directory, /* directIo= */ false),
        LogDriver.SETTINGS.withErasureDelay(erasureDelay));
  }

  @ParameterizedTest(name = "restarted={0}")
  @ValueSource(booleans = {false, true})
  void idleLogErasesItsTruncatedEntries(boolean restarted) throws Exception {
    Duration erasureDelay = Duration.ofSeconds(4);
    if (restarted) {
      try (LogDriver driver = openLog(Duration.ofDays(1))) {
        writeAndTruncate(driver);
      }
    }
    try (LogDriver driver = openLog(erasureDelay)) {
      if (!restarted) {
        writeAndTruncate(driver);
      }
      // A renamed file can escape one search.
      for (int cleanCount = 0; cleanCount < 3; cleanCount = hasMarker() ? 0 : cleanCount + 1) {
        Thread.sleep(50);
      }
      driver.commitEntries(0, ENTRY_COUNT + 1, ENTRY_COUNT + 10, PAYLOAD_BYTES);
      assertThat(driver.readEntries(0, ENTRY_COUNT + 1, ENTRY_COUNT + 1, 1 << 20)).hasSize(1);
    }
  }

  private void writeAndTruncate(LogDriver driver) throws IOException {
    driver.commitEntries(0, 1, ENTRY_COUNT, PAYLOAD_BYTES);
    assertThat(hasMarker()).isTrue();
    driver.commitBase(0, ENTRY_COUNT);
  }

  @Test
  void ageOfASegmentSurvivesARestart() throws Exception {
    try (LogDriver driver = openLog(Duration.ofDays(4))) {
      driver.commitEntries(0, 1, ENTRY_COUNT, PAYLOAD_BYTES);
      assertThat(driver.log.findErasureTargets()).isEmpty();
    }
    Files.setLastModifiedTime(
        directory.resolve(new Segment(1, 0).getFileName()),
        FileTime.from(Instant.now().minus(Duration.ofHours(25))));
    try (LogDriver driver = openLog(Duration.ofDays(4))) {
      assertThat(driver.log.findErasureTargets().get(0)).isBetween(1L, 6L);
    }
  }

  private boolean hasMarker() throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      for (Path path : paths.filter(file -> !file.endsWith("lock")).toList()) {
        if (MARKERS.stream().anyMatch(Files.readString(path, ISO_8859_1)::contains)) {
          return true;
        }
      }
      return false;
    } catch (NoSuchFileException _) {
      return hasMarker();
    }
  }
}
