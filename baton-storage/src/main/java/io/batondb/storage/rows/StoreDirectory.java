package io.batondb.storage.rows;

import io.batondb.storage.files.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The row store's directory, and the marker of its corruption. */
record StoreDirectory(Path path) {
  private static final String CORRUPTION_MARKER = "CORRUPT";

  /** Creates the directory if necessary, and refuses one that an earlier run has found corrupt. */
  void prepareForOpen() throws IOException {
    Files.createDirectories(path);
    FileTrees.syncPath(path.toAbsolutePath().resolve(".."));
    Path marker = path.resolve(CORRUPTION_MARKER);
    if (Files.exists(marker)) {
      throw new CorruptRowStoreException(
          path, "an earlier run found: " + Files.readString(marker), null);
    }
  }

  /** Makes every later open fail, and returns the exception to report for {@code failure}. */
  CorruptRowStoreException recordCorruption(Exception failure) {
    String reason = String.valueOf(failure.getMessage());
    var corruption = new CorruptRowStoreException(path, reason, failure);
    try {
      FileTrees.syncPath(Files.writeString(path.resolve(CORRUPTION_MARKER), reason));
      FileTrees.syncPath(path);
    } catch (IOException markerFailure) {
      corruption.addSuppressed(markerFailure);
    }
    return corruption;
  }

  /** Returns an exception that names this directory. */
  IOException wrapFailure(Exception failure) {
    return new IOException(
        "the row store in directory=%s failed: %s".formatted(path, failure.getMessage()), failure);
  }
}
