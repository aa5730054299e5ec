package io.batondb.core.partition.link;

/**
 * The horizon that a target partition has lost when a recovery emptied it. Both fields are 0 if
 * none has.
 *
 * @param maxVersion the highest horizon that a table can have had
 * @param restartTimeMillis the time of that recovery
 */
record LostHorizon(long maxVersion, long restartTimeMillis) {
  /**
   * Returns whether a row with {@code version} could undo a delete. Only a skip time from after the
   * recovery is the operator's decision about such rows.
   */
  boolean refusesRow(long version, TableMapping mapping) {
    return version < maxVersion && mapping.minVersionSetAtMicros() < restartTimeMillis * 1000;
  }
}
