package io.batondb.storage.log;

import io.batondb.storage.log.LogDirectory.LogFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * The index at the end of a sealed segment: a table per group, a directory of the tables, and a
 * footer in the last block that points to the directory. This record is the directory.
 */
record SegmentIndex(long segmentNumber, Map<Integer, TableReference> tables) {
  private static final int REFERENCE_BYTES = 20;

  record TableReference(long firstIndex, long offset) {}

  /**
   * Writes and syncs the index of the active segment of {@code catalog}.
   *
   * @param minSizeBytes the size that the file keeps, so that it can be recycled
   * @return the size of the file
   */
  static long sealSegment(LogFile file, LogCatalog catalog, FrameBuffer frames, long minSizeBytes)
      throws IOException {
    Segment segment = catalog.getActiveSegment();
    long sequence = catalog.getSequence();
    frames.reset(segment.salt(), catalog.getActiveBytes());
    Map<Integer, TableReference> references = new TreeMap<>();
    catalog
        .getActiveTables()
        .forEach((groupId, table) -> {
          long offset =
              frames.addFrame(
                  Frame.Kind.TABLE, sequence, table.computeEncodedBytes(), table::writeTo);
          references.put(groupId, new TableReference(table.getFirstIndex(), offset));
        });
    SegmentIndex index = new SegmentIndex(segment.number(), references);
    long directoryOffset =
        frames.addFrame(
            Frame.Kind.DIRECTORY, sequence, index.computeEncodedBytes(), index::writeTo);
    frames.writeTo(file);
    frames.reset(segment.salt(), Math.max(frames.getEndOffset(), minSizeBytes - Frame.BLOCK_BYTES));
    frames.addFrame(Frame.Kind.FOOTER, sequence, Long.BYTES, body -> body.putLong(directoryOffset));
    frames.writeTo(file);
    file.truncate(frames.getEndOffset());
    file.sync();
    return frames.getEndOffset();
  }

  /** Returns an upper bound for the size of an index. */
  static long estimateBytes(int groupCount, long entryCount) {
    long tableOverheadBytes = Frame.BLOCK_BYTES + Frame.HEADER_BYTES + 2 * REFERENCE_BYTES;
    return (groupCount + 2) * tableOverheadBytes + Long.BYTES * entryCount;
  }

  static long getFooterOffset(LogFile file) throws IOException {
    return file.getSize() - Frame.BLOCK_BYTES;
  }

  static SegmentIndex readIndex(LogFile file, Segment segment) throws IOException {
    long offset =
        Frame.readHeader(file, getFooterOffset(file), Frame.Kind.FOOTER, segment.salt())
            .readBody(file, ByteBuffer::getLong);
    SegmentIndex index =
        Frame.readHeader(file, offset, Frame.Kind.DIRECTORY, segment.salt())
            .readBody(file, SegmentIndex::readFrom);
    if (index.segmentNumber != segment.number()) {
      throw new CorruptLogException(
          file.getPath(), offset, "the index belongs to segmentNumber=" + index.segmentNumber);
    }
    return index;
  }

  static EntryTable readTable(LogFile file, Segment segment, int groupId) throws IOException {
    TableReference reference = readIndex(file, segment).tables.get(groupId);
    if (reference == null) {
      throw new CorruptLogException(
          file.getPath(), getFooterOffset(file), "the index has no table for groupId=" + groupId);
    }
    return Frame.readHeader(file, reference.offset(), Frame.Kind.TABLE, segment.salt())
        .readBody(file, EntryTable::readFrom);
  }

  int computeEncodedBytes() {
    return Long.BYTES + Integer.BYTES + REFERENCE_BYTES * tables.size();
  }

  void writeTo(ByteBuffer target) {
    target.putLong(segmentNumber).putInt(tables.size());
    tables.forEach((groupId, table) ->
        target.putInt(groupId).putLong(table.firstIndex()).putLong(table.offset()));
  }

  static SegmentIndex readFrom(ByteBuffer source) {
    long segmentNumber = source.getLong();
    Map<Integer, TableReference> tables = new HashMap<>();
    int tableCount = RecordCodec.readCount(source, REFERENCE_BYTES);
    for (int i = 0; i < tableCount; i++) {
      tables.put(source.getInt(), new TableReference(source.getLong(), source.getLong()));
    }
    return new SegmentIndex(segmentNumber, tables);
  }
}
