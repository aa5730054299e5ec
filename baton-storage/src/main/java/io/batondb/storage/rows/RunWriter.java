package io.batondb.storage.rows;

import io.batondb.storage.rows.FrameCodec.Compression;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Appends runs to a file, one after the other. {@code docs/formats/rows.md} has the format. After a
 * failure, {@link #startRun} abandons the incomplete run.
 */
final class RunWriter {
  /** A row starts with the lengths of its key (2 bytes) and of its value (2 bytes). */
  static final int ROW_HEADER_BYTES = 2 * Short.BYTES;

  /** In place of a value's length: the value is its header and the location of a payload frame. */
  static final int EXTERNAL_VALUE = 0xffff;

  static final int EXTERNAL_VALUE_BYTES =
      RowFormat.VALUE_HEADER_BYTES + Long.BYTES + 2 * Integer.BYTES;

  /**
   * A block of a packed run ends at a new table from this size on, so that few tables decode it.
   */
  private static final int MIN_TABLE_BLOCK_BYTES = 2 << 10;

  /** A block ends at the first new partition key from this size on. */
  private static final int TARGET_BLOCK_BYTES = 4 << 10;

  /** A block ends even within a partition key from this size on. */
  private static final int MAX_BLOCK_BYTES = 8 << 10;

  /**
   * A larger value has a frame of its own, which is read only if its row is returned. A merge of
   * many runs would otherwise hold a large value of each.
   */
  private static final int MAX_INLINE_VALUE_BYTES = 16 << 10;

  /** Long keys get larger blocks, so that the index stays a small share of the run. */
  private static final int MIN_BLOCK_BYTES_PER_SEPARATOR_BYTE = 32;

  /** With large values, this keeps the pages' shares of a run similar, which sampling relies on. */
  private static final int MAX_PAGE_COVERED_BYTES = 1 << 20;

  /** Runs with zstd are few and have most rows. Their filters pass 1% of absent hashes. */
  private static final int FINAL_FILTER_BITS_PER_HASH = 10;

  /** The others are many and await a merge. Each false positive costs a read; these have 0.1%. */
  private static final int FILTER_BITS_PER_HASH = 16;

  private final RunFileWriter file;
  private final CRC32C checksum = new CRC32C();
  private final List<PendingPage> pendingPages = new ArrayList<>();
  private final IndexPage.Builder page = new IndexPage.Builder();
  private byte[] frame = new byte[0];
  private ByteBuffer block = ByteBuffer.allocate(2 * TARGET_BLOCK_BYTES);
  private long[] blockHashes = new long[64];
  private byte[] previousKey = new byte[64];
  private State run = new State(0, Compression.NONE, 0);

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record PendingPage(byte[] separator, byte[] content, int filterLineCount) {}

  /** The run that is being written. */
  private static final class State {
    final long id;
    final Compression compression;
    final long fileOffset;
    final PageTable.Builder pageTable = new PageTable.Builder();
    byte[] blockSeparator = new byte[0];
    byte[] pageSeparator = new byte[0];
    int prefixBytes;
    int blockHashCount;
    long blockRawBytes;
    int previousKeyLength;
    long rowCount;
    long rawBytes;
    long minPosition = Long.MAX_VALUE;
    long maxPosition = Long.MIN_VALUE;
    long maxVersion = Long.MIN_VALUE;

    State(long id, Compression compression, long fileOffset) {
      this.id = id;
      this.compression = compression;
      this.fileOffset = fileOffset;
    }
  }

  RunWriter(RunFileWriter file) {
    this.file = file;
  }

  void startRun(Compression compression) {
    startRun(compression, ThreadLocalRandom.current().nextLong());
  }

  /** Equal arguments and rows give equal bytes. No run with other bytes may have {@code runId}. */
  void startRun(Compression compression, long runId) {
    run = new State(runId, compression, file.getLength());
    checksum.reset();
    page.reset(compression == Compression.ZSTD ? FINAL_FILTER_BITS_PER_HASH : FILTER_BITS_PER_HASH);
    pendingPages.clear();
    block.clear();
  }

  /** Starts a run whose keys are those of {@link Packing#packKey}. */
  void startPackedRun(Compression compression) {
    startRun(compression);
    run.prefixBytes = Packing.TABLE_ID_BYTES;
  }

  /** Adds a row, whose key must be above the previous one. */
  void addRow(StoredRow row) throws IOException {
    if (block.position() > 0) {
      int separatorBytes = computeSeparatorBytes(row);
      int minBytes =
          separatorBytes <= run.prefixBytes
              ? MIN_TABLE_BLOCK_BYTES
              : separatorBytes <= RowFormat.HASH_BYTES ? TARGET_BLOCK_BYTES : MAX_BLOCK_BYTES;
      if (run.blockRawBytes
              >= Math.max(minBytes, separatorBytes * MIN_BLOCK_BYTES_PER_SEPARATOR_BYTE)
          && separatorBytes <= IndexPage.MAX_SEPARATOR_BYTES) {
        finishBlock();
        run.blockSeparator = Arrays.copyOf(row.copyOrderedKey(), separatorBytes);
      }
    }
    appendToBlock(row);
    previousKey = row.copyOrderedKey(previousKey);
    run.previousKeyLength = row.getKeyLength();
    run.blockRawBytes += row.getByteCount();
    run.rawBytes += row.getByteCount();
    run.rowCount++;
    run.minPosition = Math.min(run.minPosition, row.getPosition());
    run.maxPosition = Math.max(run.maxPosition, row.getPosition());
    run.maxVersion = Math.max(run.maxVersion, row.getVersion());
  }

  /** Returns the length of the shortest prefix of the key of {@code row} above the previous key. */
  private int computeSeparatorBytes(StoredRow row) {
    int sharedBytes = row.findMismatchAbove(previousKey, run.previousKeyLength);
    if (sharedBytes < 0) {
      throw new IllegalArgumentException(
          "key=%s must be above previousKey=%s"
              .formatted(
                  HexFormat.of().formatHex(row.copyOrderedKey()),
                  HexFormat.of().formatHex(previousKey, 0, run.previousKeyLength)));
    }
    return sharedBytes + 1;
  }

  private void appendToBlock(StoredRow row) throws IOException {
    if (run.blockHashCount == 0 || blockHashes[run.blockHashCount - 1] != row.getHash()) {
      if (run.blockHashCount == blockHashes.length) {
        blockHashes = Arrays.copyOf(blockHashes, 2 * blockHashes.length);
      }
      blockHashes[run.blockHashCount++] = row.getHash();
    }
    int valueBytes = row.getValueLength();
    boolean external = valueBytes > MAX_INLINE_VALUE_BYTES;
    int rowBytes =
        ROW_HEADER_BYTES + row.getKeyLength() + (external ? EXTERNAL_VALUE_BYTES : valueBytes);
    if (block.remaining() < rowBytes) {
      block = ByteBuffer.allocate(2 * (block.position() + rowBytes)).put(block.flip());
    }
    // The hash is omitted, because it does not compress and follows from the key.
    block
        .putShort((short) (row.getKeyLength() - RowFormat.HASH_BYTES))
        .putShort((short) (external ? EXTERNAL_VALUE : valueBytes));
    row.writeKeyWithoutHash(block, run.prefixBytes);
    block.put(
        row.getValueData(),
        row.getValueOffset(),
        external ? RowFormat.VALUE_HEADER_BYTES : valueBytes);
    if (external) {
      int payloadBytes = valueBytes - RowFormat.VALUE_HEADER_BYTES;
      block.putLong(getOffset()).putInt(payloadBytes);
      block.putInt(
          writeFrame(
              row.getValueData(),
              row.getValueOffset() + RowFormat.VALUE_HEADER_BYTES,
              payloadBytes,
              run.compression));
    }
  }

  private long getOffset() {
    return file.getLength() - run.fileOffset;
  }

  private int writeFrame(byte[] content, int offset, int length, Compression compression)
      throws IOException {
    if (frame.length < FrameCodec.getMaxFrameBytes(length)) {
      frame = new byte[FrameCodec.getMaxFrameBytes(length)];
    }
    int frameBytes =
        FrameCodec.encodeFrame(
            content,
            offset,
            length,
            compression,
            FrameCodec.computeSalt(run.id, getOffset()),
            frame);
    checksum.update(frame, 0, frameBytes);
    file.appendBytes(frame, frameBytes);
    return frameBytes;
  }

  /**
   * Makes every read of the ordered keys from {@code fromKey} to before {@code toKey} fail as
   * damaged. Without a {@code toKey}, no row may follow.
   */
  void addGap(byte[] fromKey, byte @Nullable [] toKey) throws IOException {
    finishBlock();
    run.blockSeparator =
        run.rawBytes == 0 && Arrays.equals(fromKey, KeyInterval.ALL.lower())
            ? new byte[0]
            : fromKey;
    startBlockEntry(1);
    // No frame is this short.
    page.addBlock(run.blockSeparator, getOffset(), 0, new long[1], 1);
    run.blockSeparator = toKey == null ? fromKey : toKey;
    run.rawBytes++;
  }

  boolean isEmpty() {
    return run.rawBytes == 0;
  }

  /** Makes room in the current page for the entry of the next block. */
  private void startBlockEntry(int hashCount) throws IOException {
    if (!page.hasRoom(run.blockSeparator.length, hashCount)
        || page.getCoveredBytes() >= MAX_PAGE_COVERED_BYTES) {
      finishPage();
    }
    if (page.isEmpty()) {
      run.pageSeparator = run.blockSeparator;
    }
  }

  private void finishBlock() throws IOException {
    if (block.position() == 0) {
      return;
    }
    startBlockEntry(run.blockHashCount);
    long offset = getOffset();
    int frameBytes = writeFrame(block.array(), 0, block.position(), run.compression);
    page.addBlock(run.blockSeparator, offset, frameBytes, blockHashes, run.blockHashCount);
    block.clear();
    run.blockHashCount = 0;
    run.blockRawBytes = 0;
  }

  private void finishPage() throws IOException {
    int lineCount = page.getFilterLineCount();
    pendingPages.add(new PendingPage(run.pageSeparator, page.buildPage(run.id), lineCount));
    if (pendingPages.size() == PageTable.GROUP_PAGE_COUNT) {
      writePendingPages();
    }
  }

  private void writePendingPages() throws IOException {
    for (PendingPage pending : pendingPages) {
      run.pageTable.addPage(
          pending.separator(), getOffset(), pending.content().length, pending.filterLineCount());
      writeFrame(pending.content(), 0, pending.content().length, Compression.NONE);
    }
    pendingPages.clear();
  }

  /** Ends a run that is not empty. It is readable after {@link RunFileWriter#finishFile}. */
  Run finishRun(RunDescriptor.Label label) throws IOException {
    return finishRun(label, null);
  }

  /** Takes the {@code packing} of a run from {@link #startPackedRun}. */
  Run finishRun(RunDescriptor.Label label, @Nullable Packing packing) throws IOException {
    finishBlock();
    finishPage();
    writePendingPages();
    byte[] table = run.pageTable.buildTable();
    int tableBytes = writeFrame(table, 0, table.length, Compression.NONE);
    var descriptor =
        new RunDescriptor(
            run.id,
            label,
            System.currentTimeMillis(),
            getOffset(),
            (int) checksum.getValue(),
            tableBytes,
            run.rowCount,
            run.rawBytes,
            run.minPosition,
            run.maxPosition,
            run.maxVersion);
    return new Run(descriptor, file.getOrCreateFile(), run.fileOffset, packing);
  }
}
