package io.batondb.storage.rows;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.core.port.Retention;
import io.batondb.core.port.RowBatch;
import io.batondb.core.port.RowQuery;
import io.batondb.core.port.RowStore;
import io.batondb.protocol.Limits;
import io.batondb.protocol.schema.ExpiryRule;
import io.batondb.protocol.schema.RangeKeys;
import io.batondb.protocol.schema.RowBlock;
import io.batondb.protocol.schema.RowRange;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares a store that reclaims with a {@link RowModel} that keeps every mutation, so a version
 * that reappears is a difference. Like a replica, it sets the retention only after a checkpoint,
 * and replays the uncheckpointed writes after a restart.
 */
final class RetentionModelTest {
  private static final int SEED_COUNT = 2;
  private static final int STEP_COUNT = 500;
  private static final int KEYSPACE_COUNT = 2;
  private static final int TABLE_ID = TestRows.TABLE_ID;
  private static final int BUFFER_BYTES = 64 << 10;

  /** What the time to live counts from. */
  enum TtlKind {
    NONE,
    WRITE_TIME,
    KEY_COLUMN,
    VALUE_COLUMN
  }

  private record OpenSnapshot(RowStore.Snapshot rows, RowModel model, Retention retention) {}

  @TempDir Path directory;
  private final List<RowModel> models =
      Stream.generate(RowModel::new).limit(KEYSPACE_COUNT).toList();
  private final List<Consumer<LocalRowStore>> uncheckpointedOperations = new ArrayList<>();
  private final Deque<OpenSnapshot> snapshots = new ArrayDeque<>();
  private final Map<Integer, RowBlock> lastRangeDeletes = new HashMap<>();
  private SplittableRandom random;
  private StoreDriver driver;
  private ExpiryRule rule;
  private boolean packsRuns;
  private boolean hasRecoveredPackedRun;
  private boolean hasBoundedQueries;
  private long ttlMicros;
  private long graceMicros;
  private long nowMicros;
  private long nextPosition;

  /** The shorter time to live is below the minimum length of a shared window. */
  static Stream<Object[]> generateCases() {
    return Stream.of(TtlKind.values())
        .flatMap(kind ->
            ModelSeeds.generateSeeds(SEED_COUNT)
                .boxed()
                .flatMap(seed ->
                    Stream.of(
                        new Object[] {kind, seed, 1_000_000L, false},
                        new Object[] {kind, seed, 100_000_000L, false},
                        new Object[] {kind, seed, 100_000_000L, true})));
  }

  @ParameterizedTest(name = "{0}, seed={1}, ttlMicros={2}, rangeDeletes={3}")
  @MethodSource("generateCases")
  void reclamationNeverChangesAnAnswer(
      TtlKind kind, long seed, long tableTtlMicros, boolean deletesRanges) throws IOException {
    runSteps(kind, seed, tableTtlMicros, deletesRanges);
  }

  /** Other tables get the same keys, so that flushes pack the checked one between them. */
  @ParameterizedTest(name = "{0}, seed={1}, ttlMicros={2}, rangeDeletes={3}")
  @MethodSource("generateCases")
  void reclamationOfPackedRunsNeverChangesAnAnswer(
      TtlKind kind, long seed, long tableTtlMicros, boolean deletesRanges) throws IOException {
    packsRuns = true;
    runSteps(kind, seed, tableTtlMicros, deletesRanges);
    assertThat(hasRecoveredPackedRun).as("a restart has found a packed run").isTrue();
  }

  private void runSteps(TtlKind kind, long seed, long tableTtlMicros, boolean deletesRanges)
      throws IOException {
    hasBoundedQueries = deletesRanges;
    ttlMicros = tableTtlMicros;
    graceMicros = ttlMicros * 2 / 5;
    nowMicros = 10 * ttlMicros;
    random = new SplittableRandom(seed);
    Duration ttl = Duration.ofNanos(ttlMicros * 1000);
    rule =
        switch (kind) {
          case NONE -> null;
          case WRITE_TIME -> TestRows.createRule(ttl, null);
          case KEY_COLUMN -> TestRows.createRule(ttl, TestRows.KEY_COLUMN);
          case VALUE_COLUMN -> TestRows.createRule(ttl, TestRows.VALUE_COLUMN);
        };
    driver = new StoreDriver(directory, BUFFER_BYTES);
    try {
      for (int step = 0; step < STEP_COUNT; step++) {
        nowMicros += random.nextLong(ttlMicros / 50);
        runRandomStep(random.nextInt(KEYSPACE_COUNT));
        if (deletesRanges && random.nextInt(3) == 0) {
          runRangeStep(random.nextInt(KEYSPACE_COUNT));
        }
      }
      if (packsRuns) {
        writeRows(0, createRows());
        checkpointAndSetRetention();
        restartStore();
      }
      deleteAndReclaimAllRows();
    } finally {
      driver.close();
    }
  }

  private Retention getRetention() {
    return new Retention(rule, nowMicros, nowMicros - graceMicros);
  }

  private void runRandomStep(int keyspace) throws IOException {
    int choice = random.nextInt(100);
    if (choice < 55) {
      writeRows(keyspace, createRows());
    } else if (choice < 58) {
      RowBlock keys = createRows();
      models.get(keyspace).removeKeys(TABLE_ID, keys);
      applyOperation(store -> store.removeKeys(keyspace, TABLE_ID, keys));
    } else if (choice < 65) {
      checkpointAndSetRetention();
    } else if (choice < 66) {
      restartStore();
    } else if (choice < 70) {
      snapshots.add(
          new OpenSnapshot(
              driver.getStore().openSnapshot(keyspace),
              models.get(keyspace).createCopy(),
              getRetention()));
    } else if (choice < 75 && !snapshots.isEmpty()) {
      OpenSnapshot snapshot = snapshots.remove();
      snapshot
          .model()
          .checkPages(
              driver,
              (pageQuery, onRead) ->
                  snapshot.rows().read(pageQuery, onRead, StoreDriver::failOnDamage),
              createQuery(snapshot.retention()));
      snapshot.rows().release();
    } else {
      checkRows(keyspace, createQuery(getRetention()));
    }
  }

  /** Deletes a range, or removes the last range delete as a rewind does, above the horizon. */
  private void runRangeStep(int keyspace) {
    RowBlock last = lastRangeDeletes.remove(keyspace);
    if (last != null && random.nextInt(4) == 0) {
      RowBlock.Reader row = last.createReader();
      if (row.advance() && row.getVersion(RowBlock.NO_VERSION) >= getRetention().horizon()) {
        models.get(keyspace).removeKeys(TABLE_ID, last);
        applyOperation(store -> store.removeKeys(keyspace, TABLE_ID, last));
      }
      return;
    }
    var rows = new RowBlock.Builder();
    rows.add(
        RangeKeys.encodeRange(createRange(false)),
        null,
        nowMicros - random.nextLong(graceMicros + 1));
    RowBlock stamped = RangeKeys.stampKeys(rows.build(), nextPosition);
    writeRows(keyspace, stamped);
    lastRangeDeletes.put(keyspace, stamped);
  }

  private RowRange createRange(boolean reverse) {
    int partitionKey = random.nextInt(20);
    long fromMicros = chooseTime() / (ttlMicros / 2) * (ttlMicros / 2);
    long toMicros = fromMicros + random.nextInt(1, 4) * (ttlMicros / 2);
    return new RowRange(
        StoreDriver.createPrefix(partitionKey),
        random.nextBoolean() ? null : TestRows.createTimestampKey(partitionKey, fromMicros),
        random.nextBoolean() ? null : TestRows.createTimestampKey(partitionKey, toMicros),
        reverse);
  }

  private void writeRows(int keyspace, RowBlock rows) {
    var batch = new RowBatch(TABLE_ID, nextPosition, nowMicros, rows);
    nextPosition += rows.rowCount();
    models.get(keyspace).writeBatch(batch);
    applyOperation(store -> store.write(keyspace, List.of(batch)));
    if (packsRuns) {
      writeOtherTables(keyspace);
    }
  }

  private void writeOtherTables(int keyspace) {
    var rows = new RowBlock.Builder();
    rows.add(
        TestRows.createTimestampKey(
            random.nextInt(20), nowMicros / (ttlMicros / 2) * (ttlMicros / 2)),
        TestRows.createValue(nowMicros, 9),
        nowMicros);
    RowBlock row = rows.build();
    List<RowBatch> batches =
        IntStream.rangeClosed(0, RunFlush.MIN_PACKED_TABLE_COUNT)
            .filter(tableId -> tableId != TABLE_ID)
            .mapToObj(tableId -> new RowBatch(tableId, nextPosition++, nowMicros, row))
            .toList();
    applyOperation(store -> store.write(keyspace, batches));
  }

  private void applyOperation(Consumer<LocalRowStore> operation) {
    driver.runUntil(() -> !driver.getStore().isOverloaded());
    uncheckpointedOperations.add(operation);
    operation.accept(driver.getStore());
  }

  /**
   * Returns puts and deletes of few keys, with any version that the horizon admits, and times in
   * any order.
   */
  private RowBlock createRows() {
    var rows = new RowBlock.Builder();
    for (int count = random.nextInt(1, 40); count > 0; count--) {
      long keyTimeMicros = chooseTime() / (ttlMicros / 2) * (ttlMicros / 2);
      byte[] key = TestRows.createTimestampKey(random.nextInt(20), keyTimeMicros);
      byte[] value =
          random.nextInt(20) == 0
              ? new byte[0]
              : TestRows.createValue(chooseTime(), random.nextInt(9, 99));
      rows.add(
          key, random.nextInt(4) == 0 ? null : value, nowMicros - random.nextLong(graceMicros + 1));
    }
    return rows.build();
  }

  private long chooseTime() {
    return nowMicros
        + (random.nextInt(20) == 0
            ? random.nextLong(5 * ttlMicros)
            : -random.nextLong(2 * ttlMicros));
  }

  private RowRange createKeyRange() {
    return hasBoundedQueries
        ? createRange(random.nextBoolean())
        : new RowRange(
            StoreDriver.createPrefix(random.nextInt(20)), null, null, random.nextBoolean());
  }

  private RowQuery createQuery(Retention retention) {
    RowRange range = random.nextBoolean() ? RowRange.ALL : createKeyRange();
    return new RowQuery(TABLE_ID, range, random.nextInt(1, 100), random.nextBoolean(), retention);
  }

  private void checkRows(int keyspace, RowQuery query) {
    models
        .get(keyspace)
        .checkPages(
            driver,
            (pageQuery, onRead) ->
                driver.getStore().read(keyspace, pageQuery, onRead, StoreDriver::failOnDamage),
            query);
  }

  private void checkpointAndSetRetention() {
    driver.checkpointStates(Map.of());
    uncheckpointedOperations.clear();
    IntStream.range(0, KEYSPACE_COUNT)
        .forEach(keyspace -> driver.getStore().setRetention(keyspace, TABLE_ID, getRetention()));
  }

  private void restartStore() throws IOException {
    driver.close();
    snapshots.clear();
    hasRecoveredPackedRun |= StoreDriver.hasPackedRun(directory);
    driver = new StoreDriver(directory, BUFFER_BYTES);
    for (Consumer<LocalRowStore> operation : uncheckpointedOperations) {
      operation.accept(driver.getStore());
    }
  }

  /** Once everything has ended, even a query that hides nothing must come back empty. */
  private void deleteAndReclaimAllRows() {
    snapshots.forEach(snapshot -> snapshot.rows().release());
    var allRows = new RowQuery(TABLE_ID, RowRange.ALL, Limits.MAX_PAGE_ROWS, true);
    for (int keyspace = 0; keyspace < KEYSPACE_COUNT; keyspace++) {
      checkRows(keyspace, allRows.withRetention(getRetention()));
      var deletes = new RowBlock.Builder();
      for (RowBlock.Reader row = driver.readPage(keyspace, allRows).rows().createReader();
          row.advance(); ) {
        if (!RangeKeys.isRangeKey(row.copyKey(), 0)) {
          deletes.add(row.copyKey(), null, RowBlock.NO_VERSION);
        }
      }
      writeRows(keyspace, deletes.build());
    }
    nowMicros += 10 * ttlMicros;
    checkpointAndSetRetention();
    driver.runUntil(() -> {
      // An idle store unpacks for garbage only once a minute; these writes make it do so earlier.
      for (int keyspace = 0; packsRuns && keyspace < KEYSPACE_COUNT; keyspace++) {
        writeOtherTables(keyspace);
      }
      driver.checkpointStates(Map.of());
      return IntStream.range(0, KEYSPACE_COUNT)
          .allMatch(keyspace -> driver.readPage(keyspace, allRows).rows().rowCount() == 0);
    });
  }
}
