package io.batondb.storage.rows;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.core.port.RowQuery;
import io.batondb.protocol.schema.RowPage;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Runs a {@link LocalRowStore} with the test's thread as its owner. Callbacks run only when the
 * test allows it.
 */
final class StoreDriver implements AutoCloseable {
  private static final long TIMEOUT_SECONDS = Long.getLong("baton.rows.timeoutSeconds", 60);

  private final BlockingDeque<Runnable> ownerTasks = new LinkedBlockingDeque<>();

  @SuppressWarnings("ThreadLocalUsage") // Each driver has its own queue.
  private final ThreadLocal<Consumer<Runnable>> taskSink =
      ThreadLocal.withInitial(() -> ownerTasks::add);

  private final LocalRowStore store;

  StoreDriver(Path directory, long bufferBytes) throws IOException {
    this(directory, new RowStoreSettings(bufferBytes, 8 << 20, 2, 2));
  }

  StoreDriver(Path directory, RowStoreSettings settings) throws IOException {
    this(directory, settings, LocalRunDirectory::new);
  }

  StoreDriver(Path directory, RowStoreSettings settings, LocalRowStore.DirectoryOpener opener)
      throws IOException {
    store =
        LocalRowStore.open(
            directory,
            settings,
            opener,
            task -> taskSink.get().accept(task),
            failure ->
                ownerTasks.add(() -> {
                  throw new IllegalStateException("fatal row store failure", failure);
                }));
  }

  static byte[] createPrefix(int partitionKey) {
    return ByteBuffer.allocate(6).putShort((short) 4).putInt(partitionKey).array();
  }

  static byte[] createKey(int partitionKey, int sortKey) {
    return ByteBuffer.allocate(10).put(createPrefix(partitionKey)).putInt(sortKey).array();
  }

  /** Returns nothing if the table is damaged. */
  Optional<RowPage> findPage(int keyspace, RowQuery query) {
    return awaitResult(callback ->
        store.read(
            keyspace,
            query,
            page -> callback.accept(Optional.of(page)),
            () -> callback.accept(Optional.empty())));
  }

  static void failOnDamage() {
    throw new AssertionError("a read has found damaged rows");
  }

  /** Returns whether the manifest in {@code directory}, which no store has open, has one. */
  static boolean hasPackedRun(Path directory) throws IOException {
    var files = new RunFiles(new LocalRunDirectory(directory));
    try {
      return Manifest.readFile(files, directory).segmentRuns().stream()
          .flatMap(segment -> segment.runs.stream())
          .anyMatch(Run::isPacked);
    } finally {
      files.close();
    }
  }

  LocalRowStore getStore() {
    return store;
  }

  /** Waits until a task is queued, and does not run it. */
  void awaitQueuedTask() throws InterruptedException {
    Runnable task = ownerTasks.pollFirst(TIMEOUT_SECONDS, TimeUnit.SECONDS);
    assertThat(task).as("a task within timeoutSeconds=%d", TIMEOUT_SECONDS).isNotNull();
    ownerTasks.addFirst(task);
  }

  /** Submits a read, and keeps it from the reader threads until {@code action} has returned. */
  RowPage readPageDuring(int keyspace, RowQuery query, Runnable action) {
    return awaitResult(callback -> {
      runQueuedTasks();
      List<Runnable> tasks = new ArrayList<>();
      taskSink.set(tasks::add);
      store.read(keyspace, query, callback, StoreDriver::failOnDamage);
      taskSink.remove();
      action.run();
      ownerTasks.addAll(tasks);
    });
  }

  void runQueuedTasks() {
    for (Runnable task = ownerTasks.poll(); task != null; task = ownerTasks.poll()) {
      task.run();
    }
  }

  void runUntil(BooleanSupplier condition) {
    long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(TIMEOUT_SECONDS);
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() > deadlineNanos) {
        throw new AssertionError(
            "the condition was not met within timeoutSeconds=" + TIMEOUT_SECONDS);
      }
      try {
        Runnable task = ownerTasks.poll(20, TimeUnit.MILLISECONDS);
        if (task != null) {
          task.run();
        }
      } catch (InterruptedException interruption) {
        throw new AssertionError(interruption);
      }
    }
  }

  /** Calls {@code request} with a callback, and returns the callback's argument. */
  <T> T awaitResult(Consumer<Consumer<T>> request) {
    var result = new CompletableFuture<T>();
    request.accept(result::complete);
    assertThat(result).as("a callback inside the call").isNotDone();
    runUntil(result::isDone);
    return result.join();
  }

  RowPage readPage(int keyspace, RowQuery query) {
    return awaitResult(
        callback -> store.read(keyspace, query, callback, StoreDriver::failOnDamage));
  }

  void checkpointStates(Map<Integer, byte[]> states) {
    this.<Boolean>awaitResult(
        callback -> store.checkpointStates(states, () -> callback.accept(true)));
  }

  @Override
  public void close() {
    store.close();
    // The value refers to the store, which the test's thread would otherwise keep for all seeds.
    taskSink.remove();
  }
}
