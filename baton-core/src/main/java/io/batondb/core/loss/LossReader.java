package io.batondb.core.loss;

import io.batondb.protocol.BatonException;
import io.batondb.protocol.Limits;
import io.batondb.protocol.cluster.LossReport;
import io.batondb.protocol.message.Consistency;
import io.batondb.protocol.message.LookupRequest;
import io.batondb.protocol.message.LookupResponse;
import io.batondb.protocol.message.Message;
import io.batondb.protocol.message.ReadRequest;
import io.batondb.protocol.message.ReadResponse;
import io.batondb.protocol.routing.Destination;
import io.batondb.protocol.routing.Router;
import io.batondb.protocol.schema.Catalog;
import io.batondb.protocol.schema.ExpiryRule;
import io.batondb.protocol.schema.RowBlock;
import io.batondb.protocol.schema.RowCodec;
import io.batondb.protocol.schema.RowPage;
import io.batondb.protocol.schema.RowRange;
import io.batondb.protocol.schema.Table;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Pages through one partition of a loss report's export, and marks each row.
 *
 * <p>Of a key's lost mutations, only the one that the old Active stored can be missing: that with
 * the highest version, and among equal versions the last. It is held back until the next key
 * begins, which may be on a later page.
 */
final class LossReader {
  private final Router router;
  private final Catalog catalog;
  private final LossReport.Range range;
  private final int exportTableId;
  private final long streamTimeMicros;
  private final Duration timeout;
  private final Consumer<BatonException> onFailure;
  private final Map<Integer, Table> tablesById = new HashMap<>();
  private @Nullable RowRange remainingRange = RowRange.ALL;
  private @Nullable LostRow heldRow;

  /** {@code streamTimeMillis} is a time that the partition has reached in the Active. */
  LossReader(
      Router router,
      Catalog catalog,
      LossReport report,
      int partition,
      long streamTimeMillis,
      Duration timeout,
      Consumer<BatonException> onFailure) {
    this.router = router;
    this.catalog = catalog;
    this.timeout = timeout;
    this.onFailure = onFailure;
    streamTimeMicros = streamTimeMillis * 1000;
    range = report.partitions().get(partition);
    exportTableId = LostRow.getExportTableId(report.epoch());
    catalog.tables().forEach(table -> tablesById.put(table.id(), table));
  }

  /**
   * Returns the version with which {@code row} is replayed. The row store lets an equal version
   * win, so this replaces only versions strictly below the row's own, and never a client write that
   * followed the failover.
   */
  long getReplayVersion(LostRow row) {
    return Math.max(1, Math.min(row.version(), range.activationVersion() - 1) - 1);
  }

  boolean hasNextPage() {
    return remainingRange != null;
  }

  /** Passes the next rows, possibly none, to {@code onRows}. Only one call may be in progress. */
  void readPage(Consumer<List<MarkedRow>> onRows) {
    var request =
        new ReadRequest(
            range.partition(),
            catalog.version(),
            exportTableId,
            Consistency.STRONG,
            Objects.requireNonNull(remainingRange),
            Limits.MAX_PAGE_ROWS);
    callActive(request, ReadResponse.class, response -> markPage(response.page(), onRows));
  }

  private void markPage(RowPage page, Consumer<List<MarkedRow>> onRows) {
    remainingRange = page.lastKey() == null ? null : RowRange.ALL.resumeAfter(page.lastKey());
    var markedRows = new ArrayList<MarkedRow>();
    var candidates = new ArrayList<LostRow>();
    for (RowBlock.Reader reader = page.rows().createReader(); reader.advance(); ) {
      LostRow row = LostRow.decode(reader);
      if (heldRow == null
          || heldRow.tableId() != row.tableId()
          || !Arrays.equals(heldRow.key(), row.key())) {
        Optional.ofNullable(heldRow).ifPresent(candidates::add);
        heldRow = row;
      } else if (row.version() >= heldRow.version()) {
        markedRows.add(markRow(heldRow, MarkedRow.State.SUPERSEDED));
        heldRow = row;
      } else {
        markedRows.add(markRow(row, MarkedRow.State.SUPERSEDED));
      }
    }
    if (remainingRange == null && heldRow != null) {
      candidates.add(heldRow);
    }
    candidates.sort(Comparator.comparingInt(LostRow::tableId));
    lookUpRows(candidates, 0, markedRows, onRows);
  }

  private void lookUpRows(
      List<LostRow> candidates,
      int startIndex,
      List<MarkedRow> markedRows,
      Consumer<List<MarkedRow>> onRows) {
    if (startIndex == candidates.size()) {
      markedRows.sort(Comparator.comparingLong(marked -> marked.row().position()));
      onRows.accept(markedRows);
      return;
    }
    int tableId = candidates.get(startIndex).tableId();
    List<byte[]> keys =
        candidates.subList(startIndex, candidates.size()).stream()
            .limit(LookupRequest.MAX_KEYS)
            .takeWhile(row -> row.tableId() == tableId)
            .map(LostRow::key)
            .toList();
    callActive(
        new LookupRequest(range.partition(), tableId, keys),
        LookupResponse.class,
        response -> {
          int endIndex = startIndex + response.keyCount();
          Table table = tablesById.get(tableId);
          ExpiryRule rule = table == null ? null : new RowCodec(table.schema()).findExpiryRule();
          RowBlock.Reader current = response.rows().createReader();
          boolean hasCurrent = current.advance();
          for (LostRow row : candidates.subList(startIndex, endIndex)) {
            if (hasCurrent && Arrays.equals(current.copyKey(), row.key())) {
              markedRows.add(markRow(row, compareRows(row, current, rule)));
              hasCurrent = current.advance();
            } else {
              markedRows.add(markRow(row, classifyWithoutLiveRow(row, rule)));
            }
          }
          lookUpRows(candidates, endIndex, markedRows, onRows);
        });
  }

  private MarkedRow.State compareRows(
      LostRow row, RowBlock.Reader current, @Nullable ExpiryRule rule) {
    long currentVersion = current.getVersion(RowBlock.NO_VERSION);
    if (currentVersion >= getReplayVersion(row)
        && Arrays.equals(current.copyValue(), row.value())) {
      return MarkedRow.State.RECOVERED;
    }
    if (currentVersion > getReplayVersion(row)) {
      return MarkedRow.State.SUPERSEDED;
    }
    // An expired row still acts as a delete, so it is missing while an older row is visible.
    return current.isDelete() || hasExpired(rule, currentVersion, row.key(), current.copyValue())
        ? classifyWithoutLiveRow(row, rule)
        : MarkedRow.State.MISSING;
  }

  private MarkedRow.State classifyWithoutLiveRow(LostRow row, @Nullable ExpiryRule rule) {
    return hasExpired(rule, getReplayVersion(row), row.key(), row.value())
        ? MarkedRow.State.EXPIRED
        : MarkedRow.State.MISSING;
  }

  private boolean hasExpired(
      @Nullable ExpiryRule rule, long version, byte[] key, byte @Nullable [] value) {
    byte[] data = value == null ? new byte[0] : value;
    return rule != null
        && rule.getExpiryMicros(version, key, 0, data, 0, data.length) <= streamTimeMicros;
  }

  private MarkedRow markRow(LostRow row, MarkedRow.State state) {
    return new MarkedRow(range.partition(), tablesById.get(row.tableId()), row, state);
  }

  private <T extends Message> void callActive(
      Message request, Class<T> responseType, Consumer<T> onResponse) {
    router.call(
        Destination.OWNER_LEADER,
        request,
        responseType,
        router.computeDeadline(timeout),
        onResponse,
        onFailure);
  }
}
