package io.batondb.core.stream;

import io.batondb.protocol.Limits;
import io.batondb.protocol.Receipt;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * What only some cursors need: the receipts before the last one that a retry may ask for, and a
 * load's content hashes.
 */
final class CursorHistory {
  /** A receipt is stored as sequence, epoch, position and version. */
  private static final int RECEIPT_LONGS = 4;

  private static final long[] NO_VALUES = {};

  private long[] receipts = NO_VALUES;
  private int receiptLongCount;

  /** Indexed by sequence; in the load's anchor partition only. */
  private long[] contentHashes = NO_VALUES;

  boolean isEmpty() {
    return receiptLongCount == 0 && contentHashes.length == 0;
  }

  void addReceipt(long sequence, Receipt receipt) {
    if (receiptLongCount == (Limits.PRODUCER_WINDOW - 1) * RECEIPT_LONGS) {
      discardReceipts(receipts[0]);
    } else if (receiptLongCount == receipts.length) {
      receipts = Arrays.copyOf(receipts, receipts.length * 2 + RECEIPT_LONGS);
    }
    receipts[receiptLongCount++] = sequence;
    receipts[receiptLongCount++] = receipt.epoch();
    receipts[receiptLongCount++] = receipt.position();
    receipts[receiptLongCount++] = receipt.version();
  }

  void discardReceipts(long confirmed) {
    int start = 0;
    while (start < receiptLongCount && receipts[start] <= confirmed) {
      start += RECEIPT_LONGS;
    }
    receiptLongCount -= start;
    System.arraycopy(receipts, start, receipts, 0, receiptLongCount);
  }

  @Nullable Receipt findReceipt(int partition, long sequence) {
    for (int index = 0; index < receiptLongCount; index += RECEIPT_LONGS) {
      if (receipts[index] == sequence) {
        return new Receipt(
            receipts[index + 1], partition, receipts[index + 2], receipts[index + 3]);
      }
    }
    return null;
  }

  void setContentHash(long sequence, long hash) {
    if (sequence >= contentHashes.length) {
      contentHashes = Arrays.copyOf(contentHashes, Math.toIntExact(sequence + sequence / 4 + 1));
    }
    contentHashes[(int) sequence] = hash;
  }

  /** Returns the content hash that {@code sequence} was saved with, or 0. */
  long getContentHash(long sequence) {
    return sequence < contentHashes.length ? contentHashes[(int) sequence] : 0;
  }

  void writeTo(ByteBuf output) {
    StateEncoding.writeLongs(output, receipts, receiptLongCount);
    StateEncoding.writeLongs(output, contentHashes, contentHashes.length);
  }

  static CursorHistory readFrom(ByteBuf input) {
    var history = new CursorHistory();
    history.receipts = StateEncoding.readLongs(input);
    history.receiptLongCount = history.receipts.length;
    history.contentHashes = StateEncoding.readLongs(input);
    return history;
  }
}
