package io.batondb.bench.check;

import io.batondb.cli.PairSession;
import io.batondb.cli.TableScan;
import io.batondb.client.TableHandle;
import io.batondb.protocol.schema.RowBlock;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Scans a table on the Active, and checks every acknowledged write of some series. It ignores the
 * rows of other series.
 */
public final class TableChecker {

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
    new TableScan(session, table, null).readAll(this::recordRows);
    return seriesById.values().stream().mapToLong(Series::checkWrites).sum();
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
