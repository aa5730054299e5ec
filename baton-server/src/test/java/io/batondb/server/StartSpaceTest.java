package io.batondb.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class StartSpaceTest {
  private static final String FULL_DISK_MESSAGE =
      "While appending to file: No space left on device";

  @TempDir Path path;
  private Path ballastFile;
  private StartSpace space;

  @BeforeEach
  void openDirectory() throws IOException {
    var directory = DataDirectory.open(path, "east-1");
    ballastFile = directory.getBallastFile();
    space = new StartSpace(directory, Duration.ofMillis(1));
  }

  @AfterEach
  void closeSpace() {
    space.close();
  }

  @Test
  void startOnAFullDiskDeletesTheBallastAndThenWaits() throws IOException {
    space.maintainBallast(0);
    Conditions.waitUntil("the ballast was written", () -> ballastFile.toFile().length() == 4 << 20);
    var ballastStates = new ArrayList<Boolean>();

    space.runStart(() -> {
      ballastStates.add(Files.exists(ballastFile));
      if (ballastStates.size() < 4) {
        throw new IOException(FULL_DISK_MESSAGE);
      }
    });

    assertThat(ballastStates).containsExactly(true, false, false, false);
  }

  /** An open bug: see journal/full-disk-halts-flush.md. */
  @Test
  @Tag("expected-failure")
  void startWaitsAfterATranslatedMessageOfAFullDisk() {
    var failure = new IOException("Aucun espace disponible sur le périphérique");
    var attemptCount = new AtomicInteger();

    assertThatThrownBy(() ->
            space.runStart(() -> {
              if (attemptCount.incrementAndGet() == 1) {
                throw failure;
              }
            }))
        .as("an expected failure; remove the mark if the bug is fixed")
        .isSameAs(failure);
  }

  @Test
  void otherFailureEndsTheStart() {
    var failure = new IOException("Input/output error");
    assertThatThrownBy(() ->
            space.runStart(() -> {
              throw failure;
            }))
        .isSameAs(failure);
  }

  @Test
  void closeEndsTheWait() throws IOException {
    var attemptCount = new AtomicInteger();
    space.runStart(() -> {
      attemptCount.incrementAndGet();
      space.close();
      throw new IOException(FULL_DISK_MESSAGE);
    });
    assertThat(attemptCount).hasValue(1);
  }
}
