package io.batondb.storage.rows;

import static io.batondb.storage.rows.DiskReadProbe.MIN_DISK_BYTES_PER_READ;
import static io.batondb.storage.rows.DiskReadProbe.SAMPLE_READS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReaderPoolTest {
  private static final List<Integer> READS = IntStream.range(0, SAMPLE_READS).boxed().toList();

  private final List<Runnable> cachedTasks = new ArrayList<>();
  private final List<Runnable> diskTasks = new ArrayList<>();
  private long diskBytes;
  private final ReaderPool pool =
      new ReaderPool.Adaptive(cachedTasks::add, diskTasks::add, new DiskReadProbe(() -> diskBytes));

  private void runBatch(
      long diskBytesPerRead, List<Runnable> expectedQueue, int expectedTaskCount) {
    diskBytes += diskBytesPerRead * READS.size();
    List<Integer> completedReads = new ArrayList<>();
    pool.submitBatch(READS, completedReads::addAll);
    assertThat(expectedQueue).hasSize(expectedTaskCount);
    expectedQueue.forEach(Runnable::run);
    expectedQueue.clear();
    assertThat(completedReads).isEqualTo(READS);
  }

  @Test
  void splitsBatchesOnlyWhileReadsWaitForTheDisk() {
    runBatch(MIN_DISK_BYTES_PER_READ - 1, cachedTasks, 1);
    runBatch(MIN_DISK_BYTES_PER_READ, cachedTasks, 1);
    runBatch(MIN_DISK_BYTES_PER_READ, diskTasks, SAMPLE_READS);
    runBatch(0, diskTasks, SAMPLE_READS);
    runBatch(0, cachedTasks, 1);
  }

  @Test
  void smallHeapGetsNoMoreDiskReadersThanCachedReaders() {
    RowStoreSettings small = RowStoreSettings.forHeap(128 << 20);

    assertThat(small.getDiskReaderThreadCount()).isEqualTo(small.readerThreadCount());
    assertThat(RowStoreSettings.forHeap(64L << 30).getDiskReaderThreadCount()).isEqualTo(32);
  }
}
