package io.batondb.core.control.lease;

import io.batondb.core.common.WaitClock;
import io.batondb.core.control.metadata.MetadataCache;
import io.batondb.core.control.peer.Peer;
import io.batondb.core.control.peer.PeerNetwork;
import io.batondb.core.message.PeerMessage;
import io.batondb.protocol.cluster.Role;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.protocol.runtime.Scheduler;
import java.util.function.IntToLongFunction;
import java.util.function.ToLongFunction;

/** Computes what a majority of the grantors has confirmed, from their heartbeats and reports. */
public final class GrantorQuorum {
  private final ServerInfo self;
  private final Scheduler scheduler;
  private final WaitClock waitClock;
  private final MetadataCache metadata;
  private final PeerNetwork peers;
  private long ageRoleVersion;
  private long ageStartMillis;

  public GrantorQuorum(
      ServerInfo self,
      Scheduler scheduler,
      WaitClock waitClock,
      MetadataCache metadata,
      PeerNetwork peers) {
    this.self = self;
    this.scheduler = scheduler;
    this.waitClock = waitClock;
    this.metadata = metadata;
    this.peers = peers;
    ageStartMillis = waitClock.getMillis();
  }

  /** The response to a heartbeat of the other cluster may renew a lease there. */
  public void recordHeartbeat(int serverId) {
    if (!peers.getPeer(serverId).getServer().cluster().equals(self.cluster())) {
      ageStartMillis = waitClock.getMillis();
    }
  }

  /** Like {@link #getGrantNanos}, for the definitions as well as the role record. */
  long getDefinitionGrantNanos(RoleRecord.Grantors grantors) {
    return getMajorityValue(
        grantors,
        scheduler.getNanoTime(),
        peer -> peers.getDefinitions().getGrantNanos(peer.getServer().id()),
        _ -> Long.MIN_VALUE);
  }

  /**
   * Returns the latest time at which a majority of the grantors of {@code cluster} had no newer
   * role record than this server has.
   */
  long getGrantNanos(String cluster) {
    return getMajorityValue(
        metadata.getRoles().getGrantors(cluster).getLast(),
        scheduler.getNanoTime(),
        Peer::getGrantNanos,
        _ -> Long.MIN_VALUE);
  }

  /**
   * Returns whether a majority of every grantor list of {@code cluster} has the role record of
   * {@code version}, or a later one.
   */
  public boolean haveGrantorsConfirmed(String cluster, long version) {
    return metadata.getRoles().getGrantors(cluster).stream()
        .allMatch(grantors -> hasConfirmed(grantors, version));
  }

  /**
   * A removed server counts as having every record: a listed grantor is removed only if the
   * operator has declared it powered off.
   */
  public boolean hasConfirmed(RoleRecord.Grantors grantors, long version) {
    return getMajorityValue(
            grantors,
            metadata.getRoles().version(),
            Peer::getRoleVersion,
            id -> id <= metadata.getTopology().lastServerId() ? Long.MAX_VALUE : 0)
        >= version;
  }

  /**
   * Under an earlier record, other grantors may have renewed leases. Only the step that begins a
   * failover therefore continues the silence.
   */
  public void followRoleVersion() {
    RoleRecord roles = metadata.getRoles();
    boolean beginsFailover =
        roles.version() == ageRoleVersion + 1
            && roles.getRole(self.cluster()) == Role.STANDBY_TO_ACTIVE;
    if (roles.version() != ageRoleVersion && !beginsFailover) {
      ageStartMillis = waitClock.getMillis();
    }
    ageRoleVersion = roles.version();
  }

  public PeerMessage.RemoteHeartbeatAge getRemoteHeartbeatAge() {
    followRoleVersion();
    return new PeerMessage.RemoteHeartbeatAge(
        ageRoleVersion, waitClock.getMillis() - ageStartMillis);
  }

  public void recordHeartbeatAge(int serverId, PeerMessage.RemoteHeartbeatAge heartbeatAge) {
    Peer peer = peers.findPeer(serverId);
    if (peer != null) {
      peer.recordHeartbeatAge(heartbeatAge);
    }
  }

  /**
   * Returns, during a failover to this cluster, for how long a majority of each of its grantor
   * lists is known to have granted no lease to the old Active.
   */
  public long getGrantorHeartbeatAgeMillis() {
    PeerMessage.RemoteHeartbeatAge own = getRemoteHeartbeatAge();
    return metadata.getRoles().getGrantors(self.cluster()).stream()
        .mapToLong(grantors ->
            getMajorityValue(
                grantors,
                own.millis(),
                peer -> peer.getRemoteHeartbeatAgeMillis(own.roleVersion()),
                _ -> 0))
        .min()
        .orElseThrow();
  }

  /** Returns the highest value that a majority of {@code grantors} has reached. */
  private long getMajorityValue(
      RoleRecord.Grantors grantors,
      long selfValue,
      ToLongFunction<Peer> getValue,
      IntToLongFunction getAbsentValue) {
    long[] values =
        grantors.serverIds().stream()
            .mapToLong(id ->
                id == self.id()
                    ? selfValue
                    : peers.findPeer(id) != null
                        ? getValue.applyAsLong(peers.getPeer(id))
                        : getAbsentValue.applyAsLong(id))
            .sorted()
            .toArray();
    return values[(values.length - 1) / 2];
  }
}
