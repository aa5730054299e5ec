package io.batondb.core.control.clock;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a server has recently learned about all clocks.
 *
 * @param localClocks the wall clocks of this cluster, this server's included
 * @param localSite the time of this cluster's majority, if it has one
 * @param remoteSite the time of the other cluster's majority, or of the targets of this cluster's
 *     links
 * @param localEstimates the agreed times of the other servers of this cluster
 * @param remoteEstimates the agreed times of the other cluster, or of the targets
 * @param hasRemoteSite whether there is a second site, reachable or not
 * @param roleStoreProbed whether an attempt to read {@code roleStore} has ended recently
 * @param complete whether every witness has answered, or has had the time to
 */
record ClockEvidence(
    List<ClockReading> localClocks,
    @Nullable ClockReading localSite,
    @Nullable ClockReading remoteSite,
    @Nullable ClockReading roleStore,
    List<TimeEstimate> localEstimates,
    List<TimeEstimate> remoteEstimates,
    boolean hasRemoteSite,
    boolean roleStoreProbed,
    boolean complete) {

  ClockReading getEarliestLocalClock() {
    return Collections.min(localClocks, Comparator.comparingLong(ClockReading::offsetMicros));
  }

  boolean doSitesAgree() {
    return localSite != null
        && remoteSite != null
        && localSite.isNear(remoteSite, TimeRules.TOLERANCE_MICROS);
  }

  /** Returns whether the role store supports this cluster, and no second site has a time. */
  boolean isLocalSiteUncontested() {
    return localSite != null
        && remoteSite == null
        && roleStore != null
        && localSite.isNear(roleStore, TimeRules.MAX_CORRECTION_MICROS);
  }
}
