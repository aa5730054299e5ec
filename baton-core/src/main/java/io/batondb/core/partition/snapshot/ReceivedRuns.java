package io.batondb.core.partition.snapshot;

import io.batondb.core.port.RunImport;
import io.batondb.core.port.RunInfo;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The runs that one replica has received and not installed. They outlast their snapshot: the next
 * one costs only the runs that are not among them.
 */
final class ReceivedRuns {
  private final RunImport runImport;

  /** Includes the runs whose last page is still being stored and verified. */
  private final Set<Long> completeIds = new HashSet<>();

  private RunListing listing = new RunListing(0, List.of());

  /** The start of the run that was stored last, unless that is complete. */
  private RunInfo.@Nullable Prefix openRun;

  private final List<ArrivingRuns> readers = new ArrayList<>();

  /** The server whose runs these were before a restart, until they have been verified, or 0. */
  private int interruptedSenderId;

  private boolean closed;
  private int pendingPageCount;
  private double missingDiskBytes;

  /** Offsets in a {@link RunListing}. */
  record Range(long startOffset, long endOffset) {}

  ReceivedRuns(RunImport runImport) {
    this.runImport = runImport;
    interruptedSenderId = runImport.getInterruptedSenderId();
  }

  /** Returns 0 unless {@link #recoverRuns} must follow the next listing. */
  int getInterruptedSenderId() {
    return interruptedSenderId;
  }

  /** Finds the runs of the listing that have outlasted a restart. */
  void recoverRuns(Runnable onRecovered, Runnable onDiskFull) {
    runImport.recoverRuns(
        listing.getRuns(),
        prefixes -> {
          interruptedSenderId = 0;
          prefixes.forEach(this::recordPrefix);
          countMissingBytes();
          onRecovered.run();
        },
        onDiskFull);
  }

  private void recordPrefix(RunInfo.Prefix prefix) {
    if (prefix.length() == prefix.run().sizeBytes()) {
      completeIds.add(prefix.run().id());
    } else {
      openRun = prefix;
    }
  }

  /** Returns the import, which its caller adds to a keyspace or closes. */
  RunImport takeImport() {
    closed = true;
    return runImport;
  }

  void addReader(ArrivingRuns reader) {
    readers.add(reader);
  }

  void removeReader(ArrivingRuns reader) {
    readers.remove(reader);
  }

  boolean hasSlices(List<RunInfo.Slice> slices) {
    return !closed
        && slices.stream()
            .allMatch(slice -> slice.offset() + slice.length() <= getReceivedBytes(slice.run()));
  }

  /** Returns how many bytes of the listing need not be fetched. */
  long countReceivedBytes() {
    return listing.getRuns().stream().mapToLong(this::getReceivedBytes).sum();
  }

  RunImport getImport() {
    return runImport;
  }

  RunListing getListing() {
    return listing;
  }

  /** Discards the runs that {@code next} lacks. Returns false instead if it is invalid. */
  boolean trySetListing(int senderId, RunListing next) {
    Set<Long> runIds = next.getRuns().stream().map(RunInfo::id).collect(Collectors.toSet());
    if (runIds.size() < next.getRuns().size()
        || !next.getRuns().stream().allMatch(runImport::isValid)) {
      return false;
    }
    listing = next;
    runImport.retainRuns(senderId, runIds);
    completeIds.retainAll(runIds);
    if (openRun != null && !runIds.contains(openRun.run().id())) {
      openRun = null;
    }
    countMissingBytes();
    return true;
  }

  private void countMissingBytes() {
    missingDiskBytes = 0;
    for (RunInfo run : listing.getRuns()) {
      missingDiskBytes += estimateDiskBytes(run, run.sizeBytes() - getReceivedBytes(run));
    }
  }

  private double estimateDiskBytes(RunInfo run, long byteCount) {
    return (double) runImport.estimateDiskBytes(run) * byteCount / run.sizeBytes();
  }

  private long getReceivedBytes(RunInfo run) {
    if (completeIds.contains(run.id())) {
      return run.sizeBytes();
    }
    return openRun != null && openRun.run().id() == run.id() ? openRun.length() : 0;
  }

  /** Returns the disk space that the rest of the listing will take. */
  long getMissingDiskBytes() {
    return Math.max(0, Math.round(missingDiskBytes));
  }

  /**
   * Returns the next bytes to fetch, or null if none are missing. An incomplete run comes first,
   * because the start of another one would abandon it.
   */
  @Nullable Range findMissingRange() {
    List<RunInfo> runs = listing.getRuns();
    int start = 0;
    while (start < runs.size()
        && (openRun == null
            ? completeIds.contains(runs.get(start).id())
            : runs.get(start).id() != openRun.run().id())) {
      start++;
    }
    int end = start;
    while (end < runs.size() && !completeIds.contains(runs.get(end).id())) {
      end++;
    }
    return start == end
        ? null
        : new Range(
            listing.getOffset(start) + getReceivedBytes(runs.get(start)), listing.getOffset(end));
  }

  int getPendingPageCount() {
    return pendingPageCount;
  }

  /**
   * Stores the next bytes of a missing range.
   *
   * @param onStored gets the ids of the runs whose checksum is wrong, which are missing again
   */
  void storePage(long offset, byte[] data, Consumer<List<Long>> onStored, Runnable onDiskFull) {
    List<RunInfo.Slice> slices = listing.listSlices(offset, data.length);
    for (RunInfo.Slice slice : slices) {
      missingDiskBytes -= estimateDiskBytes(slice.run(), slice.length());
      openRun = null;
      recordPrefix(new RunInfo.Prefix(slice.run(), slice.offset() + slice.length()));
    }
    pendingPageCount++;
    runImport.appendBytes(
        slices,
        data,
        corruptIds -> {
          pendingPageCount--;
          if (!corruptIds.isEmpty()) {
            corruptIds.forEach(completeIds::remove);
            countMissingBytes();
          }
          onStored.accept(corruptIds);
        },
        onDiskFull);
    readers.forEach(ArrivingRuns::startReads);
  }
}
