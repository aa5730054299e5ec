package io.batondb.storage.rows;

import io.batondb.storage.rows.table.TableWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.locks.Lock;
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
  private final LargeTables largeTables;

  /** The outputs for the families that take new rows. */
  private final Map<FamilyName, Output> targets = new HashMap<>();

  /** The outputs for the families that were damaged before the flush, which take only deletes. */
  private final Map<Family, Output> damagedOutputs = new HashMap<>();

  /** The outputs that have a file. */
  private final List<Output> openOutputs = new ArrayList<>();

  private final class Output {
    final FamilyName name;
    final List<Long> segmentIds = new ArrayList<>();

    /** Null while the family does not exist. */
    @Nullable Family family;

    @Nullable TableWriter file;
    long lastSegmentId;
    boolean hasRows;

    Output(FamilyName name, @Nullable Family family) {
      this.name = name;
      this.family = family;
    }

    TableWriter openFile(long segmentId) throws IOException {
      if (file == null) {
        file = files.createFile();
        openOutputs.add(this);
      }
      if (segmentId != lastSegmentId) {
        lastSegmentId = segmentId;
        segmentIds.add(segmentId);
      }
      return file;
    }
  }

  private FlushWriter(RowFiles files, LargeTables largeTables) {
    this.files = files;
    this.largeTables = largeTables;
  }

  /**
   * Returns the tasks that make {@code inputs} durable. They are independent of each other. Readers
   * see none of it before the next view.
   */
  static List<Workers.Task> createTasks(
      RowFiles files, FlushPacer pacer, LargeTables largeTables, List<FlushInput> inputs) {
    return inputs.stream()
        .sorted(Comparator.comparingLong(FlushInput::segmentId))
        .collect(
            Collectors.groupingBy(input -> {
              WindowLayout layout = largeTables.findLayout(input);
              return layout == null ? FamilyName.getShard(input.segmentId()) : layout.shard();
            }))
        .values()
        .stream()
        .<Workers.Task>map(shardInputs -> () -> writeShard(files, pacer, largeTables, shardInputs))
        .toList();
  }

  private static void writeShard(
      RowFiles files, FlushPacer pacer, LargeTables largeTables, List<FlushInput> inputs)
      throws InterruptedException, IOException, RocksDBException {
    for (int attempt = 1; attempt <= MAX_ATTEMPTS; attempt++) {
      try (var writer = new FlushWriter(files, largeTables)) {
        for (FlushInput input : inputs) {
          pacer.pauseIfDue();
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
    Map<FamilyName, Family> created =
        files.getOrCreateFamilies(
            openOutputs.stream()
                .filter(output -> output.family == null)
                .map(output -> output.name)
                .toList());
    // Between two ingestions, a removed row could supersede its replacement in another family.
    List<Lock> locks = new ArrayList<>();
    for (Output output : openOutputs) {
      Family family =
          output.family != null ? output.family : Objects.requireNonNull(created.get(output.name));
      output.family = family;
      locks.add(family.getChangeLock().readLock());
    }
    locks.forEach(Lock::lock);
    try {
      return ingestLockedFiles();
    } finally {
      locks.forEach(Lock::unlock);
    }
  }

  private boolean ingestLockedFiles() throws IOException, RocksDBException {
    for (Output output : openOutputs) {
      Family family = Objects.requireNonNull(output.family);
      family.getSegmentIds().addAll(output.segmentIds);
      try {
        files.ingestFile(family, Objects.requireNonNull(output.file));
      } catch (RocksDBException failure) {
        family.markDamaged(failure);
        if (output.hasRows) {
          return false;
        }
        // The file has only deletes, without which the removed rows would reappear.
        for (long segmentId : output.segmentIds) {
          files.getDamagedSegments().addFailedRemoval(segmentId, failure);
        }
      }
    }
    return true;
  }

  private void writeSegment(FlushInput input) throws IOException, RocksDBException {
    long segmentId = input.segmentId();
    WindowLayout layout = largeTables.findLayout(input);
    long nowMicros =
        Math.max(input.retention().timeMicros(), input.buffer().getArena().getMaxVersion());
    RowCursor cursor = input.openCursor();
    List<Output> olderOutputs = null;
    Output target = null;
    byte[] keyPrefix = RowFormat.createFileKey(segmentId, new byte[0], 0, 0);
    while (cursor.advance()) {
      StoredRow row = cursor.getRow();
      FamilyName name = chooseFamily(input, layout, row, nowMicros);
      if (name == null) {
        target = null;
      } else if (target == null || !name.equals(target.name)) {
        target = getTarget(name);
        target.hasRows = true;
      }
      if (cursor.hidesOlderRows()) {
        if (olderOutputs == null) {
          olderOutputs = files.findFamilies(segmentId).stream().map(this::getOutput).toList();
        }
        for (Output output : olderOutputs) {
          if (!output.equals(target)) {
            output.openFile(segmentId).addDelete(row.copyFileKey(segmentId));
          }
        }
      }
      if (target != null) {
        row.writeTo(
            target.openFile(segmentId).appendToKey(keyPrefix, 0, keyPrefix.length),
            cursor.hidesOlderRows() ? TableWriter.Operation.PUT : TableWriter.Operation.MERGE);
      }
    }
  }

  /** Returns null if {@code row} need not be stored. */
  private static @Nullable FamilyName chooseFamily(
      FlushInput input, @Nullable WindowLayout layout, StoredRow row, long nowMicros) {
    if (row.getKind() == RowFormat.KIND_REMOVAL) {
      return null;
    }
    if (layout == null) {
      return FamilyName.forPermanentRows(input.segmentId());
    }
    long expiryMicros = row.getExpiryMicros(input.retention().rule());
    if (input.retention().isForgotten(expiryMicros)) {
      return null;
    }
    FamilyName window = layout.findWindow(expiryMicros, nowMicros);
    return window != null ? window : FamilyName.forPermanentRows(input.segmentId());
  }

  private Output getTarget(FamilyName name) {
    return targets.computeIfAbsent(name, _ -> new Output(name, files.findFamily(name)));
  }

  private Output getOutput(Family family) {
    Output target = getTarget(family.getName());
    return family.equals(target.family)
        ? target
        : damagedOutputs.computeIfAbsent(family, _ -> new Output(family.getName(), family));
  }

  @Override
  public void close() throws IOException {
    for (Output output : openOutputs) {
      Objects.requireNonNull(output.file).close();
    }
  }
}
