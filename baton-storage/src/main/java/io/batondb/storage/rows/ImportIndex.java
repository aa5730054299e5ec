package io.batondb.storage.rows;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The file that tells where the runs of one import start, so that it can continue after a restart.
 * An entry is only a hint: it may be lost, outdated or of an incomplete run. See
 * docs/formats/rows.md.
 */
final class ImportIndex {
  private static final Pattern NAME_SYNTAX = Pattern.compile("(\\d{1,9})-(\\d{1,18})\\.import");
  private static final int CHECKED_BYTES = 3 * Long.BYTES + Integer.BYTES;
  private static final int ENTRY_BYTES = CHECKED_BYTES + Integer.BYTES;

  /** A larger file is damaged. */
  private static final int MAX_BYTES = 16 << 20;

  private final RunDirectory directory;
  private final int partition;
  private final long number;
  private RunDirectory.@Nullable OpenFile file;
  private long sizeBytes;

  record Entry(long runId, long fileNumber, long fileOffset, int senderId) {}

  /** The first entry creates the file. {@code number} is higher than that of any earlier import. */
  ImportIndex(RunDirectory directory, int partition, long number) {
    this.directory = directory;
    this.partition = partition;
    this.number = number;
  }

  /** Opens the indexes that an earlier process has left in {@code directory}. */
  static List<ImportIndex> openIndexes(RunDirectory directory) throws IOException {
    List<ImportIndex> indexes = new ArrayList<>();
    for (String name : directory.listFiles()) {
      Matcher matcher = NAME_SYNTAX.matcher(name);
      if (matcher.matches()) {
        var index =
            new ImportIndex(
                directory, Integer.parseInt(matcher.group(1)), Long.parseLong(matcher.group(2)));
        index.file = directory.openFileForWriting(name);
        index.sizeBytes = index.file.getSize() / ENTRY_BYTES * ENTRY_BYTES;
        indexes.add(index);
      }
    }
    return indexes;
  }

  int getPartition() {
    return partition;
  }

  long getNumber() {
    return number;
  }

  private String getName() {
    return partition + "-" + number + ".import";
  }

  /** Returns the entries that can be read and are intact, in the order of their runs' starts. */
  List<Entry> readEntries() {
    List<Entry> entries = new ArrayList<>();
    if (file == null || sizeBytes > MAX_BYTES) {
      return entries;
    }
    ByteBuffer input = ByteBuffer.allocate((int) sizeBytes);
    try {
      file.read(input, 0);
    } catch (IOException _) {
      return entries;
    }
    for (input.flip(); input.remaining() >= ENTRY_BYTES; ) {
      int checksum = computeChecksum(input.array(), input.position());
      var entry = new Entry(input.getLong(), input.getLong(), input.getLong(), input.getInt());
      if (input.getInt() == checksum) {
        entries.add(entry);
      }
    }
    return entries;
  }

  void appendEntry(Entry entry) throws IOException {
    if (file == null) {
      file = directory.createFile(getName());
    }
    ByteBuffer output = ByteBuffer.allocate(ENTRY_BYTES);
    output.putLong(entry.runId()).putLong(entry.fileNumber()).putLong(entry.fileOffset());
    output.putInt(entry.senderId()).putInt(computeChecksum(output.array(), 0)).flip();
    while (output.hasRemaining()) {
      sizeBytes += file.write(output, sizeBytes);
    }
  }

  private static int computeChecksum(byte[] data, int offset) {
    var checksum = new CRC32C();
    checksum.update(data, offset, CHECKED_BYTES);
    return (int) checksum.getValue();
  }

  /** Makes the entries durable, and the names of their files. */
  void syncEntries() throws IOException {
    if (file != null) {
      file.sync();
      directory.sync();
    }
  }

  void deleteFile() throws IOException {
    if (file != null) {
      file.close();
      file = null;
      directory.deleteFile(getName());
    }
  }
}
