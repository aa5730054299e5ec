package io.batondb.storage.rows;

import io.batondb.core.port.Retention;
import io.batondb.protocol.schema.ExpiryRule;
import io.batondb.storage.rows.table.TableWriter;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/**
 * Writes the buffers of one shard, with one file for each column family that their rows belong to.
 */
final class FlushWriter implements AutoCloseable {
  /** Each further attempt follows the discovery of another damaged family. */
  private static final int MAX_ATTEMPTS = 64;

  private final RowFiles files;
  private final Map<FamilyName, Family> targets = new HashMap<>();
  private final Map<Family, Output> outputs = new LinkedHashMap<>();

  private record Output(TableWriter file, Set<Long> segmentIds) {}

  /** The buffered mutations of one segment, and its retention when they were sealed. */
  record Input(long segmentId, SegmentBuffer buffer, Retention retention) {}

  private FlushWriter(RowFiles files) {
    this.files = files;
  }

  /**
   * Returns the tasks that make {@code inputs} durable. They are independent of each other. Readers
   * see none of it before the next view.
   */
  static List<Workers.Task> createTasks(RowFiles files, List<Input> inputs) {
    return inputs.stream()
        .sorted(Comparator.comparingLong(Input::segmentId))
        .collect(Collectors.groupingBy(input -> FamilyName.getShard(input.segmentId())))
        .values()
        .stream()
        .<Workers.Task>map(shardInputs -> () -> writeShard(files, shardInputs))
        .toList();
  }

  private static void writeShard(RowFiles files, List<Input> inputs)
      throws IOException, RocksDBException {
    for (int attempt = 1; attempt <= MAX_ATTEMPTS; attempt++) {
      try (var writer = new FlushWriter(files)) {
        for (Input input : inputs) {
          writer.writeSegment(input);
        }
        if (writer.ingestFiles()) {
          return;
        }
      }
    }
    throw new IOException(
        "a flush has found damaged files in each of attemptCount=" + MAX_ATTEMPTS);
  }

  /**
   * An ingestion reads the family's files to find overlaps.
   *
   * @return false if that has found damage, so that the rows must be written again
   */
  private boolean ingestFiles() throws IOException, RocksDBException {
    for (Map.Entry<Family, Output> output : outputs.entrySet()) {
      Family family = output.getKey();
      try {
        files.ingestFile(family, output.getValue().file());
      } catch (RocksDBException failure) {
        family.markDamaged(failure);
        if (targets.containsValue(family)) {
          return false;
        }
        // The file has only deletes, without which the removed rows would reappear.
        for (long segmentId : output.getValue().segmentIds()) {
          files.getDamagedSegments().addSegment(segmentId, failure);
        }
      }
    }
    return true;
  }

  private void writeSegment(Input input) throws IOException, RocksDBException {
    long segmentId = input.segmentId();
    List<Family> olderFamilies = files.findFamilies(segmentId);
    long nowMicros =
        Math.max(input.retention().timeMicros(), input.buffer().getArena().getMaxVersion());
    RowCursor cursor = input.buffer().sortAllRows().openCursor(KeyInterval.ALL);
    FamilyName openName = null;
    TableWriter writer = null;
    byte[] keyPrefix = RowFormat.createFileKey(segmentId, new byte[0], 0, 0);
    while (cursor.advance()) {
      StoredRow row = cursor.getRow();

      FamilyName name = chooseFamily(input, row, nowMicros);
      if (cursor.hidesOlderRows()) {
        deleteKey(row.copyFileKey(segmentId), segmentId, olderFamilies, name);
      }
      if (name == null) {
        continue;
      }
      if (writer == null || !name.equals(openName)) {
        writer = openWriter(getTarget(name), segmentId);
        openName = name;
      }
      row.writeTo(
          writer.appendToKey(keyPrefix, 0, keyPrefix.length),
          cursor.hidesOlderRows() ? TableWriter.Operation.PUT : TableWriter.Operation.MERGE);
    }
  }

  /** Returns null if {@code row} need not be stored. */
  private static @Nullable FamilyName chooseFamily(Input input, StoredRow row, long nowMicros) {
    ExpiryRule rule = input.retention().rule();
    if (row.getKind() == RowFormat.KIND_REMOVAL) {
      return null;
    }
    if (rule == null || !rule.isMonotonic()) {
      return FamilyName.forPermanentRows(input.segmentId());
    }
    long expiryMicros = row.getExpiryMicros(rule);
    return input.retention().isForgotten(expiryMicros)
        ? null
        : FamilyName.forExpiry(input.segmentId(), rule, expiryMicros, nowMicros);
  }

  private void deleteKey(
      byte[] key, long segmentId, List<Family> families, @Nullable FamilyName exception)
      throws IOException, RocksDBException {
    for (Family family : families) {
      if (exception == null || !family.equals(getTarget(exception))) {
        openWriter(family, segmentId).addDelete(key);
      }
    }
  }

  private Family getTarget(FamilyName name) throws RocksDBException {
    Family family = targets.get(name);
    if (family == null) {
      family = files.getOrCreateFamily(name);
      targets.put(name, family);
    }
    return family;
  }

  private TableWriter openWriter(Family family, long segmentId) throws IOException {
    Output output = outputs.get(family);
    if (output == null) {
      output = new Output(files.createFile(), new HashSet<>());
      outputs.put(family, output);
    }
    if (output.segmentIds().add(segmentId)) {
      family.getSegmentIds().add(segmentId);
    }
    return output.file();
  }

  @Override
  public void close() throws IOException {
    for (Output output : outputs.values()) {
      output.file().close();
    }
  }
}
