package io.batondb.storage.rows;

import io.batondb.core.port.Retention;
import io.batondb.protocol.schema.ExpiryRule;
import io.batondb.storage.rows.table.TableWriter;
import java.io.IOException;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/**
 * Writes the buffers of one shard, with one file for each column family that their rows belong to.
 */
final class FlushWriter implements AutoCloseable {
  private final RowFiles files;
  private final Map<FamilyName, Output> outputs = new LinkedHashMap<>();

  private record Output(Family family, TableWriter file) {}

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
    try (var writer = new FlushWriter(files)) {
      for (Input input : inputs) {
        writer.writeSegment(input);
      }
      for (Output output : writer.outputs.values()) {
        files.ingestFile(output.family(), output.file());
      }
    }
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
        writer = openWriter(name, segmentId);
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
      if (!family.getName().equals(exception)) {
        openWriter(family.getName(), segmentId).addDelete(key);
      }
    }
  }

  private TableWriter openWriter(FamilyName name, long segmentId)
      throws IOException, RocksDBException {
    Output output = outputs.get(name);
    if (output == null) {
      output = new Output(files.getOrCreateFamily(name), files.createFile());
      outputs.put(name, output);
    }
    output.family().getSegmentIds().add(segmentId);
    return output.file();
  }

  @Override
  public void close() throws IOException {
    for (Output output : outputs.values()) {
      output.file().close();
    }
  }
}
