package io.batondb.storage.rows;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.core.port.RowBatch;
import io.batondb.core.port.RowQuery;
import io.batondb.core.port.RowStore;
import io.batondb.protocol.schema.RowBlock;
import io.batondb.protocol.schema.RowRange;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares random operations with {@link RowModel}. After a restart it replays the uncheckpointed
 * ones, as a replica does.
 */
final class RowStoreModelTest {
  private static final int SEED_COUNT = 8;
  private static final int STEP_COUNT = 1200;
  private static final int[] KEYSPACES = {0, 1, Integer.MAX_VALUE};
  private static final int FEW_TABLE_COUNT = 2;
  private static final int MANY_TABLE_COUNT = RunFlush.MIN_PACKED_TABLE_COUNT + 4;

  @TempDir Path directory;

  private final Map<Integer, RowModel> models = new HashMap<>();
  private final Map<RowStore.Snapshot, RowModel> snapshots = new LinkedHashMap<>();
  private final List<Consumer<LocalRowStore>> uncheckpointedOperations = new ArrayList<>();
  private final Map<Integer, byte[]> checkpointedStates = new HashMap<>();
  private SplittableRandom random;
  private StoreDriver driver;
  private RowStoreSettings settings;
  private int tableCount;
  private long nextPosition;
  private boolean hasRecoveredPackedRun;
  private boolean checkpointInProgress;

  static LongStream generateSeeds() {
    return ModelSeeds.generateSeeds(SEED_COUNT);
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("generateSeeds")
  void randomOperationsMatchTheModel(long seed) throws IOException {
    tableCount = FEW_TABLE_COUNT;
    runSteps(seed);
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("generateSeeds")
  void randomOperationsOnPackedRunsMatchTheModel(long seed) throws IOException {
    tableCount = MANY_TABLE_COUNT;
    runSteps(seed);
    assertThat(hasRecoveredPackedRun).as("a restart has found a packed run").isTrue();
  }

  private void runSteps(long seed) throws IOException {
    random = new SplittableRandom(seed);
    // With the small cache, compactions read the real files without the page cache.
    settings =
        new RowStoreSettings(
            seed % 2 == 0 ? 32 << 10 : 4 << 20, seed % 4 < 2 ? 8 << 20 : 16 << 10, 2, 2);
    driver = new StoreDriver(directory, settings);
    try {
      for (int step = 0; step < STEP_COUNT; step++) {
        runRandomStep(KEYSPACES[random.nextInt(KEYSPACES.length)], random.nextInt(tableCount));
        if (tableCount == MANY_TABLE_COUNT && random.nextInt(8) == 0) {
          writeAllTables(KEYSPACES[random.nextInt(KEYSPACES.length)]);
        }
      }
      restartStore();
    } finally {
      driver.close();
    }
  }

  private void runRandomStep(int keyspace, int tableId) throws IOException {
    RowModel model = models.computeIfAbsent(keyspace, _ -> new RowModel());
    int choice = random.nextInt(1000);
    if (choice < 550) {
      writeBatch(keyspace, tableId);
    } else if (choice < 590) {
      RowBlock keys = createBatch(tableId).rows();
      model.removeKeys(tableId, keys);
      applyOperation(store -> store.removeKeys(keyspace, tableId, keys));
    } else if (choice < 595) {
      model.dropTable(tableId);
      applyOperation(store -> store.dropTable(keyspace, tableId));
    } else if (choice < 598) {
      model.dropAllTables();
      applyOperation(store -> store.dropKeyspace(keyspace));
    } else if (choice < 602) {
      restartStore();
    } else if (choice < 615) {
      startCheckpoint();
    } else if (choice < 650) {
      openSnapshot(keyspace, model);
    } else if (choice < 800 && !snapshots.isEmpty()) {
      var snapshot = List.copyOf(snapshots.entrySet()).get(random.nextInt(snapshots.size()));
      snapshot
          .getValue()
          .checkPages(
              driver,
              (pageQuery, onRead) ->
                  snapshot.getKey().read(pageQuery, onRead, StoreDriver::failOnDamage),
              createQuery(tableId));
    } else {
      checkCurrentRows(keyspace, createQuery(tableId));
    }
  }

  /** A flush packs only if many tables of one keyspace have rows in it. */
  private void writeAllTables(int keyspace) {
    for (int tableId = 0; tableId < tableCount; tableId++) {
      writeBatch(keyspace, tableId);
    }
    if (random.nextBoolean()) {
      startCheckpoint();
    }
  }

  private void writeBatch(int keyspace, int tableId) {
    RowBatch batch = createBatch(tableId);
    models.computeIfAbsent(keyspace, _ -> new RowModel()).writeBatch(batch);
    applyOperation(store -> store.write(keyspace, List.of(batch)));
  }

  private void applyOperation(Consumer<LocalRowStore> operation) {
    driver.runUntil(() -> !driver.getStore().isOverloaded());
    uncheckpointedOperations.add(operation);
    operation.accept(driver.getStore());
  }

  /** Half of the keys share one partition key, which ends in 0xff bytes. */
  private byte[] createKey(int partitionKey) {
    byte[] key = StoreDriver.createKey(partitionKey, random.nextInt(partitionKey == -1 ? 150 : 6));
    return random.nextInt(8) == 0
        ? Arrays.copyOf(key, new int[] {6, 11, 200}[random.nextInt(3)])
        : key;
  }

  private int choosePartitionKey() {
    return random.nextBoolean() ? -1 : random.nextInt(30);
  }

  private RowBatch createBatch(int tableId) {
    var rows = new RowBlock.Builder();
    for (int count = random.nextInt(random.nextInt(10) == 0 ? 300 : 12); count > 0; count--) {
      byte[] value =
          new byte
              [random.nextInt(2000) == 0
                  ? 70_000
                  : random.nextInt(random.nextInt(20) == 0 ? 600 : 20)];
      random.nextBytes(value);
      rows.add(
          createKey(choosePartitionKey()),
          random.nextInt(5) == 0 ? null : value,
          random.nextBoolean() ? RowBlock.NO_VERSION : chooseVersion());
    }
    var batch = new RowBatch(tableId, nextPosition, chooseVersion(), rows.build());
    nextPosition += rows.getRowCount();
    return batch;
  }

  /** Versions rise slowly, so later writes often have equal or lower ones. */
  private long chooseVersion() {
    return 250 + nextPosition / 2000 + random.nextInt(4);
  }

  private RowQuery createQuery(int tableId) {
    boolean lookup = random.nextInt(4) > 0;
    int partitionKey = choosePartitionKey();
    Supplier<byte[]> bound =
        () ->
            random.nextInt(3) > 0 ? null : createKey(lookup ? partitionKey : choosePartitionKey());
    var range =
        new RowRange(
            lookup ? StoreDriver.createPrefix(partitionKey) : null,
            bound.get(),
            bound.get(),
            lookup && random.nextBoolean());
    return new RowQuery(
        tableId, range, 1 + random.nextInt(random.nextInt(4) == 0 ? 8 : 200), random.nextBoolean());
  }

  private void openSnapshot(int keyspace, RowModel model) {
    snapshots.put(driver.getStore().openSnapshot(keyspace), model.createCopy());
    while (snapshots.size() > random.nextInt(8)) {
      RowStore.Snapshot released =
          List.copyOf(snapshots.keySet()).get(random.nextInt(snapshots.size()));
      // A read in progress outlives the release.
      var query =
          new RowQuery(0, new RowRange(StoreDriver.createPrefix(1), null, null, false), 100, true);
      List<String> expected = snapshots.remove(released).selectRows(query);
      released.read(
          query,
          page -> assertThat(RowModel.formatRows(page.rows())).isEqualTo(expected),
          StoreDriver::failOnDamage);
      released.release();
    }
  }

  private void checkCurrentRows(int keyspace, RowQuery query) {
    models
        .get(keyspace)
        .checkPages(
            driver,
            (pageQuery, callback) ->
                driver.getStore().read(keyspace, pageQuery, callback, StoreDriver::failOnDamage),
            query);
  }

  private void startCheckpoint() {
    driver.runUntil(() -> !checkpointInProgress);
    byte[] state = new byte[random.nextInt(3)];
    random.nextBytes(state);
    int stateKey = random.nextInt(-2, 3);
    checkpointedStates.compute(stateKey, (_, _) -> state.length == 0 ? null : state);
    uncheckpointedOperations.clear();
    checkpointInProgress = true;
    driver.getStore().checkpointStates(Map.of(stateKey, state), () -> checkpointInProgress = false);
  }

  private void restartStore() throws IOException {
    driver.runUntil(() -> !checkpointInProgress);
    driver.close();
    snapshots.clear();
    hasRecoveredPackedRun |= StoreDriver.hasPackedRun(directory);
    driver = new StoreDriver(directory, settings);
    assertThat(driver.getStore().getRecoveredStateKeys()).isEqualTo(checkpointedStates.keySet());
    checkpointedStates.forEach((stateKey, state) ->
        assertThat(driver.getStore().getRecoveredState(stateKey)).isEqualTo(state));
    uncheckpointedOperations.forEach(operation -> operation.accept(driver.getStore()));
    for (int keyspace : models.keySet()) {
      for (int tableId = 0; tableId < tableCount; tableId++) {
        checkCurrentRows(keyspace, new RowQuery(tableId, RowRange.ALL, 100, true));
      }
    }
  }
}
