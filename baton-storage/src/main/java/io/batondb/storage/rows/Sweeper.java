package io.batondb.storage.rows;

import io.batondb.core.port.Retention;
import io.batondb.storage.rows.table.TableWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/**
 * Deletes the tombstones and expired rows of permanent families one by one, because RocksJava
 * cannot run a compaction filter.
 *
 * <p>Each change of a segment's retention examines the next chunk of its rows, which hash order
 * makes a fair sample. The sweep continues while the chunks have enough garbage. It runs on the
 * flush thread, so no newer row can be ingested between the read of a key and its delete.
 */
final class Sweeper {
  private static final double MIN_GARBAGE_SHARE = 0.2;
  private static final int SAMPLE_BYTES = 1 << 20;
  private static final int CHUNK_BYTES = 16 << 20;

  private final RowFiles files;
  private final SequencedMap<Long, Request> requests = new LinkedHashMap<>();
  private final Consumer<Workers.Task> reclaimThread;

  /** The scans that have started and not reached the end of their segment. */
  private final Map<Long, SegmentScan> scansBySegment = new HashMap<>();

  private record Request(Retention retention, int chunkBytes, boolean restarted) {}

  /** Replaces the row at {@code fileKey} with {@code tombstone}, or deletes it if that is null. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Change(byte[] fileKey, byte @Nullable [] tombstone) {}

  private static final class Chunk {
    final List<Change> changes = new ArrayList<>();
    long rowCount;
    long byteCount;
    long garbageBytes;

    void addRow(long segmentId, StoredRow row, Retention retention) {
      Retention.Visibility visibility = row.getVisibility(retention);
      boolean absent = visibility == Retention.Visibility.ABSENT;
      if (absent
          || (visibility == Retention.Visibility.TOMBSTONE
              && row.getKind() == RowFormat.KIND_PUT)) {
        changes.add(new Change(row.copyFileKey(segmentId), absent ? null : row.copyAsTombstone()));
        garbageBytes += row.getByteCount();
      }
      rowCount++;
      byteCount += row.getByteCount();
    }
  }

  Sweeper(RowFiles files, Consumer<Workers.Task> reclaimThread) {
    this.reclaimThread = reclaimThread;
    this.files = files;
  }

  void requestSweep(long segmentId, Retention retention) {
    if (retention.horizon() > 0 || retention.timeMicros() > 0) {
      requests.merge(
          segmentId,
          new Request(retention, SAMPLE_BYTES, false),
          (pending, _) -> new Request(retention, pending.chunkBytes(), false));
    }
  }

  void forgetSegment(long segmentId) {
    requests.remove(segmentId);
    scansBySegment.remove(segmentId);
  }

  boolean hasRequests() {
    return !requests.isEmpty();
  }

  /** Sweeps chunks of the requested segments in turn, for a bounded time. */
  void sweepSegments() throws IOException, RocksDBException {
    long startNanos = System.nanoTime();
    int seekingCount = 0;
    while (seekingCount < requests.size()
        && System.nanoTime() - startNanos < SegmentScan.MAX_CHUNK_NANOS) {
      Map.Entry<Long, Request> request = requests.pollFirstEntry();
      SegmentScan scan = scansBySegment.get(request.getKey());
      if (scan != null && scan.isSeeking()) {
        requests.put(request.getKey(), request.getValue());
        seekingCount++;
      } else {
        Request next = sweepChunk(request.getKey(), request.getValue());
        if (next != null) {
          requests.put(request.getKey(), next);
        }
      }
    }
  }

  /** Returns the request with which the sweep continues, or null if it ends. */
  private @Nullable Request sweepChunk(long segmentId, Request request)
      throws IOException, RocksDBException {
    List<Family> families = files.findFamilies(segmentId);
    Family family =
        families.stream()
            .filter(candidate -> !candidate.getName().isWindow())
            .findAny()
            .orElse(null);
    if (family == null || families.stream().anyMatch(Family::isDamaged)) {
      return null;
    }
    try {
      return sweepChunk(segmentId, request, family, families.size() == 1);
    } catch (RocksDBException failure) {
      family.markDamaged(failure);
      return null;
    }
  }

  private @Nullable Request sweepChunk(
      long segmentId, Request request, Family family, boolean onlyFamily)
      throws IOException, RocksDBException {
    // A tombstone may hide a lower version in a window. It then stays until it has expired.
    Retention retention =
        onlyFamily
            ? request.retention()
            : new Retention(request.retention().rule(), request.retention().timeMicros(), 0);
    SegmentScan resumedScan = scansBySegment.remove(segmentId);
    SegmentScan scan =
        resumedScan != null ? resumedScan : new SegmentScan(files, reclaimThread, segmentId);
    var chunk = new Chunk();
    scan.readChunk(family, request.chunkBytes(), row -> chunk.addRow(segmentId, row, retention));
    boolean complete = scan.isComplete();
    if (!complete) {
      scansBySegment.put(segmentId, scan);
    }
    // A tombstone is small but may hide a large row, so the share of rows counts too.
    boolean worthwhile =
        chunk.changes.size() > MIN_GARBAGE_SHARE * chunk.rowCount
            || chunk.garbageBytes > MIN_GARBAGE_SHARE * chunk.byteCount;
    if (worthwhile) {
      applyChanges(family, chunk);
    }
    if (complete) {
      // The end of a segment may be too short a sample, so the sweep returns to its start, once.
      return resumedScan != null && !request.restarted()
          ? new Request(request.retention(), request.chunkBytes(), true)
          : null;
    }
    if (worthwhile) {
      return new Request(request.retention(), CHUNK_BYTES, request.restarted());
    }
    // A chunk that deleted keys or the time limit have cut short is no sample.
    return chunk.byteCount < SAMPLE_BYTES ? request : null;
  }

  private void applyChanges(Family family, Chunk chunk) throws IOException, RocksDBException {
    byte[] lastKey = chunk.changes.getLast().fileKey();
    long rangeBytes =
        files.estimateBytes(
            family, chunk.changes.getFirst().fileKey(), Arrays.copyOf(lastKey, lastKey.length + 1));
    double share =
        Math.max(
            (double) chunk.garbageBytes / chunk.byteCount,
            (double) chunk.changes.size() / chunk.rowCount);
    family.deletedBytes += (long) (share * rangeBytes);
    try (TableWriter file = files.createFile()) {
      for (Change change : chunk.changes) {
        if (change.tombstone() == null) {
          file.addDelete(change.fileKey());
        } else {
          file.addEntry(TableWriter.Operation.PUT, change.fileKey(), change.tombstone());
        }
      }
      files.ingestFile(family, file);
    }
  }
}
