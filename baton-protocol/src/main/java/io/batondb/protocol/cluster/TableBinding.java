package io.batondb.protocol.cluster;

/**
 * The source table whose rows a table of {@code targetPairId} has received. A link matches tables
 * by name, so only this shows that the source's table has been dropped and created again. It is
 * stored before the first row is sent, and outlives its link.
 *
 * @param rolledBack whether the source has lost stream positions that the target has received
 * @param generation the number of accepted rollbacks; each one begins with new cursors
 */
public record TableBinding(
    String targetPairId,
    String table,
    int sourceTableId,
    int targetTableId,
    boolean rolledBack,
    int generation) {
  public boolean hasName(String otherPairId, String otherTable) {
    return targetPairId.equals(otherPairId) && table.equals(otherTable);
  }

  public TableBinding markRolledBack() {
    return new TableBinding(targetPairId, table, sourceTableId, targetTableId, true, generation);
  }

  /** Returns the binding to the present rows of {@code tableId}. */
  public TableBinding withSourceTableId(int tableId) {
    return new TableBinding(
        targetPairId,
        table,
        tableId,
        targetTableId,
        false,
        rolledBack ? generation + 1 : generation);
  }
}
