package io.batondb.protocol.cluster;

import java.util.function.LongSupplier;

/**
 * The source table whose rows a table of {@code targetPairId} has received. A link matches tables
 * by name, so only this shows that the source's table has been dropped and created again. It is
 * stored before the first row is sent, and outlives its link.
 *
 * @param rolledBack whether the source has lost stream positions that the target has received, or
 *     {@code deletesLost}
 * @param generation how often the operator has had the table sent again; each generation begins
 *     with new cursors
 * @param lossEpoch the epoch of the source's last loss report that the target's cursors have been
 *     compared with, or 0
 * @param deletesLost whether the target has gone back before tombstones that the source has
 *     collected
 * @param skippedBeforeMicros the highest skip time of this generation that has been lowered or
 *     dropped with its link, or 0; the cursors have passed the rows before it
 * @param acceptedAtMicros when a new link or new cursors were last allowed to miss the earlier
 *     deletes, or 0
 */
public record TableBinding(
    String targetPairId,
    String table,
    int sourceTableId,
    int targetTableId,
    boolean rolledBack,
    int generation,
    long lossEpoch,
    boolean deletesLost,
    long skippedBeforeMicros,
    long acceptedAtMicros) {
  /** Creates the binding of a target table that has received no row. */
  public TableBinding(String targetPairId, String table, int sourceTableId, int targetTableId) {
    this(targetPairId, table, sourceTableId, targetTableId, false, 0, 0, false, 0, 0);
  }

  public boolean hasName(String otherPairId, String otherTable) {
    return targetPairId.equals(otherPairId) && table.equals(otherTable);
  }

  public TableBinding markRolledBack() {
    return withState(sourceTableId, true, deletesLost, lossEpoch);
  }

  public TableBinding markDeletesLost() {
    return withState(sourceTableId, true, true, lossEpoch);
  }

  /** Returns whether {@code other} differs from this binding only by a later {@code lossEpoch}. */
  public boolean precedesLossEpochOf(TableBinding other) {
    return lossEpoch < other.lossEpoch && withLossEpoch(other.lossEpoch).equals(other);
  }

  public TableBinding withLossEpoch(long epoch) {
    return withState(sourceTableId, rolledBack, deletesLost, epoch);
  }

  /** Returns the binding to {@code tableId} in this generation, without a rollback. */
  public TableBinding withSourceTableId(int tableId) {
    return withState(tableId, false, false, lossEpoch);
  }

  private TableBinding withState(
      int tableId, boolean nextRolledBack, boolean nextDeletesLost, long epoch) {
    return new TableBinding(
        targetPairId,
        table,
        tableId,
        targetTableId,
        nextRolledBack,
        generation,
        epoch,
        nextDeletesLost,
        skippedBeforeMicros,
        acceptedAtMicros);
  }

  /** Returns whether the cursors may have passed rows that {@code link} does not skip. */
  public boolean hasSkippedRowsOf(InboundLink link) {
    return skippedBeforeMicros > Math.max(0, link.skipBeforeMicros());
  }

  /** Returns whether a target partition without this binding's cursors may still have rows. */
  public boolean mayHaveRowsWithoutCursor() {
    return generation > 0 || acceptedAtMicros > 0;
  }

  public TableBinding withSkipTime(long skipBeforeMicros) {
    return withHistory(
        generation, Math.max(skippedBeforeMicros, skipBeforeMicros), acceptedAtMicros);
  }

  public TableBinding withAcceptanceTime(long timeMicros) {
    return withHistory(generation, skippedBeforeMicros, timeMicros);
  }

  /**
   * Returns the binding with which {@code link} sends the present rows of {@code tableId}. If it
   * begins with new cursors, it has the time of this acceptance.
   */
  public TableBinding acceptStaleRows(int tableId, InboundLink link, LongSupplier getTimeMicros) {
    TableBinding next = withSourceTableId(tableId);
    if (rolledBack || hasSkippedRowsOf(link)) {
      return next.withHistory(generation + 1, 0, getTimeMicros.getAsLong());
    }
    return tableId == sourceTableId ? next : next.withAcceptanceTime(getTimeMicros.getAsLong());
  }

  private TableBinding withHistory(
      int nextGeneration, long nextSkippedBeforeMicros, long nextAcceptedAtMicros) {
    return new TableBinding(
        targetPairId,
        table,
        sourceTableId,
        targetTableId,
        rolledBack,
        nextGeneration,
        lossEpoch,
        deletesLost,
        nextSkippedBeforeMicros,
        nextAcceptedAtMicros);
  }
}
