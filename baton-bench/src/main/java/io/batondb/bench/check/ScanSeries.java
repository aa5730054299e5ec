package io.batondb.bench.check;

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
  private static final int SCANS_PER_PARCEL = 8;
  private static final int PARCELS_PER_ROUND = 1024;

  private final int id;
  private final ScanRows rows;
  private final Findings findings;
  private final boolean hot;
  private final int parcelsPerRound;
  private final WriteLedger ledger = new WriteLedger();

  private ScanSeries(int id, ScanRows rows, Findings findings, boolean hot, int parcelsPerRound) {
    this.id = id;
    this.rows = rows;
    this.findings = findings;
    this.hot = hot;
    this.parcelsPerRound = parcelsPerRound;
  }

  public static ScanSeries forOrdinaryParcels(int id, ScanRows rows, Findings findings) {
    return new ScanSeries(id, rows, findings, false, PARCELS_PER_ROUND);
  }

  public static ScanSeries forHotParcels(
      int id, ScanRows rows, Findings findings, int parcelCount) {
    return new ScanSeries(id, rows, findings, true, parcelCount);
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
    return hot ? -1L - index % parcelsPerRound : ScanRows.createRowId(id, getFirstScanIndex(index));
  }

  private int getFirstScanIndex(int index) {
    return index - index / parcelsPerRound % SCANS_PER_PARCEL * parcelsPerRound;
  }

  /**
   * Records a load that has sent {@code sentCount} rows, of which the first {@code committedCount}
   * are acknowledged.
   */
  public void recordLoad(long sentCount, long committedCount) {
    while (ledger.getWriteCount() < sentCount) {
      int index = ledger.addWrite();
      if (index < committedCount) {
        ledger.markAcknowledged(index, null);
      }
    }
  }

  @Override
  public Write beginWrite(RandomGenerator random) {
    return new ScanWrite(ledger.addWrite());
  }

  /**
   * Reads the history of a parcel that has been written: all of it, or this series' latest 8 scans
   * if it is hot.
   */
  @Override
  public Read beginRead(RandomGenerator random) {
    int writeCount = Math.max(1, ledger.getWriteCount());
    if (!hot) {
      return new HistoryRead(getFirstScanIndex(random.nextInt(writeCount)));
    }
    int firstRound = Math.max(0, writeCount / parcelsPerRound - SCANS_PER_PARCEL + 1);
    return new HistoryRead(firstRound * parcelsPerRound + random.nextInt(parcelsPerRound));
  }

  private boolean isPossibleRow(int index, @Nullable Object[] values) {
    return ledger.isPossiblyApplied(index) && createRow(index).matchesValues(values);
  }

  @Override
  public void recordStoredRow(int index, @Nullable Object[] values) {
    if (isPossibleRow(index, values)) {
      ledger.markFound(index);
    } else {
      findings.addFinding(
          Findings.Kind.WRONG_READ,
          () ->
              "the final scan returned a row that no write can have stored: "
                  + Arrays.toString(values));
    }
  }

  @Override
  public long checkWrites() {
    long acknowledgedCount = 0;
    for (int index = 0; index < ledger.getWriteCount(); index++) {
      if (ledger.isAcknowledged(index)) {
        acknowledgedCount++;
        if (!ledger.isFound(index)) {
          reportMissingRow(index);
        }
      }
    }
    return acknowledgedCount;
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
      ledger.markAcknowledged(index, receipt);
    }

    @Override
    public void markRefused() {
      ledger.markRefused(index);
    }
  }

  private final class HistoryRead implements Read {
    private final int firstIndex;
    private final boolean[] required = new boolean[SCANS_PER_PARCEL];

    HistoryRead(int firstIndex) {
      this.firstIndex = firstIndex;
      for (int scan = 0; scan < SCANS_PER_PARCEL; scan++) {
        required[scan] = ledger.isAcknowledged(getIndex(scan));
      }
    }

    private int getIndex(int scan) {
      return firstIndex + scan * parcelsPerRound;
    }

    private long getRowId(int scan) {
      return ScanRows.createRowId(id, getIndex(scan));
    }

    @Override
    public KeyRange getRange() {
      var parcel = KeyRange.of(rows.formatParcelId(getParcelNumber(firstIndex)));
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
            && isPossibleRow(getIndex(scan), answer.get(matchCount))) {
          matchCount++;
        } else if (required[scan]) {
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
