package io.batondb.peers;

import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Writes new rows to an empty table, and afterwards reads a sample of the acknowledged ones. */
final class WriteWorkload implements Workload {
  private static final int PARCELS_PER_BLOCK = 16_384;
  private static final int ROWS_PER_BLOCK = PARCELS_PER_BLOCK * ScanRow.SCANS_PER_PARCEL;
  private static final int HOT_PARCEL_COUNT = 100;
  private static final int HOT_PERCENT = 5;
  private static final int SAMPLE_SIZE = 256;

  private final Backend backend;
  private final boolean isBulk;
  private final AtomicLong nextSequence = new AtomicLong();

  /** One row of each of the most recently acknowledged requests, by sequence modulo the length. */
  private final AtomicReferenceArray<@Nullable ScanRow> sample =
      new AtomicReferenceArray<>(SAMPLE_SIZE);

  WriteWorkload(Backend backend, boolean isBulk) {
    this.backend = backend;
    this.isBulk = isBulk;
  }

  @Override
  public void prepareTable() throws Exception {
    backend.truncateTable();
    for (int index = 0; index < SAMPLE_SIZE; index++) {
      sample.set(index, null);
    }
  }

  @Override
  public CompletionStage<?> sendRequest() {
    long sequence = nextSequence.getAndIncrement();
    int parcelCount = backend.getParcelsPerBatch();
    List<ScanRow> rows =
        isBulk
            ? ScanRow.createParcels(sequence * parcelCount, parcelCount)
            : List.of(createSingleRow(sequence));
    ScanRow lastRow = rows.get(rows.size() - 1);
    return (isBulk ? backend.writeBatch(rows) : backend.writeRow(lastRow))
        .thenRun(() -> sample.set((int) (sequence % SAMPLE_SIZE), lastRow));
  }

  @Override
  public int getOperationsPerRequest() {
    return isBulk ? backend.getParcelsPerBatch() * ScanRow.SCANS_PER_PARCEL : 1;
  }

  @Override
  public long countMismatches() {
    List<CompletableFuture<Boolean>> checks =
        IntStream.range(0, SAMPLE_SIZE)
            .mapToObj(sample::get)
            .filter(Objects::nonNull)
            .map(this::checkRow)
            .toList();
    return checks.stream().filter(check -> !check.join()).count();
  }

  private CompletableFuture<Boolean> checkRow(ScanRow row) {
    return backend
        .readParcel(row.parcelId())
        .thenApply(rows -> rows.contains(row))
        .toCompletableFuture();
  }

  /**
   * A parcel's scans are {@link #PARCELS_PER_BLOCK} requests apart. Hot parcels have negative
   * indexes.
   */
  private static ScanRow createSingleRow(long sequence) {
    var random = new SplittableRandom(~sequence);
    if (random.nextInt(100) < HOT_PERCENT) {
      return ScanRow.createRow(-1 - random.nextInt(HOT_PARCEL_COUNT), sequence);
    }
    long parcelIndex = sequence / ROWS_PER_BLOCK * PARCELS_PER_BLOCK + sequence % PARCELS_PER_BLOCK;
    return ScanRow.createRow(parcelIndex, sequence % ROWS_PER_BLOCK / PARCELS_PER_BLOCK);
  }
}
