package io.batondb.protocol.cluster;

import io.batondb.protocol.message.Message;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * The servers of a pair and the placement of its partitions.
 *
 * @param version the role store's version of this document
 * @param partitionCount a power of two, equal in both clusters
 * @param placement for each cluster and partition, the ids of the servers with a replica, preferred
 *     leader first
 */
public record Topology(
    String pairId,
    long version,
    int partitionCount,
    List<ServerInfo> servers,
    SortedMap<String, List<List<Integer>>> placement)
    implements Message {

  public List<Integer> getReplicas(String cluster, int partition) {
    return Objects.requireNonNull(placement.get(cluster), cluster).get(partition);
  }

  public List<ServerInfo> getServers(String cluster) {
    return servers.stream().filter(server -> server.cluster().equals(cluster)).toList();
  }

  public @Nullable ServerInfo findServer(int serverId) {
    return servers.stream().filter(server -> server.id() == serverId).findFirst().orElse(null);
  }
}
