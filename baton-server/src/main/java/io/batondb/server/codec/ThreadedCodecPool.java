package io.batondb.server.codec;

import io.batondb.core.partition.stream.RecordCompression;
import io.batondb.core.port.CodecPool;
import io.batondb.protocol.Batcher;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * A {@link CodecPool} of daemon threads. Its queue is bounded by the limits on pending writes and
 * on reads to apply. See journal/owner-thread.md.
 */
public final class ThreadedCodecPool implements CodecPool, AutoCloseable {
  /** Less work is cheaper than the hand-off, and delays nothing. */
  private static final int MIN_OFFLOADED_BYTES = 16 << 10;

  /** Waking a thread costs as much as several KiB of work, so smaller inputs share a task. */
  private static final int MAX_BATCH_BYTES = 256 << 10;

  private static final int THREAD_COUNT = 2;

  private final Executor owner;
  private final ExecutorService threads =
      Executors.newFixedThreadPool(
          THREAD_COUNT, Thread.ofPlatform().name("baton-codec-", 0).daemon().factory());
  private final Batcher<Runnable> batcher;

  /** An exception of the work is thrown in a task of {@code owner}. */
  public ThreadedCodecPool(Executor owner) {
    RecordCompression.loadLibrary();
    this.owner = owner;
    batcher =
        new Batcher<>(
            owner, MAX_BATCH_BYTES, tasks -> threads.execute(() -> tasks.forEach(Runnable::run)));
  }

  @Override
  public <T> void submit(int byteCount, Supplier<T> work, Consumer<T> onResult) {
    if (byteCount < MIN_OFFLOADED_BYTES) {
      onResult.accept(work.get());
    } else {
      batcher.add(() -> runWork(work, onResult), byteCount);
    }
  }

  private <T> void runWork(Supplier<T> work, Consumer<T> onResult) {
    try {
      T result = work.get();
      owner.execute(() -> onResult.accept(result));
    } catch (RuntimeException | Error failure) {
      owner.execute(() -> {
        throw failure;
      });
    }
  }

  /** Call this after the owner thread has ended. */
  @Override
  public void close() {
    threads.shutdownNow();
  }
}
