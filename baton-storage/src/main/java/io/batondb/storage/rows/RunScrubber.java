package io.batondb.storage.rows;

import io.batondb.protocol.schema.ExpiryRule;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.zip.CRC32C;

/**
 * Verifies the checksum of every run in turn, on a thread of its own, so that damage which no read
 * meets is repaired while another replica is intact.
 */
final class RunScrubber {
  static final long STEP_MILLIS = 500;
  private static final long MIN_BYTES_PER_SECOND = 4 << 20;
  private static final int CHUNK_BYTES = 128 << 10;

  private final RunCatalog catalog;
  private final RunDamage damage;
  private final ScrubPosition position;
  private final Duration passInterval;
  private final long minBytesPerSecond;
  private final LongSupplier nanoClock;
  private final byte[] chunk = new byte[CHUNK_BYTES];

  /**
   * The rest of this pass, the next run last. A pass visits the ids cyclically from {@link
   * #position}.
   */
  private final List<PendingRun> pendingRuns = new ArrayList<>();

  // The progress in the last of the pending runs.
  private final CRC32C checksum = new CRC32C();
  private long verifiedBytes;

  private long passDueNanos;
  private double bytesPerSecond;

  /** Negative after a chunk that has exceeded the budget of its step. */
  private double availableBytes;

  /** A packed run has several {@code segments}. */
  private record PendingRun(List<SegmentRuns> segments, Run run) {
    /** The caller holds the catalog's monitor. */
    List<SegmentRuns> findListingSegments() {
      return segments.stream().filter(segment -> segment.runs.contains(run)).toList();
    }
  }

  RunScrubber(
      RunCatalog catalog,
      RunDamage damage,
      Duration passInterval,
      long minBytesPerSecond,
      LongSupplier nanoClock) {
    this.minBytesPerSecond = minBytesPerSecond;
    this.nanoClock = nanoClock;
    this.catalog = catalog;
    this.damage = damage;
    position = new ScrubPosition(damage.directory().path(), nanoClock.getAsLong());
    this.passInterval = passInterval;
    passDueNanos = nanoClock.getAsLong() + passInterval.toNanos();
  }

  /** Starts a pass at most once per {@code passInterval}, the first one after that time. */
  static void start(RunCatalog catalog, RunDamage damage, Workers workers, Duration passInterval) {
    var _ =
        workers
            .createBackgroundPool("rows-scrub", 1)
            .scheduleAtFixedRate(
                workers.guardTask(
                    new RunScrubber(
                            catalog, damage, passInterval, MIN_BYTES_PER_SECOND, System::nanoTime)
                        ::runStep),
                STEP_MILLIS,
                STEP_MILLIS,
                TimeUnit.MILLISECONDS);
  }

  void runStep() throws IOException {
    if (pendingRuns.isEmpty() && nanoClock.getAsLong() - passDueNanos >= 0) {
      startPass();
    }
    availableBytes = Math.min(availableBytes, 0) + bytesPerSecond * STEP_MILLIS / 1000;
    while (availableBytes > 0 && !pendingRuns.isEmpty()) {
      availableBytes -= verifyChunk(pendingRuns.getLast());
    }
  }

  private void startPass() {
    passDueNanos = nanoClock.getAsLong() + passInterval.toNanos();
    var rate = new ScrubRate();
    Map<Run, List<SegmentRuns>> segmentsByRun = new HashMap<>();
    synchronized (catalog) {
      for (SegmentRuns segment : catalog.getSegments()) {
        long windowMicros =
            WindowWriter.getTtlMicros(segment.retention) / WindowWriter.WINDOWS_PER_TTL;
        for (Run run : segment.runs) {
          List<SegmentRuns> segments = segmentsByRun.computeIfAbsent(run, _ -> new ArrayList<>(1));
          segments.add(segment);
          if (segments.size() == 1) {
            pendingRuns.add(new PendingRun(segments, run));
            rate.addFile(
                run.getSizeBytes(),
                run.getLabel().windowEndMicros() == ExpiryRule.NEVER ? 0 : windowMicros);
          }
        }
      }
    }
    long startId = position.getRunId();
    pendingRuns.sort(
        Comparator.comparingLong(
            pending -> Long.MAX_VALUE - (pending.run().getDescriptor().id() - startId)));
    bytesPerSecond = Math.max((double) minBytesPerSecond, rate.getBytesPerSecond());
  }

  /** Returns the number of bytes that it has read. A run that has been replaced is skipped. */
  private int verifyChunk(PendingRun pending) throws IOException {
    Run run = pending.run();
    List<SegmentRuns> segments;
    synchronized (catalog) {
      segments = pending.findListingSegments();
      if (segments.isEmpty()) {
        endRun();
        return 0;
      }
      run.getFile().retain();
    }
    int length = (int) Math.min(CHUNK_BYTES, run.getSizeBytes() - verifiedBytes);
    try {
      // A cached copy would hide damage on the disk.
      run.readBytes(verifiedBytes, chunk, length, /* uncached= */ true);
      checksum.update(chunk, 0, length);
      verifiedBytes += length;
      if (verifiedBytes == run.getSizeBytes()) {
        if ((int) checksum.getValue() != run.getDescriptor().checksum()) {
          throw run.createDamageException(
              0, "the checksum of runBytes=" + verifiedBytes + " does not match");
        }
        endRun();
      }
    } catch (DamagedRunException failure) {
      for (SegmentRuns segment : segments) {
        damage.reportDamage(segment, failure);
      }
      endRun();
    }
    catalog.getFiles().releaseFile(run.getFile());
    return length;
  }

  private void endRun() {
    position.setRunId(
        pendingRuns.removeLast().run().getDescriptor().id() + 1, nanoClock.getAsLong());
    checksum.reset();
    verifiedBytes = 0;
  }
}
