package io.batondb.protocol.cluster;

/**
 * The source table whose rows a table of {@code targetPairId} has received. A link matches tables
 * by name, so only this shows that the source's table has been dropped and created again. It is
 * stored before the first row is sent, and outlives its link.
 */
public record TableBinding(
    String targetPairId, String table, int sourceTableId, int targetTableId) {
  public boolean hasName(String otherPairId, String otherTable) {
    return targetPairId.equals(otherPairId) && table.equals(otherTable);
  }

  public TableBinding withSourceTableId(int tableId) {
    return new TableBinding(targetPairId, table, tableId, targetTableId);
  }
}
