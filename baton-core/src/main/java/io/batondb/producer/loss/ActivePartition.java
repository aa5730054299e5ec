package io.batondb.producer.loss;

import io.batondb.producer.Destination;
import io.batondb.producer.Router;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.Limits;
import io.batondb.protocol.Message;
import io.batondb.protocol.cluster.LossReport;
import io.batondb.protocol.message.Consistency;
import io.batondb.protocol.message.LostRow;
import io.batondb.protocol.message.ReadRequest;
import io.batondb.protocol.message.ReadResponse;
import io.batondb.protocol.schema.Catalog;
import io.batondb.protocol.schema.RowBlock;
import io.batondb.protocol.schema.RowRange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One partition of the Active, as the scan of the loss report of {@code epoch} reaches it.
 *
 * @param exportComplete whether the export has every lost mutation
 * @param streamTimeMillis a time that the partition has reached
 * @param timeout how long each request retries
 */
record ActivePartition(
    Router router,
    Catalog catalog,
    long epoch,
    LossReport.Range range,
    boolean exportComplete,
    long streamTimeMillis,
    Duration timeout,
    Consumer<BatonException> onFailure) {
  <T extends Message> void callLeader(Message request, Class<T> type, Consumer<T> onResponse) {
    router.call(
        Destination.OWNER_LEADER,
        request,
        type,
        router.computeDeadline(timeout),
        onResponse,
        onFailure);
  }

  /**
   * Passes the first rows of {@code keys} in the export of {@code exportEpoch} to {@code onPage},
   * with the remaining range or null.
   */
  void readExport(
      long exportEpoch, RowRange keys, BiConsumer<List<LostRow>, @Nullable RowRange> onPage) {
    callLeader(
        new ReadRequest(
            range.partition(),
            catalog.version(),
            LostRow.getExportTableId(exportEpoch),
            Consistency.STRONG,
            keys,
            Limits.MAX_PAGE_ROWS),
        ReadResponse.class,
        response -> {
          var rows = new ArrayList<LostRow>();
          for (RowBlock.Reader row = response.page().rows().createReader(); row.advance(); ) {
            LostRow lost = LostRow.decode(row);
            // An export from a log has superseded an earlier leader's from its row store, whose
            // positions a snapshot may have raised above the cut.
            if (!(exportEpoch == epoch && exportComplete && lost.hasUnknownProducer())) {
              rows.add(lost);
            }
          }
          byte[] lastKey = response.page().lastKey();
          onPage.accept(rows, lastKey == null ? null : keys.resumeAfter(lastKey));
        });
  }
}
