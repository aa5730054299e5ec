package io.batondb.storage.rows;

import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The row store's files are damaged or incomplete. Its replicas must be rebuilt from their peers.
 */
public final class CorruptRowStoreException extends IOException {
  private static final long serialVersionUID = 1L;

  CorruptRowStoreException(Path directory, String reason, @Nullable Throwable cause) {
    super("the row store in directory=%s is corrupt: %s".formatted(directory, reason), cause);
  }
}
