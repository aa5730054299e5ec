package io.batondb.core.control.peer;

import io.batondb.core.control.metadata.MetadataCache;
import io.batondb.core.message.DefinitionState;
import io.batondb.core.message.DefinitionVersions;
import io.batondb.core.message.PeerMessage;
import java.util.HashMap;
import java.util.Map;

/** What the other servers have said about their definitions, and what this one tells them. */
public final class DefinitionExchange {
  private final MetadataCache metadata;
  private final Map<Integer, DefinitionVersions> confirmedVersions = new HashMap<>();
  private final Map<Integer, Long> grantTimesNanos = new HashMap<>();
  private long syncedRoleVersion;

  DefinitionExchange(MetadataCache metadata) {
    this.metadata = metadata;
  }

  void forgetRemovedServers() {
    confirmedVersions.keySet().removeIf(id -> metadata.getTopology().findServer(id) == null);
    grantTimesNanos.keySet().retainAll(confirmedVersions.keySet());
  }

  DefinitionState getState() {
    return new DefinitionState(metadata.getDefinitionVersions(), syncedRoleVersion);
  }

  /** Records a refresh from the role store that began with the record of {@code roleVersion}. */
  public void recordRefresh(long roleVersion) {
    syncedRoleVersion = Math.max(syncedRoleVersion, roleVersion);
  }

  /** {@code echoNanos} is a time before the heartbeat was sent, or {@link Long#MIN_VALUE}. */
  void recordHeartbeat(
      int serverId, PeerMessage.Heartbeat heartbeat, long echoNanos, boolean confirmsRoles) {
    DefinitionState state = heartbeat.definitions();
    recordConfirmation(serverId, state.versions());
    if (syncedRoleVersion > 0
        && state.syncedRoleVersion() > 0
        && metadata.getDefinitionVersions().includes(state.versions())) {
      syncedRoleVersion = Math.max(syncedRoleVersion, state.syncedRoleVersion());
      if (confirmsRoles) {
        grantTimesNanos.merge(serverId, echoNanos, Math::max);
      }
    }
  }

  public void recordConfirmation(int serverId, DefinitionVersions versions) {
    confirmedVersions.merge(serverId, versions, DefinitionVersions::merge);
  }

  /** Returns whether the peer {@code serverId} has had {@code versions}. */
  public boolean hasConfirmed(int serverId, DefinitionVersions versions) {
    return confirmedVersions.getOrDefault(serverId, DefinitionVersions.NONE).includes(versions);
  }

  /** Returns a time at which the peer {@code serverId} had no newer definitions or role record. */
  public long getGrantNanos(int serverId) {
    return grantTimesNanos.getOrDefault(serverId, Long.MIN_VALUE);
  }

  public long getSyncedRoleVersion() {
    return syncedRoleVersion;
  }
}
