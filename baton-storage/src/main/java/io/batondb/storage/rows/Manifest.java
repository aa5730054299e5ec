package io.batondb.storage.rows;

import io.batondb.storage.files.FullDiskRetry;
import io.batondb.storage.rows.StoreMetadata.SegmentEntry;
import java.io.BufferedOutputStream;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;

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
  private static final int RUN_BYTES = RunDescriptor.ENCODED_BYTES + 2 * Long.BYTES;
  private static final int BUFFER_BYTES = 64 << 10;

  /** Reads the manifest, and opens each run's file. Each run holds a reference to it. */
  static Manifest readFile(RunFiles files, Path path) throws IOException {
    var input =
        new DataInputStream(
            new ByteArrayInputStream(readVerifiedBytes(files.getDirectory(), path)));
    requireFormatVersion(path, input.readInt(), FORMAT_VERSION);
    var manifest =
        new Manifest(input.readInt(), input.readBoolean(), new ArrayList<>(), new ArrayList<>());
    manifest.segmentRuns.add(readRuns(StateSegment.ID, input, files));
    for (int count = input.readInt(); count > 0; count--) {
      var entry = new SegmentEntry(input.readInt(), input.readInt(), input.readLong());
      manifest.segments.add(entry);
      manifest.segmentRuns.add(readRuns(entry.segmentId(), input, files));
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

  private static SegmentRuns readRuns(long segmentId, DataInputStream input, RunFiles files)
      throws IOException {
    var segment = new SegmentRuns(segmentId);
    segment.deleteSequence = input.readLong();
    List<Run> runs = new ArrayList<>();
    for (int count = input.readInt(); count > 0; count--) {
      runs.add(
          new Run(
              RunDescriptor.readFrom(input), files.openFile(input.readLong()), input.readLong()));
    }
    segment.runs = List.copyOf(runs);
    return segment;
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
      var checksum = new CRC32C();
      var output =
          new DataOutputStream(
              new BufferedOutputStream(
                  new CheckedOutputStream(new FileOutput(file, retry), checksum), BUFFER_BYTES));
      output.writeInt(FORMAT_VERSION);
      output.writeInt(openCount);
      output.writeBoolean(migrating);
      writeRuns(output, getRuns.apply(StateSegment.ID));
      output.writeInt(segments.size());
      for (SegmentEntry entry : segments) {
        output.writeInt(entry.keyspace());
        output.writeInt(entry.tableId());
        output.writeLong(entry.segmentId());
        writeRuns(output, getRuns.apply(entry.segmentId()));
      }
      output.flush();
      output.writeInt((int) checksum.getValue());
      output.flush();
      file.sync();
    }
    // The names of new run files must be durable before the manifest that lists them.
    directory.sync();
    directory.renameFile(TEMPORARY_NAME, FILE_NAME);
    directory.sync();
  }

  private static void writeRuns(DataOutputStream output, SegmentRuns segment) throws IOException {
    ByteBuffer encoded =
        ByteBuffer.allocate(Long.BYTES + Integer.BYTES + segment.runs.size() * RUN_BYTES);
    encoded.putLong(segment.deleteSequence).putInt(segment.runs.size());
    for (Run run : segment.runs) {
      run.getDescriptor().writeTo(encoded);
      encoded.putLong(run.getFile().getNumber()).putLong(run.getFileOffset());
    }
    output.write(encoded.array());
  }

  private static final class FileOutput extends OutputStream {
    private final RunDirectory.OpenFile file;
    private final FullDiskRetry retry;
    private long writtenBytes;

    FileOutput(RunDirectory.OpenFile file, FullDiskRetry retry) {
      this.file = file;
      this.retry = retry;
    }

    @Override
    public void write(int value) throws IOException {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] data, int offset, int length) throws IOException {
      ByteBuffer source = ByteBuffer.wrap(data, offset, length);
      while (source.hasRemaining()) {
        writtenBytes += retry.runOperation(TEMPORARY_NAME, () -> file.write(source, writtenBytes));
      }
    }
  }
}
