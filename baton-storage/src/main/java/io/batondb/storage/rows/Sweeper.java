package io.batondb.storage.rows;

import io.batondb.core.port.Retention;
import io.batondb.protocol.schema.RowRange;
import io.batondb.storage.rows.table.TableWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;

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
  private static final long STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final RowFiles files;
  private final SequencedMap<Long, Request> requests = new LinkedHashMap<>();
  private final Map<Long, byte[]> lastKeysBySegment = new HashMap<>();

  private record Request(Retention retention, int chunkBytes) {}

  /** Replaces the row at {@code fileKey} with {@code tombstone}, or deletes it if that is null. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Change(byte[] fileKey, byte @Nullable [] tombstone) {}

  private static final class Chunk {
    final List<Change> changes = new ArrayList<>();
    long rowCount;
    long byteCount;
    long garbageBytes;

    /** Null if the chunk reaches the end of its segment. */
    byte @Nullable [] lastKey;
  }

  Sweeper(RowFiles files) {
    this.files = files;
  }

  void requestSweep(long segmentId, Retention retention) {
    if (retention.horizon() > 0 || retention.timeMicros() > 0) {
      requests.merge(
          segmentId,
          new Request(retention, SAMPLE_BYTES),
          (pending, _) -> new Request(retention, pending.chunkBytes()));
    }
  }

  void forgetSegment(long segmentId) {
    requests.remove(segmentId);
    lastKeysBySegment.remove(segmentId);
  }

  boolean hasRequests() {
    return !requests.isEmpty();
  }

  /** Sweeps chunks of the requested segments in turn, for a bounded time. */
  void sweepSegments() throws IOException, RocksDBException {
    long startNanos = System.nanoTime();
    while (hasRequests() && System.nanoTime() - startNanos < STEP_NANOS) {
      Map.Entry<Long, Request> request = requests.pollFirstEntry();
      if (sweepChunk(request.getKey(), request.getValue())) {
        requests.put(request.getKey(), new Request(request.getValue().retention(), CHUNK_BYTES));
      }
    }
  }

  /** Returns whether the sweep should continue. */
  private boolean sweepChunk(long segmentId, Request request) throws IOException, RocksDBException {
    List<Family> families = files.findFamilies(segmentId);
    Family family =
        families.stream()
            .filter(candidate -> !candidate.getName().isWindow())
            .findAny()
            .orElse(null);
    if (family == null || families.stream().anyMatch(Family::isDamaged)) {
      return false;
    }
    try {
      return sweepChunk(segmentId, request, family, families.size() == 1);
    } catch (RocksDBException failure) {
      family.markDamaged(failure);
      return false;
    }
  }

  private boolean sweepChunk(long segmentId, Request request, Family family, boolean onlyFamily)
      throws IOException, RocksDBException {
    // A tombstone may hide a lower version in a window. It then stays until it has expired.
    Retention retention =
        onlyFamily
            ? request.retention()
            : new Retention(request.retention().rule(), request.retention().timeMicros(), 0);
    byte[] previousKey = lastKeysBySegment.remove(segmentId);
    KeyInterval interval =
        KeyInterval.from(
            previousKey == null ? RowRange.ALL : RowRange.ALL.resumeAfter(previousKey));
    Chunk chunk = readChunk(family, segmentId, interval, retention, request.chunkBytes());
    if (chunk.lastKey != null) {
      lastKeysBySegment.put(segmentId, chunk.lastKey);
    }
    // A tombstone is small but may hide a large row, so the share of rows counts too.
    boolean worthwhile =
        chunk.changes.size() > MIN_GARBAGE_SHARE * chunk.rowCount
            || chunk.garbageBytes > MIN_GARBAGE_SHARE * chunk.byteCount;
    if (worthwhile) {
      applyChanges(family, chunk);
    }
    // The end of a segment may be too short a sample, so the sweep continues at its start.
    return chunk.lastKey == null ? previousKey != null : worthwhile;
  }

  private Chunk readChunk(
      Family family, long segmentId, KeyInterval interval, Retention retention, int chunkBytes)
      throws RocksDBException {
    var chunk = new Chunk();
    try (var options = new ReadOptions().setTotalOrderSeek(true).setFillCache(false);
        RocksIterator iterator = files.getDatabase().newIterator(family.getHandle(), options)) {
      var cursor = new FileCursor(iterator, segmentId, interval);
      while (chunk.lastKey == null && cursor.advance()) {
        StoredRow row = cursor.getRow();
        Retention.Visibility visibility = row.getVisibility(retention);
        boolean absent = visibility == Retention.Visibility.ABSENT;
        if (absent
            || (visibility == Retention.Visibility.TOMBSTONE
                && row.getKind() == RowFormat.KIND_PUT)) {
          chunk.changes.add(
              new Change(row.copyFileKey(segmentId), absent ? null : row.copyAsTombstone()));
          chunk.garbageBytes += row.getByteCount();
        }
        chunk.rowCount++;
        chunk.byteCount += row.getByteCount();
        chunk.lastKey = chunk.byteCount >= chunkBytes ? row.copyRowKey() : null;
      }
    }
    return chunk;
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
    family.garbageBytes += (long) (share * rangeBytes);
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
