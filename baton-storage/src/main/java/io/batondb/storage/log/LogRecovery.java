package io.batondb.storage.log;

import io.batondb.core.port.ServerLog;
import io.batondb.storage.log.LogDirectory.LogFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Rebuilds the catalog from the indexes of the sealed segments and a scan of the last segment. */
final class LogRecovery {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogRecovery.class);

  /** Earlier releases created it when a read found damage, which the next read finds again. */
  private static final String CORRUPTION_MARKER = "corrupt";

  private final MaskingLogDirectory directory;
  private final FrameBuffer frames = new FrameBuffer();

  LogRecovery(LogDirectory directory) {
    this.directory = new MaskingLogDirectory(directory);
  }

  /** Returns the catalog, with all that it describes durable, or null if there is no segment. */
  @Nullable LogCatalog recoverCatalog() throws IOException {
    directory.sync();
    List<Long> numbers = listSegmentNumbers();
    if (numbers.isEmpty()) {
      return null;
    }
    try (LogFile file = directory.openForReading(Segment.formatFileName(numbers.getLast()))) {
      LogCatalog catalog = readCheckpoint(file, numbers.getLast());
      rejectSealedTail(file, catalog.getActiveSegment());
      if (numbers.size() > 1 && findNextBatch(file, catalog) == null) {
        // Only a batch in its successor proves that the index of a segment was synced.
        sealAgain(numbers.getLast() - 1, catalog.getSequence());
      }
      for (long number : numbers.subList(0, numbers.size() - 1)) {
        try {
          loadIndex(catalog, number);
        } catch (CorruptLogException e) {
          LOGGER.warn("rebuilding an index: {}", e.getMessage());
          try (LogFile next = directory.openForReading(Segment.formatFileName(number + 1))) {
            sealAgain(number, Checkpoint.readHeader(next).sequence());
          }
          loadIndex(catalog, number);
        }
      }
      long lastSequence = findLastSequence(file, catalog);
      Frame lastBatch = replayBatches(file, catalog, lastSequence - 1);
      if (catalog.getSequence() < lastSequence - 1) {
        throw new CorruptLogException(
            file.getPath(),
            catalog.getActiveBytes(),
            "the batch with sequence=%d is invalid, but sequence=%d follows"
                .formatted(catalog.getSequence() + 1, lastSequence));
      }
      long endOffset = catalog.getActiveBytes();
      if (catalog.getSequence() < lastSequence
          || Frame.hasHeaderRemains(
              file, endOffset, catalog.getActiveSegment().salt(), catalog.getSequence() + 1)
          || directory.countUnreadableBlocks(file, endOffset, endOffset + 1) > 0) {
        if (directory.countUnreadableBlocks(file, endOffset, Long.MAX_VALUE) > 1) {
          throw new CorruptLogException(
              file.getPath(), endOffset, "unreadable blocks may hide more than one batch");
        }
        recordDroppedBatch(file, catalog);
      } else if (lastBatch != null) {
        rewriteBatch(file, catalog.getActiveSegment(), lastBatch);
      }
      checkFileIdentity(catalog);
      return catalog;
    }
  }

  private void recordDroppedBatch(LogFile file, LogCatalog catalog) throws IOException {
    Frame batch = findNextBatch(file, catalog);
    boolean torn =
        batch != null
            && TornWrites.isTorn(file, batch)
            && directory.countUnreadableBlocks(file, batch.offset(), Long.MAX_VALUE) == 0;
    LOGGER.warn(
        "dropping the last batch of file={} at offset={}, which is {}",
        file.getPath(),
        catalog.getActiveBytes(),
        torn ? "torn" : "damaged");
    if (!catalog.hasState(ServerLog.DROPPED_BATCH_GROUP_ID, ServerLog.BATCH_DAMAGED)) {
      catalog.setState(
          ServerLog.DROPPED_BATCH_GROUP_ID, torn ? ServerLog.BATCH_TORN : ServerLog.BATCH_DAMAGED);
    }
  }

  /** A segment of a release that stored no identity counts as a copy. */
  private void checkFileIdentity(LogCatalog catalog) throws IOException {
    String name = catalog.getActiveSegment().getFileName();
    if (!catalog.hasState(ServerLog.FILE_IDENTITY_GROUP_ID, directory.readFileIdentity(name))) {
      LOGGER.info(
          "file={} may be a copy: its inode, its birth time or the change time of the lock file is not the recorded one",
          directory.getPath(name));
      catalog.setState(ServerLog.SUSPECTED_COPY_GROUP_ID, (byte) 1);
    }
  }

  private List<Long> listSegmentNumbers() throws IOException {
    List<String> names = directory.listFiles();
    if (names.contains(CORRUPTION_MARKER)) {
      directory.delete(CORRUPTION_MARKER);
    }
    List<Long> numbers = Segment.parseNumbers(names);
    for (int i = 1; i < numbers.size(); i++) {
      if (numbers.get(i) != numbers.get(i - 1) + 1) {
        throw createMissingSegmentException(numbers.get(i - 1) + 1, "later segments exist");
      }
    }
    return numbers;
  }

  private static LogCatalog readCheckpoint(LogFile file, long number) throws IOException {
    Frame frame = Checkpoint.readHeader(file);
    Checkpoint checkpoint = frame.readBody(file, Checkpoint::readFrom);
    if (checkpoint.segmentNumber() != number) {
      throw new CorruptLogException(
          file.getPath(),
          0,
          "the checkpoint belongs to segmentNumber=" + checkpoint.segmentNumber());
    }
    return new LogCatalog(
        new Segment(number, frame.salt()),
        frame.getEndOffset(),
        frame.sequence(),
        checkpoint.logs());
  }

  /** A segment is sealed only after its successor is durable. */
  private void rejectSealedTail(LogFile file, Segment last) throws IOException {
    long offset = SegmentIndex.getFooterOffset(file);
    if (Frame.findHeader(file, offset, Frame.Kind.FOOTER, last.salt()) != null) {
      throw createMissingSegmentException(last.number() + 1, "its predecessor is sealed");
    }
  }

  /** Writes the index of segment {@code number} from its batches. */
  private void sealAgain(long number, long expectedSequence) throws IOException {
    String name = Segment.formatFileName(number);
    try (LogFile input = directory.openForReading(name);
        LogFile output = directory.openForWriting(name)) {
      LogCatalog catalog = readCheckpoint(input, number);
      replayBatches(input, catalog, expectedSequence);
      if (catalog.getSequence() != expectedSequence) {
        throw new CorruptLogException(
            input.getPath(),
            catalog.getActiveBytes(),
            "batches end at sequence=%d, but the next segment follows sequence=%d"
                .formatted(catalog.getSequence(), expectedSequence));
      }
      SegmentIndex.sealSegment(output, catalog, frames, 0);
    }
  }

  private void loadIndex(LogCatalog catalog, long number) throws IOException {
    try (LogFile file = directory.openForReading(Segment.formatFileName(number))) {
      Segment segment = new Segment(number, Checkpoint.readHeader(file).salt());
      catalog.addSealedSegment(
          new LogCatalog.SealedSegment(
              segment, file.getSize(), directory.readModifiedMillis(segment.getFileName())),
          SegmentIndex.readIndex(file, segment));
    }
  }

  /**
   * Adds the batches of {@code file} to {@code catalog}, and returns the last of them. Those up to
   * {@code syncedSequence} cannot be torn.
   */
  private static @Nullable Frame replayBatches(
      LogFile file, LogCatalog catalog, long syncedSequence) throws IOException {
    var decoder = new BatchDecoder(file, catalog.getLogs());
    Frame lastBatch = null;
    while (true) {
      Frame frame = findNextBatch(file, catalog);
      List<LogCatalog.Change> changes =
          frame == null ? null : decoder.findChanges(frame, frame.sequence() <= syncedSequence);
      if (changes == null) {
        return lastBatch;
      }
      catalog.addBatch(changes);
      lastBatch = frame;
    }
  }

  private static @Nullable Frame findNextBatch(LogFile file, LogCatalog catalog)
      throws IOException {
    long salt = catalog.getActiveSegment().salt();
    Frame frame = Frame.findHeader(file, catalog.getActiveBytes(), Frame.Kind.BATCH, salt);
    return frame != null && frame.sequence() == catalog.getSequence() + 1 ? frame : null;
  }

  /**
   * Returns the highest sequence in a batch header. A batch is written only after its predecessor
   * is synced, so only that one can be torn.
   */
  private static long findLastSequence(LogFile file, LogCatalog catalog) throws IOException {
    long salt = catalog.getActiveSegment().salt();
    long sequence = catalog.getSequence();
    long size = file.getSize();
    for (long offset = catalog.getActiveBytes(); offset < size; ) {
      Frame frame = Frame.findHeader(file, offset, Frame.Kind.BATCH, salt);
      sequence = frame == null ? sequence : Math.max(sequence, frame.sequence());
      offset = frame == null ? offset + Frame.BLOCK_BYTES : frame.getEndOffset();
    }
    return sequence;
  }

  /**
   * Makes the last batch durable. A sync alone is not enough: after a failed fsync, Linux keeps the
   * pages readable but marks them clean.
   */
  private void rewriteBatch(LogFile input, Segment segment, Frame batch) throws IOException {
    ByteBuffer body = batch.readBody(input, source -> source);
    frames.reset(segment.salt(), batch.offset());
    frames.addFrame(batch.kind(), batch.sequence(), batch.bodyBytes(), target -> target.put(body));
    try (LogFile output = directory.openForWriting(segment.getFileName())) {
      frames.writeTo(output);
      output.sync();
    }
  }

  private CorruptLogException createMissingSegmentException(long number, String evidence) {
    return new CorruptLogException(
        directory.getPath(Segment.formatFileName(number)),
        0,
        "the segment is missing, but " + evidence);
  }
}
