package io.batondb.core.node;

import io.batondb.core.control.ControlContext;
import io.batondb.core.control.status.ServingPartitions;
import io.batondb.core.control.status.WriteHealth;
import io.batondb.core.message.ServerConditions;
import io.batondb.core.message.WriteObstacle;
import io.batondb.core.partition.ShardContext;
import io.batondb.core.partition.shard.Replica;
import io.batondb.core.partition.shard.Shard;
import java.util.BitSet;
import java.util.TreeMap;

/** Reads the write obstacles of this server's leaders, for its reports and for its heartbeats. */
final class ServerObserver {
  private final ControlContext context;
  private final ShardContext shardContext;
  private final Shard shard;
  private final ServingPartitions serving;

  ServerObserver(ControlContext context, ShardContext shardContext, Shard shard) {
    this.context = context;
    this.shardContext = shardContext;
    this.shard = shard;
    serving = new ServingPartitions(context.metadata().getTopology().partitionCount());
  }

  /** Records and returns the partitions that this server leads with a quorum and no obstacle. */
  BitSet sampleServingPartitions() {
    var partitions = new BitSet();
    for (Replica replica : shard.getReplicas()) {
      if (replica.leadsWithQuorum() && replica.getHealth().findWriteObstacle() == null) {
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

  ServerConditions observeConditions(long ownerHeartbeatAgeMillis) {
    var obstacles = new TreeMap<Integer, WriteObstacle>();
    for (Replica replica : shard.getReplicas()) {
      obstacles.computeIfAbsent(
          replica.getPartition(), _ -> replica.getHealth().findWriteObstacle());
    }
    return new ServerConditions(
        obstacles,
        shardContext.isDiskFull() && shard.getReplicas().stream().anyMatch(Replica::isPlaced),
        shard.getReplicas().stream()
            .filter(replica -> replica.getHealth().isOutsideGroup())
            .map(Replica::getPartition)
            .toList(),
        context.peers().listUnresponsiveServerIds(),
        context.roleStore().getMembers(),
        ownerHeartbeatAgeMillis);
  }

  /** Returns whether the evaluation may derive a problem from what this server sees. */
  boolean hasSymptom() {
    WriteHealth health = getHealth(true);
    return health.writablePartitionCount() < health.partitionCount()
        || context.roleStore().getMembers().stream()
            .anyMatch(member -> Boolean.FALSE.equals(member.reachable()));
  }
}
