package io.batondb.cli.load;

import io.batondb.protocol.BatonException;
import io.batondb.protocol.Timestamps;
import io.batondb.protocol.schema.ExpiryRule;
import io.batondb.protocol.schema.RowBlock;
import java.time.Instant;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Counts the valid, bad and expired rows of a load, and stops it at its limit of bad rows.
 * Thread-safe.
 */
final class RowTally implements ChunkInspector {
  /** Stops the load at the first bad row. */
  static final Consumer<RejectedRow> FAIL_ON_BAD_ROW =
      row -> {
        throw BatonException.invalid("%s", row.error());
      };

  private final Consumer<RejectedRow> onRejectedRow;
  private final @Nullable RejectLimit limit;
  private final @Nullable ExpiryRule expiryRule;
  private long validRowCount;
  private long rejectedRowCount;

  /** The rows that have expired by a column's value, whatever the load's version is. */
  private long expiredRowCount;

  /** {@code limit} is null if the input is only validated, so that every bad row is listed. */
  RowTally(
      Consumer<RejectedRow> onRejectedRow,
      @Nullable RejectLimit limit,
      @Nullable ExpiryRule expiryRule) {
    this.onRejectedRow = onRejectedRow;
    this.limit = limit;
    this.expiryRule = expiryRule;
  }

  @Override
  public synchronized void inspectChunk(ParsedChunk chunk) {
    chunk.rejectedRows().forEach(onRejectedRow);
    rejectedRowCount += chunk.rejectedRows().size();
    validRowCount += chunk.chunk().rowCount();
    if (limit != null) {
      limit.validateCounts(rejectedRowCount, validRowCount, false);
    }
    if (expiryRule != null) {
      long timeMicros = Timestamps.toMicros(Instant.now());
      for (RowBlock rows : chunk.chunk().blocks()) {
        expiredRowCount += expiryRule.countExpiredRows(rows, timeMicros);
      }
    }
  }

  @Override
  public synchronized boolean needsMoreInput() {
    return limit != null && limit.lacksValidMajority(rejectedRowCount, validRowCount);
  }

  @Override
  public synchronized void inspectEnd() {
    if (limit != null) {
      limit.validateCounts(rejectedRowCount, validRowCount, true);
    }
    if (limit != null && validRowCount == 0 && rejectedRowCount > 0) {
      throw BatonException.invalid(
          "all %d rows are bad; correct the rows in the --rejects file or the options",
          rejectedRowCount);
    }
  }

  synchronized long getRejectedRowCount() {
    return rejectedRowCount;
  }

  /** Returns how many valid rows are past their time to live, if they have {@code version}. */
  synchronized long getExpiredRowCount(long version) {
    return expiryRule != null
            && expiryRule.hasExpiredByVersion(version, Timestamps.toMicros(Instant.now()))
        ? validRowCount
        : expiredRowCount;
  }
}
