package io.batondb.storage.rows;

import io.batondb.storage.files.FullDiskRetry;
import io.batondb.storage.rows.StoreMetadata.SegmentEntry;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import java.util.zip.CRC32C;

/**
 * The file that lists the checkpointed segments and their runs. Each change replaces it whole, by a
 * rename, so it is never torn, and any damage to it is certain.
 *
 * @param openCount how often the store has been opened; the upper half of new segment ids
 * @param migrating whether a {@link LegacyStore} in the same directory has more rows
 * @param segmentRuns includes {@link StateSegment#ID}
 */
record Manifest(
    int openCount, boolean migrating, List<SegmentEntry> segments, List<SegmentRuns> segmentRuns) {
  static final String FILE_NAME = "manifest";
  static final int FORMAT_VERSION = 3;

  private static final String TEMPORARY_NAME = FILE_NAME + ".tmp";
  private static final int MAX_RUN_BYTES =
      Integer.BYTES + RunDescriptor.ENCODED_BYTES + 2 * Long.BYTES;
  private static final int BUFFER_BYTES = 64 << 10;

  /** Reads the manifest, and opens each run's file. Each run holds a reference to it. */
  static Manifest readFile(RunFiles files, Path path) throws IOException {
    var input =
        new DataInputStream(
            new ByteArrayInputStream(readVerifiedBytes(files.getDirectory(), path)));
    requireFormatVersion(path, input.readInt(), FORMAT_VERSION);
    var manifest =
        new Manifest(input.readInt(), input.readBoolean(), new ArrayList<>(), new ArrayList<>());
    List<Run> packedRuns = new ArrayList<>();
    manifest.segmentRuns.add(readRuns(StateSegment.ID, input, files, packedRuns));
    for (int count = input.readInt(); count > 0; count--) {
      var entry = new SegmentEntry(input.readInt(), input.readInt(), input.readLong());
      manifest.segments.add(entry);
      SegmentRuns segment = readRuns(entry.segmentId(), input, files, packedRuns);
      segment.packedTableId = entry.tableId();
      manifest.segmentRuns.add(segment);
    }
    return manifest;
  }

  static void requireFormatVersion(Path path, int formatVersion, int expectedVersion)
      throws IOException {
    if (formatVersion != expectedVersion) {
      throw new IOException(
          "the row store in directory=%s has formatVersion=%d, expected %d; run the release that wrote it"
              .formatted(path, formatVersion, expectedVersion));
    }
  }

  private static byte[] readVerifiedBytes(RunDirectory directory, Path path) throws IOException {
    try (RunDirectory.OpenFile file = directory.openFile(FILE_NAME)) {
      byte[] data = new byte[Math.toIntExact(file.getSize())];
      file.read(ByteBuffer.wrap(data), 0);
      int checkedBytes = Math.max(0, data.length - Integer.BYTES);
      var checksum = new CRC32C();
      checksum.update(data, 0, checkedBytes);
      if (checkedBytes == 0 || (int) checksum.getValue() != RowFormat.getInt(data, checkedBytes)) {
        throw new CorruptRowStoreException(
            path, "the checksum of file=" + FILE_NAME + " does not match", null);
      }
      return data;
    }
  }

  /** {@code packedRuns} are those that earlier segments list. */
  private static SegmentRuns readRuns(
      long segmentId, DataInputStream input, RunFiles files, List<Run> packedRuns)
      throws IOException {
    var segment = new SegmentRuns(segmentId);
    segment.deleteSequence = input.readLong();
    List<Run> runs = new ArrayList<>();
    for (int count = input.readInt(); count > 0; count--) {
      runs.add(readRun(input, files, packedRuns));
      segment.small = runs.getLast().isPacked();
    }
    segment.runs = List.copyOf(runs);
    return segment;
  }

  private static Run readRun(DataInputStream input, RunFiles files, List<Run> packedRuns)
      throws IOException {
    int tag = input.readInt();
    if (tag < 0) {
      Run run = packedRuns.get(~tag);
      run.getFile().retain();
      return run;
    }
    var run =
        new Run(
            RunDescriptor.readFrom(input),
            files.openFile(input.readLong()),
            input.readLong(),
            tag == 0 ? null : new Packing(tag));
    if (run.isPacked()) {
      packedRuns.add(run);
    }
    return run;
  }

  /** Replaces the manifest durably. The bytes of all runs must be durable already. */
  static void writeFile(
      RunDirectory directory,
      FullDiskRetry retry,
      int openCount,
      boolean migrating,
      List<SegmentEntry> segments,
      LongFunction<SegmentRuns> getRuns)
      throws IOException {
    try (RunDirectory.OpenFile file =
        retry.runOperation(TEMPORARY_NAME, () -> directory.createFile(TEMPORARY_NAME))) {
      var output = new FileOutput(file, retry);
      output
          .reserveBytes()
          .putInt(FORMAT_VERSION)
          .putInt(openCount)
          .put((byte) (migrating ? 1 : 0));
      output.writeRuns(getRuns.apply(StateSegment.ID));
      output.reserveBytes().putInt(segments.size());
      for (SegmentEntry entry : segments) {
        output
            .reserveBytes()
            .putInt(entry.keyspace())
            .putInt(entry.tableId())
            .putLong(entry.segmentId());
        output.writeRuns(getRuns.apply(entry.segmentId()));
      }
      output.writeChecksum();
      file.sync();
    }
    // The names of new run files must be durable before the manifest that lists them.
    directory.sync();
    directory.renameFile(TEMPORARY_NAME, FILE_NAME);
    directory.sync();
  }

  private static final class FileOutput {
    private final RunDirectory.OpenFile file;
    private final FullDiskRetry retry;
    private final ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES);
    private final CRC32C checksum = new CRC32C();
    private final Map<Run, Integer> packedRunIndexes = new HashMap<>();
    private long writtenBytes;

    FileOutput(RunDirectory.OpenFile file, FullDiskRetry retry) {
      this.file = file;
      this.retry = retry;
    }

    /** Returns the buffer, with room for {@link #MAX_RUN_BYTES}. */
    ByteBuffer reserveBytes() throws IOException {
      if (buffer.remaining() < MAX_RUN_BYTES) {
        checksum.update(buffer.array(), 0, buffer.position());
        writeBuffer();
      }
      return buffer;
    }

    void writeRuns(SegmentRuns segment) throws IOException {
      reserveBytes().putLong(segment.deleteSequence).putInt(segment.runs.size());
      for (Run run : segment.runs) {
        Integer index = run.isPacked() ? packedRunIndexes.get(run) : null;
        if (index != null) {
          reserveBytes().putInt(~index);
          continue;
        }
        if (run.isPacked()) {
          packedRunIndexes.put(run, packedRunIndexes.size());
        }
        reserveBytes().putInt(run.isPacked() ? run.getTableCount() : 0);
        run.getDescriptor().writeTo(buffer);
        buffer.putLong(run.getFile().getNumber()).putLong(run.getFileOffset());
      }
    }

    /** Ends the file. */
    void writeChecksum() throws IOException {
      reserveBytes();
      checksum.update(buffer.array(), 0, buffer.position());
      buffer.putInt((int) checksum.getValue());
      writeBuffer();
    }

    private void writeBuffer() throws IOException {
      buffer.flip();
      while (buffer.hasRemaining()) {
        writtenBytes += retry.runOperation(TEMPORARY_NAME, () -> file.write(buffer, writtenBytes));
      }
      buffer.clear();
    }
  }
}
