package io.batondb.core.partition.link;

import io.batondb.protocol.runtime.Scheduler;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the sum of the rows that one server has read for one link, over all partitions and tables.
 * Reads are admitted in the order of their requests. A table that has stalled continues in a
 * smaller pool until the target confirms a batch of it, so that it does not stop the others.
 */
final class LinkMemory {
  static final long STALL_TIMEOUT_MILLIS = 10_000;

  /** What a read of the log takes until it ends: its entries, and its first decoded rows. */
  static final long READ_BYTES = 2 << 20;

  /** The part of {@link #READ_BYTES} for decoded rows. A read may use it in a full pool. */
  private static final long RESERVED_ROW_BYTES = READ_BYTES / 2;

  private static final int RETRY_POOL_DIVISOR = 4;

  private final Scheduler scheduler;
  private final Pool mainPool;
  private final Pool retryPool;

  LinkMemory(Scheduler scheduler, LongSupplier getCapacityBytes) {
    this.scheduler = scheduler;
    retryPool = new Pool(() -> getCapacityBytes.getAsLong() / RETRY_POOL_DIVISOR);
    mainPool =
        new Pool(() -> getCapacityBytes.getAsLong() - retryPool.getCapacityBytes.getAsLong());
  }

  /** {@code onAvailable} runs when a refused read should be requested again. */
  Account createAccount(Runnable onAvailable) {
    return new Account(onAvailable);
  }

  private final class Pool {
    final LongSupplier getCapacityBytes;
    final SequencedSet<Account> waiting = new LinkedHashSet<>();
    long usedBytes;

    Pool(LongSupplier getCapacityBytes) {
      this.getCapacityBytes = getCapacityBytes;
    }

    boolean hasCapacity() {
      return usedBytes < getCapacityBytes.getAsLong();
    }

    void addBytes(long byteCount) {
      usedBytes += byteCount;
      if (!waiting.isEmpty() && hasCapacity()) {
        scheduler.execute(waiting.getFirst().onAvailable);
      }
    }
  }

  /** The share of one table of one partition. It outlasts the table's transfers. */
  final class Account {
    private final Runnable onAvailable;
    private Pool pool = mainPool;
    private long heldBytes;
    private long progressMillis;

    /** The size of the rows that were added since the last reservation. */
    private long decodedBytes;

    private Account(Runnable onAvailable) {
      this.onAvailable = onAvailable;
    }

    /**
     * Reserves {@link #READ_BYTES}, and returns what releases them. If it returns null, the account
     * waits in the queue until its next call, or until {@link #cancelRequest}.
     */
    @Nullable Runnable tryReserveRead() {
      Pool reserved = pool;
      reserved.waiting.add(this);
      if (!reserved.hasCapacity() || !equals(reserved.waiting.getFirst())) {
        return null;
      }
      reserved.waiting.remove(this);
      reserved.addBytes(READ_BYTES);
      decodedBytes = 0;
      return () -> reserved.addBytes(-READ_BYTES);
    }

    void cancelRequest() {
      if (pool.waiting.remove(this)) {
        pool.addBytes(0);
      }
    }

    /** Returns whether a read in progress may decode another record. */
    boolean hasCapacity() {
      return decodedBytes < RESERVED_ROW_BYTES || pool.hasCapacity();
    }

    /** Sets the size of the rows that the target has not confirmed. */
    void setHeldBytes(long byteCount, long nowMillis) {
      if (heldBytes == 0) {
        progressMillis = nowMillis;
      }
      long addedBytes = byteCount - heldBytes;
      heldBytes = byteCount;
      decodedBytes += Math.max(0, addedBytes);
      pool.addBytes(addedBytes);
    }

    void recordConfirmation(long nowMillis) {
      progressMillis = nowMillis;
      moveTo(mainPool);
    }

    /** Returns true if others wait for rows that stay unconfirmed. The caller must discard them. */
    boolean demoteIfStalled(long nowMillis) {
      boolean stalled =
          heldBytes > 0
              && nowMillis - progressMillis >= STALL_TIMEOUT_MILLIS
              && pool.waiting.size() > (pool.waiting.contains(this) ? 1 : 0);
      if (stalled) {
        moveTo(retryPool);
      }
      return stalled;
    }

    private void moveTo(Pool next) {
      if (!next.equals(pool)) {
        cancelRequest();
        pool.addBytes(-heldBytes);
        pool = next;
        pool.addBytes(heldBytes);
      }
    }
  }
}
