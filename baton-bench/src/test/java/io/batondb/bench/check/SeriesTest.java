package io.batondb.bench.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.bench.check.Findings.Kind;
import io.batondb.client.KeyRange;
import io.batondb.protocol.Receipt;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Runs concurrent writes and reads against an in-memory table, with and without a defect. */
class SeriesTest {
  private static final int STEP_COUNT = 60_000;
  private static final int MAX_PENDING_COUNT = 40;

  enum Layout {
    ORDINARY,
    HOT,
    SHARED
  }

  enum Defect {
    NONE,
    DROPS_WRITES,
    CHANGES_CONTENT,
    APPLIES_REFUSED_WRITES,
    READS_STALE_COPY,
    FAILS_OVER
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
    var series = ScanSeries.forOrdinaryParcels(1, new ScanRows(1), findings);
    series.recordLoad(50_000, 40_000);
    IntStream.range(0, 45_000)
        .filter(index -> index != 39_999)
        .forEach(index -> series.recordStoredRow(index, series.createRow(index).toArray()));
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
    var ledger = new WriteLedger();
    List<Receipt> receipts =
        List.of(
            new Receipt(1023, 4095, (1L << 39) - 1, 0),
            new Receipt(1024, 0, 1, 0),
            new Receipt(2000, 7, 99, 0));
    receipts.forEach(receipt -> ledger.markAcknowledged(ledger.addWrite(), receipt));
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
    private final RandomGenerator random;
    private final Map<Object, NavigableMap<Instant, Object[]>> table = new HashMap<>();
    private final Map<Object, NavigableMap<Instant, Object[]>> staleCopy = new HashMap<>();
    private final List<Runnable> pendingSteps = new ArrayList<>();
    private long position;
    private long acknowledgedCount;
    private long checkedCount;

    Model(Layout layout, Defect defect, long seed) {
      this.defect = defect;
      random = new SplittableRandom(seed);
      var rows = new ScanRows(seed);
      series =
          switch (layout) {
            case ORDINARY -> ScanSeries.forOrdinaryParcels(7, rows, findings);
            case HOT -> ScanSeries.forHotParcels(7, rows, findings, 10);
            case SHARED -> new SharedKeys(7, rows, findings, 10);
          };
    }

    Map<Kind, Long> runAndCheck(Predicate<Receipt> isLost) {
      for (int step = 0; step < STEP_COUNT || !pendingSteps.isEmpty(); step++) {
        if (step >= STEP_COUNT || pendingSteps.size() > random.nextInt(MAX_PENDING_COUNT)) {
          pendingSteps.remove(random.nextInt(pendingSteps.size())).run();
        } else if (random.nextInt(4) > 0) {
          Series.Write write = series.beginWrite(random);
          pendingSteps.add(() -> executeWrite(write));
        } else {
          Series.Read read = series.beginRead(random);
          pendingSteps.add(() -> executeRead(read));
        }
      }
      findings.applyLossReports(isLost);
      table
          .values()
          .forEach(parcel ->
              parcel
                  .values()
                  .forEach(row ->
                      series.recordStoredRow(ScanRows.getIndex(ScanRows.parseRowId(row)), row)));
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

    private void executeRead(Series.Read read) {
      KeyRange range = read.getRange();
      var parcel =
          (defect == Defect.READS_STALE_COPY ? staleCopy : table)
              .getOrDefault(range.partitionKey(), new TreeMap<>());
      List<Object[]> answer =
          List.copyOf(
              (range.fromInclusive().isEmpty()
                      ? parcel
                      : parcel.subMap(
                          (Instant) range.fromInclusive().getFirst(),
                          (Instant) range.toExclusive().getFirst()))
                  .values());
      pendingSteps.add(() -> read.checkResponse(answer));
    }
  }
}
