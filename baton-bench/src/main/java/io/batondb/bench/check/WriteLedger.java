package io.batondb.bench.check;

import io.batondb.protocol.Receipt;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The outcome and receipt of consecutive writes, in 8 bytes each, and 8 more for their times if
 * rows expire. One thread owns it, except that afterwards any thread may mark an entry as found.
 */
final class WriteLedger {
  private static final int PAGE_ENTRY_COUNT = 1 << 14;
  private static final int POSITION_BITS = 39;
  private static final int PARTITION_BITS = 12;
  private static final int EPOCH_BITS = 10;
  private static final long ACKNOWLEDGED = 1L << 61;
  private static final long REFUSED = 1L << 62;
  private static final long FOUND = 1L << 63;
  private static final int SENT_FIELD = 0;
  private static final int ACKNOWLEDGED_FIELD = 1;

  private final List<long[]> pages = new ArrayList<>();
  private final List<int[]> timePages = new ArrayList<>();
  private final Expiry expiry;
  private int writeCount;
  private long maxEpoch;

  WriteLedger(Expiry expiry) {
    this.expiry = expiry;
  }

  /** Adds a write of unknown outcome, and returns its index. */
  int addWrite(int sentMillis) {
    if (writeCount % PAGE_ENTRY_COUNT == 0) {
      pages.add(new long[PAGE_ENTRY_COUNT]);
      if (expiry.ttl() != null) {
        timePages.add(new int[2 * PAGE_ENTRY_COUNT]);
      }
    }
    setTime(writeCount, SENT_FIELD, sentMillis);
    writeCount = Math.incrementExact(writeCount);
    return writeCount - 1;
  }

  int getWriteCount() {
    return writeCount;
  }

  /**
   * Records an acknowledgement. {@code receipt} is null on a path that sends lost rows again by
   * itself.
   */
  void markAcknowledged(int index, @Nullable Receipt receipt, int acknowledgedMillis) {
    setTime(index, ACKNOWLEDGED_FIELD, acknowledgedMillis);
    long bits = 0;
    if (receipt != null) {
      maxEpoch = Math.max(maxEpoch, receipt.epoch());
      bits =
          (maskBits(receipt.epoch(), EPOCH_BITS) << PARTITION_BITS | receipt.partition())
                  << POSITION_BITS
              | maskBits(receipt.position(), POSITION_BITS);
    }
    setBits(index, ACKNOWLEDGED | bits);
  }

  void markRefused(int index) {
    setBits(index, REFUSED);
  }

  void markFound(int index) {
    setBits(index, FOUND);
  }

  boolean isAcknowledged(int index) {
    return index >= 0 && index < writeCount && (getBits(index) & ACKNOWLEDGED) != 0;
  }

  /**
   * Returns whether a read that began at {@code readMillis} may return the row: it has been sent,
   * has not failed with a promise that it was not applied, and need not have expired.
   */
  boolean isPossiblyVisible(int index, int readMillis) {
    return index >= 0
        && index < writeCount
        && (getBits(index) & REFUSED) == 0
        && !(isAcknowledged(index)
            && expiry.isCertainlyExpired(getTime(index, ACKNOWLEDGED_FIELD), readMillis));
  }

  boolean isPossiblyExpired(int index) {
    return expiry.isPossiblyExpired(getTime(index, SENT_FIELD));
  }

  boolean isFound(int index) {
    return (getBits(index) & FOUND) != 0;
  }

  /**
   * Returns the receipt without its version, if there is one. The epoch is exact if it is among the
   * last 1,024.
   */
  @Nullable Receipt findReceipt(int index) {
    long bits = maskBits(getBits(index), EPOCH_BITS + PARTITION_BITS + POSITION_BITS);
    long epochAge = maskBits(maxEpoch - (bits >>> (PARTITION_BITS + POSITION_BITS)), EPOCH_BITS);
    return bits == 0
        ? null
        : new Receipt(
            maxEpoch - epochAge,
            (int) maskBits(bits >>> POSITION_BITS, PARTITION_BITS),
            maskBits(bits, POSITION_BITS),
            0);
  }

  private static long maskBits(long value, int bitCount) {
    return value & ((1L << bitCount) - 1);
  }

  private int getTime(int index, int field) {
    return timePages.isEmpty()
        ? 0
        : timePages.get(index / PAGE_ENTRY_COUNT)[index % PAGE_ENTRY_COUNT * 2 + field];
  }

  private void setTime(int index, int field, int millis) {
    if (!timePages.isEmpty()) {
      timePages.get(index / PAGE_ENTRY_COUNT)[index % PAGE_ENTRY_COUNT * 2 + field] = millis;
    }
  }

  private long getBits(int index) {
    return pages.get(index / PAGE_ENTRY_COUNT)[index % PAGE_ENTRY_COUNT];
  }

  private void setBits(int index, long bits) {
    pages.get(index / PAGE_ENTRY_COUNT)[index % PAGE_ENTRY_COUNT] |= bits;
  }
}
