package io.batondb.protocol.cluster;

/**
 * A table of a source whose link to {@code targetPairId} was dropped. The target may have rows that
 * the source has deleted since.
 *
 * @param tombstonesCollected whether the source may have collected tombstones that the target
 *     lacks; it collects none before this is stored
 * @param timeRepaired whether the source may have lowered its versions below those of the target's
 *     rows; it begins no time repair before this is stored
 */
public record UnlinkedTable(
    String targetPairId,
    int tableId,
    long droppedAtMicros,
    boolean tombstonesCollected,
    boolean timeRepaired) {
  public UnlinkedTable markCollected() {
    return new UnlinkedTable(targetPairId, tableId, droppedAtMicros, true, timeRepaired);
  }

  public UnlinkedTable markTimeRepaired() {
    return new UnlinkedTable(targetPairId, tableId, droppedAtMicros, tombstonesCollected, true);
  }
}
