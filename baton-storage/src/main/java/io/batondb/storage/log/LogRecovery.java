package io.batondb.storage.log;

import io.batondb.raft.LogWrite;
import io.batondb.raft.RecoveredLog;
import io.batondb.storage.log.LogDirectory.LogFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Rebuilds the catalog from the indexes of the sealed segments and a scan of the last segment. */
final class LogRecovery {
  /** Created when a read finds damage, because recovery does not scan sealed segments. */
  static final String CORRUPTION_MARKER = "corrupt";

  private final LogDirectory directory;
  private final FrameBuffer frames = new FrameBuffer();

  LogRecovery(LogDirectory directory) {
    this.directory = directory;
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
        completeRotation(numbers.getLast() - 1, catalog.getSequence());
      }
      for (long number : numbers.subList(0, numbers.size() - 1)) {
        loadIndex(catalog, number);
      }
      Frame lastBatch = replayBatches(file, catalog);
      rejectLaterBatches(file, catalog);
      validateFirstEntries(catalog);
      if (lastBatch != null) {
        rewriteBatch(file, catalog.getActiveSegment(), lastBatch);
      }
      return catalog;
    }
  }

  private List<Long> listSegmentNumbers() throws IOException {
    List<String> names = directory.listFiles();
    if (names.contains(CORRUPTION_MARKER)) {
      throw new CorruptLogException(
          directory.getPath(CORRUPTION_MARKER), 0, "an earlier run found damage while reading");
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

  /**
   * Seals segment {@code number} again: only a batch in its successor proves that it was synced.
   */
  private void completeRotation(long number, long expectedSequence) throws IOException {
    String name = Segment.formatFileName(number);
    try (LogFile input = directory.openForReading(name);
        LogFile output = directory.openForWriting(name)) {
      LogCatalog catalog = readCheckpoint(input, number);
      replayBatches(input, catalog);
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
          new LogCatalog.SealedSegment(segment, file.getSize()),
          SegmentIndex.readIndex(file, segment));
    }
  }

  /** Adds the intact batches of {@code file} to {@code catalog}, and returns the last of them. */
  private static @Nullable Frame replayBatches(LogFile file, LogCatalog catalog)
      throws IOException {
    Map<Integer, RecoveredLog> logs = catalog.getLogs();
    long salt = catalog.getActiveSegment().salt();
    Frame lastBatch = null;
    while (true) {
      Frame frame = findNextBatch(file, catalog);
      ByteBuffer body = frame == null ? null : frame.findBody(file);
      if (frame == null || body == null) {
        return lastBatch;
      }
      catalog.addBatch(frame.decodeBody(file, body, source -> decodeBatch(source, salt, logs)));
      lastBatch = frame;
    }
  }

  private static @Nullable Frame findNextBatch(LogFile file, LogCatalog catalog)
      throws IOException {
    long salt = catalog.getActiveSegment().salt();
    Frame frame = Frame.findHeader(file, catalog.getActiveBytes(), Frame.Kind.BATCH, salt);
    return frame != null && frame.sequence() == catalog.getSequence() + 1 ? frame : null;
  }

  private static List<LogCatalog.Change> decodeBatch(
      ByteBuffer body, long salt, Map<Integer, RecoveredLog> logs) {
    List<LogCatalog.Change> changes = new ArrayList<>();
    while (body.hasRemaining()) {
      LogWrite write = RecordCodec.readRecord(body, salt);
      RecoveredLog previous = logs.getOrDefault(write.groupId(), RecoveredLog.EMPTY);
      changes.add(new LogCatalog.Change(write, GroupLogs.applyWrite(previous, write)));
      logs.put(write.groupId(), changes.getLast().result());
    }
    return changes;
  }

  /** A batch is written only after its predecessor is synced, so only the last one can be torn. */
  private static void rejectLaterBatches(LogFile file, LogCatalog catalog) throws IOException {
    long salt = catalog.getActiveSegment().salt();
    long invalidOffset = catalog.getActiveBytes();
    long invalidSequence = catalog.getSequence() + 1;
    long size = file.getSize();
    for (long offset = invalidOffset; offset < size; offset += Frame.BLOCK_BYTES) {
      Frame frame = Frame.findHeader(file, offset, Frame.Kind.BATCH, salt);
      if (frame != null && frame.sequence() > invalidSequence) {
        throw new CorruptLogException(
            file.getPath(),
            invalidOffset,
            "the batch with sequence=%d is invalid, but sequence=%d follows at offset=%d"
                .formatted(invalidSequence, frame.sequence(), offset));
      }
    }
  }

  /** Segment numbers have no gap, so a group that has its first entry has all of them. */
  private void validateFirstEntries(LogCatalog catalog) throws CorruptLogException {
    for (Map.Entry<Integer, RecoveredLog> group : catalog.getLogs().entrySet()) {
      long index = group.getValue().base().index() + 1;
      if (index <= group.getValue().lastIndex()
          && catalog.planRead(group.getKey(), index, index, 0) == null) {
        throw createMissingSegmentException(
            catalog.getFirstSegmentNumber() - 1,
            "groupId=%d retains index=%d".formatted(group.getKey(), index));
      }
    }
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
