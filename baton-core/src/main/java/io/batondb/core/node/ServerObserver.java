package io.batondb.core.node;

import io.batondb.core.control.ControlContext;
import io.batondb.core.control.status.ServingPartitions;
import io.batondb.core.control.status.WriteHealth;
import io.batondb.core.message.LossEvidence;
import io.batondb.core.message.MemberIds;
import io.batondb.core.message.ServerConditions;
import io.batondb.core.message.WriteObstacle;
import io.batondb.core.partition.ShardContext;
import io.batondb.core.partition.shard.Replica;
import io.batondb.core.partition.shard.Shard;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Reads the write obstacles of this server's leaders, for its reports and for its heartbeats. */
final class ServerObserver {
  private final ControlContext context;
  private final ShardContext shardContext;
  private final Shard shard;
  private final ServingPartitions serving;
  private final long startMillis;
  private final Map<Integer, PositionSample> samplesByPartition = new TreeMap<>();

  /** A replica had applied {@code position} by {@code waitMillis} on the wait clock. */
  private record PositionSample(long position, long waitMillis) {}

  ServerObserver(ControlContext context, ShardContext shardContext, Shard shard) {
    this.context = context;
    this.shardContext = shardContext;
    this.shard = shard;
    serving = new ServingPartitions(context.metadata().getTopology().partitionCount());
    startMillis = context.waitClock().getMillis();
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
    samplePositions();
    return partitions;
  }

  private void samplePositions() {
    for (Replica replica : shard.getReplicas()) {
      long position = replica.getLog().getHead().position();
      PositionSample last = samplesByPartition.get(replica.getPartition());
      if (last == null || last.position() != position) {
        samplesByPartition.put(
            replica.getPartition(), new PositionSample(position, context.waitClock().getMillis()));
      }
    }
  }

  private LossEvidence collectLossEvidence() {
    samplePositions();
    long nowMillis = context.waitClock().getMillis();
    var appliedAges = new TreeMap<Integer, Long>();
    samplesByPartition.forEach(
        (partition, sample) -> appliedAges.put(partition, nowMillis - sample.waitMillis()));
    var caughtUpTimes = new TreeMap<Integer, Long>();
    for (Replica replica : shard.getReplicas()) {
      caughtUpTimes.computeIfAbsent(replica.getPartition(), _ -> replica.findCaughtUpTimeMillis());
    }
    return new LossEvidence(
        nowMillis - startMillis,
        appliedAges,
        caughtUpTimes,
        context.grantors().getHeartbeatAgesMillis(),
        context.grantors().getGrantorsAgeMillis());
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
    var awaitedServerIds = new TreeMap<Integer, List<Integer>>();
    for (Replica replica : shard.getReplicas()) {
      if (replica.getRestartCheck().isBlockingQuorum()) {
        awaitedServerIds.put(
            replica.getPartition(),
            replica.getRestartCheck().listAwaitedVoters().stream()
                .map(MemberIds::getServerId)
                .toList());
      }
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
        awaitedServerIds,
        context.peers().listUnresponsiveServerIds(),
        context.roleStore().getMembers(),
        ownerHeartbeatAgeMillis,
        collectLossEvidence());
  }

  private boolean isOtherClusterSilent() {
    String otherCluster = context.metadata().getRoles().getPeer(context.getCluster());
    return otherCluster != null && !context.peers().isAnyAlive(otherCluster);
  }

  /** Returns whether the evaluation may derive a problem from what this server sees. */
  boolean hasSymptom() {
    WriteHealth health = getHealth(true);
    return health.writablePartitionCount() < health.partitionCount()
        || isOtherClusterSilent()
        || context.roleStore().getMembers().stream()
            .anyMatch(member -> Boolean.FALSE.equals(member.reachable()));
  }
}
