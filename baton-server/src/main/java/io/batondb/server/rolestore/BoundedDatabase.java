package io.batondb.server.rolestore;

import io.batondb.protocol.Json;
import java.util.concurrent.locks.Lock;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Watcher;
import org.apache.zookeeper.data.Stat;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.quorum.Leader;
import org.jspecify.annotations.Nullable;

/**
 * Limits the recent transactions in memory by size. ZooKeeper keeps at least 500, of up to 1 MiB
 * each. A follower that needs earlier ones gets them from the log on disk, or gets a snapshot.
 */
final class BoundedDatabase extends ZKDatabase {
  static final int MAX_RECENT_BYTES = 16 << 20;

  /** At least the size of the recent transactions. It is recomputed when it exceeds the limit. */
  private long estimatedBytes;

  BoundedDatabase(FileTxnSnapLog files) {
    super(files);
  }

  @Override
  public void addCommittedProposal(Request request) {
    Lock lock = getLogLock().writeLock();
    lock.lock();
    try {
      super.addCommittedProposal(request);
      estimatedBytes += countBytes(request.getSerializeData());
      if (estimatedBytes > MAX_RECENT_BYTES) {
        trimProposals();
      }
    } finally {
      lock.unlock();
    }
  }

  @Override
  public byte[] getData(String path, Stat stat, Watcher watcher)
      throws KeeperException.NoNodeException {
    byte[] data = super.getData(path, stat, watcher);
    if (!path.equals(MemberUsage.NODE_PATH)) {
      return data;
    }
    // ZooKeeper sends a cached response while the node's stat is unchanged.
    stat.setMtime(System.currentTimeMillis());
    return Json.encode(MemberUsage.measureProcess(snapLog.getSnapDir()));
  }

  private void trimProposals() {
    estimatedBytes = committedLog.stream().mapToLong(BoundedDatabase::countBytes).sum();
    while (estimatedBytes > MAX_RECENT_BYTES / 2) {
      estimatedBytes -= countBytes(committedLog.remove());
    }
    minCommittedLog = committedLog.element().getZxid();
  }

  private static int countBytes(Leader.Proposal proposal) {
    return countBytes(proposal.getQuorumPacket().getData());
  }

  private static int countBytes(byte @Nullable [] data) {
    return data == null ? 0 : data.length;
  }
}
