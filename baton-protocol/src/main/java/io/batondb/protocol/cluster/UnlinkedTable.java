package io.batondb.protocol.cluster;

/**
 * A table of a source whose link to {@code targetPairId} was dropped. The target may have rows that
 * the source has deleted since.
 *
 * @param tombstonesCollected whether the source may have collected tombstones that the target
 *     lacks; it collects none before this is stored
 */
public record UnlinkedTable(
    String targetPairId, int tableId, long droppedAtMicros, boolean tombstonesCollected) {
  public UnlinkedTable markCollected() {
    return new UnlinkedTable(targetPairId, tableId, droppedAtMicros, true);
  }
}
