package io.batondb.server.rolestore;

import io.batondb.protocol.Address;
import io.batondb.server.config.RoleStoreConfig;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.quorum.EarlyCommitFollower;
import org.apache.zookeeper.server.quorum.EarlyCommitLeader;
import org.apache.zookeeper.server.quorum.ExternalEpochQuorumPeer;
import org.apache.zookeeper.server.quorum.Follower;
import org.apache.zookeeper.server.quorum.Leader;
import org.apache.zookeeper.server.quorum.MultipleAddresses;
import org.apache.zookeeper.server.quorum.QuorumCnxManager;
import org.apache.zookeeper.server.quorum.auth.NullQuorumAuthLearner;
import org.apache.zookeeper.server.quorum.auth.NullQuorumAuthServer;
import org.apache.zookeeper.server.quorum.flexible.QuorumMaj;
import org.apache.zookeeper.server.quorum.flexible.QuorumVerifier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A ZooKeeper member that dials its peers through the address map, has a sync limit for each role,
 * votes only with what is durable, and logs its state changes.
 */
final class MappedQuorumPeer extends ExternalEpochQuorumPeer {
  private static final Logger LOGGER = LoggerFactory.getLogger(RoleStoreMember.class);

  private static final int TICK_MILLIS = 500;

  /** How long a leader waits for a follower's acknowledgement, which includes an fsync. */
  private static final int LEADER_SYNC_LIMIT_TICKS = 8;

  /**
   * How long a synchronized follower waits for any packet. The leader pings twice a tick without
   * touching its disk. A failover from the leader's site waits this long; see
   * journal/leases-and-failover.md.
   */
  private static final int FOLLOWER_SYNC_LIMIT_TICKS = 2;

  private final RoleStoreConfig config;
  private final MemberFailureGuard guard;
  private final VerifiedSnapshotLog files;
  private final Map<Long, Address> electionAddresses = new HashMap<>();

  MappedQuorumPeer(RoleStoreConfig config, MemberFailureGuard guard) throws IOException {
    this.config = config;
    this.guard = guard;
    files = new VerifiedSnapshotLog(config.dataDirectory(), config.members().size() > 1, guard);
    setTxnFactory(files);
    setZKDatabase(new BoundedDatabase(files));
    var servers = new HashMap<Long, QuorumServer>();
    for (RoleStoreConfig.Member member : config.members()) {
      long id = member.id();
      Map<String, String> addressMap = id == config.id() ? Map.of() : config.addressMap();
      Address electionAddress = Address.translate(member.electionAddress(), addressMap);
      Address quorumAddress = Address.translate(member.quorumAddress(), addressMap);
      // A peer's name is resolved only to dial it, because a lookup of a dead site can take long.
      Function<Address, InetSocketAddress> convert =
          id == config.id()
              ? Address::resolve
              : address -> InetSocketAddress.createUnresolved(address.host(), address.port());
      servers.put(
          id, new QuorumServer(id, convert.apply(quorumAddress), convert.apply(electionAddress)));
      electionAddresses.put(id, electionAddress);
    }
    setMyid(config.id());
    setQuorumVerifier(new QuorumMaj(servers), false);
    setTickTime(TICK_MILLIS);
    setSyncLimit(LEADER_SYNC_LIMIT_TICKS);
  }

  @Override
  protected Follower makeFollower(FileTxnSnapLog log) throws IOException {
    return new EarlyCommitFollower(this, log, TICK_MILLIS * FOLLOWER_SYNC_LIMIT_TICKS);
  }

  @Override
  protected Leader makeLeader(FileTxnSnapLog log) throws IOException {
    return new EarlyCommitLeader(this, log);
  }

  @Override
  public QuorumCnxManager createCnxnManager() {
    return new QuorumCnxManager(
        this,
        getMyId(),
        getView(),
        new NullQuorumAuthServer(),
        new NullQuorumAuthLearner(),
        TICK_MILLIS * LEADER_SYNC_LIMIT_TICKS,
        false,
        quorumCnxnThreadsSize,
        false) {
      // ZooKeeper calls a peer back at the address that the peer announces, which is not mapped.
      @Override
      public void initiateConnection(MultipleAddresses announced, Long id) {
        Address address = electionAddresses.get(id);
        super.initiateConnection(
            address == null ? announced : new MultipleAddresses(address.resolve()), id);
      }
    };
  }

  /** ZooKeeper would resolve a peer's name on the one thread that sends all votes. */
  @Override
  public void recreateSocketAddresses(long id) {}

  /**
   * The members never change. ZooKeeper would resolve all their names for each vote it receives.
   */
  @Override
  public QuorumVerifier configFromString(String configuration) {
    return new QuorumMaj(new HashMap<>(getView()));
  }

  @Override
  public void run() {
    guard.setRunning(isRunning());
    try {
      super.run();
    } catch (RuntimeException | Error e) {
      throw guard.reportFailure(
          new IllegalStateException("the election thread has failed: " + e, e));
    }
  }

  @Override
  public void shutdown() {
    guard.setRunning(false);
    super.shutdown();
  }

  /** Precedes each vote and each connection to a leader. */
  @Override
  public long getLastLoggedZxid() {
    long zxid = super.getLastLoggedZxid();
    files.requireDurable(zxid);
    return zxid;
  }

  @Override
  public long getAcceptedEpoch() {
    return files.getManifest().acceptedEpoch();
  }

  @Override
  public long getCurrentEpoch() {
    return files.getManifest().currentEpoch();
  }

  @Override
  public void setAcceptedEpoch(long epoch) {
    files.setAcceptedEpoch(epoch);
  }

  @Override
  public void setCurrentEpoch(long epoch) {
    files.setCurrentEpoch(epoch);
  }

  @Override
  public void setZabState(ZabState state) {
    if (state != getZabState() && state == ZabState.BROADCAST) {
      LOGGER.info("member id={} is {}", config.id(), getServerState());
    } else if (state != getZabState() && state == ZabState.ELECTION && isRunning()) {
      LOGGER.info("member id={} is looking for a quorum", config.id());
    }
    super.setZabState(state);
  }
}
