package io.batondb.storage.rows;

import io.batondb.core.port.Retention;
import io.batondb.protocol.schema.ExpiryRule;
import io.batondb.storage.files.FullDiskRetry;
import io.batondb.storage.rows.FrameCodec.Compression;
import io.batondb.storage.rows.RunCatalog.Edit;
import io.batondb.storage.rows.RunDescriptor.Label;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The files of one flush. Its runs share a few files, so that the number of syncs does not depend
 * on the number of partitions and tables. Its tasks may run concurrently.
 */
final class RunFlush implements Closeable {
  /** Packing fewer tables saves too few runs for the cost of unpacking them. */
  static final int MIN_PACKED_TABLE_COUNT = 8;

  /** A table is packed up to the inverse of this, in write buffers. */
  private static final int UNPACKED_RUNS_PER_BUFFER = 1024;

  private static final long MIN_PACKING_LIMIT_BYTES = 16 << 10;

  private final RunCatalog catalog;
  private final FullDiskRetry retry;
  private final List<RunFileWriter> files = new ArrayList<>();
  private final List<Edit> edits = Collections.synchronizedList(new ArrayList<>());

  RunFlush(RunCatalog catalog, FullDiskRetry retry) {
    this.catalog = catalog;
    this.retry = retry;
  }

  /** Returns at most {@code maxTaskCount} tasks, each of which writes one file. */
  List<Workers.Task> createTasks(
      List<FlushInput> inputs, long bufferBytes, int maxTaskCount, FlushPacer pacer) {
    long maxPackedBytes = Math.max(MIN_PACKING_LIMIT_BYTES, bufferBytes / UNPACKED_RUNS_PER_BUFFER);
    List<List<FlushInput>> inputsByBuffer =
        List.copyOf(inputs.stream().collect(Collectors.groupingBy(FlushInput::buffer)).values());
    int taskCount = Math.min(maxTaskCount, inputsByBuffer.size());
    List<Workers.Task> tasks = new ArrayList<>();
    for (int index = 0; index < taskCount; index++) {
      List<List<FlushInput>> taskInputs =
          inputsByBuffer.subList(
              index * inputsByBuffer.size() / taskCount,
              (index + 1) * inputsByBuffer.size() / taskCount);
      RunFileWriter file = createFile();
      tasks.add(() -> {
        var writer = new RunWriter(file);
        for (List<FlushInput> bufferInputs : taskInputs) {
          writeBuffer(writer, bufferInputs, maxPackedBytes, pacer);
        }
        file.finishFile();
      });
    }
    return tasks;
  }

  private RunFileWriter createFile() {
    files.add(new RunFileWriter(catalog.getFiles(), retry, RunFileWriter.Throttle.NONE));
    return files.getLast();
  }

  private void writeBuffer(
      RunWriter writer, List<FlushInput> inputs, long maxPackedBytes, FlushPacer pacer)
      throws IOException, InterruptedException {
    Map<Boolean, List<FlushInput>> inputsByPackable =
        inputs.stream()
            .collect(
                Collectors.partitioningBy(input ->
                    inputs.size() >= MIN_PACKED_TABLE_COUNT && input.isPackable(maxPackedBytes)));
    List<FlushInput> packable = inputsByPackable.getOrDefault(true, List.of());
    List<FlushInput> unpacked = inputs;
    if (packable.size() >= MIN_PACKED_TABLE_COUNT) {
      writePackedRun(writer, packable, pacer);
      unpacked = inputsByPackable.getOrDefault(false, List.of());
    }
    for (FlushInput input : unpacked) {
      pacer.pauseIfDue();
      writeSegment(writer, input);
    }
  }

  private void writePackedRun(RunWriter writer, List<FlushInput> inputs, FlushPacer pacer)
      throws IOException, InterruptedException {
    long sequence = catalog.takePackedSequence(inputs);
    writer.startPackedRun(Compression.LZ4);
    var packedRow = new StoredRow();
    for (FlushInput input :
        inputs.stream()
            .sorted(Comparator.comparing(FlushInput::tableId, Integer::compareUnsigned))
            .toList()) {
      pacer.pauseIfDue();
      WindowWriter.RowSource rows = openRows(input);
      for (StoredRow row = rows.readRow(); row != null; row = rows.readRow()) {
        byte[] key = Packing.packKey(input.tableId(), row.copyOrderedKey());
        packedRow.wrapKey(key, 0, key.length);
        packedRow.wrapValue(row.getValueData(), row.getValueOffset(), row.getValueLength());
        writer.addRow(packedRow);
      }
    }
    if (!writer.isEmpty()) {
      List<Run> runs =
          List.of(writer.finishRun(Label.forFlush(sequence, false, 0), new Packing(inputs.size())));
      for (FlushInput input : inputs) {
        edits.add(new Edit(catalog.getOrCreateSegment(input.segmentId()), List.of(), runs));
      }
    }
  }

  private void writeSegment(RunWriter writer, FlushInput input) throws IOException {
    SegmentRuns segment = catalog.getOrCreateSegment(input.segmentId());
    long sequence = catalog.takeSequence(segment, input.hasDeletes());
    Retention retention = input.retention();
    RowArena arena = input.buffer().getArena();
    var windows =
        new WindowWriter(
            writer,
            Compression.LZ4,
            retention,
            Math.max(retention.timeMicros(), arena.getMaxVersion()));
    List<Run> runs =
        new ArrayList<>(
            windows.writeRuns(
                () -> openRows(input), Label.forFlush(sequence, false, retention.timeMicros())));
    if (arena.hasRemovals()) {
      runs.addAll(
          windows.writeRuns(
              () -> openRemovals(input, sequence), Label.forFlush(sequence, true, 0)));
    }
    edits.add(new Edit(segment, List.of(), runs));
  }

  private static WindowWriter.RowSource openRows(FlushInput input) {
    SortedRows.Cursor cursor = input.openCursor();
    Retention retention = input.retention();
    ExpiryRule rule = input.findWindowRule();
    return () -> {
      while (cursor.advance()) {
        StoredRow row = cursor.getRow();
        if (row.getKind() != RowFormat.KIND_REMOVAL
            && !retention.isForgotten(row.getExpiryMicros(rule))) {
          return row;
        }
      }
      return null;
    };
  }

  private static WindowWriter.RowSource openRemovals(FlushInput input, long sequence) {
    SortedRows.Cursor cursor = input.openCursor();
    return () -> {
      while (cursor.advance()) {
        if (cursor.hidesOlderRows()) {
          return cursor.getRow().createTombstone(sequence, 0);
        }
      }
      return null;
    };
  }

  /**
   * The states get a file of their own, so that the loss of a file of rows does not affect them.
   */
  void writeStates(Map<Integer, byte[]> states) throws IOException {
    if (!states.isEmpty()) {
      SegmentRuns segment = catalog.getOrCreateSegment(StateSegment.ID);
      RunFileWriter file = createFile();
      Run run =
          StateSegment.writeStates(
              new RunWriter(file), states, catalog.takeSequence(segment, false));
      file.finishFile();
      edits.add(new Edit(segment, List.of(), List.of(run)));
    }
  }

  List<Edit> getEdits() {
    return edits;
  }

  long getWrittenBytes() {
    return files.stream().mapToLong(RunFileWriter::getLength).sum();
  }

  @Override
  public void close() throws IOException {
    for (RunFileWriter file : files) {
      file.close();
    }
  }
}
