package io.batondb.client;

import io.batondb.producer.Router;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Limits;
import io.batondb.protocol.message.ReadResponse;
import io.batondb.protocol.schema.RowBlock;
import io.batondb.protocol.schema.RowCodec;
import io.batondb.protocol.schema.RowRange;
import io.batondb.protocol.schema.RowTags;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Fills one {@link Page}, with further requests if a server's page is short or a partition ends.
 */
final class PageReader {
  /** Bounds the time for one page if the range is sparse. */
  private static final int MAX_REQUEST_COUNT = 16;

  /** A decoded cell is an entry of a linked map, and perhaps a boxed value. */
  private static final long DECODED_CELL_BYTES = 80;

  private final RangeReader reader;
  private final int rowLimit;
  private final TableResolver tables;
  private final TableHandle table;
  private final RowRange range;
  private final ReadOptions options;

  private final CompletableFuture<Page> result = new CompletableFuture<>();
  private final LongConsumer reserveBytes;

  /** They stay encoded until the page is complete, because other reads run in between. */
  private final List<RowBlock> blocks = new ArrayList<>(1);

  private int rowCount;
  private int requestCount;
  private long byteCount;
  private long stalenessMillis;

  PageReader(
      Router router,
      TableResolver tables,
      TableHandle table,
      RowRange range,
      ReadOptions options,
      long deadlineNanos,
      LongConsumer reserveBytes) {
    this.reserveBytes = reserveBytes;
    reader = new RangeReader(router, table, options, deadlineNanos, reserveBytes);
    this.tables = tables;
    this.table = table;
    this.range = range;
    this.options = options;

    rowLimit =
        Math.min(
            options.limit(), Limits.getMaxDecodedRowCount(table.table().schema().columns().size()));
  }

  CompletableFuture<Page> readPage() {
    byte[] prefix = range.prefix();
    String pageToken = options.pageToken();
    sendRequest(
        pageToken != null
            ? PageToken.decode(pageToken, table.table().id(), range)
            : PageToken.forPartitionStart(prefix == null ? 0 : table.getPartition(prefix)));
    return result;
  }

  private void sendRequest(PageToken start) {
    requestCount++;
    reader.sendRequest(
        start.partition(),
        start.getRemainder(range),
        rowLimit - rowCount,
        response -> receiveResponse(start.partition(), response),
        result::completeExceptionally);
  }

  private void receiveResponse(int partition, ReadResponse response) {
    try {
      addResponse(partition, response);
    } catch (RuntimeException e) {
      result.completeExceptionally(e);
    } catch (OutOfMemoryError e) {
      // The request has ended, so no deadline would complete the result.
      blocks.clear();
      result.completeExceptionally(
          new BatonException(
              ErrorCode.OVERLOADED,
              "the client's heap has no space for the rows; keep fewer results at a time"));
    }
  }

  private void addResponse(int partition, ReadResponse response) {
    RowBlock block = response.page().rows();
    reserveBytes.accept(block.length());
    blocks.add(block);
    rowCount += block.rowCount();
    byteCount += block.length();
    stalenessMillis = Math.max(stalenessMillis, response.stalenessMillis());
    PageToken next = findNextToken(partition, response.page().lastKey());
    if (next != null
        && rowCount < rowLimit
        && byteCount < Limits.MAX_PAGE_BYTES
        && requestCount < MAX_REQUEST_COUNT) {
      sendRequest(next);
    } else {
      result.complete(
          new Page(
              decodeRows(),
              next == null ? null : next.encode(table.table().id(), range),
              stalenessMillis,
              findOnlyTag()));
    }
  }

  private @Nullable String findOnlyTag() {
    for (RowBlock block : blocks) {
      if (rowCount == 1 && block.rowCount() == 1) {
        return RowTags.formatTag(RowTags.computeTag(block, RowBlock.NO_VERSION));
      }
    }
    return null;
  }

  private List<Map<String, @Nullable Object>> decodeRows() {
    // A column may have been added while the request was in flight.
    RowCodec codec = tables.refreshHandle(table).codec();
    reserveBytes.accept(
        DECODED_CELL_BYTES * rowCount * codec.getSchema().columns().size() + 2 * byteCount);
    List<Map<String, @Nullable Object>> rows = new ArrayList<>(rowCount);
    for (RowBlock block : blocks) {
      RowBlock.Reader reader = block.createReader();
      while (reader.advance()) {
        rows.add(codec.decodeRow(block.data(), reader));
      }
    }
    return rows;
  }

  private @Nullable PageToken findNextToken(int partition, byte @Nullable [] lastKey) {
    if (lastKey != null) {
      return new PageToken(partition, lastKey);
    }
    return range.prefix() == null && partition + 1 < table.partitionCount()
        ? PageToken.forPartitionStart(partition + 1)
        : null;
  }
}
