package io.batondb.cql.statement;

import io.batondb.client.RangeReader;
import io.batondb.client.TableHandle;
import io.batondb.protocol.Limits;
import io.batondb.protocol.schema.RowBlock;
import io.batondb.protocol.schema.RowPage;
import io.batondb.protocol.schema.RowRange;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Passes the rows of a list of ranges to a consumer, in order. It requests as many later ranges
 * ahead as the rows so far suggest, so that a dense table is not read twice and a sparse one takes
 * few round trips.
 */
final class RangeCursor {
  private static final int MAX_REQUEST_COUNT = 32;

  /** Takes the rows. */
  interface RowConsumer {
    /** Returns how many more rows it takes at most. The cursor stops at 0. */
    long getCapacity();

    void acceptRow(byte[] data, RowBlock.Reader row);
  }

  private static final class Request {
    final int rangeIndex;
    @Nullable RowPage page;

    Request(int rangeIndex) {
      this.rangeIndex = rangeIndex;
    }
  }

  private final RangeReader reader;
  private final TableHandle table;
  private final List<RowRange> ranges;
  private final boolean hasSingleRows;
  private final RowConsumer consumer;
  private final Deque<Request> requests = new ArrayDeque<>(2);
  private final CompletableFuture<Optional<ReadPosition>> result = new CompletableFuture<>();
  private int nextRangeIndex;
  private int maxRequestCount;
  private int endedRangeCount;
  private long consumedRowCount;
  private long bufferedBytes;

  /** The highest {@link #bufferedBytes} so far, because the budget takes nothing back. */
  private long reservedBytes;

  private boolean isAdvancing;

  /**
   * @param ranges a range without a prefix is that of the partition with its index
   * @param hasSingleRows whether each range is one whole key
   */
  RangeCursor(
      RangeReader reader,
      TableHandle table,
      List<RowRange> ranges,
      boolean hasSingleRows,
      RowConsumer consumer) {
    this.reader = reader;
    this.table = table;
    this.ranges = ranges;
    this.hasSingleRows = hasSingleRows;
    this.consumer = consumer;
    maxRequestCount = hasSingleRows ? MAX_REQUEST_COUNT : 1;
  }

  /** Reads from {@code start}, and returns where to continue unless the last range has ended. */
  CompletableFuture<Optional<ReadPosition>> readRows(ReadPosition start) {
    if (ranges.isEmpty()) {
      result.complete(Optional.empty());
    } else {
      nextRangeIndex = start.rangeIndex() + 1;
      continueRange(start);
      advance(0);
    }
    return result;
  }

  private void continueRange(ReadPosition position) {
    requests.addFirst(new Request(position.rangeIndex()));
    sendRequest(requests.getFirst(), position.getRemainder(ranges.get(position.rangeIndex())));
  }

  private void sendRequest(Request request, RowRange range) {
    byte[] prefix = range.prefix();
    reader.sendRequest(
        prefix == null ? request.rangeIndex : table.getPartition(prefix),
        range,
        hasSingleRows ? 1 : (int) Math.min(consumer.getCapacity(), Limits.MAX_PAGE_ROWS),
        response -> {
          request.page = response.page();
          advance(response.page().rows().length());
        },
        result::completeExceptionally);
  }

  /** A response that arrives inside {@link #sendRequest} is left to the running loop. */
  private void advance(long receivedBytes) {
    boolean isNested = isAdvancing;
    isAdvancing = true;
    try {
      bufferedBytes += receivedBytes;
      if (bufferedBytes > reservedBytes && !result.isDone()) {
        reader.reserveBytes(bufferedBytes - reservedBytes);
        reservedBytes = bufferedBytes;
      }
      while (!isNested && !result.isDone()) {
        while (requests.size() < maxRequestCount && nextRangeIndex < ranges.size()) {
          requests.addLast(new Request(nextRangeIndex++));
          sendRequest(requests.getLast(), ranges.get(requests.getLast().rangeIndex));
        }
        RowPage page = requests.getFirst().page;
        if (page == null) {
          break;
        }
        consumePage(requests.removeFirst().rangeIndex, page);
      }
    } catch (RuntimeException failure) {
      result.completeExceptionally(failure);
    } finally {
      isAdvancing = isNested;
    }
  }

  private void consumePage(int rangeIndex, RowPage page) {
    RowBlock rows = page.rows();
    byte[] lastKey = hasSingleRows && rows.rowCount() > 0 ? null : page.lastKey();
    int rowCount = 0;
    for (RowBlock.Reader row = rows.createReader(); row.advance(); ) {
      consumer.acceptRow(rows.data(), row);
      if (++rowCount < rows.rowCount() && consumer.getCapacity() == 0) {
        lastKey = row.copyKey();
        break;
      }
    }
    bufferedBytes -= rows.length();
    consumedRowCount += rowCount;
    if (lastKey == null && rangeIndex == ranges.size() - 1) {
      result.complete(Optional.empty());
    } else if (consumer.getCapacity() == 0) {
      result.complete(
          Optional.of(
              lastKey == null
                  ? ReadPosition.forRangeStart(rangeIndex + 1)
                  : new ReadPosition(rangeIndex, lastKey)));
    } else if (lastKey == null) {
      double rowsPerRange = (double) consumedRowCount / ++endedRangeCount;
      maxRequestCount =
          (int)
              Math.min(
                  Math.ceil(consumer.getCapacity() / rowsPerRange),
                  Math.min(2 * maxRequestCount, MAX_REQUEST_COUNT));
    } else {
      continueRange(new ReadPosition(rangeIndex, lastKey));
    }
  }
}
