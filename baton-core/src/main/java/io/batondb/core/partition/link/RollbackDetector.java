package io.batondb.core.partition.link;

import io.batondb.core.partition.log.AppliedLog;
import io.batondb.protocol.message.ProducerId;
import io.batondb.raft.RaftNode;
import java.util.HashSet;
import java.util.Set;

/**
 * Uses the target's cursors as a witness of one leader's stream. After a rollback, the stream uses
 * its positions again, and the target would take the new rows for duplicates.
 */
final class RollbackDetector {
  private final RaftNode raft;
  private final AppliedLog log;
  private final long term;
  private final long startPosition;
  private final Set<ProducerId> startedProducers = new HashSet<>();

  RollbackDetector(RaftNode raft, AppliedLog log) {
    this.raft = raft;
    this.log = log;
    term = raft.getTerm();
    startPosition = log.getHead().position();
  }

  void recordTransfer(ProducerId producer) {
    startedProducers.add(producer);
  }

  /**
   * Returns the highest position that any leader of this stream can have sent as {@code producer}.
   */
  long getMaxSentPosition(ProducerId producer) {
    return startedProducers.contains(producer) ? log.getHead().position() : startPosition;
  }

  /** Runs {@code onConfirmed} unless a later leader may have advanced the cursors. */
  void confirmLeadership(Runnable onConfirmed) {
    raft.requestReadIndex(index -> {
      if (index != RaftNode.NO_READ_INDEX && raft.getTerm() == term) {
        onConfirmed.run();
      }
    });
  }
}
