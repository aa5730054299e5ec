package io.batondb.storage.rows;

import io.batondb.core.port.Retention;
import io.batondb.core.port.RowQuery;
import io.batondb.core.port.RowStore;
import io.batondb.protocol.Limits;
import io.batondb.protocol.schema.RowPage;
import io.batondb.protocol.schema.RowRange;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.zip.CRC32C;

/**
 * Drives the row store as a part of a server that holds 11 billion rows in 77 replicas. The rows,
 * the write buffer and the cache of each replica are divided by the same number, so a window has as
 * many flushes and runs as at full size. {@code benchmarks/scale-model} describes the options.
 */
final class ScaleModel {
  private static final int FULL_REPLICA_COUNT = 77;
  private static final long FULL_ROW_COUNT = 11_000_000_000L;
  private static final long FULL_BUFFER_BYTES = 224 << 20;

  private static final int REPLICA_COUNT = Integer.getInteger("replicaCount", 4);
  private static final double SIZE =
      (double) REPLICA_COUNT / FULL_REPLICA_COUNT / Integer.getInteger("scale", 25);
  private static final long ROWS_PER_TTL =
      Long.getLong("rowsPerTtl", (long) (FULL_ROW_COUNT * SIZE));
  private static final RowStoreSettings SETTINGS =
      new RowStoreSettings(
          Long.getLong("bufferBytes", (long) (FULL_BUFFER_BYTES * SIZE)),
          Long.getLong(
              "cacheBytes",
              (long) (RowStoreSettings.forMemory(8L << 30, 64L << 30).cacheBytes() * SIZE)),
          4,
          4);

  /** A replica's stream time reaches the store this often per time to live. */
  private static final int RETENTION_STEPS_PER_TTL = 32;

  /** They are spread over two windows, at different phases of each. */
  private static final int PROBE_COUNT = 5;

  private static final int LOOKUPS_PER_SECOND = 1500;

  /** A small write buffer implies 4 reader threads in place of 28, so each gets the same load. */
  private static final int COLD_LOOKUPS_PER_SECOND = LOOKUPS_PER_SECOND * 4 / 28;

  /** So few look-ups follow each eviction that they almost never share a block. */
  private static final int COLD_LOOKUP_COUNT = 300;

  private static final String LOOKUP_THREADS = "rows-lookup.*";
  private static final String FLUSH_THREADS = "rows-flush.*";
  private static final String COMPACTION_THREADS = "rows-(compact|catalog).*";

  private final Path directory;
  private final ScaleWorkload workload =
      new ScaleWorkload(
          REPLICA_COUNT,
          ROWS_PER_TTL,
          Long.getLong("rowsPerSecond", 150_000),
          !Boolean.getBoolean("permanent"));
  private final BlockingQueue<Runnable> ownerTasks = new LinkedBlockingQueue<>();
  private final Map<String, DoubleSummaryStatistics> results = new LinkedHashMap<>();
  private LocalRowStore store;
  private long round;
  private long retentionRound;
  private long measuredRowCount;
  private ProcessCounters flushStart;
  private ProcessCounters samplingStart;
  private ProcessCounters compactionStart;
  private int pendingCount;
  private boolean checkpointInProgress;

  private ScaleModel(Path directory) {
    this.directory = directory;
  }

  public static void main(String[] arguments) throws Exception {
    new ScaleModel(Path.of(arguments[0])).runModel();
  }

  private void openStore() throws IOException {
    store =
        LocalRowStore.open(
            directory,
            SETTINGS,
            ownerTasks::add,
            failure ->
                ownerTasks.add(() -> {
                  throw new IllegalStateException("the store has failed", failure);
                }));
  }

  private void runModel() throws Exception {
    openStore();
    long ttlRounds = workload.getRoundsPerTtl();
    // A table with a time to live is in its steady state from there on. The first part warms up.
    writeRows(ttlRounds / 2, false);
    writeRows(ttlRounds / 2, true);
    measureLookups(null, true, 20_000, 20_000);
    measureLookups(null, false, 20_000, 20_000);
    for (int probe = 0; probe < PROBE_COUNT; probe++) {
      writeRows(ttlRounds / 4 / PROBE_COUNT, true);
      measureStore();
    }
    measureScan();
    measureFileCopy();
    store.close();
    ownerTasks.clear();
    ProcessCounters.evictFiles(directory);
    long startNanos = System.nanoTime();
    long readBytes = ProcessCounters.readThreads(".*").diskReadBytes();
    openStore();
    recordResult("start.millis", (System.nanoTime() - startNanos) / 1e6);
    recordResult(
        "start.diskMiB",
        (ProcessCounters.readThreads(".*").diskReadBytes() - readBytes) / 1048576.0);
    store.close();
    results.forEach((name, values) ->
        System.out.printf(
            "%s mean=%.2f min=%.2f max=%.2f%n",
            name, values.getAverage(), values.getMin(), values.getMax()));
  }

  private void recordResult(String name, double value) {
    if (!name.startsWith("null.")) {
      results.computeIfAbsent(name, _ -> new DoubleSummaryStatistics()).accept(value);
    }
  }

  private void runUntil(BooleanSupplier condition) throws InterruptedException {
    for (Runnable task = ownerTasks.poll();
        task != null || !condition.getAsBoolean();
        task = ownerTasks.poll()) {
      task = task != null ? task : ownerTasks.poll(100, TimeUnit.MICROSECONDS);
      if (task != null) {
        task.run();
      }
    }
  }

  private void writeRows(long roundCount, boolean measured)
      throws IOException, InterruptedException {
    if (measured && flushStart == null) {
      flushStart = ProcessCounters.readThreads(FLUSH_THREADS);
      samplingStart = ProcessCounters.readThreads("rows-sample.*");
      compactionStart = ProcessCounters.readThreads(COMPACTION_THREADS);
    }
    long startNanos = System.nanoTime();
    for (long count = 0; count < roundCount; count++, round++) {
      long dueNanos = startNanos + 1000 * workload.getElapsedMicros(count);
      runUntil(() -> !store.isOverloaded() && System.nanoTime() >= dueNanos);
      for (int replica = 0; replica < REPLICA_COUNT; replica++) {
        store.write(replica, List.of(workload.createBatch(replica, round)));
      }
      if (round == 0) {
        setRetention(workload.getRetention(0));
      }
      if (store.isCheckpointDue()) {
        startCheckpoint();
      }
    }
    if (measured) {
      measuredRowCount += roundCount * workload.getRowsPerRound();
      recordResult(
          "write.rowsPerSecond",
          roundCount * workload.getRowsPerRound() * 1e9 / (System.nanoTime() - startNanos));
    }
  }

  private void startCheckpoint() {
    long checkpointRound = round;
    checkpointInProgress = true;
    store.checkpointStates(
        Map.of(),
        () -> {
          checkpointInProgress = false;
          if (checkpointRound - retentionRound
              >= workload.getRoundsPerTtl() / RETENTION_STEPS_PER_TTL) {
            retentionRound = checkpointRound;
            setRetention(workload.getRetention(checkpointRound));
          }
        });
  }

  private void setRetention(Retention retention) {
    for (int replica = 0; replica < REPLICA_COUNT; replica++) {
      store.setRetention(replica, ScaleWorkload.TABLE_ID, retention);
    }
  }

  private long getLiveRowCount() {
    return workload.getRetention(round).rule() == null
        ? round * workload.getRowsPerRound()
        : ROWS_PER_TTL;
  }

  private void measureStore() throws IOException, InterruptedException {
    runUntil(() -> !checkpointInProgress);
    recordResult("files.count", listFiles().size());
    recordResult(
        "files.bytesPerLiveRow",
        (double) store.getMetrics().disk().sizeBytes() / getLiveRowCount());
    for (File file : listFiles()) {
      copyFile(file, null);
    }
    measureLookups(null, true, 20_000, 10_000);
    measureLookups("cached", true, LOOKUPS_PER_SECOND, 1000);
    measureLookups("unknown", false, LOOKUPS_PER_SECOND, 1000);
    for (int count = 0; count < 2; count++) {
      ProcessCounters.evictFiles(directory);
      measureLookups("disk", true, COLD_LOOKUPS_PER_SECOND, COLD_LOOKUP_COUNT);
    }
    recordWriteCosts("flush", ProcessCounters.readThreads(FLUSH_THREADS).subtract(flushStart));
    recordWriteCosts(
        "sampling", ProcessCounters.readThreads("rows-sample.*").subtract(samplingStart));
    recordWriteCosts(
        "compaction", ProcessCounters.readThreads(COMPACTION_THREADS).subtract(compactionStart));
  }

  /** Replaces the previous result, because {@code counters} cover all measured rows. */
  private void recordWriteCosts(String name, ProcessCounters counters) {
    results.keySet().removeIf(key -> key.startsWith(name + "."));
    recordResult(name + ".cpuMicrosPerRow", counters.cpuNanos() / 1e3 / measuredRowCount);
    recordResult(name + ".bytesPerRow", (double) counters.writtenBytes() / measuredRowCount);
  }

  /** Sends look-ups at a fixed rate, and checks each answer. A null {@code name} only warms up. */
  private void measureLookups(String name, boolean known, int rate, int lookupCount)
      throws IOException, InterruptedException {
    long[] latencies = new long[lookupCount];
    ProcessCounters before = ProcessCounters.readThreads(LOOKUP_THREADS);
    long startNanos = System.nanoTime();
    for (int count = 0; count < lookupCount; count++) {
      int index = count;
      long dueNanos = startNanos + TimeUnit.SECONDS.toNanos(count) / rate;
      runUntil(() -> System.nanoTime() >= dueNanos);
      int replica = count % REPLICA_COUNT;
      byte[] prefix =
          known
              ? workload.chooseKnownParcel(replica, round)
              : workload.chooseUnknownParcel(replica);
      pendingCount++;
      store.read(
          replica,
          new RowQuery(
              ScaleWorkload.TABLE_ID,
              new RowRange(prefix, null, null, false),
              100,
              false,
              workload.getRetention(round)),
          page -> {
            if (page.rows().rowCount() != (known ? ScaleWorkload.SCANS_PER_PARCEL : 0)) {
              throw new AssertionError(
                  "known=" + known + " has rowCount=" + page.rows().rowCount());
            }
            latencies[index] = System.nanoTime() - dueNanos;
            pendingCount--;
          },
          StoreDriver::failOnDamage);
    }
    runUntil(() -> pendingCount == 0);
    ProcessCounters counters = ProcessCounters.readThreads(LOOKUP_THREADS).subtract(before);
    Arrays.sort(latencies);
    recordResult(name + ".cpuMicros", counters.cpuNanos() / 1e3 / lookupCount);
    recordResult(name + ".readCalls", (double) counters.readCallCount() / lookupCount);
    if ("disk".equals(name)) {
      recordResult(name + ".KiB", counters.diskReadBytes() / 1024.0 / lookupCount);
      recordResult(name + ".p50Millis", latencies[lookupCount / 2] / 1e6);
      recordResult(name + ".p99Millis", latencies[lookupCount * 99 / 100] / 1e6);
    }
  }

  /** Reads one replica from the disk, a page at a time, as the sender of a snapshot does. */
  private void measureScan() throws IOException, InterruptedException {
    ProcessCounters.evictFiles(directory);
    RowStore.Snapshot snapshot = store.openSnapshot(0);
    long startNanos = System.nanoTime();
    long rowCount = 0;
    for (RowRange range = RowRange.ALL; range != null && rowCount < 1_000_000; ) {
      var result = new CompletableFuture<RowPage>();
      snapshot.read(
          new RowQuery(
              ScaleWorkload.TABLE_ID,
              range,
              Limits.MAX_PAGE_ROWS,
              true,
              workload.getRetention(round),
              0),
          result::complete,
          StoreDriver::failOnDamage);
      runUntil(result::isDone);
      rowCount += result.join().rows().rowCount();
      range =
          result.join().lastKey() == null
              ? null
              : RowRange.ALL.resumeAfter(result.join().lastKey());
    }
    snapshot.release();
    recordResult("scan.rowsPerSecond", rowCount * 1e9 / (System.nanoTime() - startNanos));
  }

  /**
   * Measures the limit for a copy as files: a read from the disk, a checksum, a write and a sync.
   */
  private void measureFileCopy() throws IOException {
    ProcessCounters.evictFiles(directory);
    Path copyDirectory =
        Files.createDirectory(directory.resolveSibling(directory.getFileName() + ".copy"));
    Path copy = copyDirectory.resolve("copy");
    long startNanos = System.nanoTime();
    try (FileChannel output =
        FileChannel.open(copy, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
      for (File file : listFiles()) {
        copyFile(file, output);
      }
    }
    ProcessCounters.evictFiles(copyDirectory);
    recordResult(
        "fileCopy.rowsPerSecond", getLiveRowCount() * 1e9 / (System.nanoTime() - startNanos));
    Files.delete(copy);
    Files.delete(copyDirectory);
  }

  private List<File> listFiles() {
    return List.of(directory.toFile().listFiles((_, name) -> RunFiles.isRunFile(name)));
  }

  /** Without an {@code output}, it only fills the page cache. */
  private static void copyFile(File file, FileChannel output) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(1 << 20);
    var checksum = new CRC32C();
    try (FileChannel input = FileChannel.open(file.toPath())) {
      while (input.read(buffer.clear()) >= 0) {
        checksum.update(buffer.flip());
        for (buffer.flip(); output != null && buffer.hasRemaining(); ) {
          output.write(buffer);
        }
      }
    } catch (NoSuchFileException _) {
      // A compaction has replaced the file.
    }
  }
}
