package io.batondb.storage.rows;

import java.util.Set;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One column family of rows. Its handle stays readable after a drop, until it is closed. */
final class Family {
  private static final Logger LOGGER = LoggerFactory.getLogger(Family.class);

  private final FamilyName name;
  private final int generation;
  private final ColumnFamilyHandle handle;
  private final ReentrantReadWriteLock changeLock = new ReentrantReadWriteLock(true);

  /** The segments that may have rows here. */
  private final Set<Long> segmentIds = new IdSet();

  /**
   * An estimate of the bytes that deletes hide, and that only a compaction frees. Only the flush
   * thread uses it.
   */
  long deletedBytes;

  volatile GarbageSampler.Estimate estimate = GarbageSampler.Estimate.NONE;

  /**
   * Since a window was last checked for its final compaction. Only the flush thread uses them, or a
   * {@link FlushWriter} while that thread waits.
   */
  long ingestedBytes;

  long checkedAtNanos = System.nanoTime();

  /** No manual compaction starts before this time, because the last one has failed. */
  volatile long retryAtNanos = System.nanoTime();

  volatile boolean dropped;

  private volatile boolean damaged;

  /** {@code generation} is above that of each damaged family with the same {@code name}. */
  Family(FamilyName name, int generation, ColumnFamilyHandle handle) {
    this.generation = generation;
    this.name = name;
    this.handle = handle;
  }

  FamilyName getName() {
    return name;
  }

  ColumnFamilyHandle getHandle() {
    return handle;
  }

  /** Ingestions and drops share this lock, and an {@link OverwriteSweep} holds it exclusively. */
  ReentrantReadWriteLock getChangeLock() {
    return changeLock;
  }

  Set<Long> getSegmentIds() {
    return segmentIds;
  }

  /** Estimates the bytes that no read returns. Only the flush thread calls this. */
  long getGarbageBytes() {
    return Math.max(deletedBytes, estimate.garbageBytes());
  }

  int getGeneration() {
    return generation;
  }

  byte[] encodeName() {
    return name.encode(generation);
  }

  /** Returns whether the family takes no more rows, and waits for {@link FamilySalvage}. */
  boolean isDamaged() {
    return damaged;
  }

  void markDamaged() {
    damaged = true;
  }

  /**
   * Handles a {@code failure} of this family's files. Any thread may call this.
   *
   * @throws RocksDBException {@code failure}, unless it reports damage
   */
  void markDamaged(RocksDBException failure) throws RocksDBException {
    if (!StoreDirectory.isDamage(failure)) {
      throw failure;
    }
    if (!damaged) {
      LOGGER.error("a row file of shard={} is damaged: {}", name.shard(), failure.getMessage());
    }
    markDamaged();
  }
}
