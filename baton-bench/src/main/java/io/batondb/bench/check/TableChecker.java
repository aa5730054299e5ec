package io.batondb.bench.check;

import io.batondb.cli.PairSession;
import io.batondb.client.TableHandle;
import io.batondb.protocol.Limits;
import io.batondb.protocol.message.Consistency;
import io.batondb.protocol.message.ReadRequest;
import io.batondb.protocol.message.ReadResponse;
import io.batondb.protocol.routing.Destination;
import io.batondb.protocol.schema.RowBlock;
import io.batondb.protocol.schema.RowPage;
import io.batondb.protocol.schema.RowRange;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Scans a table on the Active, and checks every acknowledged write of some series. It ignores the
 * rows of other series.
 */
public final class TableChecker {
  private static final int SCAN_THREAD_COUNT = 16;

  private final PairSession session;
  private final TableHandle table;
  private final Map<Integer, Series> seriesById;

  public TableChecker(PairSession session, TableHandle table, List<Series> series) {
    this.session = session;
    this.table = table;
    seriesById = series.stream().collect(Collectors.toMap(Series::getId, each -> each));
  }

  /**
   * Adds to the findings of each series, whose writes must have ended, and returns the number of
   * acknowledged writes.
   */
  public long checkWrites() throws InterruptedException {
    List<Callable<Long>> scans =
        IntStream.range(0, table.partitionCount())
            .<Callable<Long>>mapToObj(partition -> () -> scanPartition(partition))
            .toList();
    try (ExecutorService threads = Executors.newFixedThreadPool(SCAN_THREAD_COUNT)) {
      for (Future<Long> scan : threads.invokeAll(scans)) {
        PairSession.await(scan);
      }
    }
    return seriesById.values().stream().mapToLong(Series::checkWrites).sum();
  }

  private long scanPartition(int partition) throws InterruptedException {
    long rowCount = 0;
    for (RowRange range = RowRange.ALL; range != null; ) {
      var request =
          new ReadRequest(
              partition,
              table.catalogVersion(),
              table.table().id(),
              Consistency.STRONG,
              range,
              Limits.MAX_PAGE_ROWS);
      RowPage page =
          PairSession.await(
                  session.send(
                      Destination.OWNER_LEADER,
                      _ -> request,
                      ReadResponse.class,
                      session.getTimeout()))
              .page();
      recordRows(page.rows());
      rowCount += page.rows().rowCount();
      byte[] lastKey = page.lastKey();
      range = lastKey == null ? null : range.resumeAfter(lastKey);
    }
    return rowCount;
  }

  private void recordRows(RowBlock block) {
    RowBlock.Reader reader = block.createReader();
    while (reader.advance()) {
      @Nullable Object[] values = table.codec().decodeValues(block.data(), reader);
      long rowId = ScanRows.parseRowId(values);
      Series series = seriesById.get(ScanRows.getSeriesId(rowId));
      if (series != null) {
        series.recordStoredRow(ScanRows.getIndex(rowId), values);
      }
    }
  }
}
