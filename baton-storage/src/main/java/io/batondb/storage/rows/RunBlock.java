package io.batondb.storage.rows;

import io.batondb.protocol.schema.RowKeys;
import java.io.IOException;
import java.util.Arrays;

/** One decoded block of a run, and one of its rows. It is reused for block after block. */
final class RunBlock {
  private static final int MAX_READ_BYTES = 64 << 10;
  private static final byte[] EMPTY = new byte[0];

  private final Run run;
  private final CursorBuffers buffers;
  private final boolean uncached;

  /** The length of the table id before each key, which only a packed run has. */
  private final int prefixBytes;

  private final StoredRow row = new StoredRow();

  // The part of the run that is in the buffers.
  private long readOffset;
  private int readBytes;

  private long frameOffset = -1;
  private int[] rowOffsets = new int[32];
  private int rowCount;
  private byte[] orderedKey = new byte[64];

  /** Where the block locates the row's payload, or -1 if {@code row} has it. */
  private int payloadLocationOffset;

  RunBlock(Run run, CursorBuffers buffers, boolean uncached) {
    this.uncached = uncached;
    this.buffers = buffers;
    this.run = run;
    prefixBytes = run.isPacked() ? Packing.TABLE_ID_BYTES : 0;
  }

  /** Decodes the current block of {@code page}. */
  void loadBlock(IndexPage page) throws IOException {
    long offset = page.getBlockOffset();
    int frameBytes = page.getBlockBytes();
    if (frameBytes == 0) {
      throw run.createDamageException(
          offset, "these rows were unreadable when the run was written");
    }
    if (offset == frameOffset) {
      return;
    }
    frameOffset = -1;
    if (offset < readOffset || offset + frameBytes > readOffset + readBytes) {
      readAhead(offset, frameBytes);
    }
    int dataOffset = (int) (offset - readOffset);
    run.verifyFrame(buffers.frames, dataOffset, frameBytes, offset);
    int contentBytes = FrameCodec.getContentBytes(buffers.frames, dataOffset, frameBytes);
    if (buffers.content.length < contentBytes) {
      buffers.content = new byte[contentBytes];
    }
    FrameCodec.decodeFrame(buffers.frames, dataOffset, frameBytes, buffers.content, 0);
    indexRows(contentBytes);
    frameOffset = offset;
  }

  /**
   * The size of the reads doubles while they are sequential. A merge without the page cache starts
   * with the largest size, because each of its reads waits for the disk.
   */
  private void readAhead(long offset, int frameBytes) throws IOException {
    boolean sequential = offset >= readOffset && offset <= readOffset + readBytes;
    int maxBytes =
        uncached && offset == 0 ? MAX_READ_BYTES : Math.min(2 * readBytes, MAX_READ_BYTES);
    int aheadBytes = sequential ? (int) Math.min(maxBytes, run.getSizeBytes() - offset) : 0;
    int length = Math.max(frameBytes, aheadBytes);
    if (buffers.frames.length < length) {
      buffers.frames = new byte[length];
    }
    readBytes = 0;
    run.readBytes(offset, buffers.frames, length, uncached);
    readOffset = offset;
    readBytes = length;
  }

  private void indexRows(int contentBytes) {
    rowCount = 0;
    for (int offset = 0; offset < contentBytes; ) {
      if (rowCount == rowOffsets.length) {
        rowOffsets = Arrays.copyOf(rowOffsets, 2 * rowCount);
      }
      rowOffsets[rowCount++] = offset;
      int lengths = RowFormat.getInt(buffers.content, offset);
      offset +=
          RunWriter.ROW_HEADER_BYTES
              + (lengths >>> Short.SIZE)
              + (isExternal(lengths) ? RunWriter.EXTERNAL_VALUE_BYTES : lengths & 0xffff);
    }
  }

  private static boolean isExternal(int lengths) {
    return (lengths & 0xffff) == RunWriter.EXTERNAL_VALUE;
  }

  int getRowCount() {
    return rowCount;
  }

  /** Returns the row of {@link #selectRow}, whose value is complete after {@link #loadPayload}. */
  StoredRow getRow() {
    return row;
  }

  StoredRow selectRow(int index) {
    int lengths = RowFormat.getInt(buffers.content, rowOffsets[index]);
    int keyOffset = rowOffsets[index] + RunWriter.ROW_HEADER_BYTES;
    int keyLength = lengths >>> Short.SIZE;
    if (orderedKey.length < RowFormat.HASH_BYTES + keyLength) {
      orderedKey = new byte[RowFormat.HASH_BYTES + keyLength];
    }
    int rowKeyOffset = keyOffset + prefixBytes;
    if (prefixBytes > 0) {
      System.arraycopy(buffers.content, keyOffset, orderedKey, 0, Packing.TABLE_ID_BYTES);
    }
    RowFormat.putLong(
        orderedKey, prefixBytes, RowKeys.hashPartitionKey(buffers.content, rowKeyOffset));
    System.arraycopy(
        buffers.content,
        rowKeyOffset,
        orderedKey,
        prefixBytes + RowFormat.HASH_BYTES,
        keyLength - prefixBytes);
    row.wrapKey(orderedKey, 0, RowFormat.HASH_BYTES + keyLength);
    int valueOffset = keyOffset + keyLength;
    boolean external = isExternal(lengths);
    row.wrapValue(
        buffers.content, valueOffset, external ? RowFormat.VALUE_HEADER_BYTES : lengths & 0xffff);
    payloadLocationOffset = external ? valueOffset + RowFormat.VALUE_HEADER_BYTES : -1;
    return row;
  }

  /** Removes the table id from the key of the selected row, if the run is packed. */
  void unpackKey() {
    row.wrapKey(orderedKey, prefixBytes, row.getKeyLength() - prefixBytes);
  }

  /** Returns the index of the first row whose key is not below {@code key}, or the row count. */
  int findRow(byte[] key) {
    int low = 0;
    int high = rowCount;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (selectRow(middle).compareKey(key) >= 0) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  /** Returns the size of the selected row, whether or not its payload is loaded. */
  int getRowBytes() {
    return row.getByteCount()
        + (payloadLocationOffset < 0
            ? 0
            : RowFormat.getInt(buffers.content, payloadLocationOffset + Long.BYTES));
  }

  StoredRow loadPayload() throws IOException {
    if (payloadLocationOffset >= 0) {
      long offset = RowFormat.getLong(buffers.content, payloadLocationOffset);
      int frameBytes =
          RowFormat.getInt(buffers.content, payloadLocationOffset + Long.BYTES + Integer.BYTES);
      byte[] value = run.readFrame(offset, frameBytes, RowFormat.VALUE_HEADER_BYTES, uncached);
      System.arraycopy(
          buffers.content, row.getValueOffset(), value, 0, RowFormat.VALUE_HEADER_BYTES);
      row.wrapValue(value, 0, value.length);
      payloadLocationOffset = -1;
    }
    return row;
  }

  /** Drops the reference to a loaded payload, once no row is selected any more. */
  void clearRow() {
    row.wrapValue(EMPTY, 0, 0);
  }
}
