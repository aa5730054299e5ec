package io.batondb.protocol.cluster;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.Diagnostics;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.PairDocument;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The servers of a pair and the placement of its partitions.
 *
 * @param version the role store's version of this document
 * @param partitionCount a power of two, equal in both clusters
 * @param placement for each cluster and partition, the ids of the servers that should have a
 *     replica, preferred leader first
 * @param generations for each cluster, the version of this document at which its data began
 * @param rebalancedClusters the clusters whose placement has changed in their current generation
 * @param initialPlacement for each of the {@code rebalancedClusters}, the placement with which its
 *     generation began; an older document has none
 * @param drainingServerIds the servers whose replicas are being moved away
 * @param lastServerId the highest id that was ever given to a server
 */
public record Topology(
    String pairId,
    long version,
    int partitionCount,
    List<ServerInfo> servers,
    SortedMap<String, List<List<Integer>>> placement,
    SortedMap<String, Long> generations,
    List<String> rebalancedClusters,
    @JsonProperty("foundingPlacement") SortedMap<String, List<List<Integer>>> initialPlacement,
    List<Integer> drainingServerIds,
    int lastServerId)
    implements PairDocument {

  public Topology {
    initialPlacement = Objects.requireNonNullElseGet(initialPlacement, TreeMap::new);
  }

  /** Creates a topology whose clusters have never been changed. */
  public Topology(
      String pairId,
      long version,
      int partitionCount,
      List<ServerInfo> servers,
      SortedMap<String, List<List<Integer>>> placement) {
    this(
        pairId,
        version,
        partitionCount,
        servers,
        placement,
        new TreeMap<>(
            placement.keySet().stream()
                .collect(Collectors.toMap(cluster -> cluster, cluster -> 1L))),
        List.of(),
        new TreeMap<>(),
        List.of(),
        servers.stream().mapToInt(ServerInfo::id).max().orElse(0));
  }

  public List<Integer> getReplicas(String cluster, int partition) {
    return getPlacement(cluster).get(partition);
  }

  public List<List<Integer>> getPlacement(String cluster) {
    return Objects.requireNonNull(placement.get(cluster), cluster);
  }

  /**
   * Returns, for each partition, the ids of the servers that found its group in the current
   * generation of {@code cluster}. It is empty if an older release has not recorded them.
   */
  public List<List<Integer>> getInitialVoters(String cluster) {
    return rebalancedClusters.contains(cluster)
        ? initialPlacement.getOrDefault(cluster, List.of())
        : getPlacement(cluster);
  }

  public List<ServerInfo> getServers(String cluster) {
    return servers.stream().filter(server -> server.cluster().equals(cluster)).toList();
  }

  public @Nullable ServerInfo findServer(int serverId) {
    // The ids are consecutive until a server is removed.
    if (serverId > 0 && serverId <= servers.size() && servers.get(serverId - 1).id() == serverId) {
      return servers.get(serverId - 1);
    }
    return servers.stream().filter(server -> server.id() == serverId).findFirst().orElse(null);
  }

  public @Nullable ServerInfo findServer(String name) {
    return servers.stream().filter(server -> server.name().equals(name)).findFirst().orElse(null);
  }

  /** Returns the server {@code name}, or throws NOT_FOUND. */
  public ServerInfo getServer(String name) {
    ServerInfo server = findServer(name);
    if (server == null) {
      throw new BatonException(
          ErrorCode.NOT_FOUND,
          "server=%s does not exist".formatted(Diagnostics.describeValue(name)));
    }
    return server;
  }

  public long getGeneration(String cluster) {
    return Objects.requireNonNull(generations.get(cluster), cluster);
  }

  /** Returns the partitions that are placed on {@code server}. */
  public List<Integer> getPartitions(ServerInfo server) {
    return IntStream.range(0, partitionCount)
        .filter(partition -> getReplicas(server.cluster(), partition).contains(server.id()))
        .boxed()
        .toList();
  }

  /** Returns the next version, in which {@code cluster} starts again with no data. */
  public Topology withNewGeneration(String cluster) {
    var next = new TreeMap<>(generations);
    next.put(cluster, version + 1);
    var nextInitialPlacement = new TreeMap<>(initialPlacement);
    nextInitialPlacement.remove(cluster);
    return new Topology(
        pairId,
        version + 1,
        partitionCount,
        servers,
        placement,
        next,
        rebalancedClusters.stream().filter(name -> !name.equals(cluster)).toList(),
        nextInitialPlacement,
        drainingServerIds,
        lastServerId);
  }

  /** Returns the next version, with another placement of {@code cluster}. */
  public Topology withPlacement(String cluster, List<List<Integer>> replicas) {
    var next = new TreeMap<>(placement);
    next.put(cluster, replicas);
    var nextInitialPlacement = new TreeMap<>(initialPlacement);
    nextInitialPlacement.put(cluster, getInitialVoters(cluster));
    return new Topology(
        pairId,
        version + 1,
        partitionCount,
        servers,
        next,
        generations,
        Stream.concat(rebalancedClusters.stream(), Stream.of(cluster)).distinct().toList(),
        nextInitialPlacement,
        drainingServerIds,
        lastServerId);
  }

  /** Returns the next version, with other servers. */
  public Topology withServers(List<ServerInfo> nextServers, List<Integer> nextDrainingIds) {
    return new Topology(
        pairId,
        version + 1,
        partitionCount,
        nextServers,
        placement,
        generations,
        rebalancedClusters,
        initialPlacement,
        nextDrainingIds,
        nextServers.stream().mapToInt(ServerInfo::id).reduce(lastServerId, Math::max));
  }

  /**
   * @throws BatonException INVALID_REQUEST if there is no such partition
   */
  public void requirePartition(int partition) {
    if (partition < 0 || partition >= partitionCount()) {
      throw BatonException.invalid(
          "partition=%d must be from 0 to %d", partition, partitionCount() - 1);
    }
  }
}
