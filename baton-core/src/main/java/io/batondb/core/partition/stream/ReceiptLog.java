package io.batondb.core.partition.stream;

import io.batondb.protocol.Limits;
import io.batondb.protocol.Receipt;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The receipts before each cursor's last one, which a retry may ask for.
 *
 * <p>During a backlog, every write adds one on every replica, and almost none is read. So they are
 * appended to one array, without touching older ones, and each links to its producer's previous
 * entry. An entry is an offset into the array.
 */
final class ReceiptLog {
  static final int NONE = 0;

  private static final int SEQUENCE = 0;
  private static final int EPOCH = 1;
  private static final int POSITION = 2;
  private static final int VERSION = 3;
  private static final int RECEIPT_LONGS = 4;
  private static final int PREVIOUS_ENTRY = 4;
  private static final int CONFIRMED = 5;
  private static final int ENTRY_LONGS = 6;

  /** The cursor itself has one more. */
  private static final int MAX_RECEIPT_COUNT = Limits.PRODUCER_WINDOW - 1;

  private long[] values = new long[ENTRY_LONGS];
  private int end = ENTRY_LONGS;

  long getHeapBytes() {
    return (long) values.length * Long.BYTES;
  }

  int getEntryCount() {
    return end / ENTRY_LONGS - 1;
  }

  /**
   * Adds a receipt after {@code previousEntry}, discards those up to the sequence {@code
   * confirmed}, and returns the new entry.
   */
  int addReceipt(int previousEntry, long sequence, Receipt receipt, long confirmed) {
    int entry = addEntry(previousEntry, confirmed);
    values[entry + SEQUENCE] = sequence;
    values[entry + EPOCH] = receipt.epoch();
    values[entry + POSITION] = receipt.position();
    values[entry + VERSION] = receipt.version();
    return entry;
  }

  /** Adds a result of {@link #getReceipts}, and returns its last entry or {@link #NONE}. */
  int addReceipts(long[] receipts) {
    int entry = NONE;
    for (int offset = 0; offset < receipts.length; offset += RECEIPT_LONGS) {
      entry = addEntry(entry, 0);
      System.arraycopy(receipts, offset, values, entry, RECEIPT_LONGS);
    }
    return entry;
  }

  private int addEntry(int previousEntry, long confirmed) {
    if (end == values.length) {
      values = Arrays.copyOf(values, end * 2);
    }
    int entry = end;
    end += ENTRY_LONGS;
    values[entry + PREVIOUS_ENTRY] = previousEntry;
    values[entry + CONFIRMED] = confirmed;
    return entry;
  }

  /**
   * Returns the sequence, epoch, position and version of each receipt that is kept up to {@code
   * lastEntry}, the oldest first.
   */
  long[] getReceipts(int lastEntry) {
    var receipts = new long[countReceipts(lastEntry) * RECEIPT_LONGS];
    int entry = lastEntry;
    for (int offset = receipts.length - RECEIPT_LONGS; offset >= 0; offset -= RECEIPT_LONGS) {
      System.arraycopy(values, entry, receipts, offset, RECEIPT_LONGS);
      entry = (int) values[entry + PREVIOUS_ENTRY];
    }
    return receipts;
  }

  private int countReceipts(int lastEntry) {
    int count = 0;
    long confirmed = 0;
    for (int entry = lastEntry;
        entry != NONE && values[entry + SEQUENCE] > confirmed && count < MAX_RECEIPT_COUNT;
        entry = (int) values[entry + PREVIOUS_ENTRY]) {
      confirmed = Math.max(confirmed, values[entry + CONFIRMED]);
      count++;
    }
    return count;
  }

  @Nullable Receipt findReceipt(int lastEntry, int partition, long sequence) {
    long[] receipts = getReceipts(lastEntry);
    for (int offset = 0; offset < receipts.length; offset += RECEIPT_LONGS) {
      if (receipts[offset + SEQUENCE] == sequence) {
        return new Receipt(
            receipts[offset + EPOCH],
            partition,
            receipts[offset + POSITION],
            receipts[offset + VERSION]);
      }
    }
    return null;
  }
}
