package io.batondb.core.partition.admission;

import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Limits;
import io.batondb.protocol.message.Batch;
import io.batondb.protocol.message.Decisions;
import io.batondb.protocol.message.Failure;
import io.batondb.protocol.message.RowUpdate;
import io.batondb.protocol.message.UpdateOutcome;
import io.batondb.protocol.schema.ExpiryRule;
import io.batondb.protocol.schema.RowBlock;
import io.batondb.protocol.schema.RowTags;
import io.batondb.protocol.schema.ValueFields;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Decides the conditional and partial writes of one batch against the current rows of their keys.
 */
final class UpdateDecision {
  private static final byte[] NULL_FIELDS = {};
  private static final int MAX_ATOMIC_RESULT_BYTES =
      RowUpdate.MAX_BATCH_SIZE * Limits.MAX_ROW_BYTES;

  private final Batch batch;
  private final List<CurrentRow> currentRows;
  private final @Nullable ExpiryRule expiryRule;
  private final long timeMillis;
  private final List<UpdateOutcome> outcomes;

  /**
   * {@code batch} has an update and a current row for each row, and is appended at the stream time
   * {@code timeMillis}.
   */
  UpdateDecision(
      Batch batch, List<CurrentRow> currentRows, @Nullable ExpiryRule expiryRule, long timeMillis) {
    this.batch = batch;
    this.currentRows = currentRows;
    this.expiryRule = expiryRule;
    this.timeMillis = timeMillis;
    outcomes = new ArrayList<>(currentRows.size());
  }

  /**
   * Returns the batch to append with {@code version}, which has only the applied rows. Even without
   * any, it uses the sequence, so that a retry gets the same outcomes.
   *
   * @param eventTimes null unless the table has a version column
   */
  Batch decideRows(long version, @Nullable EventTimeVersions eventTimes) {
    if (isAtomic()) {
      return decideAtomically(version, eventTimes);
    }
    var rows = new RowBlock.Builder();
    int failedRows = 0;
    int refusedRows = 0;
    for (RowBlock.Reader row = batch.rows().createReader(); row.advance(); ) {
      int index = outcomes.size();
      UpdateOutcome outcome = decideOrRefuse(index, row, version, eventTimes, rows);
      outcomes.add(outcome);
      failedRows |= outcome.tag() == RowTags.CONDITION_FAILED ? 1 << index : 0;
      refusedRows |= outcome.tag() == RowTags.REFUSED ? 1 << index : 0;
    }
    return createBatch(rows.build(), failedRows, refusedRows);
  }

  private boolean isAtomic() {
    return RowUpdate.isAtomic(batch.attributes().updates());
  }

  /** The first row that is not applied decides the one outcome. */
  private Batch decideAtomically(long version, @Nullable EventTimeVersions eventTimes) {
    var rows = new RowBlock.Builder();
    int index = 0;
    for (RowBlock.Reader row = batch.rows().createReader(); row.advance(); index++) {
      UpdateOutcome outcome = decideOrRefuse(index, row, version, eventTimes, rows);
      if (outcome.tag() == RowTags.CONDITION_FAILED) {
        outcomes.add(describeAtomicFailure());
        return createBatch(RowBlock.EMPTY, /* failedRows= */ 1, /* refusedRows= */ 0);
      }
      if (rows.getByteCount() > MAX_ATOMIC_RESULT_BYTES) {
        outcome =
            UpdateOutcome.forRefusal(
                new Failure(
                    ErrorCode.TOO_LARGE,
                    "the merged rows of the atomic write exceed the limit of %d bytes"
                        .formatted(MAX_ATOMIC_RESULT_BYTES)));
      }
      if (!outcome.isApplied()) {
        outcomes.add(outcome);
        return createBatch(RowBlock.EMPTY, /* failedRows= */ 0, /* refusedRows= */ 1);
      }
    }
    RowBlock result = rows.build();
    outcomes.add(UpdateOutcome.forWrittenRow(RowTags.computeTag(result, version)));
    return createBatch(result, 0, 0);
  }

  private Batch createBatch(RowBlock rows, int failedRows, int refusedRows) {
    var decisions =
        new Decisions(batch.attributes().hasCondition(), failedRows, refusedRows, isAtomic());
    return batch.withRows(batch.attributes().withDecisions(decisions), rows);
  }

  private UpdateOutcome decideOrRefuse(
      int index,
      RowBlock.Reader row,
      long batchVersion,
      @Nullable EventTimeVersions eventTimes,
      RowBlock.Builder rows) {
    try {
      return decideRow(index, row, batchVersion, eventTimes, rows);
    } catch (BatonException exception) {
      if (exception.getCode().isRetryable()) {
        throw exception;
      }
      return UpdateOutcome.forRefusal(Failure.fromException(exception));
    }
  }

  /**
   * Adds the result to {@code rows} if it is applied. Throws if it is too large, or has an invalid
   * event time.
   */
  private UpdateOutcome decideRow(
      int index,
      RowBlock.Reader row,
      long batchVersion,
      @Nullable EventTimeVersions eventTimes,
      RowBlock.Builder rows) {
    RowUpdate update = batch.attributes().updates().get(index);
    byte[] key = row.copyKey();
    CurrentRow current = hideIfExpired(key, currentRows.get(index));
    if (!update.condition().isSatisfiedBy(current.version(), current.value())) {
      return describeFailure(update, key, current);
    }
    byte[] value = row.copyValue();
    if (value != null && update.writtenColumns() != null) {
      value = ValueFields.mergeFields(current.value(), value, update.writtenColumns());
    }
    long version =
        value == null || eventTimes == null
            ? batchVersion
            : eventTimes.assignVersion(value, current);
    // A later event or delete would hide the row from the writer who is told that it holds.
    if (version < current.version() && update.condition().isRestrictive()) {
      return describeFailure(update, key, current);
    }
    rows.add(key, value, version == batchVersion ? RowBlock.NO_VERSION : version);
    byte[] content = Objects.requireNonNullElse(value, NULL_FIELDS);
    return UpdateOutcome.forWrittenRow(RowTags.computeTag(version, content, 0, content.length));
  }

  private CurrentRow hideIfExpired(byte[] key, CurrentRow row) {
    byte[] value = row.value();
    boolean expired =
        value != null
            && expiryRule != null
            && expiryRule.getExpiryMicros(row.version(), key, 0, value, 0, value.length)
                <= expiryRule.shiftTime(timeMillis * 1000);
    return expired ? new CurrentRow(row.version(), null) : row;
  }

  /** Returns the outcomes of {@link #decideRows}. */
  List<UpdateOutcome> getOutcomes() {
    return outcomes;
  }

  /** Returns the outcome that each row has if its condition has failed. */
  List<UpdateOutcome> describeFailures() {
    if (isAtomic()) {
      return List.of(describeAtomicFailure());
    }
    var failures = new ArrayList<UpdateOutcome>(currentRows.size());
    for (RowBlock.Reader row = batch.rows().createReader(); row.advance(); ) {
      byte[] key = row.copyKey();
      int index = failures.size();
      failures.add(
          describeFailure(
              batch.attributes().updates().get(index),
              key,
              hideIfExpired(key, currentRows.get(index))));
    }
    return failures;
  }

  private UpdateOutcome describeAtomicFailure() {
    var rows = new RowBlock.Builder();
    int index = 0;
    for (RowBlock.Reader row = batch.rows().createReader(); row.advance(); index++) {
      byte[] key = row.copyKey();
      CurrentRow current = hideIfExpired(key, currentRows.get(index));
      byte[] value = current.value();
      if (value != null && batch.attributes().updates().get(index).condition().isRestrictive()) {
        if (rows.getByteCount() + key.length + value.length > UpdateOutcome.MAX_ATOMIC_BYTES) {
          return new UpdateOutcome(RowTags.CONDITION_FAILED, null, null);
        }
        rows.add(key, value, current.version());
      }
    }
    return new UpdateOutcome(RowTags.CONDITION_FAILED, rows.build(), null);
  }

  private static UpdateOutcome describeFailure(RowUpdate update, byte[] key, CurrentRow current) {
    byte[] value = current.value();
    var rows = new RowBlock.Builder();
    if (value != null) {
      // An unconditional write needs no permission to read.
      if (value.length > UpdateOutcome.MAX_ROW_BYTES || !update.condition().isRestrictive()) {
        return new UpdateOutcome(RowTags.CONDITION_FAILED, null, null);
      }
      rows.add(key, value, current.version());
    }
    return new UpdateOutcome(RowTags.CONDITION_FAILED, rows.build(), null);
  }
}
