package io.batondb.producer;

import io.batondb.protocol.message.AdminRequest;
import io.batondb.protocol.message.PartitionRequest;
import org.jspecify.annotations.Nullable;

/** The servers that may answer a request. The partition is that of the {@link PartitionRequest}. */
public sealed interface Destination {
  Destination OWNER_LEADER = new OwnerLeader();
  Destination ANY_REPLICA = new Replica(null);
  Destination ANY_SERVER = new AnyServer(null);

  /**
   * The partition's leader in the cluster that is Active or ActiveToStandby. A pinned router fails
   * with NOT_ACTIVE if that is the other cluster.
   */
  record OwnerLeader() implements Destination {}

  /** The partition's leader in {@code cluster}, whatever its role. */
  record Leader(String cluster) implements Destination {}

  /**
   * A near replica of the partition, for stale reads.
   *
   * @param cluster null for the pinned cluster, or for either if the router is not pinned
   */
  record Replica(@Nullable String cluster) implements Destination {}

  /** One given server. */
  record Server(int serverId) implements Destination {}

  /**
   * A near server, for an {@link AdminRequest}.
   *
   * @param cluster null for the pinned cluster, or for either if the router is not pinned
   */
  record AnyServer(@Nullable String cluster) implements Destination {}
}
