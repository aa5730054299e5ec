package io.batondb.storage.log;

import io.batondb.raft.LogStore;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Passes writes from the owner thread to the writer thread, and groups them into batches. The owner
 * bounds its length through {@link LogStore#getPendingBytes}.
 */
final class CommitQueue {
  /** Bounds the latency of a batch. A single larger write forms a batch by itself. */
  private static final int MAX_BATCH_BYTES = 4 << 20;

  record QueuedWrite(
      LogCatalog.Change change, int recordBytes, long payloadBytes, Runnable onDurable) {}

  private final ReentrantLock lock = new ReentrantLock();
  private final Condition changed = lock.newCondition();
  private final Deque<QueuedWrite> writes = new ArrayDeque<>();
  private final long minIntervalNanos;
  private long queuedBytes;
  private long nextBatchNanos = System.nanoTime();
  private boolean closed;

  CommitQueue(Duration minSyncInterval) {
    this.minIntervalNanos = minSyncInterval.toNanos();
  }

  void addWrites(List<QueuedWrite> added) {
    lock.lock();
    try {
      for (QueuedWrite write : added) {
        writes.addLast(write);
        queuedBytes += write.recordBytes();
      }
      if (writes.size() == added.size() || queuedBytes >= MAX_BATCH_BYTES) {
        changed.signal();
      }
    } finally {
      lock.unlock();
    }
  }

  /**
   * Returns whether {@link #takeBatch} would not wait for a first write, after at most {@code
   * timeoutMillis}.
   */
  boolean awaitWrite(long timeoutMillis) throws InterruptedException {
    lock.lock();
    try {
      long remainingNanos = Duration.ofMillis(timeoutMillis).toNanos();
      while (writes.isEmpty() && !closed && remainingNanos > 0) {
        remainingNanos = changed.awaitNanos(remainingNanos);
      }
      return !writes.isEmpty() || closed;
    } finally {
      lock.unlock();
    }
  }

  /** Waits for the next batch. Returns an empty list once the queue is closed and drained. */
  List<QueuedWrite> takeBatch() throws InterruptedException {
    lock.lock();
    try {
      while (writes.isEmpty() && !closed) {
        changed.await();
      }
      long delayNanos = nextBatchNanos - System.nanoTime();
      while (delayNanos > 0 && queuedBytes < MAX_BATCH_BYTES && !closed) {
        delayNanos = changed.awaitNanos(delayNanos);
      }
      nextBatchNanos = System.nanoTime() + minIntervalNanos;
      return removeBatch();
    } finally {
      lock.unlock();
    }
  }

  private List<QueuedWrite> removeBatch() {
    List<QueuedWrite> batch = new ArrayList<>();
    long batchBytes = 0;
    while (!writes.isEmpty()
        && (batch.isEmpty() || batchBytes + writes.getFirst().recordBytes() <= MAX_BATCH_BYTES)) {
      batch.add(writes.removeFirst());
      batchBytes += batch.getLast().recordBytes();
    }
    queuedBytes -= batchBytes;
    return batch;
  }

  void close() {
    lock.lock();
    try {
      closed = true;
      changed.signal();
    } finally {
      lock.unlock();
    }
  }
}
