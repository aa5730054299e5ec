package io.batondb.storage.rows;

import io.batondb.core.port.RowQuery;
import io.batondb.protocol.schema.RowPage;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.rocksdb.RocksDBException;

/**
 * Hands reads to a pool of threads, and their pages back, in batches: waking a thread costs as much
 * as a look-up.
 */
final class ReadQueue {
  private final Workers workers;
  private final Executor pool;
  private final int maxBatchSize;
  private List<Read> batch = new ArrayList<>();

  /** A read that holds a reference to {@code segment} and {@code files} until its callback. */
  record Read(
      Shared<Segment> segment,
      Shared<FileView> files,
      List<SegmentBuffer> buffers,
      RowQuery query,
      Consumer<RowPage> onRead) {}

  ReadQueue(Workers workers, Executor pool, int maxBatchSize) {
    this.workers = workers;
    this.pool = pool;
    this.maxBatchSize = maxBatchSize;
  }

  /**
   * Starts {@code read} once the batch is full, or the owner thread has run the tasks that are
   * already queued.
   */
  void submitRead(Read read) {
    read.segment().retain();
    read.files().retain();
    batch.add(read);
    if (batch.size() == maxBatchSize) {
      dispatchBatch();
    } else if (batch.size() == 1) {
      workers.runOnOwner(this::dispatchBatch);
    }
  }

  private void dispatchBatch() {
    if (!batch.isEmpty()) {
      List<Read> reads = batch;
      batch = new ArrayList<>();
      pool.execute(workers.guardTask(() -> readPages(reads)));
    }
  }

  private void readPages(List<Read> reads) throws RocksDBException {
    List<RowPage> pages = new ArrayList<>(reads.size());
    for (Read read : reads) {
      pages.add(
          PageReader.readPage(
              read.segment().get().getId(), read.files().get(), read.buffers(), read.query()));
    }
    workers.runOnOwner(() -> {
      for (int index = 0; index < reads.size(); index++) {
        Read read = reads.get(index);
        read.files().release();
        read.segment().release();
        read.onRead().accept(pages.get(index));
      }
    });
  }
}
