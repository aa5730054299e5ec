package io.batondb.core.control.lease;

import io.batondb.core.common.WaitClock;
import io.batondb.core.control.metadata.MetadataCache;
import io.batondb.core.control.peer.Peer;
import io.batondb.core.control.peer.PeerNetwork;
import io.batondb.core.message.LossEvidence;
import io.batondb.core.message.PeerMessage;
import io.batondb.protocol.cluster.Role;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.protocol.runtime.Scheduler;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Computes what a majority of the grantors has confirmed, from their heartbeats and reports. */
public final class GrantorQuorum {
  private final ServerInfo self;
  private final Scheduler scheduler;
  private final WaitClock waitClock;
  private final MetadataCache metadata;
  private final PeerNetwork peers;
  private long ageRoleVersion;
  private long ageStartMillis;
  private long grantorsStartMillis;
  private final Map<Integer, Long> heartbeatMillisByServerId = new TreeMap<>();
  private @Nullable RoleRecord followedRoles;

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
    grantorsStartMillis = ageStartMillis;
  }

  /** The response to a heartbeat of the other cluster may renew a lease there. */
  public void recordHeartbeat(int serverId) {
    if (!peers.getPeer(serverId).getServer().cluster().equals(self.cluster())) {
      ageStartMillis = waitClock.getMillis();
      heartbeatMillisByServerId.put(serverId, ageStartMillis);
    }
  }

  /** Only the role store can decide between two records of one version. */
  boolean isRoleRecordDisputed() {
    return !peers.listContradictingServers().isEmpty();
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
    if (roles.version() != ageRoleVersion && !keepsGrantors(roles)) {
      grantorsStartMillis = waitClock.getMillis();
    }
    ageRoleVersion = roles.version();
    followedRoles = roles;
  }

  /** While this cluster is Offline, the other cluster's own grantors renew its leases. */
  private boolean keepsGrantors(RoleRecord next) {
    return followedRoles != null
        && next.version() == followedRoles.version() + 1
        && followedRoles.getRole(self.cluster()) != Role.OFFLINE
        && next.getGrantors(self.cluster()).equals(followedRoles.getGrantors(self.cluster()));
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
    return getOwnMajorityValue(
        own.millis(), peer -> peer.getRemoteHeartbeatAgeMillis(own.roleVersion()), 0);
  }

  /** See {@link LossEvidence#grantorsAgeMillis}. */
  public long getGrantorsAgeMillis() {
    followRoleVersion();
    return waitClock.getMillis() - grantorsStartMillis;
  }

  /** See {@link LossEvidence#heartbeatAgesMillis}. */
  public Map<Integer, Long> getHeartbeatAgesMillis() {
    heartbeatMillisByServerId.keySet().removeIf(serverId -> peers.findPeer(serverId) == null);
    var ages = new TreeMap<>(heartbeatMillisByServerId);
    ages.replaceAll((_, millis) -> waitClock.getMillis() - millis);
    return ages;
  }

  /** Returns the highest value that a majority of each grantor list of this cluster has reached. */
  private long getOwnMajorityValue(
      long selfValue, ToLongFunction<Peer> getValue, long absentValue) {
    return metadata.getRoles().getGrantors(self.cluster()).stream()
        .mapToLong(grantors -> getMajorityValue(grantors, selfValue, getValue, _ -> absentValue))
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
