package io.batondb.client;

import io.batondb.producer.Destination;
import io.batondb.producer.Router;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.message.Consistency;
import io.batondb.protocol.message.ReadRequest;
import io.batondb.protocol.message.ReadResponse;
import io.batondb.protocol.schema.RowRange;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * Requests encoded rows of one table, until one deadline. The thread rules of {@link ClientCore}
 * apply.
 */
public final class RangeReader {
  private final Router router;
  private final TableHandle table;
  private final ReadOptions options;
  private final long deadlineNanos;
  private final LongConsumer reserveBytes;

  RangeReader(
      Router router,
      TableHandle table,
      ReadOptions options,
      long deadlineNanos,
      LongConsumer reserveBytes) {
    this.router = router;
    this.table = table;
    this.options = options;
    this.deadlineNanos = deadlineNanos;
    this.reserveBytes = reserveBytes;
  }

  /** Requests one page of at most {@code rowLimit} rows of {@code range} in {@code partition}. */
  public void sendRequest(
      int partition,
      RowRange range,
      int rowLimit,
      Consumer<ReadResponse> onResponse,
      Consumer<BatonException> onFailure) {
    router.call(
        options.consistency() == Consistency.STRONG
            ? Destination.OWNER_LEADER
            : new Destination.Replica(options.cluster()),
        new ReadRequest(
            partition,
            table.catalogVersion(),
            table.table().id(),
            options.consistency(),
            range,
            rowLimit),
        ReadResponse.class,
        deadlineNanos,
        onResponse,
        onFailure);
  }

  /**
   * Passes the size of rows that the caller keeps to the {@link ClientCore#withPageBudget budget}.
   */
  public void reserveBytes(long byteCount) {
    reserveBytes.accept(byteCount);
  }
}
