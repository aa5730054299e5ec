package io.batondb.storage.rows;

import static io.batondb.storage.rows.TestRows.TABLE_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.core.port.Retention;
import io.batondb.core.port.RowBatch;
import io.batondb.core.port.RowQuery;
import io.batondb.core.port.RowStore;
import io.batondb.protocol.Limits;
import io.batondb.protocol.schema.ExpiryRule;
import io.batondb.protocol.schema.RangeKeys;
import io.batondb.protocol.schema.RowBlock;
import io.batondb.protocol.schema.RowPage;
import io.batondb.protocol.schema.RowRange;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares random operations with {@link RowModel} while the disk loses its power, fills up, and at
 * last flips bits. Like a replica, the test checkpoints its position in a log of operations, and
 * replays that from the recovered position. Compactions of every kind run all the time.
 */
final class RowStoreFaultTest {
  private static final int SEED_COUNT = 12;
  private static final int STEP_COUNT = 500;
  private static final int KEYSPACE_COUNT = 3;
  private static final int MANY_TABLE_COUNT = 12;
  private static final long TTL_MICROS = 100_000_000;
  private static final long GRACE_MICROS = TTL_MICROS / 4;

  /** The cache has three pages, so look-ups evict each other's. */
  private static final RowStoreSettings SETTINGS =
      new RowStoreSettings(
          48 << 10, 3 * IndexPage.MAX_BYTES, 2, 3, 0, Duration.ZERO, Duration.ofMillis(200));

  @TempDir Path markerDirectory;
  private final MemoryRunDirectory disk = new MemoryRunDirectory();
  private final List<RowModel> models =
      Stream.generate(RowModel::new).limit(KEYSPACE_COUNT).toList();
  private final List<Consumer<LocalRowStore>> log = new ArrayList<>();
  private SplittableRandom random;
  private StoreDriver driver;
  private RowStoreSettings settings = SETTINGS;

  /** By table id, from {@link TestRows#TABLE_ID}. */
  private List<ExpiryRule> rules;

  private long nowMicros = 10 * TTL_MICROS;
  private long nextPosition;
  private int durableLogLength;
  private boolean checkpointInProgress;

  static LongStream generateSeeds() {
    return ModelSeeds.generateSeeds(SEED_COUNT);
  }

  @AfterEach
  void closeStore() {
    driver.close();
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("generateSeeds")
  void faultsNeverChangeAnAnswer(long seed) throws IOException {
    rules = Collections.singletonList(createRule((int) seed));
    runSteps(seed);
  }

  /** Most flushes write packed runs. Without a short erasure delay, many of them accumulate. */
  @ParameterizedTest(name = "seed={0}")
  @MethodSource("generateSeeds")
  void faultsNeverChangeAnAnswerOfManyTables(long seed) throws IOException {
    rules = IntStream.range(0, MANY_TABLE_COUNT).mapToObj(RowStoreFaultTest::createRule).toList();
    settings = seed % 2 == 0 ? SETTINGS : SETTINGS.withErasureDelay(Duration.ofDays(1));
    runSteps(seed);
  }

  private static ExpiryRule createRule(int index) {
    Duration ttl = Duration.ofNanos(TTL_MICROS * 1000);
    return switch (index % 4) {
      case 0 -> null;
      case 1 -> TestRows.createRule(ttl, null);
      case 2 -> TestRows.createRule(ttl, TestRows.KEY_COLUMN);
      default -> TestRows.createRule(ttl, TestRows.VALUE_COLUMN);
    };
  }

  private void runSteps(long seed) throws IOException {
    random = new SplittableRandom(seed);
    driver = new StoreDriver(markerDirectory, settings, _ -> disk);
    for (int step = 0; step < STEP_COUNT; step++) {
      nowMicros += random.nextLong(TTL_MICROS / 100);
      try {
        runRandomStep(random.nextInt(KEYSPACE_COUNT));
        if (rules.size() > 1) {
          runManyTableStep(random.nextInt(KEYSPACE_COUNT), chooseTable());
        }
      } catch (IllegalStateException failure) {
        assertThat(failure).hasRootCauseMessage("injected power loss");
        recoverStore();
      }
    }
    recoverStore();
    flipBitsAndRead();
  }

  private int chooseTable() {
    return TABLE_ID + (rules.size() == 1 ? 0 : random.nextInt(rules.size()));
  }

  private Retention getRetention(int tableId) {
    return new Retention(rules.get(tableId - TABLE_ID), nowMicros, nowMicros - GRACE_MICROS);
  }

  private void runRandomStep(int keyspace) throws IOException {
    driver.runUntil(() -> !driver.getStore().isOverloaded());
    int choice = random.nextInt(200);
    if (choice < 110) {
      writeRows(keyspace, chooseTable(), createRows(60));
    } else if (choice < 118) {
      int tableId = chooseTable();
      RowBlock keys = createRows(60);
      models.get(keyspace).removeKeys(tableId, keys);
      applyOperation(store -> store.removeKeys(keyspace, tableId, keys));
    } else if (choice < 119) {
      models.get(keyspace).dropAllTables();
      applyOperation(store -> store.dropKeyspace(keyspace));
    } else if (choice < 155) {
      startCheckpoint();
    } else if (choice < 160) {
      disk.schedulePowerLoss(random.nextInt(40));
    } else if (choice < 161) {
      fillDiskDuringACheckpoint();
    } else {
      assertThat(checkRows(keyspace, createQuery())).as("is intact").isTrue();
    }
  }

  private void runManyTableStep(int keyspace, int tableId) {
    int choice = random.nextInt(100);
    if (choice < 70) {
      for (int count = 0; count < 2 * rules.size(); count++) {
        writeRows(keyspace, chooseTable(), createRows(3));
      }
    } else if (choice < 75) {
      var range = new RowRange(StoreDriver.createPrefix(random.nextInt(40)), null, null, false);
      writeRows(
          keyspace,
          tableId,
          RangeKeys.stampKeys(
              RowBlock.forMutation(RangeKeys.encodeRange(range), null), nextPosition));
    } else if (choice < 76) {
      models.get(keyspace).dropTable(tableId);
      applyOperation(store -> store.dropTable(keyspace, tableId));
    } else if (choice < 80) {
      checkSnapshotAfterWrites(keyspace);
    } else {
      assertThat(checkRows(keyspace, createQuery())).as("is intact").isTrue();
    }
  }

  private void checkSnapshotAfterWrites(int keyspace) {
    RowStore.Snapshot snapshot = driver.getStore().openSnapshot(keyspace);
    RowModel expected = models.get(keyspace).createCopy();
    for (int count = 0; count < rules.size(); count++) {
      writeRows(keyspace, TABLE_ID + count, createRows(3));
    }
    startCheckpoint();
    for (int count = 0; count < 4; count++) {
      expected.checkPages(
          driver,
          (query, onRead) -> snapshot.read(query, onRead, StoreDriver::failOnDamage),
          createQuery());
    }
    snapshot.release();
  }

  private void writeRows(int keyspace, int tableId, RowBlock rows) {
    var batch = new RowBatch(tableId, nextPosition, nowMicros, rows);
    nextPosition += rows.rowCount();
    models.get(keyspace).writeBatch(batch);
    applyOperation(store -> store.write(keyspace, List.of(batch)));
  }

  private void applyOperation(Consumer<LocalRowStore> operation) {
    log.add(operation);
    operation.accept(driver.getStore());
  }

  private RowBlock createRows(int rowCountBound) {
    var rows = new RowBlock.Builder();
    for (int count = random.nextInt(1, rowCountBound); count > 0; count--) {
      byte[] key =
          TestRows.createTimestampKey(
              random.nextInt(40), chooseTime() / (TTL_MICROS / 8) * (TTL_MICROS / 8));
      byte[] value =
          TestRows.createValue(
              chooseTime(), random.nextInt(9, random.nextInt(300) == 0 ? 40_000 : 300));
      rows.add(
          key,
          random.nextInt(5) == 0 ? null : value,
          nowMicros - random.nextLong(GRACE_MICROS + 1));
    }
    return rows.build();
  }

  private long chooseTime() {
    return nowMicros
        + (random.nextInt(20) == 0
            ? random.nextLong(4 * TTL_MICROS)
            : -random.nextLong(TTL_MICROS * 5 / 4));
  }

  private RowQuery createQuery() {
    RowRange range =
        random.nextInt(4) == 0
            ? RowRange.ALL
            : new RowRange(
                StoreDriver.createPrefix(random.nextInt(40)), null, null, random.nextBoolean());
    int tableId = chooseTable();
    return new RowQuery(
        tableId, range, Limits.MAX_PAGE_ROWS, random.nextBoolean(), getRetention(tableId));
  }

  /** Returns false if the store reports damage. */
  private boolean checkRows(int keyspace, RowQuery query) {
    List<String> rows = new ArrayList<>();
    for (RowRange range = query.range(); range != null; ) {
      Optional<RowPage> page =
          driver.findPage(
              keyspace,
              new RowQuery(
                  query.tableId(),
                  range,
                  query.limit(),
                  query.includeTombstones(),
                  query.retention()));
      if (page.isEmpty()) {
        assertThat(driver.getStore().isDamaged(keyspace)).isTrue();
        return false;
      }
      rows.addAll(RowModel.formatRows(page.get().rows()));
      range = page.get().lastKey() == null ? null : range.resumeAfter(page.get().lastKey());
    }
    assertThat(rows).isEqualTo(models.get(keyspace).selectRows(query));
    return true;
  }

  private void startCheckpoint() {
    driver.runUntil(() -> !checkpointInProgress);
    checkpointInProgress = true;
    int logLength = log.size();
    List<Retention> retentions =
        IntStream.range(0, rules.size()).mapToObj(index -> getRetention(TABLE_ID + index)).toList();
    driver
        .getStore()
        .checkpointStates(
            Map.of(0, ByteBuffer.allocate(Integer.BYTES).putInt(logLength).array()),
            () -> {
              checkpointInProgress = false;
              durableLogLength = logLength;
              for (int keyspace = 0; keyspace < KEYSPACE_COUNT; keyspace++) {
                for (int index = 0; index < retentions.size(); index++) {
                  driver.getStore().setRetention(keyspace, TABLE_ID + index, retentions.get(index));
                }
              }
            });
  }

  /** Reads go on while the disk is full, and the checkpoint completes afterwards. */
  private void fillDiskDuringACheckpoint() {
    driver.runUntil(() -> !checkpointInProgress);
    disk.setCapacityBytes(disk.getUsedBytes() + random.nextInt(5000));
    try {
      startCheckpoint();
      for (int count = 0; count < 20; count++) {
        assertThat(checkRows(count % KEYSPACE_COUNT, createQuery())).as("is intact").isTrue();
      }
    } finally {
      disk.setCapacityBytes(Long.MAX_VALUE);
    }
    driver.runUntil(() -> !checkpointInProgress);
  }

  private void recoverStore() throws IOException {
    disk.schedulePowerLoss(0);
    driver.close();
    disk.restorePower(random);
    if (random.nextInt(4) == 0) {
      losePowerDuringRecovery();
    }
    reopenStore();
    for (int keyspace = 0; keyspace < KEYSPACE_COUNT; keyspace++) {
      for (int tableId = TABLE_ID; tableId < TABLE_ID + rules.size(); tableId++) {
        var scan =
            new RowQuery(tableId, RowRange.ALL, Limits.MAX_PAGE_ROWS, true, getRetention(tableId));
        assertThat(checkRows(keyspace, scan)).as("is intact").isTrue();
      }
    }
  }

  private void losePowerDuringRecovery() {
    disk.schedulePowerLoss(random.nextInt(8));
    try {
      new StoreDriver(markerDirectory, settings, _ -> disk).close();
    } catch (IOException failure) {
      assertThat(failure).hasMessage("injected power loss");
    }
    disk.restorePower(random);
  }

  private void reopenStore() throws IOException {
    checkpointInProgress = false;
    driver = new StoreDriver(markerDirectory, settings, _ -> disk);
    byte[] state = driver.getStore().getRecoveredState(0);
    int logLength = state == null ? 0 : ByteBuffer.wrap(state).getInt();
    assertThat(logLength).as("the recovered position").isGreaterThanOrEqualTo(durableLogLength);
    durableLogLength = logLength;
    log.subList(logLength, log.size()).forEach(operation -> operation.accept(driver.getStore()));
  }

  private List<Integer> listDamagedKeyspaces() {
    return IntStream.range(0, KEYSPACE_COUNT).filter(driver.getStore()::isDamaged).boxed().toList();
  }

  /** Each read has the right rows, or reports damage. A restart forgets no damage. */
  private void flipBitsAndRead() throws IOException {
    try {
      for (int flipCount = 0; flipCount < 6; flipCount++) {
        List<Integer> damagedKeyspaces = listDamagedKeyspaces();
        driver.close();
        disk.flipBit(random);
        reopenStore();
        assertThat(listDamagedKeyspaces()).as("after a restart").containsAll(damagedKeyspaces);
        for (int count = 0; count < 20; count++) {
          checkRows(count % KEYSPACE_COUNT, createQuery());
        }
      }
    } catch (CorruptRowStoreException _) {
      // The bit was in the manifest or a state.
    } catch (IllegalStateException failure) {
      assertThat(failure).hasCauseInstanceOf(CorruptRowStoreException.class);
    }
  }
}
