package io.batondb.server;

import io.batondb.storage.files.FullDiskRetry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Provides the disk space that opening the stores needs. A ballast file holds it, and is deleted
 * when other files have filled the disk. If that is not enough, the start waits.
 */
final class StartSpace implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(StartSpace.class);
  private static final int BALLAST_BYTES = 4 << 20;
  private static final Duration BALLAST_CHECK_INTERVAL = Duration.ofSeconds(10);

  /** Each attempt starts a log segment, so none is made while the rows' disk has less than this. */
  private static final long MIN_ATTEMPT_BYTES = 256 << 10;

  private final Path ballastFile;
  private final Path rowDirectory;
  private final Duration retryInterval;
  private final CountDownLatch closed = new CountDownLatch(1);
  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("ballast").daemon().factory());

  /** Opens the stores, and closes all of them again if it fails. */
  interface Start {
    void run() throws IOException;
  }

  StartSpace(DataDirectory directory, Duration retryInterval) {
    ballastFile = directory.getBallastFile();
    rowDirectory = directory.getRowDirectory();
    this.retryInterval = retryInterval;
  }

  /** Repeats {@code start} while it fails for a full disk, or until {@link #close}. */
  void runStart(Start start) throws IOException {
    while (closed.getCount() > 0) {
      try {
        start.run();
        return;
      } catch (IOException | RuntimeException e) {
        if (!FullDiskRetry.isCausedByFullDisk(e)) {
          throw e;
        }
        if (Files.deleteIfExists(ballastFile)) {
          LOGGER.warn("the disk is full; deleted file={} to start", ballastFile);
        } else {
          LOGGER.error("waiting for disk space to start: {}", e.getMessage());
        }
      }
      waitForSpace();
    }
  }

  private void waitForSpace() throws IOException {
    try {
      while (!closed.await(retryInterval.toMillis(), TimeUnit.MILLISECONDS)) {
        if (Files.notExists(rowDirectory)
            || rowDirectory.toFile().getUsableSpace() >= MIN_ATTEMPT_BYTES) {
          return;
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException("interrupted while waiting for disk space", e);
    }
  }

  /** From now on, writes a missing ballast file whenever it fits above {@code reserveBytes}. */
  void maintainBallast(long reserveBytes) {
    executor.scheduleWithFixedDelay(
        () -> writeBallast(reserveBytes), 0, BALLAST_CHECK_INTERVAL.toSeconds(), TimeUnit.SECONDS);
  }

  private void writeBallast(long reserveBytes) {
    if (ballastFile.toFile().length() == BALLAST_BYTES
        || ballastFile.resolveSibling(".").toFile().getUsableSpace() - BALLAST_BYTES
            < reserveBytes) {
      return;
    }
    // A compressing file system would give zeros no space.
    var contents = new byte[BALLAST_BYTES];
    ThreadLocalRandom.current().nextBytes(contents);
    try {
      Files.write(ballastFile, contents);
    } catch (IOException e) {
      LOGGER.warn("cannot write file={}: {}", ballastFile, e.toString());
    }
  }

  @Override
  public void close() {
    closed.countDown();
    executor.close();
  }
}
