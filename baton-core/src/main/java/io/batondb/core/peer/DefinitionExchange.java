package io.batondb.core.peer;

import io.batondb.core.metadata.DefinitionVersions;
import io.batondb.core.metadata.MetadataCache;
import io.netty.buffer.ByteBuf;
import java.util.HashMap;
import java.util.Map;

/** What the other servers have said about their definitions, and what this one tells them. */
public final class DefinitionExchange {
  private final MetadataCache metadata;
  private final Map<Integer, DefinitionVersions> confirmedVersions = new HashMap<>();
  private final Map<Integer, Long> grantTimesNanos = new HashMap<>();
  private long syncedRoleVersion;

  /**
   * A server's definitions, as its heartbeats show them.
   *
   * @param syncedRoleVersion the sender has every change that preceded the role record of this
   *     version; 0 while it may lack a change that it confirmed before its start
   */
  public record State(DefinitionVersions versions, long syncedRoleVersion) {
    public void writeTo(ByteBuf output) {
      output.writeLong(versions.catalog()).writeLong(versions.links()).writeLong(versions.loads());
      output.writeLong(syncedRoleVersion);
    }

    public static State readFrom(ByteBuf input) {
      return new State(
          new DefinitionVersions(input.readLong(), input.readLong(), input.readLong()),
          input.readLong());
    }
  }

  DefinitionExchange(MetadataCache metadata) {
    this.metadata = metadata;
  }

  State getState() {
    return new State(metadata.getDefinitionVersions(), syncedRoleVersion);
  }

  /** Records a refresh from the role store that began with the record of {@code roleVersion}. */
  void recordRefresh(long roleVersion) {
    syncedRoleVersion = Math.max(syncedRoleVersion, roleVersion);
  }

  /** {@code echoNanos} is a time before the heartbeat was sent, or {@link Long#MIN_VALUE}. */
  void recordHeartbeat(int serverId, PeerMessage.Heartbeat heartbeat, long echoNanos) {
    State state = heartbeat.definitions();
    recordConfirmation(serverId, state.versions());
    if (syncedRoleVersion > 0
        && state.syncedRoleVersion() > 0
        && metadata.getDefinitionVersions().includes(state.versions())) {
      syncedRoleVersion = Math.max(syncedRoleVersion, state.syncedRoleVersion());
      if (heartbeat.roleVersion() <= metadata.getRoles().version()) {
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
  long getGrantNanos(int serverId) {
    return grantTimesNanos.getOrDefault(serverId, Long.MIN_VALUE);
  }

  long getSyncedRoleVersion() {
    return syncedRoleVersion;
  }
}
