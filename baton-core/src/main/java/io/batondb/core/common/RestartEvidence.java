package io.batondb.core.common;

import io.batondb.core.message.MemberIds;
import java.util.Set;

/**
 * What a starting server knows about the end of its previous run. See journal/intact-majority.md.
 *
 * @param hadStandby whether the other cluster may have that run's writes, even if it is Offline now
 * @param unwitnessed whether no running server of the cluster has seen that run
 * @param ownExclusions those in the server's own record
 * @param peerExclusions those in other servers' records whose sequence this disk has reached
 * @param unstartedServerIds the servers that have never run in this generation
 */
public record RestartEvidence(
    LogCondition condition,
    boolean hadStandby,
    boolean unwitnessed,
    Set<VoterExclusion.Key> ownExclusions,
    Set<VoterExclusion.Key> peerExclusions,
    Set<Integer> unstartedServerIds) {
  /** Whether the log may lack writes that the server has acknowledged. */
  public enum LogCondition {
    /** The run has stopped cleanly on this disk, or the disk's members are new. */
    COMPLETE,
    /** The run has crashed. Only a block-level image of its last seconds would look the same. */
    INTACT,
    /** The run has crashed, and the log may be an old copy. */
    SUSPECT,
    /** The log has dropped a last batch that may have been synced. */
    DAMAGED
  }

  /** Returns whether there is a reason to doubt the log. */
  public boolean isDoubtful() {
    return condition == LogCondition.SUSPECT || condition == LogCondition.DAMAGED;
  }

  /**
   * Returns whether the disk has everything that {@code memberId} has done with {@code voterId}.
   *
   * @param wasUncertain whether the member was uncertain in the previous run too. A peer's sequence
   *     says nothing about the runs before that one.
   */
  public boolean coversVoter(int partition, long memberId, long voterId, boolean wasUncertain) {
    // A predecessor on the same server never answers, and no quorum consists of these two alone.
    return MemberIds.getServerId(voterId) == MemberIds.getServerId(memberId)
        || unstartedServerIds.contains(MemberIds.getServerId(voterId))
        || ownExclusions.contains(new VoterExclusion.Key(partition, memberId, voterId))
        || (!wasUncertain
            && peerExclusions.contains(new VoterExclusion.Key(partition, voterId, memberId)));
  }
}
