package io.batondb.peers;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;

/** Reads the 8 rows of a random preloaded parcel, and compares every column. */
final class ReadWorkload implements Workload {
  private static final int PARCEL_COUNT = 32_768;
  private static final int PRELOAD_CONCURRENCY = 512;

  private final Backend backend;
  private final LongAdder mismatchCount = new LongAdder();
  private boolean isPreloaded;

  ReadWorkload(Backend backend) {
    this.backend = backend;
  }

  @Override
  public void prepareTable() throws Exception {
    if (isPreloaded) {
      return;
    }
    backend.truncateTable();
    int batchSize = backend.getParcelsPerBatch();
    Queue<CompletableFuture<?>> writes = new ArrayDeque<>();
    for (int parcelIndex = 0; parcelIndex < PARCEL_COUNT; parcelIndex += batchSize) {
      writes.add(
          backend.writeBatch(ScanRow.createParcels(parcelIndex, batchSize)).toCompletableFuture());
      if (writes.size() == PRELOAD_CONCURRENCY) {
        writes.remove().join();
      }
    }
    writes.forEach(CompletableFuture::join);
    isPreloaded = true;
  }

  @Override
  public CompletionStage<?> sendRequest() {
    List<ScanRow> expectedRows =
        ScanRow.createParcels(ThreadLocalRandom.current().nextInt(PARCEL_COUNT), 1);
    return backend
        .readParcel(expectedRows.get(0).parcelId())
        .thenAccept(rows -> mismatchCount.add(rows.equals(expectedRows) ? 0 : 1));
  }

  @Override
  public int getOperationsPerRequest() {
    return 1;
  }

  @Override
  public long countMismatches() {
    return mismatchCount.sum();
  }
}
