package io.batondb.storage.rows;

import io.batondb.core.port.Retention;
import io.batondb.core.port.RowStoreMetrics;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The part of a {@link LocalRowStore} that is on disk. The owner thread calls it, and no method
 * except {@link #close} blocks.
 */
interface FileEngine extends AutoCloseable {
  /** Opens the files in a directory, and blocks meanwhile. */
  interface Opener {
    FileEngine openEngine(StoreDirectory directory, RowStoreSettings settings, Workers workers)
        throws IOException;
  }

  /** Returns the metadata that was durable at start-up. */
  StoreMetadata getRecoveredMetadata();

  DamagedSegments getDamagedSegments();

  /** Returns the view that has exactly the flushes of {@code segmentId} that have completed. */
  Shared<? extends SegmentView> getView(long segmentId);

  /**
   * Writes {@code inputs}, and then makes {@code metadata} durable. Flushes complete in order.
   *
   * @param onFlushed runs in the owner thread's task that replaces the views
   */
  void startFlush(
      List<FlushInput> inputs,
      long memoryBytes,
      @Nullable StoreMetadata metadata,
      Runnable onFlushed);

  /** See {@link FlushPacer#setBacklog}. */
  void setBacklog(double backlog);

  /** Frees the space of segments that no checkpoint, read or snapshot refers to. */
  void deleteSegments(List<Long> segmentIds);

  /** Lets the engine reclaim what {@code retention} hides. */
  void setRetention(long segmentId, Retention retention);

  long getFreeDiskBytes();

  RowStoreMetrics.Disk getDiskMetrics();

  /** Closes the workers, and then the files. Any thread may call this. */
  @Override
  void close();
}
