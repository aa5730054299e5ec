package io.batondb.client;

import io.batondb.protocol.BatonException;
import io.batondb.protocol.Limits;
import io.batondb.protocol.message.Consistency;
import io.batondb.protocol.message.ReadRequest;
import io.batondb.protocol.message.ReadResponse;
import io.batondb.protocol.routing.Destination;
import io.batondb.protocol.routing.Router;
import io.batondb.protocol.schema.RowBlock;
import io.batondb.protocol.schema.RowCodec;
import io.batondb.protocol.schema.RowRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Fills one {@link Page}, with further requests if a server's page is short or a partition ends.
 */
final class PageReader {
  /** Bounds the time for one page if the range is sparse. */
  private static final int MAX_REQUEST_COUNT = 16;

  /**
   * Bounds the memory of a page of a wide table, whose null columns take no space until they are
   * decoded.
   */
  private static final int MAX_CELL_COUNT = 256_000;

  private final Router router;
  private final int rowLimit;
  private final TableResolver tables;
  private final TableHandle table;
  private final RowRange range;
  private final ReadOptions options;
  private final long deadlineNanos;
  private final CompletableFuture<Page> result = new CompletableFuture<>();
  private final List<Map<String, @Nullable Object>> rows = new ArrayList<>();
  private int requestCount;
  private long byteCount;
  private long stalenessMillis;

  PageReader(
      Router router,
      TableResolver tables,
      TableHandle table,
      RowRange range,
      ReadOptions options,
      long deadlineNanos) {
    this.router = router;
    this.tables = tables;
    this.table = table;
    this.range = range;
    this.options = options;
    this.deadlineNanos = deadlineNanos;
    rowLimit = Math.min(options.limit(), MAX_CELL_COUNT / table.table().schema().columns().size());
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
    router.call(
        options.consistency() == Consistency.STRONG
            ? Destination.OWNER_LEADER
            : new Destination.Replica(options.cluster()),
        new ReadRequest(
            start.partition(),
            table.catalogVersion(),
            table.table().id(),
            options.consistency(),
            start.getRemainder(range),
            rowLimit - rows.size()),
        ReadResponse.class,
        deadlineNanos,
        response -> receiveResponse(start.partition(), response),
        result::completeExceptionally);
  }

  private void receiveResponse(int partition, ReadResponse response) {
    try {
      addRows(response.page().rows());
    } catch (BatonException e) {
      result.completeExceptionally(e);
      return;
    }
    stalenessMillis = Math.max(stalenessMillis, response.stalenessMillis());
    PageToken next = findNextToken(partition, response.page().lastKey());
    if (next != null
        && rows.size() < rowLimit
        && byteCount < Limits.MAX_PAGE_BYTES
        && requestCount < MAX_REQUEST_COUNT) {
      sendRequest(next);
    } else {
      result.complete(
          new Page(
              rows, next == null ? null : next.encode(table.table().id(), range), stalenessMillis));
    }
  }

  private void addRows(RowBlock block) {
    // A column may have been added while the request was in flight.
    RowCodec codec = tables.refreshHandle(table).codec();
    RowBlock.Reader reader = block.createReader();
    while (reader.advance()) {
      rows.add(codec.decodeRow(block.data(), reader));
    }
    byteCount += block.length();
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
