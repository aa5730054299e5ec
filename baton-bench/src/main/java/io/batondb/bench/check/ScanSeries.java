package io.batondb.bench.check;

import static io.batondb.bench.check.ParcelOrder.SCANS_PER_PARCEL;

import io.batondb.client.KeyRange;
import io.batondb.protocol.Receipt;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Rows that are each written once. Consecutive rows go to different parcels, in rounds. An ordinary
 * parcel belongs to one series and receives 8 scans. A hot parcel receives scans from every hot
 * series, without limit.
 */
public final class ScanSeries implements Series {
  /** Marks the numbers of parcels whose first scans precede the series, or that have no scan. */
  private static final long PARTIAL_PARCEL_BIT = 1L << 61;

  private static final long UNKNOWN_PARCEL_BIT = 1L << 62;

  private final int id;
  private final ScanRows rows;
  private final Findings findings;
  private final boolean hot;
  private final ParcelOrder order;
  private final WriteLedger ledger;

  private ScanSeries(int id, ScanRows rows, Findings findings, boolean hot, ParcelOrder order) {
    this.id = id;
    this.rows = rows;
    this.findings = findings;
    this.hot = hot;
    this.order = order;
    ledger = new WriteLedger(rows.expiry());
  }

  public static ScanSeries forOrdinaryParcels(
      int id, ScanRows rows, Findings findings, ParcelOrder order) {
    return new ScanSeries(id, rows, findings, false, order);
  }

  public static ScanSeries forHotParcels(
      int id, ScanRows rows, Findings findings, int parcelCount) {
    return new ScanSeries(id, rows, findings, true, ParcelOrder.createRounds(parcelCount));
  }

  @Override
  public int getId() {
    return id;
  }

  /**
   * Returns the row at {@code index}, whether or not it has been written. Any thread may call it.
   */
  public ScanRows.Row createRow(int index) {
    return rows.createRow(getParcelNumber(index), ScanRows.createRowId(id, index), 0);
  }

  private long getParcelNumber(int index) {
    return hot
        ? ScanRows.getHotParcelNumber(index % order.stride())
        : getOrdinaryParcelNumber(order.getFirstScanIndex(index));
  }

  private long getOrdinaryParcelNumber(int firstIndex) {
    return ScanRows.createRowId(id, Math.abs(firstIndex))
        | (firstIndex < 0 ? PARTIAL_PARCEL_BIT : 0);
  }

  /**
   * Records the next load, which has sent {@code sentCount} rows, of which the first {@code
   * committedCount} are acknowledged. Its version is from between {@code startMillis} and {@code
   * endMillis}.
   */
  public void recordLoad(long sentCount, long committedCount, int startMillis, int endMillis) {
    for (long row = 0; row < sentCount; row++) {
      int index = ledger.addWrite(startMillis);
      if (row < committedCount) {
        ledger.markAcknowledged(index, null, endMillis);
      }
    }
  }

  @Override
  public Write beginWrite(RandomGenerator random) {
    return new ScanWrite(ledger.addWrite(rows.expiry().getNowMillis()));
  }

  /**
   * Reads the history of a parcel that has been written: all of it, or this series' latest 8 scans
   * if it is hot.
   */
  @Override
  public Read beginRead(RandomGenerator random) {
    int writeCount = Math.max(1, ledger.getWriteCount());
    if (!hot) {
      int index = random.nextInt(Math.max(0, writeCount - order.readIndexCount()), writeCount);
      return new HistoryRead(getParcelNumber(index), order.getFirstScanIndex(index));
    }
    int firstRound = Math.max(0, writeCount / order.stride() - SCANS_PER_PARCEL + 1);
    int firstIndex = firstRound * order.stride() + random.nextInt(order.stride());
    return new HistoryRead(getParcelNumber(firstIndex), firstIndex);
  }

  /** Reads the history of a parcel that no series writes. This series must be an ordinary one. */
  public Read beginUnknownRead(RandomGenerator random) {
    return new HistoryRead(
        UNKNOWN_PARCEL_BIT | random.nextLong(UNKNOWN_PARCEL_BIT), Integer.MIN_VALUE);
  }

  private boolean isPossibleRow(int index, @Nullable Object[] values, int readMillis) {
    return ledger.isPossiblyVisible(index, readMillis) && createRow(index).matchesValues(values);
  }

  @Override
  public void recordStoredRow(int index, @Nullable Object[] values, int readMillis) {
    if (isPossibleRow(index, values, readMillis)) {
      ledger.markFound(index);
    } else {
      findings.addFinding(
          Findings.Kind.WRONG_READ,
          () ->
              "the final scan returned a row that no write can have stored, or that has expired: "
                  + Arrays.toString(values));
    }
  }

  @Override
  public long checkWrites() {
    long checkedCount = 0;
    long expiredCount = 0;
    for (int index = 0; index < ledger.getWriteCount(); index++) {
      if (!ledger.isAcknowledged(index)) {
        continue;
      }
      if (ledger.isFound(index)) {
        checkedCount++;
      } else if (ledger.isPossiblyExpired(index)) {
        expiredCount++;
      } else {
        checkedCount++;
        reportMissingRow(index);
      }
    }
    findings.addCount(Findings.Kind.EXPIRED_WRITE, expiredCount);
    return checkedCount;
  }

  private void reportMissingRow(int index) {
    List<Receipt> receipts = findReceipts(List.of(index));
    findings.addUnlessLost(
        Findings.Kind.LOST_WRITE,
        receipts,
        () ->
            "the Active lacks %s, receipts=%s".formatted(createRow(index).describeKey(), receipts));
  }

  private List<Receipt> findReceipts(List<Integer> indexes) {
    return indexes.stream().flatMap(index -> Stream.ofNullable(ledger.findReceipt(index))).toList();
  }

  private final class ScanWrite implements Write {
    private final int index;

    ScanWrite(int index) {
      this.index = index;
    }

    @Override
    public ScanRows.Row getRow() {
      return createRow(index);
    }

    @Override
    public boolean isDelete() {
      return false;
    }

    @Override
    public void markAcknowledged(@Nullable Receipt receipt) {
      ledger.markAcknowledged(index, receipt, rows.expiry().getNowMillis());
    }

    @Override
    public void markRefused() {
      ledger.markRefused(index);
    }
  }

  private final class HistoryRead implements Read {
    private final long parcelNumber;
    private final int firstIndex;
    private final int startMillis = rows.expiry().getNowMillis();
    private final boolean[] required = new boolean[SCANS_PER_PARCEL];

    HistoryRead(long parcelNumber, int firstIndex) {
      this.parcelNumber = parcelNumber;
      this.firstIndex = firstIndex;
      for (int scan = 0; scan < SCANS_PER_PARCEL; scan++) {
        required[scan] = ledger.isAcknowledged(getIndex(scan));
      }
    }

    private int getIndex(int scan) {
      return firstIndex + scan * order.stride();
    }

    private long getRowId(int scan) {
      return ScanRows.createRowId(id, getIndex(scan));
    }

    @Override
    public KeyRange getRange() {
      var parcel = KeyRange.of(rows.formatParcelId(parcelNumber));
      return hot
          ? parcel
              .withFrom(ScanRows.formatRowId(getRowId(0)))
              .withTo(ScanRows.formatRowId(getRowId(SCANS_PER_PARCEL)))
          : parcel;
    }

    @Override
    public void checkResponse(List<@Nullable Object[]> answer) {
      var missingIndexes = new ArrayList<Integer>();
      int matchCount = 0;
      for (int scan = 0; scan < SCANS_PER_PARCEL; scan++) {
        if (matchCount < answer.size()
            && ScanRows.parseRowId(answer.get(matchCount)) == getRowId(scan)
            && isPossibleRow(getIndex(scan), answer.get(matchCount), startMillis)) {
          matchCount++;
        } else if (required[scan] && !ledger.isPossiblyExpired(getIndex(scan))) {
          missingIndexes.add(getIndex(scan));
        }
      }
      if (matchCount < answer.size()) {
        @Nullable Object[] row = answer.get(matchCount);
        findings.addFinding(
            Findings.Kind.WRONG_READ,
            () ->
                "the query of %s returned the unexpected row %s"
                    .formatted(getRange(), Arrays.toString(row)));
      } else if (!missingIndexes.isEmpty()) {
        findings.addUnlessLost(
            Findings.Kind.WRONG_READ,
            findReceipts(missingIndexes),
            () ->
                "a query did not return the acknowledged row "
                    + createRow(missingIndexes.getFirst()).describeKey());
      }
    }
  }
}
