package org.apache.zookeeper.server.quorum;

import java.io.IOException;
import java.net.SocketException;
import java.util.Set;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.jspecify.annotations.NullMarked;
import org.jspecify.annotations.Nullable;

/**
 * A ZooKeeper follower that commits a proposal once it and the {@link EarlyCommitLeader} have
 * logged it, if the two are a quorum. A transaction then takes one round trip between sites instead
 * of two. It is in ZooKeeper's package because it needs package-private members. See
 * journal/early-commit.md.
 */
@NullMarked
public final class EarlyCommitFollower extends Follower {
  /** Orders the commits of the thread that reads packets and of the thread that syncs the log. */
  private final Object commitLock = new Object();

  private final int readTimeoutMillis;
  private long leaderLoggedZxid;
  private long loggedZxid;
  private long committedZxid;
  private boolean stopped;

  public EarlyCommitFollower(QuorumPeer peer, FileTxnSnapLog log, int readTimeoutMillis)
      throws IOException {
    super(peer, new FollowerZooKeeperServer(log, peer, peer.getZkDb()));
    this.readTimeoutMillis = readTimeoutMillis;
  }

  /**
   * The short timeout starts afterwards, because a leader sends no pings while it stores its epoch.
   */
  @Override
  protected void syncWithLeader(long newLeaderZxid) throws Exception {
    super.syncWithLeader(newLeaderZxid);
    sock.setSoTimeout(readTimeoutMillis);
  }

  @Override
  protected void processPacket(QuorumPacket packet) throws Exception {
    switch (packet.getType()) {
      case Leader.ACK -> recordLeaderLog(packet.getZxid());
      case Leader.COMMIT -> {
        synchronized (commitLock) {
          if (packet.getZxid() > committedZxid) {
            super.processPacket(packet);
          }
        }
      }
      default -> super.processPacket(packet);
    }
  }

  private void recordLeaderLog(long zxid) {
    if (self.getQuorumVerifier().containsQuorum(Set.of(self.getMyId(), self.getLeaderId()))) {
      synchronized (commitLock) {
        leaderLoggedZxid = zxid;
        commitLoggedProposals();
      }
    }
  }

  /** A follower acknowledges proposals in order and after their fsync. */
  @Override
  void writePacket(@Nullable QuorumPacket packet, boolean flush) throws IOException {
    super.writePacket(packet, flush);
    if (packet != null && packet.getType() == Leader.ACK) {
      synchronized (commitLock) {
        loggedZxid = Math.max(loggedZxid, packet.getZxid());
        commitLoggedProposals();
      }
    }
  }

  private void commitLoggedProposals() {
    long quorumZxid = stopped ? 0 : Math.min(loggedZxid, leaderLoggedZxid);
    for (Request next; (next = fzk.pendingTxns.peek()) != null && next.zxid <= quorumZxid; ) {
      committedZxid = next.zxid;
      fzk.commit(committedZxid);
    }
  }

  /**
   * Closing a TLS socket waits one more read timeout for a silent leader, which delays the
   * election.
   */
  @Override
  void closeSocket() {
    try {
      if (sock != null) {
        sock.setSoTimeout(1);
      }
    } catch (SocketException expected) {
      // Another thread has closed the socket.
    }
    super.closeSocket();
  }

  /** A proposal that is logged from now on may be missing from this member's next vote. */
  @Override
  public void shutdown() {
    synchronized (commitLock) {
      stopped = true;
    }
    super.shutdown();
  }
}
