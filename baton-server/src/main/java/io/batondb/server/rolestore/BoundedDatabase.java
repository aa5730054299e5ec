package io.batondb.server.rolestore;

import io.batondb.protocol.Json;
import java.io.IOException;
import java.util.concurrent.locks.Lock;
import org.apache.jute.InputArchive;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Watcher;
import org.apache.zookeeper.data.Stat;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.quorum.Leader;
import org.apache.zookeeper.txn.TxnDigest;
import org.apache.zookeeper.txn.TxnHeader;
import org.jspecify.annotations.Nullable;

/**
 * Limits the recent transactions in memory by size. ZooKeeper keeps at least 500, of up to 1 MiB
 * each. A follower that needs earlier ones gets a snapshot. The tree holds only what the {@link
 * VerifiedSnapshotLog} has verified, and transactions whose digest is the leader's.
 */
final class BoundedDatabase extends ZKDatabase {
  static final int MAX_RECENT_BYTES = 16 << 20;

  /** At least the size of the recent transactions. It is recomputed when it exceeds the limit. */
  private long estimatedBytes;

  private final VerifiedSnapshotLog files;

  BoundedDatabase(VerifiedSnapshotLog files) {
    super(files);
    this.files = files;
    // A leader would send transactions from its log without verifying that none is missing.
    setSnapshotSizeFactor(-1);
  }

  @Override
  public long loadDataBase() throws IOException {
    long zxid = super.loadDataBase();
    if (zxid == MemberManifest.NO_ZXID) {
      // Unlike clear(), this leaves the database initialized, so ZooKeeper does not load it again.
      dataTree = createDataTree();
      dataTree.lastProcessedZxid = zxid;
      sessionsWithTimeouts.clear();
      committedLog.clear();
    }
    return zxid;
  }

  @Override
  public void deserializeSnapshot(InputArchive input) throws IOException {
    files.beginSnapshotTransfer();
    super.deserializeSnapshot(input);
  }

  /** ZooKeeper's truncation keeps later transactions, so leaders send a snapshot instead. */
  @Override
  public boolean truncateLog(long zxid) throws IOException {
    throw new IOException("refusing to truncate the log to zxid=0x%x".formatted(zxid));
  }

  @Override
  public DataTree.ProcessTxnResult processTxn(
      TxnHeader header, org.apache.jute.Record transaction, @Nullable TxnDigest digest) {
    DataTree.ProcessTxnResult result = dataTree.processTxn(header, transaction);
    // The leader's snapshot already holds parts of the transactions that accompany it.
    if (!files.isReceivingSnapshot() && !compareDigest(header, transaction, digest)) {
      throw files.reportDivergence(header.getZxid());
    }
    return result;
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
    return Json.encode(MemberUsage.measureProcess(snapLog.getSnapDir(), files.isDiskStalled()));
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
