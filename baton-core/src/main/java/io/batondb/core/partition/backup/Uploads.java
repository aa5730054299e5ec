package io.batondb.core.partition.backup;

import io.batondb.core.partition.ShardContext;
import io.batondb.core.port.BackupStorage;
import io.batondb.protocol.BackupLocation;
import io.batondb.protocol.BatonException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * What the backups of a server's partitions share: the queues that bound their memory, and
 * counters.
 */
final class Uploads {
  private static final int MAX_SEGMENT_COUNT = 4;
  private static final int MAX_LISTING_COUNT = 4;
  private static final int MAX_PRUNING_COUNT = 2;
  static final int MAX_BASE_COPY_COUNT = 2;
  private static final int MAX_OBJECT_BYTES = 8 << 20;

  private final ShardContext context;
  private final BackupStorage storage;
  private final WorkQueue streamQueue;
  private final WorkQueue baseQueue;
  private final WorkQueue listingQueue;
  private final WorkQueue pruningQueue;
  private final CatalogUploader catalogs;
  private final List<FormerChain> formerChains = new ArrayList<>();
  private final Map<Integer, Truncation> truncationsByPartition = new HashMap<>();
  private long byteCount;
  private long failureCount;

  private record Truncation(long storedPosition, long foundAtMillis) {}

  private record FormerChain(SegmentChain chain, BooleanSupplier isInScope) {}

  Uploads(ShardContext context, BackupStorage storage) {
    this.context = context;
    this.storage = storage;
    streamQueue = new WorkQueue(context.scheduler(), MAX_SEGMENT_COUNT);
    baseQueue = new WorkQueue(context.scheduler(), MAX_BASE_COPY_COUNT);
    listingQueue = new WorkQueue(context.scheduler(), MAX_LISTING_COUNT);
    pruningQueue = new WorkQueue(context.scheduler(), MAX_PRUNING_COUNT);
    catalogs = new CatalogUploader(context, storage);
  }

  ShardContext getContext() {
    return context;
  }

  /**
   * Records that this server's log does not continue the backup of {@code partition} at {@code
   * storedPosition}, and returns for how long that has been known, also to earlier leaderships.
   */
  long recordTruncation(int partition, long storedPosition) {
    long nowMillis = context.getMonotonicMillis();
    Truncation known = truncationsByPartition.get(partition);
    if (known == null || known.storedPosition() != storedPosition) {
      known = new Truncation(storedPosition, nowMillis);
      truncationsByPartition.put(partition, known);
    }
    return nowMillis - known.foundAtMillis();
  }

  WorkQueue getStreamQueue() {
    return streamQueue;
  }

  WorkQueue getBaseQueue() {
    return baseQueue;
  }

  WorkQueue getListingQueue() {
    return listingQueue;
  }

  WorkQueue getPruningQueue() {
    return pruningQueue;
  }

  CatalogUploader getCatalogs() {
    return catalogs;
  }

  /** Lets the base copy of a former leader's {@code chain} run while {@code isInScope} holds. */
  void continueBaseCopy(SegmentChain chain, BooleanSupplier isInScope) {
    formerChains.add(new FormerChain(chain, isInScope));
  }

  void closeFormerChains() {
    formerChains.stream()
        .filter(former -> !former.isInScope().getAsBoolean())
        .forEach(former -> former.chain().close());
    formerChains.removeIf(former -> !former.chain().isCopyingBase());
  }

  /** Returns the size at which an object is cut, before compression. */
  int getMaxObjectBytes() {
    return Math.clamp(context.settings().cacheBytes() / 16, 1 << 10, MAX_OBJECT_BYTES);
  }

  long getByteCount() {
    return byteCount;
  }

  long getFailureCount() {
    return failureCount;
  }

  /** Runs {@code write} on another thread, and counts its bytes or its failure. */
  void submitWrite(
      BackupLocation location,
      int partition,
      Consumer<PartitionObjects> write,
      Runnable onWritten,
      Consumer<BatonException> onFailure) {
    submitWork(
        location,
        partition,
        objects -> {
          write.accept(objects);
          return objects.getByteCount();
        },
        writtenBytes -> {
          byteCount += writtenBytes;
          onWritten.run();
        },
        onFailure);
  }

  /** Like {@link BackupStorage#submit}, and counts a failure. */
  <T> void submitWork(
      BackupLocation location,
      int partition,
      Function<PartitionObjects, T> work,
      Consumer<T> onResult,
      Consumer<BatonException> onFailure) {
    storage.submit(
        location,
        store -> work.apply(new PartitionObjects(store, partition)),
        onResult,
        failure -> {
          failureCount++;
          onFailure.accept(failure);
        });
  }
}
