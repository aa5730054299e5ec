package io.batondb.storage.rows;

import static io.batondb.storage.rows.TestRows.TABLE_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.core.port.RowBatch;
import io.batondb.core.port.RowQuery;
import io.batondb.protocol.schema.RowBlock;
import io.batondb.protocol.schema.RowPage;
import io.batondb.protocol.schema.RowRange;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/**
 * Measures look-ups in one row store. The arguments are a directory, a mode and a number.
 *
 * <ul>
 *   <li>{@code fill RUN_COUNT} writes the rows that the other modes read, in that many flushes.
 *   <li>{@code cpu MIB} prints the reader threads' CPU time per single look-up. Before each, it
 *       overwrites that much memory, which empties the processor's caches under {@code taskset}.
 *   <li>{@code latency RATE} prints percentiles at that many look-ups per second.
 *   <li>{@code queue POLLER_COUNT} polls 10 rows behind 2 million tombstones in a second table.
 * </ul>
 */
public final class LookupBenchmark {
  private static final int KEYSPACE_COUNT = 16;
  private static final int PARCEL_COUNT = 480_000;
  private static final int ROWS_PER_PARCEL = 4;
  private static final int VALUE_BYTES = 210;
  private static final int CPU_LOOKUP_COUNT = 1000;
  private static final int LATENCY_SECONDS = 4;
  private static final int QUEUE_TABLE_ID = 2;
  private static final int TOMBSTONE_COUNT = 2_000_000;
  private static final int QUEUE_BATCH_ROWS = 1000;
  private static final int POLL_ROWS = 10;
  private static final RowRange QUEUE_RANGE = TestRows.createLookup(1, POLL_ROWS, false).range();

  private final SplittableRandom random = new SplittableRandom(1);
  private final StoreDriver driver;
  private long position;
  private int pendingCount;

  private LookupBenchmark(StoreDriver driver) {
    this.driver = driver;
  }

  public static void main(String[] arguments) throws IOException {
    int number = Integer.parseInt(arguments[2]);
    try (var driver =
        new StoreDriver(Path.of(arguments[0]), new RowStoreSettings(256 << 20, 64 << 20, 4, 4))) {
      var benchmark = new LookupBenchmark(driver);
      switch (arguments[1]) {
        case "fill" -> benchmark.fillStore(number);
        case "cpu" -> benchmark.warmUp().printCpuMicros(new byte[number << 20]);
        case "latency" -> benchmark.warmUp().printLatencies(number);
        case "queue" -> benchmark.warmUp().measureQueue(number);
        default -> throw new IllegalArgumentException("unknown mode=" + arguments[1]);
      }
      System.out.println();
    }
  }

  private void fillStore(int runCount) {
    byte[] text = RowStoreBenchmark.createText(random);
    int runsPerHop = runCount / ROWS_PER_PARCEL;
    for (int run = 0; run < runCount; run++) {
      for (int keyspace = 0; keyspace < KEYSPACE_COUNT; keyspace++) {
        var rows = new RowBlock.Builder();
        for (int parcel = run % runsPerHop * KEYSPACE_COUNT + keyspace;
            parcel < PARCEL_COUNT;
            parcel += runsPerHop * KEYSPACE_COUNT) {
          int offset = random.nextInt(text.length - VALUE_BYTES);
          rows.add(
              StoreDriver.createKey(parcel, run / runsPerHop),
              Arrays.copyOfRange(text, offset, offset + VALUE_BYTES),
              RowBlock.NO_VERSION);
        }
        writeRows(keyspace, TABLE_ID, rows.build());
      }
      driver.checkpointStates(Map.of());
    }
  }

  private void writeRows(int keyspace, int tableId, RowBlock rows) {
    driver.runUntil(() -> !driver.getStore().isOverloaded());
    driver.getStore().write(keyspace, List.of(new RowBatch(tableId, position, 1, rows)));
    position += rows.rowCount();
  }

  private LookupBenchmark warmUp() {
    for (int count = 0; count < 30_000; count++) {
      submitLookup(count % 2 == 0, () -> {});
      driver.runUntil(() -> pendingCount < 64);
    }
    driver.runUntil(() -> pendingCount == 0);
    return this;
  }

  private void submitLookup(boolean present, Runnable onRead) {
    int parcel = random.nextInt(PARCEL_COUNT) + (present ? 0 : PARCEL_COUNT);
    pendingCount++;
    submitRead(
        parcel % KEYSPACE_COUNT,
        TestRows.createLookup(parcel, 100, false),
        page -> {
          pendingCount--;
          assertThat(page.rows().rowCount()).isEqualTo(present ? ROWS_PER_PARCEL : 0);
          onRead.run();
        });
  }

  private void submitRead(int keyspace, RowQuery query, Consumer<RowPage> onRead) {
    driver.getStore().read(keyspace, query, onRead, StoreDriver::failOnDamage);
  }

  private void printCpuMicros(byte[] evictionBuffer) throws IOException {
    for (boolean present : List.of(true, false)) {
      long startNanos = RowStoreBenchmark.sumThreadNanos("rows-lookup.*");
      for (int count = 0; count < CPU_LOOKUP_COUNT; count++) {
        for (int offset = 0; offset < evictionBuffer.length; offset += 64) {
          evictionBuffer[offset]++;
        }
        submitLookup(present, () -> {});
        driver.runUntil(() -> pendingCount == 0);
      }
      long cpuNanos = RowStoreBenchmark.sumThreadNanos("rows-lookup.*") - startNanos;
      System.out.printf(
          "%sMicros=%.1f ", present ? "present" : "absent", cpuNanos / 1e3 / CPU_LOOKUP_COUNT);
    }
  }

  /** A latency counts from the time at which the look-up was due. */
  private void printLatencies(int rate) {
    var latencyNanos = new long[rate * LATENCY_SECONDS];
    long startNanos = System.nanoTime();
    for (int count = 0; count < latencyNanos.length; count++) {
      int index = count;
      long dueNanos = startNanos + count * 1_000_000_000L / rate;
      while (System.nanoTime() < dueNanos) {
        driver.runQueuedTasks();
      }
      submitLookup(true, () -> latencyNanos[index] = System.nanoTime() - dueNanos);
    }
    driver.runUntil(() -> pendingCount == 0);
    printPercentiles("lookup", latencyNanos);
  }

  private static void printPercentiles(String name, long[] nanos) {
    Arrays.sort(nanos);
    System.out.printf(
        "%sMillis(p50=%.2f p99=%.2f) ",
        name, nanos[nanos.length / 2] / 1e6, nanos[nanos.length * 99 / 100] / 1e6);
  }

  private void measureQueue(int pollerCount) {
    for (int first = 0; first <= TOMBSTONE_COUNT; first += QUEUE_BATCH_ROWS) {
      int valueBytes = first < TOMBSTONE_COUNT ? -1 : VALUE_BYTES;
      writeRows(
          0,
          QUEUE_TABLE_ID,
          TestRows.createRows(1, first, QUEUE_BATCH_ROWS, valueBytes).getFirst().rows());
    }
    driver.checkpointStates(Map.of());
    printLatencies(1000);
    var pollNanos = new long[1000];
    Arrays.setAll(pollNanos, _ -> measurePollNanos());
    System.out.printf("firstPollMillis=%.0f ", pollNanos[0] / 1e6);
    printPercentiles("poll", pollNanos);
    for (int count = 0; count < pollerCount; count++) {
      pollRepeatedly();
    }
    printLatencies(1000);
  }

  private long measurePollNanos() {
    long startNanos = System.nanoTime();
    return driver.<Long>awaitResult(
        onResult -> pollQueue(QUEUE_RANGE, () -> onResult.accept(System.nanoTime() - startNanos)));
  }

  private void pollRepeatedly() {
    pollQueue(QUEUE_RANGE, this::pollRepeatedly);
  }

  private void pollQueue(RowRange range, Runnable onRows) {
    submitRead(
        0,
        new RowQuery(QUEUE_TABLE_ID, range, POLL_ROWS, false),
        page -> {
          if (page.rows().rowCount() == 0) {
            pollQueue(range.resumeAfter(Objects.requireNonNull(page.lastKey())), onRows);
          } else {
            onRows.run();
          }
        });
  }
}
