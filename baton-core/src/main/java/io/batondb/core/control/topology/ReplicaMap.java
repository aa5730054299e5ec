package io.batondb.core.control.topology;

import io.batondb.protocol.cluster.ServerInfo;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * One cluster's placement while it is being planned, with the number of partitions that each two
 * servers share. Servers that share any are <i>neighbors</i>.
 */
final class ReplicaMap {
  /** The source of a replica that replaces none. No server has this id. */
  static final int NO_SOURCE = 0;

  /**
   * A server has about this many neighbors, which take its leaderships and send its replicas when
   * it fails. Each costs packets, and adds sets of servers that must not fail together. See
   * journal/scattered-replicas.md.
   */
  static final int SCATTER_WIDTH = 12;

  private final List<List<Integer>> placement = new ArrayList<>();
  private final int[] indexesByServerId;
  private final int[] zoneIndexes;
  private final int[][] sharedCounts;
  private final List<SortedSet<Integer>> partitionsByIndex = new ArrayList<>();

  ReplicaMap(List<ServerInfo> servers, List<List<Integer>> initialPlacement) {
    indexesByServerId = new int[servers.stream().mapToInt(ServerInfo::id).max().orElse(0) + 1];
    zoneIndexes = new int[servers.size()];
    sharedCounts = new int[servers.size()][servers.size()];
    Map<String, Integer> indexesByZone = new HashMap<>();
    for (ServerInfo server : servers) {
      int index = partitionsByIndex.size();
      indexesByServerId[server.id()] = index;
      zoneIndexes[index] = indexesByZone.computeIfAbsent(server.zone(), _ -> index);
      partitionsByIndex.add(new TreeSet<>());
    }
    for (List<Integer> replicas : initialPlacement) {
      int partition = addPartition();
      replicas.forEach(serverId -> addReplica(partition, serverId));
    }
  }

  /** Adds a partition without replicas, and returns its number. */
  int addPartition() {
    placement.add(new ArrayList<>());
    return placement.size() - 1;
  }

  int getPartitionCount() {
    return placement.size();
  }

  /**
   * Returns the servers of {@code partition}, preferred leader first. The caller may reorder them.
   */
  List<Integer> getReplicas(int partition) {
    return placement.get(partition);
  }

  SortedSet<Integer> getPartitions(int serverId) {
    return partitionsByIndex.get(indexesByServerId[serverId]);
  }

  List<List<Integer>> copyPlacement() {
    return placement.stream().map(List::copyOf).toList();
  }

  /** The new replica goes last, so the leadership passes to one that has the data. */
  void addReplica(int partition, int serverId) {
    changeSharedCounts(partition, serverId, 1);
    placement.get(partition).add(serverId);
    getPartitions(serverId).add(partition);
  }

  void removeReplica(int partition, int serverId) {
    placement.get(partition).remove(Integer.valueOf(serverId));
    getPartitions(serverId).remove(partition);
    changeSharedCounts(partition, serverId, -1);
  }

  private void changeSharedCounts(int partition, int serverId, int change) {
    for (int other : placement.get(partition)) {
      sharedCounts[indexesByServerId[serverId]][indexesByServerId[other]] += change;
      sharedCounts[indexesByServerId[other]][indexesByServerId[serverId]] += change;
    }
  }

  int getSharedCount(int firstId, int secondId) {
    return sharedCounts[indexesByServerId[firstId]][indexesByServerId[secondId]];
  }

  /** Returns the preferred leader once {@code source} is gone, which sends the next copy. */
  int getSenderId(int partition, int source) {
    List<Integer> serverIds = placement.get(partition);
    return serverIds.get(serverIds.getFirst() == source && serverIds.size() > 1 ? 1 : 0);
  }

  int getZoneIndex(int serverId) {
    return zoneIndexes[indexesByServerId[serverId]];
  }

  /** Returns whether a replica other than {@code source} is in the zone of {@code serverId}. */
  boolean isZoneShared(int partition, int source, int serverId) {
    for (int other : placement.get(partition)) {
      if (other != source && getZoneIndex(other) == getZoneIndex(serverId)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns whether {@code target} lacks the partition, which the move spreads over no fewer zones.
   */
  boolean canMove(int partition, int source, int target) {
    return !placement.get(partition).contains(target)
        && (!isZoneShared(partition, source, target) || isZoneShared(partition, source, source));
  }

  /** Returns the change of the number of pairs of neighbors by a move. */
  int countAddedNeighbors(int partition, int source, int target) {
    int count = 0;
    for (int other : placement.get(partition)) {
      if (other != source) {
        count += getSharedCount(other, target) == 0 ? 1 : 0;
        count -= source != NO_SOURCE && getSharedCount(other, source) == 1 ? 1 : 0;
      }
    }
    return count;
  }

  /**
   * Returns the change by a move of the <i>excess</i>: the sum over all pairs of servers of the
   * squared number of shared partitions beyond {@code sharedLimit}.
   */
  int computeAddedExcess(int partition, int source, int target, int sharedLimit) {
    int excess = 0;
    for (int other : placement.get(partition)) {
      if (other != source) {
        excess += Math.max(0, 2 * (getSharedCount(other, target) - sharedLimit) + 1);
        if (source != NO_SOURCE) {
          excess -= Math.max(0, 2 * (getSharedCount(other, source) - sharedLimit) - 1);
        }
      }
    }
    return excess;
  }

  /**
   * Returns how many partitions two neighbors share if {@code serverIds} have {@code
   * partitionCount} evenly, each with as many neighbors as the width and the zones allow.
   */
  int computeSharedLimit(List<Integer> serverIds, int partitionCount) {
    var zoneSizes = new HashMap<Integer, Integer>();
    serverIds.forEach(serverId -> zoneSizes.merge(getZoneIndex(serverId), 1, Integer::sum));
    int serverCount = serverIds.size();
    int pairCount = serverCount * (serverCount - 1);
    if (zoneSizes.size() >= Placement.REPLICA_COUNT) {
      pairCount -= zoneSizes.values().stream().mapToInt(size -> size * (size - 1)).sum();
    }
    return Math.ceilDiv(
        partitionCount * Placement.REPLICA_COUNT * (Placement.REPLICA_COUNT - 1),
        Math.max(1, Math.min(pairCount, serverCount * SCATTER_WIDTH)));
  }
}
