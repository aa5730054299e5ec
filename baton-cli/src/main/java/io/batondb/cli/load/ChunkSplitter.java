package io.batondb.cli.load;

import io.batondb.format.InputRecord;
import io.batondb.format.RowReader;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.schema.RowCodec;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Groups the records of the input files into chunks. Not thread-safe.
 *
 * <p>The boundaries depend only on the records, so the same files give the same chunks on every
 * machine and at every rate. Changing these rules makes loads that are in progress fail with
 * CHUNK_MISMATCH when they resume.
 */
final class ChunkSplitter implements AutoCloseable {
  private static final int MIN_RECORD_COUNT = 128;

  /**
   * With {@link #MAX_CHARACTER_COUNT}, this keeps a chunk of the widest table below the request
   * limit.
   */
  private static final int MAX_RECORD_COUNT = 8192;

  private static final int MAX_CHARACTER_COUNT = 1 << 20;

  /**
   * A chunk has this fraction of the records before it, so a small load also advances in small
   * steps.
   */
  private static final int GROWTH_DIVISOR = 32;

  /**
   * A point between two chunks.
   *
   * @param chunkNumber the number of the next chunk
   * @param recordCount the records before it
   * @param byteCount the size of the files before {@code fileIndex}
   */
  record Position(int fileIndex, long chunkNumber, long recordCount, long byteCount) {
    static final Position START = new Position(0, 1, 0, 0);
  }

  /** The records of one chunk, all from the file that starts at {@code fileStart}. */
  record RecordChunk(
      long number, List<InputRecord> records, Position fileStart, long inputByteCount) {}

  private final InputFiles files;
  private final RowCodec codec;
  private Position fileStart;
  private long chunkNumber;
  private long recordCount;
  private @Nullable InputEntries entries;
  private @Nullable RowReader reader;

  /** Creates a splitter that starts at {@code fileStart}, which is the start of a file. */
  ChunkSplitter(InputFiles files, RowCodec codec, Position fileStart) {
    this.files = files;
    this.codec = codec;
    this.fileStart = fileStart;
    chunkNumber = fileStart.chunkNumber();
    recordCount = fileStart.recordCount();
  }

  /** Returns the next chunk, or null after the last file. */
  @Nullable RecordChunk readChunk() {
    while (fileStart.fileIndex() < files.paths().size()) {
      InputEntries file = entries != null ? entries : openFile();
      RowReader current = reader != null ? reader : openReader(file);
      if (current == null) {
        finishFile(file);
        continue;
      }
      List<InputRecord> records = readRecords(current);
      if (!records.isEmpty()) {
        recordCount += records.size();
        return new RecordChunk(
            chunkNumber++, records, fileStart, fileStart.byteCount() + file.getReadByteCount());
      }
      Optional.ofNullable(current.findWarning()).ifPresent(files.onWarning());
      reader = null;
    }
    return null;
  }

  private void finishFile(InputEntries file) {
    if (recordCount == fileStart.recordCount()) {
      files.onWarning().accept(files.getName(fileStart.fileIndex()) + " has no rows");
    }
    long byteCount = fileStart.byteCount() + file.getReadByteCount();
    close();
    fileStart = new Position(fileStart.fileIndex() + 1, chunkNumber, recordCount, byteCount);
  }

  private List<InputRecord> readRecords(RowReader rowReader) {
    int maxRecordCount =
        Math.clamp(recordCount / GROWTH_DIVISOR, MIN_RECORD_COUNT, MAX_RECORD_COUNT);
    List<InputRecord> records = new ArrayList<>();
    int characterCount = 0;
    while (records.size() < maxRecordCount && characterCount < MAX_CHARACTER_COUNT) {
      InputRecord record = rowReader.readRecord();
      if (record == null) {
        break;
      }
      records.add(record);
      characterCount += record.getLength();
    }
    return records;
  }

  private InputEntries openFile() {
    try {
      entries = new InputEntries(files, fileStart.fileIndex());
      return entries;
    } catch (IOException error) {
      throw createReadError(error);
    }
  }

  /** Returns a reader of the next entry of {@code file}, or null after the last. */
  private @Nullable RowReader openReader(InputEntries file) {
    try {
      InputEntries.Entry entry = file.openNextEntry();
      reader =
          entry == null
              ? null
              : new RowReader(
                  entry.input(), entry.name(), codec, files.options().forFileName(entry.name()));
      return reader;
    } catch (IOException error) {
      throw createReadError(error);
    }
  }

  @Override
  public void close() {
    InputEntries opened = entries;
    entries = null;
    reader = null;
    try {
      if (opened != null) {
        opened.close();
      }
    } catch (IOException error) {
      throw createReadError(error);
    }
  }

  private BatonException createReadError(IOException error) {
    return RowReader.createReadError(files.getName(fileStart.fileIndex()), error);
  }
}
