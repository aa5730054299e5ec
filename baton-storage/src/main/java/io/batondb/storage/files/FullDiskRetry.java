package io.batondb.storage.files;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repeats a file operation until the disk has space for it. It is not for an fsync, after whose
 * failure the kernel may have dropped the data. Thread-safe.
 */
public final class FullDiskRetry {
  private static final Logger LOGGER = LoggerFactory.getLogger(FullDiskRetry.class);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);
  private static final int MAX_CAUSE_COUNT = 16;

  private volatile boolean enabled;

  /** An operation that may be repeated after a failure. */
  public interface Operation<T extends @Nullable Object> {
    T run() throws IOException;
  }

  /** Returns whether {@code failure} stems from ENOSPC or EDQUOT, which only its text tells. */
  public static boolean isCausedByFullDisk(Throwable failure) {
    return Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
        .limit(MAX_CAUSE_COUNT)
        .filter(IOException.class::isInstance)
        .map(cause -> String.valueOf(cause.getMessage()))
        .anyMatch(message ->
            message.contains("No space left on device") || message.contains("Disk quota exceeded"));
  }

  /** While it is disabled, as it is at first, operations fail, including those that wait. */
  public void setEnabled(boolean enabled) {
    this.enabled = enabled;
  }

  /** Runs {@code operation}, which changes the file {@code path}. */
  public <T extends @Nullable Object> T runOperation(String path, Operation<T> operation)
      throws IOException {
    for (boolean firstAttempt = true; ; firstAttempt = false) {
      try {
        return operation.run();
      } catch (IOException e) {
        if (!enabled || !isCausedByFullDisk(e)) {
          throw e;
        }
        if (firstAttempt) {
          LOGGER.warn("waiting for disk space to write file={}: {}", path, e.getMessage());
        }
      }
      try {
        Thread.sleep(RETRY_INTERVAL);
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("interrupted while waiting to write file=" + path);
      }
    }
  }
}
