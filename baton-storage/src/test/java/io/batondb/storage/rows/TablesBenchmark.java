package io.batondb.storage.rows;

import io.batondb.core.port.Retention;
import io.batondb.core.port.RowBatch;
import io.batondb.protocol.schema.RowBlock;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.stream.IntStream;

/**
 * Prints the CPU time and disk space of many tables, and of overwrites. {@code docs/benchmark.md}
 * has the commands.
 *
 * <p>Arguments: an empty directory; the table count; {@code none}, {@code write} or {@code key} for
 * the time to live, which is 30 + N days in table N; the key count; how often each key is written,
 * 4 days apart; and the maximum rows per second. The key column has times of the last 30 days.
 */
public final class TablesBenchmark {
  private static final int KEYSPACE_COUNT = 64;
  private static final int VALUE_BYTES = 200;
  private static final long DAY_MICROS = TimeUnit.DAYS.toMicros(1);
  private static final long START_MICROS = 20_000 * DAY_MICROS;

  private final SplittableRandom random = new SplittableRandom(1);
  private final byte[] text = RowStoreBenchmark.createText(random);
  private final StoreDriver driver;
  private final List<Retention> retentions;
  private final long rowsPerSecond;
  private final long startNanos = System.nanoTime();
  private final boolean[][] knownSegments;
  private long rowCount;
  private boolean checkpointing;

  private TablesBenchmark(StoreDriver driver, int tableCount, String ttlKind, long rowsPerSecond) {
    this.driver = driver;
    this.rowsPerSecond = rowsPerSecond;
    knownSegments = new boolean[KEYSPACE_COUNT][tableCount];
    String column = ttlKind.equals("key") ? TestRows.KEY_COLUMN : null;
    retentions =
        IntStream.range(0, tableCount)
            .mapToObj(index ->
                ttlKind.equals("none")
                    ? Retention.NONE
                    : new Retention(TestRows.createRule(Duration.ofDays(30 + index), column), 0, 0))
            .toList();
  }

  public static void main(String[] arguments) throws IOException {
    Path directory = Path.of(arguments[0]);
    var peakBytes = new LongAccumulator(Math::max, 0);
    try (var driver =
            new StoreDriver(directory, RowStoreSettings.forHeap(Runtime.getRuntime().maxMemory()));
        ScheduledExecutorService monitor = Executors.newSingleThreadScheduledExecutor()) {
      int passCount = Integer.parseInt(arguments[4]);
      Runnable measureDisk = () -> peakBytes.accumulate(TestRows.sumTableFileBytes(directory));
      if (passCount > 1) {
        monitor.scheduleWithFixedDelay(measureDisk, 0, 50, TimeUnit.MILLISECONDS);
      }
      var benchmark =
          new TablesBenchmark(
              driver, Integer.parseInt(arguments[1]), arguments[2], Long.parseLong(arguments[5]));
      long startCpuNanos = RowStoreBenchmark.getCpuNanos();
      for (int pass = 0; pass < passCount; pass++) {
        benchmark.writeAllKeys(
            Integer.parseInt(arguments[3]), START_MICROS + pass * 4L * DAY_MICROS);
      }
      driver.runUntil(() -> !benchmark.checkpointing);
      driver.checkpointStates(Map.of());
      double seconds = (System.nanoTime() - benchmark.startNanos) / 1e9;
      RowStoreBenchmark.waitUntilIdle(driver);
      measureDisk.run();
      System.out.printf(
          "writeMicros=%.2f rowsPerSecond=%.0f diskMiB=%d peakMiB=%d writtenMiB=%d fileCount=%d ",
          (RowStoreBenchmark.getCpuNanos() - startCpuNanos) / 1e3 / benchmark.rowCount,
          benchmark.rowCount / seconds,
          TestRows.sumTableFileBytes(directory) >> 20,
          peakBytes.get() >> 20,
          RowStoreBenchmark.getWrittenBytes() >> 20,
          TestRows.listTableFiles(directory).size());
      RowStoreBenchmark.printThreadMicros(benchmark.rowCount);
      System.out.println();
    }
  }

  private void writeAllKeys(int keyCount, long version) {
    var keys = new SplittableRandom(2);
    for (int index = 0; index < keyCount; index++) {
      int keyspace = keys.nextInt(KEYSPACE_COUNT);
      int tableId = keys.nextInt(retentions.size());
      int offset = random.nextInt(text.length - VALUE_BYTES);
      var rows = new RowBlock.Builder();
      rows.add(
          TestRows.createTimestampKey(index, START_MICROS - keys.nextLong(30 * DAY_MICROS)),
          Arrays.copyOfRange(text, offset, offset + VALUE_BYTES),
          RowBlock.NO_VERSION);
      driver
          .getStore()
          .write(keyspace, List.of(new RowBatch(tableId, rowCount, version, rows.build())));
      if (!knownSegments[keyspace][tableId]) {
        knownSegments[keyspace][tableId] = true;
        driver.getStore().setRetention(keyspace, tableId, retentions.get(tableId));
      }
      if (++rowCount % 256 == 0) {
        waitForCapacity();
      }
    }
  }

  private void waitForCapacity() {
    long dueNanos = startNanos + rowCount * TimeUnit.SECONDS.toNanos(1) / rowsPerSecond;
    driver.runQueuedTasks();
    driver.runUntil(() -> !driver.getStore().isOverloaded() && System.nanoTime() >= dueNanos);
    if (driver.getStore().isCheckpointDue()) {
      checkpointing = true;
      driver.getStore().checkpointStates(Map.of(), () -> checkpointing = false);
    }
  }
}
