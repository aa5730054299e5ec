package io.batondb.protocol.cluster;

/**
 * The source table whose rows a table of {@code targetPairId} has received. A link matches tables
 * by name, so only this shows that the source's table has been dropped and created again. It is
 * stored before the first row is sent, and outlives its link.
 *
 * @param rolledBack whether the source has lost stream positions that the target has received
 * @param generation the number of accepted rollbacks; each one begins with new cursors
 * @param lossEpoch the epoch of the source's last loss report that the target's cursors have been
 *     compared with, or 0
 */
public record TableBinding(
    String targetPairId,
    String table,
    int sourceTableId,
    int targetTableId,
    boolean rolledBack,
    int generation,
    long lossEpoch) {
  public boolean hasName(String otherPairId, String otherTable) {
    return targetPairId.equals(otherPairId) && table.equals(otherTable);
  }

  public TableBinding markRolledBack() {
    return new TableBinding(
        targetPairId, table, sourceTableId, targetTableId, true, generation, lossEpoch);
  }

  /** Returns whether {@code other} differs from this binding only by a later {@code lossEpoch}. */
  public boolean precedesLossEpochOf(TableBinding other) {
    return lossEpoch < other.lossEpoch && withLossEpoch(other.lossEpoch).equals(other);
  }

  public TableBinding withLossEpoch(long epoch) {
    return new TableBinding(
        targetPairId, table, sourceTableId, targetTableId, rolledBack, generation, epoch);
  }

  /** Returns the binding to the present rows of {@code tableId}. */
  public TableBinding withSourceTableId(int tableId) {
    return new TableBinding(
        targetPairId,
        table,
        tableId,
        targetTableId,
        false,
        rolledBack ? generation + 1 : generation,
        lossEpoch);
  }
}
