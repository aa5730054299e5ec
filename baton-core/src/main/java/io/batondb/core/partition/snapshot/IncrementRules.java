package io.batondb.core.partition.snapshot;

import io.batondb.core.partition.stream.PartitionState;

/** Decides whether a receiver can keep its rows. See journal/incremental-snapshots.md. */
final class IncrementRules {
  private IncrementRules() {}

  /**
   * Returns the lowest stream position of the rows that {@code receiver} lacks, or 0 if it needs
   * all rows of {@code sender}.
   *
   * @param copiedPosition the sender's {@link
   *     io.batondb.core.partition.log.Keyspaces#getCopiedPosition}
   */
  static long computeMinPosition(
      PartitionState sender, long copiedPosition, PartitionState receiver) {
    long position = receiver.getHead().position();
    boolean incremental =
        sender.isContinuationOf(receiver)
            // Without a common branch, nothing shows that the streams have not forked.
            && sender.getBranches().getLastCommonPosition(receiver.getBranches(), position) > 0
            && copiedPosition <= position
            // A repair lowers versions, which a merge would ignore.
            && !sender.getRepair().running()
            && sender.getRepair().position() <= position
            && hasLaterTombstones(sender, receiver);
    return incremental ? position + 1 : 0;
  }

  /**
   * Every delete that the receiver lacks has a version at or above the receiver's horizon. After a
   * crash or a rewind, the receiver may store rows of a table that only the sender's state has.
   */
  private static boolean hasLaterTombstones(PartitionState sender, PartitionState receiver) {
    return sender.getTableIds().stream()
        .allMatch(
            id -> sender.getHorizon(id).reclaimVersion() <= receiver.getHorizon(id).version());
  }
}
