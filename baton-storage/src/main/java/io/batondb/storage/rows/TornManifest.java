package io.batondb.storage.rows;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repairs a MANIFEST whose last append has kept its length in a power loss, but not its last
 * sectors, which read as zeros. RocksDB takes that record for corrupt, and ignores a short one.
 */
final class TornManifest {
  private static final Logger LOGGER = LoggerFactory.getLogger(TornManifest.class);
  private static final int SECTOR_BYTES = 512;

  private TornManifest() {}

  /**
   * Truncates the zeroed sectors at the end of each MANIFEST, and returns whether there were any.
   * An intact record may end in zeros too, so only an open that has found damage may call this.
   */
  static boolean truncateZeroedSectors(StoreDirectory directory) throws IOException {
    boolean truncated = false;
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory.path(), "MANIFEST-*")) {
      for (Path file : files) {
        byte[] contents = Files.readAllBytes(file);
        int length = findWrittenLength(contents);
        if (length < contents.length) {
          LOGGER.warn("file={} is torn; truncating it to length={}", file, length);
          try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
            channel.truncate(length).force(true);
          }
          truncated = true;
        }
      }
    }
    return truncated;
  }

  /** Returns the end of the last sector that has a non-zero byte. */
  private static int findWrittenLength(byte[] contents) {
    int length = contents.length;
    while (length > 0 && contents[length - 1] == 0) {
      length--;
    }
    return Math.ceilDiv(length, SECTOR_BYTES) * SECTOR_BYTES;
  }
}
