package io.batondb.core;

import io.batondb.core.partition.Replica;
import io.batondb.core.partition.ReplicaSet;
import io.batondb.core.peer.NodeContext;
import io.batondb.core.problem.ServerConditions;
import io.batondb.core.problem.WriteObstacle;
import io.batondb.core.status.ServingPartitions;
import io.batondb.core.status.WriteHealth;
import java.util.BitSet;
import java.util.TreeMap;

/** Reads the write obstacles of this server's leaders, for its reports and for its heartbeats. */
final class ServerObserver {
  private final NodeContext context;
  private final ReplicaSet replicas;
  private final ServingPartitions serving;

  ServerObserver(NodeContext context, ReplicaSet replicas) {
    this.context = context;
    this.replicas = replicas;
    serving = new ServingPartitions(context.metadata().getTopology().partitionCount());
  }

  /** Records and returns the partitions that this server leads with a quorum and no obstacle. */
  BitSet sampleServingPartitions() {
    var partitions = new BitSet();
    for (Replica replica : replicas.getReplicas()) {
      if (replica.leadsWithQuorum() && replica.findWriteObstacle() == null) {
        partitions.set(replica.getPartition());
      }
    }
    recordServing(partitions);
    return partitions;
  }

  void recordServing(BitSet partitions) {
    serving.recordServing(partitions, context.getMonotonicMillis());
  }

  /** See {@link ServingPartitions#getHealth}. */
  WriteHealth getHealth(boolean active) {
    return serving.getHealth(active, context.getMonotonicMillis());
  }

  ServerConditions observeConditions(long ownerSilenceMillis) {
    var obstacles = new TreeMap<Integer, WriteObstacle>();
    for (Replica replica : replicas.getReplicas()) {
      obstacles.computeIfAbsent(replica.getPartition(), _ -> replica.findWriteObstacle());
    }
    return new ServerConditions(
        obstacles,
        context.isDiskFull() && replicas.getReplicas().stream().anyMatch(Replica::isPlaced),
        context.peers().listSilentServerIds(),
        context.environment().roleStore().getMembers(),
        ownerSilenceMillis);
  }

  /** Returns whether the evaluation may derive a problem from what this server sees. */
  boolean hasSymptom() {
    WriteHealth health = getHealth(true);
    return health.writablePartitionCount() < health.partitionCount()
        || context.environment().roleStore().getMembers().stream()
            .anyMatch(member -> Boolean.FALSE.equals(member.reachable()));
  }
}
