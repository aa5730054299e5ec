package io.batondb.core.peer;

import io.batondb.core.disk.DiskRegistration;
import io.batondb.core.metadata.DocumentRefresh;
import io.batondb.core.metadata.MetadataCache;
import io.batondb.core.port.NodeEnvironment;
import io.batondb.protocol.cluster.Role;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.cluster.Transition;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Proof that this server's role record and definitions were current a moment ago. A forced failover
 * waits out every such proof before it promotes, and a change of the catalog, a link or a load
 * before it returns, so a server that is cut off stops by itself first.
 *
 * <p>The proof is either a role store transaction, or heartbeats from a majority of the grantors
 * that show no newer version. It dates from before the request was sent. It is not tied to an
 * epoch, so a newly promoted cluster needs no round trip before its first write.
 *
 * <p>The role record needs the other cluster's grantors, which a failover to it reaches. The
 * definitions need those of both clusters, so that either cluster can change them alone.
 */
public final class Lease {
  public static final long DURATION_MILLIS = 5000;

  /** Allows the clocks' rates to differ by 5%. */
  public static final long EXPIRY_WAIT_MILLIS = DURATION_MILLIS + DURATION_MILLIS / 20;

  private static final long DURATION_NANOS = TimeUnit.MILLISECONDS.toNanos(DURATION_MILLIS);

  /**
   * While the grantors answer, the lease never gets this old, and the role store has no traffic
   * from it.
   */
  private static final long STORE_RENEWAL_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(700);

  private static final long STORE_RENEWAL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** A larger forward step of the wall clock counts as a suspension. */
  private static final long MAX_CLOCK_STEP_MICROS = TimeUnit.MILLISECONDS.toMicros(100);

  private final String cluster;
  private final NodeEnvironment environment;
  private final MetadataCache metadata;
  private final PeerNetwork peers;
  private final DiskRegistration registration;
  private long rolesProvenNanos = -DURATION_NANOS;
  private long definitionsProvenNanos = -DURATION_NANOS;
  private GrantorSet grantorSet = new GrantorSet(List.of(), null);

  /** The version of the role record in which this server first saw {@link #grantorSet}. */
  private long grantorSetRoleVersion;

  private long requestedAtNanos = -DURATION_NANOS;

  /** A proof that dates from before this time does not count. */
  private long resumedAtNanos = Long.MIN_VALUE;

  private long wallOffsetMicros = Long.MAX_VALUE;

  /**
   * The grantors of the definitions.
   *
   * @param offlineTransitionId distinguishes two periods in which the other cluster is Offline
   */
  private record GrantorSet(
      List<RoleRecord.Grantors> lists, @Nullable String offlineTransitionId) {}

  public Lease(
      String cluster,
      NodeEnvironment environment,
      MetadataCache metadata,
      PeerNetwork peers,
      DiskRegistration registration) {
    this.registration = registration;
    this.cluster = cluster;
    this.environment = environment;
    this.metadata = metadata;
    this.peers = peers;
  }

  public boolean isValid() {
    return getRemainingNanos() > 0;
  }

  public long getRemainingNanos() {
    long nowNanos = readClock();
    long startNanos = getStartNanos();
    return startNanos < resumedAtNanos ? 0 : Math.max(0, DURATION_NANOS - (nowNanos - startNanos));
  }

  private long getStartNanos() {
    return Math.min(rolesProvenNanos, definitionsProvenNanos);
  }

  /**
   * Returns the monotonic time. That clock stops while the machine is suspended, which shows only
   * as a forward step of the wall clock. Any other step costs one renewal.
   */
  private long readClock() {
    long nowNanos = environment.scheduler().getNanoTime();
    long offsetMicros = environment.scheduler().getWallMicros() - nowNanos / 1000;
    if (offsetMicros - MAX_CLOCK_STEP_MICROS > wallOffsetMicros) {
      resumedAtNanos = nowNanos;
    }
    wallOffsetMicros = offsetMicros;
    return nowNanos;
  }

  /** Runs on every tick. */
  public void renew() {
    RoleRecord roles = metadata.getRoles();
    String otherCluster = roles.getPeer(cluster);
    // No failover can start while the other cluster is Offline, and a rejoin ends only once these
    // grantors know of it.
    boolean alone =
        otherCluster == null
            || (roles.getRole(cluster) == Role.ACTIVE
                && roles.getRole(otherCluster) == Role.OFFLINE
                && !roles.hasTransition(Transition.Kind.REJOIN));
    String grantorCluster = alone ? cluster : Objects.requireNonNull(otherCluster);
    rolesProvenNanos = Math.max(rolesProvenNanos, peers.getGrantNanos(grantorCluster));
    boolean synced =
        renewDefinitions(
            new GrantorSet(
                List.of(
                    roles.getGrantors(cluster).getLast(),
                    roles.getGrantors(grantorCluster).getLast()),
                alone ? roles.lastTransitionId() : null));
    long nowNanos = readClock();
    long startNanos = getStartNanos();
    if ((!synced || startNanos < resumedAtNanos || nowNanos - startNanos >= STORE_RENEWAL_AGE_NANOS)
        && nowNanos - requestedAtNanos >= STORE_RENEWAL_INTERVAL_NANOS
        && registration.tryRecordRenewal(
            roles.version(), () -> continueStoreRenewal(roles.version(), nowNanos))) {
      requestedAtNanos = nowNanos;
    }
  }

  /**
   * New grantors may lack a change that only their predecessors have confirmed. They count once
   * this server has every change that preceded them. Returns whether it has.
   */
  private boolean renewDefinitions(GrantorSet current) {
    if (!current.equals(grantorSet)) {
      grantorSet = current;
      grantorSetRoleVersion = metadata.getRoles().version();
    }
    if (peers.getDefinitions().getSyncedRoleVersion() < grantorSetRoleVersion) {
      return false;
    }
    definitionsProvenNanos =
        Math.max(
            definitionsProvenNanos,
            current.lists().stream().mapToLong(peers::getDefinitionGrantNanos).min().orElseThrow());
    return true;
  }

  /** The refresh follows the recorded renewal, so it shows each change that missed the record. */
  private void continueStoreRenewal(long roleVersion, long sentAtNanos) {
    rolesProvenNanos = Math.max(rolesProvenNanos, sentAtNanos);
    DocumentRefresh.run(
        environment.roleStore(),
        metadata,
        refreshed -> {
          if (refreshed) {
            definitionsProvenNanos = Math.max(definitionsProvenNanos, sentAtNanos);
            peers.getDefinitions().recordRefresh(roleVersion);
          }
        });
  }
}
