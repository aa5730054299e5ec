package io.batondb.protocol.cluster;

import io.batondb.protocol.message.Message;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * The roles of a pair's clusters. It lives in the role store and changes only by compare-and-set. A
 * copy held by a server or client is a hint that may be arbitrarily stale.
 *
 * @param version the role store's version of this document
 * @param epoch increases with every move to Active, so an epoch names one cluster for ever
 * @param roles the role of each cluster by name; a single cluster has one entry
 * @param switchover the switchover in progress, from the start of its catch-up until it has an
 *     outcome
 */
public record RoleRecord(
    String pairId,
    String pairName,
    long version,
    long epoch,
    SortedMap<String, Role> roles,
    @Nullable Switchover switchover)
    implements Message {

  public Role getRole(String cluster) {
    return Objects.requireNonNull(roles.get(cluster), cluster);
  }

  /** Returns the cluster that {@link #epoch} names. It is Active or ActiveToStandby. */
  public String getOwner() {
    for (Map.Entry<String, Role> entry : roles.entrySet()) {
      if (entry.getValue() != Role.STANDBY) {
        return entry.getKey();
      }
    }
    throw new IllegalStateException("no cluster owns epoch=%d: roles=%s".formatted(epoch, roles));
  }

  /** Returns the Active cluster, or null while writes are refused everywhere. */
  public @Nullable String getActive() {
    String owner = getOwner();
    return getRole(owner) == Role.ACTIVE ? owner : null;
  }

  /** Returns the other cluster of the pair, or null for a single cluster. */
  public @Nullable String getPeer(String cluster) {
    return roles.keySet().stream().filter(name -> !name.equals(cluster)).findFirst().orElse(null);
  }
}
