package io.batondb.bench.check;

import java.time.Duration;

/**
 * Assigns the rows of a series to parcels. The 8 scans of a parcel are {@code stride} indexes
 * apart, and {@code runLength} consecutive indexes have the same scan number.
 *
 * @param readIndexCount look-ups choose among the parcels of this many latest rows
 */
public record ParcelOrder(int stride, int runLength, int readIndexCount) {
  static final int SCANS_PER_PARCEL = 8;

  /** 1,024 parcels receive all of their scans, and then the next 1,024. */
  public static final ParcelOrder DENSE = createRounds(1024);

  private static final int STRIDES_PER_TTL = 10;
  private static final int MAX_STRIDE = 1 << 26;

  static ParcelOrder createRounds(int parcelCount) {
    return new ParcelOrder(parcelCount, parcelCount, Integer.MAX_VALUE);
  }

  /**
   * Returns the order in which a parcel's scans span 70% of {@code ttl} at {@code rowsPerSecond},
   * and new parcels begin evenly. The earliest parcels have only their later scans.
   */
  public static ParcelOrder createSteady(double rowsPerSecond, Duration ttl) {
    long rowCount = (long) (rowsPerSecond * (double) ttl.toMillis() / 1000);
    int parcelCount =
        Math.clamp(rowCount / STRIDES_PER_TTL / SCANS_PER_PARCEL, 1, MAX_STRIDE / SCANS_PER_PARCEL);
    // The remainder of 1 takes each stride to the next scan number.
    int stride = parcelCount * SCANS_PER_PARCEL + 1;
    return new ParcelOrder(stride, 1, stride * STRIDES_PER_TTL);
  }

  /** Returns the index of the first scan of the parcel at {@code index}. It may be negative. */
  int getFirstScanIndex(int index) {
    return index - index / runLength % SCANS_PER_PARCEL * stride;
  }
}
