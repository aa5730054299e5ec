package io.batondb.raft;

/** Why a node has started an election. */
public enum ElectionCause {
  /** The node has started, or has had no leader for the election timeout. */
  NO_LEADER,
  /** The leader has asked for it. */
  TRANSFER,
  /** A quorum has found the leader dead or slow; see {@link RaftNode#nominateSuccessor}. */
  TAKEOVER
}
