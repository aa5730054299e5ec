package io.batondb.bench.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.bench.check.Findings.Kind;
import io.batondb.client.KeyRange;
import io.batondb.protocol.Receipt;
import io.batondb.protocol.schema.RowCodec;
import io.batondb.protocol.schema.RowKeys;
import io.batondb.protocol.schema.RowRange;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Runs concurrent writes and reads against an in-memory table, with and without a defect. */
class SeriesTest {
  private static final int STEP_COUNT = 60_000;
  private static final int MAX_PENDING_COUNT = 40;
  private static final Duration TTL = Duration.ofSeconds(15);

  enum Layout {
    ORDINARY,
    STEADY,
    HOT,
    SHARED
  }

  enum Defect {
    NONE,
    DROPS_WRITES,
    CHANGES_CONTENT,
    APPLIES_REFUSED_WRITES,
    READS_STALE_COPY,
    FAILS_OVER,
    EXPIRES_EARLY,
    NEVER_EXPIRES
  }

  @ParameterizedTest
  @EnumSource
  void correctTableHasNoFindings(Layout layout) {
    for (long seed = 0; seed < 5; seed++) {
      var model = new Model(layout, Defect.NONE, seed);
      assertThat(model.runAndCheck(_ -> false)).as("seed=%d", seed).isEmpty();
      assertThat(model.checkedCount).isEqualTo(model.acknowledgedCount).isPositive();
    }
  }

  @ParameterizedTest
  @EnumSource
  void droppedWritesAreLostWritesAndWrongReads(Layout layout) {
    assertThat(new Model(layout, Defect.DROPS_WRITES, 1).runAndCheck(_ -> false))
        .containsOnlyKeys(Kind.LOST_WRITE, Kind.WRONG_READ);
  }

  @ParameterizedTest
  @EnumSource
  void changedContentIsALostWriteAndAWrongRead(Layout layout) {
    assertThat(new Model(layout, Defect.CHANGES_CONTENT, 1).runAndCheck(_ -> false))
        .containsOnlyKeys(Kind.LOST_WRITE, Kind.WRONG_READ);
  }

  @ParameterizedTest
  @EnumSource
  void visibleRefusedWriteIsAWrongRead(Layout layout) {
    assertThat(new Model(layout, Defect.APPLIES_REFUSED_WRITES, 1).runAndCheck(_ -> false))
        .containsKey(Kind.WRONG_READ);
  }

  @ParameterizedTest
  @EnumSource
  void staleReadIsAWrongReadButNoLoss(Layout layout) {
    assertThat(new Model(layout, Defect.READS_STALE_COPY, 1).runAndCheck(_ -> false))
        .containsOnlyKeys(Kind.WRONG_READ);
  }

  @ParameterizedTest
  @EnumSource
  void expiredRowsAreNoViolation(Layout layout) {
    var model = new Model(layout, Defect.NONE, 1, TTL);
    Map<Kind, Long> counts = model.runAndCheck(_ -> false);
    assertThat(counts.keySet()).isSubsetOf(Kind.EXPIRED_WRITE);
    assertThat(model.checkedCount).isGreaterThan(model.acknowledgedCount / 5);
    assertThat(model.checkedCount + counts.getOrDefault(Kind.EXPIRED_WRITE, 0L))
        .isEqualTo(model.acknowledgedCount);
  }

  @Test
  void earlyAndLateExpiryAreViolations() {
    assertThat(new Model(Layout.STEADY, Defect.EXPIRES_EARLY, 1, TTL).runAndCheck(_ -> false))
        .containsKeys(Kind.LOST_WRITE, Kind.WRONG_READ);
    assertThat(new Model(Layout.STEADY, Defect.NEVER_EXPIRES, 1, TTL).runAndCheck(_ -> false))
        .containsOnlyKeys(Kind.WRONG_READ, Kind.EXPIRED_WRITE);
  }

  @Test
  void steadyParcelHasEightScansThatSpanMostOfTheTtl() {
    var order = ParcelOrder.createSteady(1000, Duration.ofSeconds(100));
    Map<Integer, List<Integer>> indexesByParcel =
        IntStream.range(0, 200_000)
            .boxed()
            .collect(Collectors.groupingBy(order::getFirstScanIndex));
    indexesByParcel.keySet().removeIf(firstIndex -> firstIndex < 0 || firstIndex >= 100_000);
    assertThat(indexesByParcel.values())
        .hasSize(12_500)
        .allMatch(indexes ->
            indexes.size() == 8 && (indexes.getLast() - indexes.getFirst()) / 1000 == 70);
  }

  @Test
  void rangesOfASliceHaveAllOfItsParcelsAndFewOthers() {
    var slice = new HashSlice(17, 40, 24);
    List<RowRange> ranges = slice.computeRanges();
    var codec = new RowCodec(ScanRows.SCHEMA);
    assertThat(countRowsInRanges(new ScanRows(1, slice, Expiry.NEVER), codec, ranges))
        .isEqualTo(10_000);
    assertThat(countRowsInRanges(new ScanRows(1, HashSlice.WHOLE, Expiry.NEVER), codec, ranges))
        .isBetween(200L, 350L);
  }

  private static long countRowsInRanges(ScanRows rows, RowCodec codec, List<RowRange> ranges) {
    return IntStream.range(0, 10_000)
        .mapToObj(index -> codec.encodeKey(rows.createRow(index, index, 0).toArray()))
        .filter(key -> {
          RowRange range = ranges.get(RowKeys.getPartition(key, 0, ranges.size()));
          return isBefore(range.lowerKey(), key) && isBefore(key, range.upperKey());
        })
        .count();
  }

  private static boolean isBefore(byte @Nullable [] first, byte @Nullable [] second) {
    return first == null
        || second == null
        || Long.compareUnsigned(
                RowKeys.hashPartitionKey(first, 0), RowKeys.hashPartitionKey(second, 0))
            < 0;
  }

  @Test
  void lossReportExcusesExactlyTheWritesThatItCovers() {
    Map<Kind, Long> covered =
        new Model(Layout.ORDINARY, Defect.FAILS_OVER, 1)
            .runAndCheck(receipt -> receipt.position() > 1000 && receipt.position() <= 2000);
    Map<Kind, Long> partlyCovered =
        new Model(Layout.ORDINARY, Defect.FAILS_OVER, 1)
            .runAndCheck(receipt -> receipt.position() > 1500 && receipt.position() <= 2000);
    assertThat(covered).containsOnlyKeys(Kind.REPORTED_LOSS);
    assertThat(partlyCovered)
        .containsOnlyKeys(Kind.REPORTED_LOSS, Kind.LOST_WRITE, Kind.WRONG_READ);
    assertThat(partlyCovered.get(Kind.REPORTED_LOSS) + partlyCovered.get(Kind.LOST_WRITE))
        .isEqualTo(covered.get(Kind.REPORTED_LOSS));
  }

  @Test
  void oneMissingRowOfALoadIsFoundAndNoReportExcusesIt() {
    var findings = new Findings();
    var series =
        ScanSeries.forOrdinaryParcels(
            1, new ScanRows(1, HashSlice.WHOLE, Expiry.NEVER), findings, ParcelOrder.DENSE);
    series.recordLoad(50_000, 40_000, 0, 0);
    IntStream.range(0, 45_000)
        .filter(index -> index != 39_999)
        .forEach(index -> series.recordStoredRow(index, series.createRow(index).toArray(), 0));
    findings.applyLossReports(_ -> true);
    assertThat(series.checkWrites()).isEqualTo(40_000);
    assertThat(findings.getCounts()).isEqualTo(Map.of(Kind.LOST_WRITE, 1L));
    assertThat(findings.getExamples())
        .singleElement()
        .asString()
        .contains(series.createRow(39_999).parcelId());
  }

  @Test
  void ledgerKeepsEpochPartitionAndPosition() {
    var ledger = new WriteLedger(Expiry.NEVER);
    List<Receipt> receipts =
        List.of(
            new Receipt(1023, 4095, (1L << 39) - 1, 0),
            new Receipt(1024, 0, 1, 0),
            new Receipt(2000, 7, 99, 0));
    receipts.forEach(receipt -> ledger.markAcknowledged(ledger.addWrite(0), receipt, 0));
    ledger.markFound(0);
    assertThat(IntStream.range(0, 3).mapToObj(ledger::findReceipt)).isEqualTo(receipts);
  }

  /**
   * Each operation begins, takes effect and is answered in three steps, which interleave with those
   * of others.
   */
  private static final class Model {
    private final Findings findings = new Findings();
    private final Series series;
    private final Defect defect;
    private final Layout layout;
    private final RandomGenerator random;
    private final Map<Object, NavigableMap<Instant, Object[]>> table = new HashMap<>();
    private final Map<Object, NavigableMap<Instant, Object[]>> staleCopy = new HashMap<>();
    private final List<Runnable> pendingSteps = new ArrayList<>();
    private long position;
    private long acknowledgedCount;
    private long checkedCount;
    private int nowMillis;
    private final @Nullable Duration ttl;
    private final IdentityHashMap<Object[], Integer> writeMillisByRow = new IdentityHashMap<>();

    Model(Layout layout, Defect defect, long seed) {
      this(layout, defect, seed, null);
    }

    /** Each step takes a millisecond. */
    Model(Layout layout, Defect defect, long seed, @Nullable Duration ttl) {
      this.ttl = ttl;
      this.defect = defect;
      this.layout = layout;
      random = new SplittableRandom(seed);
      var rows = new ScanRows(seed, HashSlice.WHOLE, new Expiry(ttl, () -> nowMillis));
      series =
          switch (layout) {
            case ORDINARY -> ScanSeries.forOrdinaryParcels(7, rows, findings, ParcelOrder.DENSE);
            case STEADY ->
                ScanSeries.forOrdinaryParcels(
                    7, rows, findings, ParcelOrder.createSteady(300, TTL));
            case HOT -> ScanSeries.forHotParcels(7, rows, findings, 10);
            case SHARED -> new SharedKeys(7, rows, findings, 10);
          };
    }

    Map<Kind, Long> runAndCheck(Predicate<Receipt> isLost) {
      for (int step = 0; step < STEP_COUNT || !pendingSteps.isEmpty(); step++) {
        nowMillis++;
        if (step >= STEP_COUNT || pendingSteps.size() > random.nextInt(MAX_PENDING_COUNT)) {
          pendingSteps.remove(random.nextInt(pendingSteps.size())).run();
        } else if (random.nextInt(4) > 0) {
          Series.Write write = series.beginWrite(random);
          pendingSteps.add(() -> executeWrite(write));
        } else {
          Series.Read read =
              series instanceof ScanSeries scans
                      && layout == Layout.STEADY
                      && random.nextInt(10) == 0
                  ? scans.beginUnknownRead(random)
                  : series.beginRead(random);
          pendingSteps.add(() -> executeRead(read));
        }
      }
      findings.applyLossReports(isLost);
      table
          .values()
          .forEach(parcel ->
              selectLiveRows(parcel)
                  .forEach(row ->
                      series.recordStoredRow(
                          ScanRows.getIndex(ScanRows.parseRowId(row)), row, nowMillis)));
      checkedCount = series.checkWrites();
      return findings.getCounts();
    }

    private void executeWrite(Series.Write write) {
      int outcome = random.nextInt(20);
      boolean refused = outcome == 0;
      boolean unknown = outcome == 1;
      position++;
      var receipt = new Receipt(1, 0, position, position);
      if (refused ? defect == Defect.APPLIES_REFUSED_WRITES : (!unknown || random.nextBoolean())) {
        applyWrite(write);
      }
      if (refused) {
        pendingSteps.add(write::markRefused);
      } else if (!unknown) {
        acknowledgedCount++;
        pendingSteps.add(() -> write.markAcknowledged(receipt));
      }
    }

    private void applyWrite(Series.Write write) {
      Object[] values = write.getRow().toArray();
      writeMillisByRow.put(values, nowMillis);
      boolean affected = random.nextInt(4) == 0;
      if (affected && defect == Defect.CHANGES_CONTENT) {
        values[values.length - 1] = "other";
      }
      if ((affected && defect == Defect.DROPS_WRITES)
          || (defect == Defect.FAILS_OVER && position > 1000 && position <= 2000)) {
        return;
      }
      for (var copy : affected ? List.of(table) : List.of(table, staleCopy)) {
        copy.computeIfAbsent(values[0], _ -> new TreeMap<>())
            .compute(write.getRow().scannedAt(), (_, _) -> write.isDelete() ? null : values);
      }
    }

    private List<Object[]> selectLiveRows(Map<Instant, Object[]> parcel) {
      long ttlMillis =
          ttl == null || defect == Defect.NEVER_EXPIRES
              ? Long.MAX_VALUE
              : ttl.toMillis() - (defect == Defect.EXPIRES_EARLY ? 2000 : 0);
      return parcel.values().stream()
          .filter(row -> nowMillis - writeMillisByRow.getOrDefault(row, 0) < ttlMillis)
          .toList();
    }

    private void executeRead(Series.Read read) {
      KeyRange range = read.getRange();
      var parcel =
          (defect == Defect.READS_STALE_COPY ? staleCopy : table)
              .getOrDefault(range.partitionKey(), new TreeMap<>());
      List<Object[]> answer =
          selectLiveRows(
              range.fromInclusive().isEmpty()
                  ? parcel
                  : parcel.subMap(
                      (Instant) range.fromInclusive().getFirst(),
                      (Instant) range.toExclusive().getFirst()));
      pendingSteps.add(() -> read.checkResponse(answer));
    }
  }
}
