package io.batondb.core.message;

import io.batondb.raft.Membership;
import java.util.random.RandomGenerator;

/**
 * Raft member ids. An id names one log of one partition on one server, so a replica that has lost
 * its log returns as a new member, which neither votes nor counts until it has caught up.
 */
public final class MemberIds {
  private static final int SERVER_ID_BITS = 20;

  private MemberIds() {}

  /**
   * Returns the id that a server has in the groups that it founds. Every initial voter can compute
   * it.
   */
  public static long forInitialVoter(int serverId, long generation) {
    return generation << SERVER_ID_BITS | serverId;
  }

  public static long createRandom(int serverId, RandomGenerator random) {
    return random.nextLong(1L << 32, 1L << 43) << SERVER_ID_BITS | serverId;
  }

  /** Returns 0 for the id 0. */
  public static int getServerId(long memberId) {
    return (int) (memberId & ((1 << SERVER_ID_BITS) - 1));
  }

  public static boolean hasVoterOn(Membership membership, int serverId) {
    return membership.voters().stream().anyMatch(memberId -> getServerId(memberId) == serverId);
  }
}
