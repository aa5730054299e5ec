package io.batondb.core.message;

import java.util.Map;

/**
 * One server's part of the proof of what a failover would lose. No age is above the true one.
 *
 * @param appliedAgesMillis by partition, for how long this run has applied no record of it
 * @param caughtUpTimesMillis by partition, the time by which the server's replica has every write
 *     that the other cluster had acknowledged
 * @param heartbeatAgesMillis by server of the other cluster, the age of its last heartbeat in this
 *     run
 * @param grantorsAgeMillis for how long this run has had role records with the same grantors
 */
public record LossEvidence(
    long uptimeMillis,
    Map<Integer, Long> appliedAgesMillis,
    Map<Integer, Long> caughtUpTimesMillis,
    Map<Integer, Long> heartbeatAgesMillis,
    long grantorsAgeMillis) {
  /** Returns for how long the server is known to have granted no lease to {@code serverId}. */
  public long getGrantAgeMillis(int serverId) {
    return Math.min(grantorsAgeMillis, heartbeatAgesMillis.getOrDefault(serverId, Long.MAX_VALUE));
  }
}
