package org.apache.zookeeper.server.quorum;

import java.io.IOException;
import java.net.SocketAddress;
import java.time.Duration;
import java.util.List;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.util.ZxidUtils;
import org.jspecify.annotations.NullMarked;
import org.jspecify.annotations.Nullable;

/**
 * A ZooKeeper leader that tells each {@link EarlyCommitFollower} which proposals it has logged. It
 * is in ZooKeeper's package because it needs package-private members. See journal/early-commit.md.
 */
@NullMarked
public final class EarlyCommitLeader extends Leader {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(5);

  public EarlyCommitLeader(QuorumPeer peer, FileTxnSnapLog log) throws IOException {
    super(peer, new LeaderZooKeeperServer(log, peer, peer.getZkDb()));
  }

  /**
   * ZooKeeper keeps leading while these are a quorum. A follower in {@link #waitForEpochAck} must
   * not count: it receives no proposal, so it would wait for a commit that needs it.
   */
  @Override
  public List<LearnerHandler> getLearners() {
    return getForwardingFollowers();
  }

  /** The leader acknowledges its own proposals, in order and after their fsync. */
  @Override
  public synchronized void processAck(long memberId, long zxid, @Nullable SocketAddress address) {
    if (memberId == self.getMyId()) {
      sendPacket(new QuorumPacket(ACK, zxid, null, null));
    }
    super.processAck(memberId, zxid, address);
  }

  /**
   * Steps down for a member that has accepted a later epoch in interrupted elections. It can follow
   * no leader until an election has reached that epoch.
   */
  @Override
  public long getEpochToPropose(long memberId, long acceptedEpoch)
      throws IOException, InterruptedException {
    long proposedEpoch = super.getEpochToPropose(memberId, acceptedEpoch);
    if (acceptedEpoch > proposedEpoch && zk.isRunning() && self.viewContains(memberId)) {
      zk.getZooKeeperServerListener().notifyStopping(Thread.currentThread().getName(), 0);
    }
    return proposedEpoch;
  }

  /**
   * Replaces a truncation with a snapshot. A follower that truncates reloads its newest snapshot,
   * which can hold the uncommitted transactions.
   */
  @Override
  public synchronized long startForwarding(LearnerHandler handler, long lastSeenZxid) {
    QuorumPacket firstPacket = handler.getQueuedPackets().peek();
    if (firstPacket == null || firstPacket.getType() != TRUNC) {
      return super.startForwarding(handler, lastSeenZxid);
    }
    handler.getQueuedPackets().clear();
    // A handler that still lacks its first packet sends a snapshot.
    handler.setFirstPacket(true);
    return super.startForwarding(handler, getZKDatabase().getDataTreeLastProcessedZxid());
  }

  /**
   * Precedes the synchronization of a follower, which resets its log to what this leader has
   * applied. That must include every proposal that the follower may have acknowledged or committed
   * on an earlier connection.
   */
  @Override
  public void waitForEpochAck(long memberId, StateSummary summary)
      throws IOException, InterruptedException {
    super.waitForEpochAck(memberId, summary);
    long requiredZxid = getLastProposed();
    if (ZxidUtils.getCounterFromZxid(requiredZxid) == 0) {
      return;
    }
    long deadlineNanos = System.nanoTime() + Duration.ofMillis(syncTimeout()).toNanos();
    while (zk.getZKDatabase().getmaxCommittedLog() < requiredZxid) {
      if (!zk.isRunning() || System.nanoTime() - deadlineNanos > 0) {
        throw new IOException(
            "member id=%d cannot be synchronized before zxid=0x%x is committed"
                .formatted(memberId, requiredZxid));
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }
}
