package io.batondb.core.peer;

import io.batondb.core.disk.DiskRegistration;
import io.batondb.core.metadata.MetadataCache;
import io.batondb.core.port.NodeEnvironment;
import io.batondb.protocol.cluster.Role;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.cluster.Transition;
import java.util.concurrent.TimeUnit;

/**
 * Proof that this server's role record was current a moment ago. A forced failover waits out every
 * such proof before it promotes, so a cluster that is cut off stops by itself first.
 *
 * <p>The proof is either a role store transaction that checks the record's version, or heartbeats
 * from a majority of the grantors that show no newer version. It dates from before the request was
 * sent. It is not tied to an epoch, so a newly promoted cluster needs no round trip before its
 * first write.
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
  private long startNanos = -DURATION_NANOS;
  private long requestedAtNanos = -DURATION_NANOS;

  /** A proof that dates from before this time does not count. */
  private long resumedAtNanos = Long.MIN_VALUE;

  private long wallOffsetMicros = Long.MAX_VALUE;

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

  /** A single cluster cannot be failed over, and needs no lease. */
  public boolean isValid() {
    return getRemainingNanos() > 0 || metadata.getRoles().roles().size() == 1;
  }

  public long getRemainingNanos() {
    long nowNanos = readClock();
    return startNanos < resumedAtNanos ? 0 : Math.max(0, DURATION_NANOS - (nowNanos - startNanos));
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
    if (otherCluster == null) {
      return;
    }
    // No failover can start while the other cluster is Offline, and a rejoin ends only once these
    // grantors know of it.
    boolean peerOffline =
        roles.getRole(cluster) == Role.ACTIVE
            && roles.getRole(otherCluster) == Role.OFFLINE
            && !roles.hasTransition(Transition.Kind.REJOIN);
    startNanos = Math.max(startNanos, peers.getGrantNanos(peerOffline ? cluster : otherCluster));
    long nowNanos = readClock();
    if ((startNanos < resumedAtNanos || nowNanos - startNanos >= STORE_RENEWAL_AGE_NANOS)
        && nowNanos - requestedAtNanos >= STORE_RENEWAL_INTERVAL_NANOS
        && registration.tryRecordRenewal(
            roles.version(), () -> startNanos = Math.max(startNanos, nowNanos))) {
      requestedAtNanos = nowNanos;
    }
  }
}
