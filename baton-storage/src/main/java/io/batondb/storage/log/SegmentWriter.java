package io.batondb.storage.log;

import io.batondb.raft.LogEntry;
import io.batondb.storage.log.LogDirectory.LogFile;
import java.io.Closeable;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Appends batches to the active segment, and rotates segments. Used by one thread at a time. */
final class SegmentWriter implements Closeable {
  /**
   * No spare is zero-filled before this fraction of a segment is used, so start-up writes little.
   */
  private static final int SPARE_THRESHOLD_DIVISOR = 16;

  private static final SecureRandom SALTS = new SecureRandom();

  private final LogDirectory directory;
  private final SparePool spares;
  private final int segmentBytes;
  private final long maxActiveNanos;
  private final FrameBuffer frames = new FrameBuffer();
  private final LogCatalog catalog;
  private ActiveFile active;

  private record ActiveFile(
      Segment segment,
      LogFile file,
      long checkpointBytes,
      boolean preallocated,
      long createdNanos) {}

  /**
   * Starts a new segment. A recovered segment is never appended to, so the remains of a torn batch
   * cannot combine with new data.
   *
   * @param recovered null for an empty directory
   */
  SegmentWriter(
      LogDirectory directory,
      SparePool spares,
      LogSettings settings,
      @Nullable LogCatalog recovered)
      throws IOException {
    this.directory = directory;
    this.spares = spares;
    segmentBytes = settings.segmentBytes();
    maxActiveNanos = TimeUnit.MILLISECONDS.toNanos(settings.getErasurePeriodMillis());
    if (recovered == null) {
      active = createSegment(new Checkpoint(1, Map.of()), 0);
      catalog = new LogCatalog(active.segment(), active.checkpointBytes(), 0, Map.of());
    } else {
      catalog = recovered;
      try (LogFile file = directory.openForWriting(catalog.getActiveSegment().getFileName())) {
        active = rotateSegment(file, 0);
      }
    }
  }

  LogCatalog getCatalog() {
    return catalog;
  }

  /** Writes and syncs {@code changes}, whose records total {@code bodyBytes}, as one frame. */
  void appendBatch(List<LogCatalog.Change> changes, int bodyBytes) throws IOException {
    if (!hasCapacity(bodyBytes) && catalog.getActiveBytes() > active.checkpointBytes()) {
      rotateActiveSegment(segmentBytes);
    }
    long salt = active.segment().salt();
    frames.reset(salt, catalog.getActiveBytes());
    frames.addFrame(
        Frame.Kind.BATCH,
        catalog.getSequence() + 1,
        bodyBytes,
        body -> changes.forEach(change -> RecordCodec.writeRecord(body, salt, change.write())));
    frames.writeTo(active.file());
    active.file().sync();
    catalog.addBatch(changes);
    for (LogCatalog.Change change : changes) {
      if (replacesFirstEntry(change)) {
        releaseUnusedSegments();
        return;
      }
    }
  }

  private static boolean replacesFirstEntry(LogCatalog.Change change) {
    List<LogEntry> entries = change.write().entries();
    return change.write().base() != null
        || (!entries.isEmpty() && entries.getFirst().index() == change.result().base().index() + 1);
  }

  /** A segment that includes its index within {@code segmentBytes} needs no new disk space. */
  private boolean hasCapacity(int bodyBytes) {
    long maxNewIndexBytes = (long) Long.BYTES * (bodyBytes / RecordCodec.ENTRY_HEADER_BYTES);
    long indexBytes = catalog.estimateIndexBytes() + maxNewIndexBytes;
    return catalog.getActiveBytes() + Frame.computeFrameBytes(bodyBytes) + indexBytes
        <= segmentBytes;
  }

  /** Requests the next spare in time, and leaves a growing file as soon as a spare is ready. */
  void prepareNextBatch() throws IOException {
    int divisor = active.preallocated() ? 2 : SPARE_THRESHOLD_DIVISOR;
    if (!active.preallocated() && spares.hasSpare()) {
      rotateActiveSegment(0);
    } else if (catalog.getActiveBytes() >= segmentBytes / divisor) {
      spares.requestSpare();
    }
    rotateIfAged();
  }

  /** Only a sealed segment can be freed. On a full disk, a rotation would block the next batch. */
  void rotateIfAged() throws IOException {
    if (System.nanoTime() - active.createdNanos() > maxActiveNanos && !spares.isDiskNearlyFull()) {
      rotateActiveSegment(0);
    }
  }

  private void rotateActiveSegment(long minSizeBytes) throws IOException {
    try (LogFile file = active.file()) {
      active = rotateSegment(file, minSizeBytes);
    }
    releaseUnusedSegments();
  }

  void releaseUnusedSegments() {
    catalog.removeUnusedSegments().forEach(spares::releaseSegment);
  }

  /** Creates the successor first, so that a sealed last segment proves that a file is missing. */
  private ActiveFile rotateSegment(LogFile currentFile, long minSizeBytes) throws IOException {
    Checkpoint checkpoint =
        new Checkpoint(catalog.getActiveSegment().number() + 1, catalog.getLogs());
    ActiveFile next = createSegment(checkpoint, catalog.getSequence());
    try {
      long sizeBytes = SegmentIndex.sealSegment(currentFile, catalog, frames, minSizeBytes);
      catalog.switchSegment(sizeBytes, next.segment(), next.checkpointBytes());
      return next;
    } catch (IOException e) {
      next.file().close();
      throw e;
    }
  }

  /** A file gets its segment name only once its checkpoint is durable. */
  private ActiveFile createSegment(Checkpoint checkpoint, long sequence) throws IOException {
    Segment segment = new Segment(checkpoint.segmentNumber(), SALTS.nextLong());
    String spareName = spares.takeSpare();
    String temporaryName = spareName == null ? spares.createSpareName() : spareName;
    frames.reset(segment.salt(), 0);
    try (LogFile file = directory.openForWriting(temporaryName)) {
      Checkpoint body = checkpoint.withFileIdentity(directory.readFileIdentity(temporaryName));
      frames.addFrame(Frame.Kind.CHECKPOINT, sequence, body.computeEncodedBytes(), body::writeTo);
      frames.writeTo(file);
      file.sync();
    }
    directory.rename(temporaryName, segment.getFileName());
    spares.recordSegment(spareName, segment.getFileName());
    directory.sync();
    LogFile file = directory.openForWriting(segment.getFileName());
    return new ActiveFile(
        segment, file, frames.getEndOffset(), spareName != null, System.nanoTime());
  }

  @Override
  public void close() throws IOException {
    active.file().close();
  }
}
