package io.batondb.core.message;

/**
 * The decision to replace the Raft group of one partition in one cluster with a new incarnation,
 * which one replica, the seed, founds with its own log.
 *
 * @param generation the generation of the data of {@code cluster} at the decision
 * @param incarnation the version of the {@link Recoveries} that first had the decision
 * @param epoch the pair's epoch at the decision
 * @param owner whether {@code cluster} owned that epoch, so that acknowledged writes may be lost
 * @param poweredOff the operator's assurance that the servers that do not respond do not run
 */
public record PartitionRecovery(
    String cluster,
    long generation,
    int partition,
    long incarnation,
    long epoch,
    boolean owner,
    boolean poweredOff,
    Stage stage,
    Seed seed) {
  /** A limit that excludes nothing. */
  public static final long UNLIMITED = Long.MAX_VALUE;

  /** How far the recovery has come. */
  public enum Stage {
    /** Old replicas stop as they learn of the decision. Others may still acknowledge writes. */
    FENCING,
    /** The old group can acknowledge nothing, and the seed founds the new one. */
    SEEDING,
    /** The new group has had a leader, so the other old replicas are deleted. */
    ESTABLISHED
  }

  /**
   * The replica that founds the new group. Its limits are final when {@link Stage#FENCING} ends.
   *
   * @param memberId 0 while the server has yet to replace its replica with an empty one
   * @param lastIndex the seed discards its Raft entries after this one
   * @param verifiedPosition up to here, the seed's records are known to have been committed. Beyond
   *     it, the old group may have acknowledged other writes at the same positions.
   * @param remotePosition the end of the other cluster's copy, which the new group must fetch
   */
  public record Seed(
      int serverId, long memberId, long lastIndex, long verifiedPosition, long remotePosition) {}

  public PartitionRecovery withProgress(Stage nextStage, Seed nextSeed) {
    return new PartitionRecovery(
        cluster, generation, partition, incarnation, epoch, owner, poweredOff, nextStage, nextSeed);
  }
}
