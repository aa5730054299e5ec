package io.batondb.core.node;

import io.batondb.core.control.port.Disk;
import io.batondb.core.control.status.StatusCollector;
import io.batondb.core.partition.ShardContext;
import io.batondb.core.partition.shard.Shard;

/**
 * Deletes the set-aside files once the replicas have caught up, or earlier if they take the space
 * that the catch-up needs. Every partition of the cluster must have a leader with a quorum, because
 * the files may hold a replica that has left this server's placement.
 */
final class QuarantineCleaner {
  private final ShardContext context;
  private final Shard shard;
  private final StatusCollector statusCollector;
  private final Disk disk;
  private boolean deleted;

  QuarantineCleaner(ShardContext context, Shard shard, StatusCollector statusCollector, Disk disk) {
    this.context = context;
    this.shard = shard;
    this.statusCollector = statusCollector;
    this.disk = disk;
  }

  /** Runs every second. */
  void deleteQuarantineIfDue() {
    if (isDueLocally()) {
      statusCollector.collectStatus(status -> {
        int leaderCount = status.getCluster(context.getCluster()).partitions().size();
        if (leaderCount == context.getView().getTopology().partitionCount() && isDueLocally()) {
          deleted = true;
          disk.deleteQuarantine();
        }
      });
    }
  }

  private boolean isDueLocally() {
    return !deleted
        && (shard.isCaughtUp() || (context.isDiskFull() && shard.countLeaderless() == 0))
        && shard.getReplicas().stream().noneMatch(replica -> replica.getHealth().isBeyondRepair());
  }
}
