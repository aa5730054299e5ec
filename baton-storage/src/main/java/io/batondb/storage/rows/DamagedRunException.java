package io.batondb.storage.rows;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Bytes of a run are missing, unreadable, or do not match their checksum. */
final class DamagedRunException extends IOException {
  private static final long serialVersionUID = 1;

  DamagedRunException(String fileName, long offset, String reason, @Nullable Throwable cause) {
    super("file=%s is damaged at offset=%d: %s".formatted(fileName, offset, reason), cause);
  }
}
