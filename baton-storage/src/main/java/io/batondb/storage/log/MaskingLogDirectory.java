package io.batondb.storage.log;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.util.HashSet;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The directory as recovery sees it: an unreadable block reads as zeros, so that the checksums
 * decide what it costs, as for any other damage. Used by one thread.
 */
final class MaskingLogDirectory extends ForwardingLogDirectory {
  private static final Logger LOGGER = LoggerFactory.getLogger(MaskingLogDirectory.class);

  /** More of them mean that the device has failed, which says nothing about the data. */
  private static final int MAX_UNREADABLE_BLOCK_COUNT = 64;

  private record Block(String path, long offset) {}

  private final Set<Block> unreadableBlocks = new HashSet<>();

  MaskingLogDirectory(LogDirectory directory) {
    super(directory);
  }

  /**
   * Counts the blocks from {@code fromOffset} to before {@code toOffset} that a read has masked.
   */
  long countUnreadableBlocks(LogFile file, long fromOffset, long toOffset) {
    return unreadableBlocks.stream()
        .filter(block -> block.path().equals(file.getPath()))
        .filter(block -> fromOffset <= block.offset() && block.offset() < toOffset)
        .count();
  }

  @Override
  public LogFile openForReading(String name) throws IOException {
    LogFile file = super.openForReading(name);
    return new ForwardingFile(file) {
      @Override
      public void read(ByteBuffer target, long offset) throws IOException {
        int start = target.position();
        int limit = target.limit();
        try {
          file.read(target, offset);
        } catch (ClosedChannelException e) {
          throw e;
        } catch (IOException _) {
          readBlocks(file, target.limit(limit).position(start), offset);
        }
      }
    };
  }

  private void readBlocks(LogFile file, ByteBuffer target, long offset) throws IOException {
    long endOffset = Math.min(offset + target.remaining(), file.getSize());
    for (long next = offset; next < endOffset; ) {
      long blockOffset = next / Frame.BLOCK_BYTES * Frame.BLOCK_BYTES;
      var bytes = new byte[(int) (Math.min(endOffset, blockOffset + Frame.BLOCK_BYTES) - next)];
      try {
        file.read(ByteBuffer.wrap(bytes), next);
      } catch (IOException e) {
        if (unreadableBlocks.add(new Block(file.getPath(), blockOffset))) {
          LOGGER.error(
              "cannot read file={} at offset={}: {}", file.getPath(), blockOffset, e.toString());
        }
        if (unreadableBlocks.size() > MAX_UNREADABLE_BLOCK_COUNT) {
          throw e;
        }
      }
      target.put(bytes);
      next += bytes.length;
    }
  }
}
