package io.batondb.cql.statement;

import io.batondb.client.ClientCore;
import io.batondb.client.RangeReader;
import io.batondb.cql.value.WireValues;
import io.batondb.protocol.Permission;
import io.batondb.protocol.schema.ColumnType;
import io.batondb.protocol.schema.RowBlock;
import io.batondb.protocol.schema.RowCodec;
import io.batondb.protocol.schema.RowKeys;
import io.batondb.protocol.schema.RowRange;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads one page of a select, or its whole result. */
final class SelectExecution implements Execution {
  private static final Set<Permission> PERMISSIONS = Set.of(Permission.READ);
  private static final int RANGE_OVERHEAD_BYTES = 100;
  private static final int ORDERED_ROW_OVERHEAD_BYTES = 80;

  private final SelectStatement statement;
  private final TableView table;
  private final List<List<RowRange>> rangesByKey;
  private final List<RowRange> ranges;
  private final int pageSize;
  private final ReadPosition start;
  private final long rowLimit;

  /** {@code pageSize} is not positive for the whole result. */
  SelectExecution(
      SelectStatement statement,
      List<List<RowRange>> rangesByKey,
      long rowLimit,
      int pageSize,
      @Nullable ByteBuffer pagingState) {
    this.statement = statement;
    this.rangesByKey = rangesByKey;
    this.pageSize = pageSize;
    table = statement.getTable();
    ranges =
        rangesByKey.size() == 1
            ? rangesByKey.getFirst()
            : rangesByKey.stream().flatMap(List::stream).toList();
    PagingState state =
        pagingState == null || !pagingState.hasRemaining()
            ? new PagingState(ReadPosition.START, rowLimit)
            : PagingState.decode(pagingState, table.handle().table().id(), ranges);
    start = state.position();
    this.rowLimit = Math.min(rowLimit, state.remainingRowCount());
  }

  @Override
  public Set<Permission> getPermissions() {
    return PERMISSIONS;
  }

  @Override
  public long estimateBytes() {
    long byteCount = 0;
    for (RowRange range : ranges) {
      if (range.prefix() != null) {
        byteCount += RANGE_OVERHEAD_BYTES + range.prefix().length;
        byteCount += range.lowerKey() == null ? 0 : range.lowerKey().length;
        byteCount += range.upperKey() == null ? 0 : range.upperKey().length;
      }
    }
    return byteCount;
  }

  @Override
  public CompletableFuture<StatementResult> start(ClientCore core) {
    RangeReader reader = core.createRangeReader(table.handle());
    if (statement.isCount()) {
      return countRows(reader);
    }
    var collector =
        new RowCollector(
            reader,
            table.getCodec(),
            statement.getSelectedColumns(),
            pageSize > 0 ? Math.min(pageSize, rowLimit) : rowLimit,
            pageSize > 0);
    if (statement.getMergeColumnCount() > 0) {
      return mergeKeys(reader, collector);
    }
    return readRanges(reader, ranges, start, collector)
        .thenApply(next -> {
          long remainingRowCount = rowLimit - collector.getRows().getRowCount();
          return createResult(
              collector.getRows(),
              next.isEmpty() || remainingRowCount == 0
                  ? null
                  : new PagingState(next.get(), remainingRowCount)
                      .encode(table.handle().table().id(), ranges));
        });
  }

  private CompletableFuture<Optional<ReadPosition>> readRanges(
      RangeReader reader,
      List<RowRange> selected,
      ReadPosition first,
      RangeCursor.RowConsumer consumer) {
    return new RangeCursor(reader, table.handle(), selected, statement.hasWholeKey(), consumer)
        .readRows(first);
  }

  private StatementResult createResult(RowBuffer rows, @Nullable ByteBuffer pagingState) {
    return new StatementResult(
        new StatementResult.Rows(statement.getResultColumns(), rows, pagingState), null);
  }

  /** {@code LIMIT} applies to the one row of the result. */
  private CompletableFuture<StatementResult> countRows(RangeReader reader) {
    var counter =
        new RangeCursor.RowConsumer() {
          long rowCount;

          @Override
          public long getCapacity() {
            return Long.MAX_VALUE;
          }

          @Override
          public void acceptRow(byte[] data, RowBlock.Reader row) {
            rowCount++;
          }
        };
    return readRanges(reader, ranges, start, counter)
        .thenApply(_ -> {
          var rows = new RowBuffer();
          rows.addCell(WireValues.encode(ColumnType.BIGINT, counter.rowCount));
          rows.endRow();
          return createResult(rows, null);
        });
  }

  /**
   * Reads up to the limit of each partition key, and keeps the first of all in {@code ORDER BY}.
   */
  private CompletableFuture<StatementResult> mergeKeys(RangeReader reader, RowCollector collector) {
    var merger = new RowMerger(collector);
    CompletableFuture<?> reads = CompletableFuture.completedFuture(null);
    for (List<RowRange> keyRanges : rangesByKey) {
      reads =
          reads
              .thenCompose(_ -> readRanges(reader, keyRanges, ReadPosition.START, merger))
              .thenRun(merger::finishKey);
    }
    return reads.thenApply(_ -> createResult(merger.sortRows(), null));
  }

  /** {@code start} and {@code end} are offsets in the collector's buffer. */
  private record OrderedRow(byte[] orderKey, int start, int end) {}

  private final class RowMerger implements RangeCursor.RowConsumer {
    private final RowCollector collector;
    private final List<OrderedRow> rows = new ArrayList<>();
    private long keyRowCount;

    RowMerger(RowCollector collector) {
      this.collector = collector;
    }

    @Override
    public long getCapacity() {
      return rowLimit - keyRowCount;
    }

    @Override
    public void acceptRow(byte[] data, RowBlock.Reader row) {
      @Nullable Object[] values = new Object[table.columns().size()];
      table.getCodec().decodeKey(data, row, values);
      List<Object> key =
          table.keyColumns().stream()
              .map(column -> Objects.requireNonNull(values[column.index()]))
              .toList();
      int first = table.partitionColumnCount();
      byte[] bound =
          Objects.requireNonNull(
              table
                  .getCodec()
                  .createRange(
                      RowCodec.toPartitionKey(key.subList(0, first)),
                      key.subList(first, first + statement.getMergeColumnCount()),
                      List.of(),
                      /* reverse= */ false)
                  .lowerKey());
      byte[] orderKey = Arrays.copyOfRange(bound, RowKeys.getPrefixLength(bound, 0), bound.length);
      int start = collector.getRows().getLength();
      collector.acceptRow(data, row);
      int end = collector.getRows().getLength();
      // The sorted result is a second copy.
      collector.addMemory(ORDERED_ROW_OVERHEAD_BYTES + orderKey.length + end - start);
      rows.add(new OrderedRow(orderKey, start, end));
      keyRowCount++;
    }

    void finishKey() {
      keyRowCount = 0;
    }

    /** The sort is stable, so equal rows stay in the order of their partition keys. */
    RowBuffer sortRows() {
      Comparator<OrderedRow> order =
          Comparator.comparing(OrderedRow::orderKey, Arrays::compareUnsigned);
      var sorted = new RowBuffer();
      rows.stream()
          .sorted(statement.isReversed() ? order.reversed() : order)
          .limit(rowLimit)
          .forEachOrdered(row -> sorted.copyRow(collector.getRows(), row.start(), row.end()));
      return sorted;
    }
  }
}
