package io.batondb.protocol.message;

import io.batondb.protocol.schema.Table;

/**
 * The horizon that a partition has lost when a recovery emptied it.
 *
 * @param maxVersion the highest horizon that a table can have had
 * @param restartTimeMillis the time of that recovery, or that of a later time repair if it is lower
 * @param restartEpoch an epoch that the lost stream had not reached
 */
public record LostHorizon(long maxVersion, long restartTimeMillis, long restartEpoch) {
  public static final LostHorizon NONE = new LostHorizon(0, 0, 0);

  /** Returns whether a row of {@code table} with {@code version} could undo a lost delete. */
  public boolean coversRow(Table table, long version) {
    return version < maxVersion && table.createdEpoch() < restartEpoch;
  }
}
