package io.batondb.storage.rows;

import com.sun.management.OperatingSystemMXBean;
import io.batondb.core.port.Retention;
import io.batondb.core.port.RowBatch;
import io.batondb.protocol.schema.ExpiryRule;
import io.batondb.protocol.schema.RowBlock;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Prints the process CPU time of writes, look-ups and a restart. {@code docs/benchmark.md} has the
 * command.
 *
 * <p>Each parcel has 8 rows of about 220 bytes, whose text resembles that of {@code baton bench}.
 * Arguments: an empty directory, the parcel count, the number of parcels whose rows interleave, and
 * {@code none}, {@code write} or {@code column} for the time to live. With one, half of the rows
 * have expired by the end.
 */
public final class RowStoreBenchmark {
  private static final int KEYSPACE_COUNT = 64;
  private static final int ROWS_PER_PARCEL = 8;
  private static final int BATCH_ROWS = 64;
  private static final int LOOKUP_COUNT = 100_000;
  private static final int CONCURRENT_LOOKUPS = 128;
  private static final int TABLE_ID = 1;
  private static final int VALUE_BYTES = 210;
  private static final int TEXT_OFFSET = 1 + Long.BYTES;
  private static final List<String> WORDS =
      List.of(
          "conveyor",
          "sorter",
          "chute",
          "trailer",
          "dock",
          "pallet",
          "cage",
          "route",
          "weight",
          "label",
          "damaged",
          "rescanned",
          "FACILITY",
          "IN_TRANSIT",
          "SCANNER",
          "inbound");

  /** Stream time advances by this much with each row. */
  private static final long MICROS_PER_ROW = 4;

  private final SplittableRandom random = new SplittableRandom(1);
  private final byte[] text = createText(random);
  private final StoreDriver driver;
  private final int parcelCount;
  private final int interleavedCount;
  private final @Nullable ExpiryRule rule;
  private long rowCount;
  private int pendingCount;

  private RowStoreBenchmark(
      StoreDriver driver, int parcelCount, int interleavedCount, String ttlKind) {
    this.driver = driver;
    this.parcelCount = parcelCount;
    this.interleavedCount = interleavedCount;
    Duration ttl = Duration.ofNanos(parcelCount * MICROS_PER_ROW * ROWS_PER_PARCEL * 500);
    rule =
        ttlKind.equals("none")
            ? null
            : TestRows.createRule(ttl, ttlKind.equals("column") ? TestRows.VALUE_COLUMN : null);
  }

  public static void main(String[] arguments) throws IOException {
    Path directory = Path.of(arguments[0]);
    RowStoreSettings settings = RowStoreSettings.forHeap(Runtime.getRuntime().maxMemory());
    try (var driver = new StoreDriver(directory, settings)) {
      var benchmark =
          new RowStoreBenchmark(
              driver, Integer.parseInt(arguments[1]), Integer.parseInt(arguments[2]), arguments[3]);
      long startNanos = getCpuNanos();
      benchmark.writeRows();
      driver.runUntil(() -> benchmark.pendingCount == 0);
      waitUntilIdle(driver);
      System.out.printf(
          "writeMicros=%.2f diskMiB=%d writtenMiB=%d ",
          (getCpuNanos() - startNanos) / 1e3 / benchmark.rowCount,
          TestRows.sumTableFileBytes(directory) >> 20,
          getWrittenBytes() >> 20);
      printThreadMicros(benchmark.rowCount);
      benchmark.measureLookups(true);
      System.out.printf(
          "lookupMicros=%.1f absentMicros=%.1f ",
          benchmark.measureLookups(true), benchmark.measureLookups(false));
    }
    long startNanos = System.nanoTime();
    try (var _ = new StoreDriver(directory, settings)) {
      System.out.printf("openMillis=%d%n", (System.nanoTime() - startNanos) / 1_000_000);
    }
  }

  static long getWrittenBytes() throws IOException {
    return Files.readAllLines(Path.of("/proc/self/io")).stream()
        .filter(line -> line.startsWith("wchar: "))
        .mapToLong(line -> Long.parseLong(line.substring("wchar: ".length())))
        .sum();
  }

  static long getCpuNanos() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime();
  }

  static byte[] createText(SplittableRandom random) {
    var builder = new StringBuilder();
    while (builder.length() < 4 << 20) {
      builder
          .append(WORDS.get(random.nextInt(WORDS.size())))
          .append('=')
          .append(random.nextInt(100_000))
          .append(' ');
    }
    return builder.toString().getBytes(StandardCharsets.US_ASCII);
  }

  /** Prints the CPU time per row of the threads that flush, compact and collect garbage. */
  static void printThreadMicros(long rowCount) throws IOException {
    System.out.printf(
        "flushMicros=%.2f compactionMicros=%.2f collectorMicros=%.2f compilerMicros=%.2f ",
        sumThreadNanos("rows-flush.*") / 1e3 / rowCount,
        sumThreadNanos("rows-(compact|catalog|sample).*") / 1e3 / rowCount,
        sumThreadNanos("(GC|G1) .*") / 1e3 / rowCount,
        sumThreadNanos("C[12] Compiler.*") / 1e3 / rowCount);
  }

  static long sumThreadNanos(String namePattern) throws IOException {
    long totalNanos = 0;
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
      for (Path thread : threads) {
        if (Files.readString(thread.resolve("comm")).strip().matches(namePattern)) {
          String statistics = Files.readString(thread.resolve("schedstat"));
          totalNanos += Long.parseLong(statistics.substring(0, statistics.indexOf(' ')));
        }
      }
    }
    return totalNanos;
  }

  private void writeRows() {
    int groupParcels = KEYSPACE_COUNT * BATCH_ROWS;
    for (int first = 0; first < parcelCount; first += interleavedCount) {
      for (int hop = 0; hop < ROWS_PER_PARCEL; hop++) {
        for (int group = first; group < first + interleavedCount; group += groupParcels) {
          for (int keyspace = 0; keyspace < KEYSPACE_COUNT; keyspace++) {
            writeBatch(keyspace, group, hop);
          }
        }
      }
    }
    driver.runUntil(() -> pendingCount == 0);
    checkpointStates();
  }

  private void writeBatch(int keyspace, int firstParcel, int hop) {
    long timeMicros = 1 + rowCount * MICROS_PER_ROW;
    var rows = new RowBlock.Builder();
    ByteBuffer value = ByteBuffer.wrap(TestRows.createValue(timeMicros, VALUE_BYTES));
    for (int index = 0; index < BATCH_ROWS; index++) {
      value.put(
          TEXT_OFFSET, text, random.nextInt(text.length - VALUE_BYTES), VALUE_BYTES - TEXT_OFFSET);
      value.putLong(VALUE_BYTES - Long.BYTES, random.nextLong());
      rows.add(
          StoreDriver.createKey(firstParcel + index * KEYSPACE_COUNT + keyspace, hop),
          value.array(),
          RowBlock.NO_VERSION);
    }
    driver.runQueuedTasks();
    driver.runUntil(() -> !driver.getStore().isOverloaded());
    driver
        .getStore()
        .write(keyspace, List.of(new RowBatch(TABLE_ID, rowCount, timeMicros, rows.build())));
    rowCount += BATCH_ROWS;
    if (rowCount <= KEYSPACE_COUNT * BATCH_ROWS) {
      driver.getStore().setRetention(keyspace, TABLE_ID, new Retention(rule, 0, 0));
    }
    if (driver.getStore().isCheckpointDue()) {
      checkpointStates();
    }
  }

  private Retention getRetention() {
    return rule == null
        ? Retention.NONE
        : new Retention(
            rule, rowCount * MICROS_PER_ROW, rule.isMonotonic() ? 0 : rowCount * MICROS_PER_ROW);
  }

  private void checkpointStates() {
    Retention retention = getRetention();
    pendingCount++;
    driver
        .getStore()
        .checkpointStates(
            Map.of(),
            () -> {
              pendingCount--;
              IntStream.range(0, KEYSPACE_COUNT)
                  .forEach(
                      keyspace -> driver.getStore().setRetention(keyspace, TABLE_ID, retention));
            });
  }

  /** Waits until background work takes less than a tenth of a core. */
  static void waitUntilIdle(StoreDriver driver) {
    long cpuNanos;
    do {
      cpuNanos = getCpuNanos();
      long endNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(1);
      driver.runUntil(() -> System.nanoTime() >= endNanos);
    } while (getCpuNanos() - cpuNanos > TimeUnit.MILLISECONDS.toNanos(100));
  }

  /**
   * Reads parcels of the newer half, none of whose rows have expired, or parcels that do not exist.
   */
  private double measureLookups(boolean present) {
    long startNanos = getCpuNanos();
    for (int count = 0; count < LOOKUP_COUNT; count++) {
      int parcel =
          present
              ? random.nextInt(parcelCount / 2, parcelCount)
              : random.nextInt(parcelCount, Integer.MAX_VALUE);
      pendingCount++;
      driver
          .getStore()
          .read(
              parcel % KEYSPACE_COUNT,
              TestRows.createLookup(parcel, 100, false).withRetention(getRetention()),
              page -> {
                pendingCount--;
                if (page.rows().rowCount() != (present ? ROWS_PER_PARCEL : 0)) {
                  throw new AssertionError(
                      "parcel=%d has rowCount=%d".formatted(parcel, page.rows().rowCount()));
                }
              },
              StoreDriver::failOnDamage);
      driver.runUntil(() -> pendingCount < CONCURRENT_LOOKUPS);
    }
    driver.runUntil(() -> pendingCount == 0);
    return (getCpuNanos() - startNanos) / 1e3 / LOOKUP_COUNT;
  }
}
