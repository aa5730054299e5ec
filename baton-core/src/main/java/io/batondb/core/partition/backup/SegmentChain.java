package io.batondb.core.partition.backup;

import io.batondb.core.message.StreamPoint;
import io.batondb.core.partition.ShardContext;
import io.batondb.core.partition.backup.BackupObject.Segment;
import io.batondb.core.partition.change.ChangeReader;
import io.batondb.core.partition.log.AppliedLog;
import io.batondb.protocol.BackupLocation;
import io.batondb.protocol.message.TimeRange;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One leader's uploads of consecutive segments, and of base copies at points between them. */
final class SegmentChain {
  private static final Logger LOGGER = LoggerFactory.getLogger(SegmentChain.class);
  private static final long RETRY_DELAY_MILLIS = 2000;

  private final Uploads uploads;
  private final ShardContext context;
  private final AppliedLog log;
  private final BackupLocation location;
  private final LongSupplier getUploadablePosition;
  private ChangeReader reader;

  /** The end of the last stored segment, or the start of the chain while {@link #first}. */
  private StreamPoint point;

  private long timeMillis;
  private boolean first;

  /** The time of the latest base copy that leads to {@link #point}, or 0. */
  private long baseTimeMillis;

  /** The time of a stored base copy that the segments have not passed yet, or 0. */
  private long unreachedBaseMillis;

  /** A segment must end here, because a base copy has begun here. */
  private long basePosition;

  private long flushTimeMillis;
  private long dueAtMillis;
  private long retryAtMillis;
  private long baseRetryAtMillis;
  private boolean confirmed;
  private boolean uploading;
  private boolean baseQueued;
  private boolean closed;
  private @Nullable BaseCopy baseCopy;
  private Runnable releaseBaseSlot = () -> {};
  private @Nullable String segmentError;
  private @Nullable String baseError;

  /** Where a chain begins; see the fields of the same names. */
  record Start(StreamPoint point, long timeMillis, boolean first, long baseTimeMillis) {}

  /** {@code getUploadablePosition} returns up to where the stream may be uploaded now, or 0. */
  SegmentChain(
      Uploads uploads,
      AppliedLog log,
      BackupLocation location,
      LongSupplier getUploadablePosition,
      Start start) {
    this.uploads = uploads;
    this.log = log;
    this.location = location;
    this.getUploadablePosition = getUploadablePosition;
    context = uploads.getContext();
    point = start.point();
    timeMillis = start.timeMillis();
    first = start.first();
    baseTimeMillis = start.baseTimeMillis();
    reader = new ChangeReader(log, point);
  }

  ChangeReader.State getState() {
    return reader.getState();
  }

  long getPosition() {
    return point.position();
  }

  long getTimeMillis() {
    return timeMillis;
  }

  /** Returns the times that this chain makes restorable, or null. */
  @Nullable TimeRange findRange() {
    return baseTimeMillis == 0 || timeMillis <= baseTimeMillis
        ? null
        : new TimeRange(baseTimeMillis, timeMillis - 1);
  }

  /** Returns whether this leader has stored a segment, so that the chain is part of its stream. */
  boolean isConfirmed() {
    return confirmed;
  }

  boolean needsBase() {
    return baseQueued || baseTimeMillis == 0;
  }

  boolean isIdle() {
    return !uploading && baseCopy == null && unreachedBaseMillis == 0;
  }

  @Nullable String findError() {
    return segmentError != null ? segmentError : baseError;
  }

  /** Uploads a record after {@code nextTimeMillis} as soon as there is one. */
  void requestFlush(long nextTimeMillis) {
    flushTimeMillis = Math.max(flushTimeMillis, nextTimeMillis);
  }

  void uploadSegmentIfDue(long intervalMillis) {
    long nowMillis = context.getMonotonicMillis();
    boolean due =
        nowMillis >= dueAtMillis
            || point.position() < basePosition
            || (timeMillis <= flushTimeMillis && log.getHead().timeMillis() > flushTimeMillis);
    if (due && !uploading && nowMillis >= retryAtMillis && hasUploadableRecords()) {
      uploading = true;
      uploads
          .getStreamQueue()
          .submit(release ->
              readSegment(
                  intervalMillis,
                  () -> {
                    uploading = false;
                    release.run();
                    uploadSegmentIfDue(intervalMillis);
                  }));
    }
  }

  private boolean hasUploadableRecords() {
    return !closed
        && getState() == ChangeReader.State.OPEN
        && getUploadablePosition.getAsLong() > point.position();
  }

  private void readSegment(long intervalMillis, Runnable onFinished) {
    if (!hasUploadableRecords()) {
      onFinished.run();
      return;
    }
    long uploadablePosition = getUploadablePosition.getAsLong();
    long catalogVersion = context.getView().getCatalog().version();
    long nextDueAtMillis = context.getMonotonicMillis() + intervalMillis;
    reader.readRecords(
        point.position() < basePosition
            ? Math.min(basePosition, uploadablePosition)
            : uploadablePosition,
        uploads.getMaxObjectBytes(),
        records -> {
          if (closed || records.isEmpty()) {
            onFinished.run();
            return;
          }
          var segment =
              new Segment(
                  reader.getPoint(),
                  records.getLast().getTimeMillis(),
                  point,
                  first,
                  catalogVersion);
          uploads.submitWrite(
              location,
              log.getPartition(),
              objects -> objects.writeSegment(segment, records),
              () -> {
                recordSegment(segment);
                dueAtMillis = point.position() >= uploadablePosition ? nextDueAtMillis : 0;
                onFinished.run();
              },
              failure -> {
                segmentError = failure.getMessage();
                retryAtMillis = context.getMonotonicMillis() + RETRY_DELAY_MILLIS;
                reader = new ChangeReader(log, point);
                onFinished.run();
              });
        });
  }

  private void recordSegment(Segment segment) {
    point = segment.point();
    timeMillis = segment.timeMillis();
    first = false;
    confirmed = true;
    segmentError = null;
    adoptBase();
  }

  /** The previous base copy stays the start of the range until a record follows the new one. */
  private void adoptBase() {
    if (unreachedBaseMillis != 0 && timeMillis > unreachedBaseMillis) {
      baseTimeMillis = unreachedBaseMillis;
      unreachedBaseMillis = 0;
    }
  }

  void startBaseIfDue(long intervalMillis) {
    if (!baseQueued
        && unreachedBaseMillis == 0
        && segmentError == null
        && (first || confirmed)
        && context.getMonotonicMillis() >= baseRetryAtMillis
        && log.getHead().timeMillis() - baseTimeMillis >= intervalMillis) {
      baseQueued = true;
      uploads.getBaseQueue().submit(this::startBase);
    }
  }

  private void startBase(Runnable release) {
    if (closed
        || !log.hasRowsOfHead()
        || point.position() < basePosition
        || getUploadablePosition.getAsLong() < log.getHead().position()) {
      baseQueued = false;
      release.run();
      return;
    }
    releaseBaseSlot = release;
    baseCopy = new BaseCopy(uploads, log, location, this::finishBase);
    basePosition = log.getHead().position();
  }

  private void finishBase(@Nullable String error) {
    long copyTimeMillis = Objects.requireNonNull(baseCopy).getTimeMillis();
    baseCopy = null;
    baseQueued = false;
    baseError = error;
    releaseBaseSlot.run();
    if (error != null) {
      baseRetryAtMillis = context.getMonotonicMillis() + RETRY_DELAY_MILLIS;
      return;
    }
    LOGGER.debug(
        "stored a base copy of partition={} at position={}", log.getPartition(), basePosition);
    unreachedBaseMillis = copyTimeMillis;
    requestFlush(copyTimeMillis);
    adoptBase();
  }

  /**
   * Stops the segments, and returns whether a base copy continues until {@link #close}. It needs no
   * leadership once a stored segment ends at its point.
   */
  boolean stopSegments() {
    closed = true;
    return baseCopy != null && point.position() >= basePosition;
  }

  boolean isCopyingBase() {
    return baseCopy != null;
  }

  void close() {
    closed = true;
    if (baseCopy != null) {
      baseCopy.close();
      baseCopy = null;
      releaseBaseSlot.run();
    }
  }
}
