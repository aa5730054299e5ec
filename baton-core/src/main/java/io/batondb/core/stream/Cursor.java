package io.batondb.core.stream;

import io.batondb.protocol.Limits;
import io.batondb.protocol.Receipt;
import io.batondb.protocol.message.Batch;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * What one partition has saved of one producer: its last sequence, and the receipts that a retry
 * may ask for.
 */
final class Cursor {
  /** A receipt is stored as sequence, epoch, position and version. */
  private static final int RECEIPT_LONGS = 4;

  private static final long[] NO_VALUES = {};

  private long sequence;
  private long usedAtMillis;
  private int tableId;
  private long[] receipts = new long[RECEIPT_LONGS];
  private int receiptLongCount;

  /** The content hash of each sequence of a load, in the load's anchor partition only. */
  private long[] contentHashes = NO_VALUES;

  long getSequence() {
    return sequence;
  }

  long getUsedAtMillis() {
    return usedAtMillis;
  }

  /** Returns the table of the last batch. */
  int getTableId() {
    return tableId;
  }

  /** Returns the version of the last batch. */
  long getVersion() {
    return receipts[receiptLongCount - 1];
  }

  void advance(Batch batch, long epoch, long position, long timeMillis) {
    sequence = batch.sequence();
    usedAtMillis = timeMillis;
    tableId = batch.tableId();
    discardReceipts(batch.confirmed());
    if (receiptLongCount == receipts.length) {
      receipts = Arrays.copyOf(receipts, receipts.length * 2);
    }
    receipts[receiptLongCount++] = sequence;
    receipts[receiptLongCount++] = epoch;
    receipts[receiptLongCount++] = position;
    receipts[receiptLongCount++] = batch.version();
    if (batch.contentHash() != 0) {
      if (sequence >= contentHashes.length) {
        contentHashes = Arrays.copyOf(contentHashes, Math.toIntExact(sequence + sequence / 4 + 1));
      }
      contentHashes[(int) sequence] = batch.contentHash();
    }
  }

  /** Discards the receipts up to {@code confirmed}, and makes room for one more in the window. */
  private void discardReceipts(long confirmed) {
    int start = receiptLongCount == Limits.PRODUCER_WINDOW * RECEIPT_LONGS ? RECEIPT_LONGS : 0;
    while (start < receiptLongCount && receipts[start] <= confirmed) {
      start += RECEIPT_LONGS;
    }
    receiptLongCount -= start;
    System.arraycopy(receipts, start, receipts, 0, receiptLongCount);
  }

  @Nullable Receipt findReceipt(int partition, long receiptSequence) {
    for (int index = 0; index < receiptLongCount; index += RECEIPT_LONGS) {
      if (receipts[index] == receiptSequence) {
        return new Receipt(
            receipts[index + 1], partition, receipts[index + 2], receipts[index + 3]);
      }
    }
    return null;
  }

  /** Returns the content hash that {@code hashSequence} was saved with, or 0. */
  long getContentHash(long hashSequence) {
    return hashSequence < contentHashes.length ? contentHashes[(int) hashSequence] : 0;
  }

  void writeTo(ByteBuf output) {
    output.writeLong(sequence).writeLong(usedAtMillis).writeInt(tableId);
    StateEncoding.writeLongs(output, receipts, receiptLongCount);
    StateEncoding.writeLongs(output, contentHashes, contentHashes.length);
  }

  static Cursor readFrom(ByteBuf input) {
    var cursor = new Cursor();
    cursor.sequence = input.readLong();
    cursor.usedAtMillis = input.readLong();
    cursor.tableId = input.readInt();
    cursor.receipts = StateEncoding.readLongs(input);
    cursor.receiptLongCount = cursor.receipts.length;
    cursor.contentHashes = StateEncoding.readLongs(input);
    return cursor;
  }
}
