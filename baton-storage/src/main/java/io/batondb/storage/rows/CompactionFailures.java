package io.batondb.storage.rows;

import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.rocksdb.AbstractEventListener;
import org.rocksdb.CompactionJobInfo;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** Passes the failures of RocksDB's background compactions to the flush thread. */
final class CompactionFailures extends AbstractEventListener {
  private final Map<String, RocksDBException> failuresByFamily = new ConcurrentHashMap<>();

  CompactionFailures() {
    super(EnabledEventCallback.ON_COMPACTION_COMPLETED);
  }

  @Override
  public void onCompactionCompleted(RocksDB database, CompactionJobInfo job) {
    try {
      Status status = job.status();
      // RocksDB retries a compaction that has run out of space.
      if (status.getCode() == Status.Code.Corruption
          || (status.getCode() == Status.Code.IOError
              && status.getSubCode() != Status.SubCode.NoSpace)) {
        failuresByFamily.put(
            Arrays.toString(job.columnFamilyName()),
            new RocksDBException(status.getState(), status));
      }
    } catch (IllegalArgumentException _) {
      // RocksJava lacks the status "column family dropped", which is no failure.
    }
  }

  /**
   * Marks those of {@code families} as damaged whose compaction could not read its input.
   *
   * @throws RocksDBException for another failure, and for damage to the metadata
   */
  void markDamagedFamilies(Collection<Family> families) throws RocksDBException {
    for (var failure : List.copyOf(failuresByFamily.entrySet())) {
      if (failure.getKey().equals(Arrays.toString(RocksDB.DEFAULT_COLUMN_FAMILY))) {
        throw failure.getValue();
      }
      for (Family family : families) {
        if (failure.getKey().equals(Arrays.toString(family.encodeName()))) {
          family.markDamaged(failure.getValue());
        }
      }
      failuresByFamily.remove(failure.getKey());
    }
  }
}
