package io.batondb.cli;

import io.batondb.client.TableHandle;
import io.batondb.producer.Destination;
import io.batondb.protocol.Limits;
import io.batondb.protocol.Message;
import io.batondb.protocol.cluster.PairView;
import io.batondb.protocol.message.Consistency;
import io.batondb.protocol.message.ReadRequest;
import io.batondb.protocol.message.ReadResponse;
import io.batondb.protocol.schema.RowBlock;
import io.batondb.protocol.schema.RowPage;
import io.batondb.protocol.schema.RowRange;
import java.io.IOException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads every row of a table, with one page in memory for each partition that it is reading.
 *
 * @param cluster the cluster to read, or null for the Active. Reads of a Standby are stale.
 */
public record TableScan(PairSession session, TableHandle table, @Nullable String cluster) {
  public static final int CONCURRENCY = 16;

  /** Receives the pages of different partitions concurrently. */
  @FunctionalInterface
  public interface PageConsumer {
    void accept(RowBlock rows) throws IOException;
  }

  public void readAll(PageConsumer consumer) throws InterruptedException {
    Partitions.runConcurrently(
        table.partitionCount(),
        CONCURRENCY,
        partition -> readRange(partition, RowRange.ALL, consumer));
  }

  public void readRange(int partition, RowRange wholeRange, PageConsumer consumer)
      throws IOException, InterruptedException {
    for (RowRange range = wholeRange; range != null; ) {
      RowPage page = readPage(partition, range);
      consumer.accept(page.rows());
      byte[] lastKey = page.lastKey();
      range = lastKey == null ? null : range.resumeAfter(lastKey);
    }
  }

  private RowPage readPage(int partition, RowRange range) throws InterruptedException {
    Function<PairView, Message> createRequest =
        view -> {
          Consistency consistency =
              cluster == null || cluster.equals(view.roles().getActive())
                  ? Consistency.STRONG
                  : Consistency.STALE;
          return new ReadRequest(
              partition,
              table.catalogVersion(),
              table.table().id(),
              consistency,
              range,
              Math.min(
                  Limits.MAX_PAGE_ROWS,
                  Limits.getMaxDecodedRowCount(table.table().schema().columns().size())));
        };
    Destination destination =
        cluster == null ? Destination.OWNER_LEADER : new Destination.Leader(cluster);
    return PairSession.await(
            session.send(destination, createRequest, ReadResponse.class, session.getTimeout()))
        .page();
  }
}
