package io.batondb.core.peer;

import io.batondb.core.clock.ClockStamp;
import io.batondb.core.clock.ClockWitnesses;
import io.batondb.core.disk.DiskIdentity;
import io.batondb.core.disk.DiskObservation;
import io.batondb.core.metadata.MetadataCache;
import io.batondb.core.port.NodeEnvironment;
import io.batondb.protocol.cluster.PairView;
import io.batondb.protocol.cluster.Role;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.protocol.cluster.Topology;
import io.batondb.protocol.message.Message;
import io.batondb.protocol.runtime.Lane;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.IntToLongFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * This server's connections to all other servers of the pair. Delivery is best effort. Heartbeats
 * tell which servers are alive, and bring a server the documents that it has missed.
 */
public final class PeerNetwork {
  private final ServerInfo self;
  private final NodeEnvironment environment;
  private final MetadataCache metadata;
  private final DefinitionExchange definitions;
  private final long runId;
  private final Handshake handshake;
  private final IntConsumer onDisconnect;
  private long topologyVersion;
  private long silenceRoleVersion;
  private long silenceStartNanos;
  private final Map<Integer, Peer> peers = new HashMap<>();

  /** {@code onDisconnect} gets the id of a server to which Raft messages may have been lost. */
  public PeerNetwork(
      ServerInfo self,
      DiskIdentity disk,
      NodeEnvironment environment,
      MetadataCache metadata,
      IntConsumer onDisconnect,
      Consumer<DiskObservation> onObjection) {
    this.self = self;
    this.environment = environment;
    this.metadata = metadata;
    definitions = new DefinitionExchange(metadata);
    this.onDisconnect = onDisconnect;
    handshake = new Handshake(metadata.getTopology().pairId(), disk, onObjection);
    runId = disk.toHistory().getCurrentRun().id();
    silenceStartNanos = environment.scheduler().getNanoTime();
    updatePeers();
  }

  /** Follows the topology's list of servers. */
  public void updatePeers() {
    Topology topology = metadata.getTopology();
    if (topology.version() == topologyVersion) {
      return;
    }
    topologyVersion = topology.version();
    Set<ServerInfo> servers = Set.copyOf(topology.servers());
    peers.values().stream()
        .filter(peer -> !servers.contains(peer.getServer()))
        .toList()
        .forEach(peer -> {
          peers.remove(peer.getServer().id());
          peer.close();
        });
    for (ServerInfo server : topology.servers()) {
      if (server.id() != self.id()) {
        peers.computeIfAbsent(
            server.id(),
            id -> new Peer(server, handshake, environment, () -> onDisconnect.accept(id)));
      }
    }
  }

  /** Returns whether {@code hello} comes from another server of this pair. */
  public boolean isKnown(PeerMessage.Hello hello) {
    return hello.pairId().equals(metadata.getTopology().pairId())
        && peers.containsKey(hello.serverId())
        && hello.recipient().id() == self.id()
        && !hello.disk().runs().isEmpty();
  }

  /**
   * Returns whether the known peer that sent {@code hello} has the current generation of its
   * cluster's data.
   */
  public boolean hasCurrentGeneration(PeerMessage.Hello hello) {
    return hello.generation()
        == metadata.getTopology().getGeneration(getPeer(hello.serverId()).getServer().cluster());
  }

  /**
   * Drops a message to a server that is not a peer: one that was removed or is not known yet, or
   * this server itself.
   */
  public void send(int serverId, Lane lane, Message message) {
    Peer peer = peers.get(serverId);
    if (peer != null) {
      peer.send(lane, message);
    }
  }

  public boolean isCongested(int serverId, Lane lane) {
    Peer peer = peers.get(serverId);
    return peer != null && peer.isCongested(lane);
  }

  public boolean isWritable(int serverId, Lane lane) {
    Peer peer = peers.get(serverId);
    return peer != null && peer.isWritable(lane);
  }

  /** Sends {@code message} to the other servers of this server's cluster. */
  public void sendToCluster(Message message) {
    getPeers(self.cluster()).forEach(peer -> peer.send(Lane.CONTROL, message));
  }

  /**
   * Sends a document that this server has just committed to all servers, ahead of the role store's
   * notifications.
   */
  public void publish(Message document) {
    peers.values().forEach(peer -> peer.send(Lane.CONTROL, document));
    metadata.offer(document);
  }

  public void sendHeartbeats(
      boolean acceptsLeadership, boolean diskFull, BitSet servingPartitions, ClockStamp clock) {
    var stamp = new PeerMessage.Stamp(runId, environment.scheduler().getNanoTime());
    followRoleVersion();
    PairView view = metadata.getView();
    for (Peer peer : peers.values()) {
      peer.closeStalledConnections();
      peer.send(
          Lane.CONTROL,
          new PeerMessage.Heartbeat(
              view.roles().version(),
              view.topology().version(),
              definitions.getState(),
              environment.roleStore().isConnected(),
              acceptsLeadership,
              diskFull,
              peer.getServer().cluster().equals(self.cluster()) ? servingPartitions : new BitSet(0),
              environment.logStore().getDurableSequence(),
              stamp,
              peer.getEcho(),
              peer.getSilenceNanos(),
              clock));
    }
  }

  public void onHeartbeat(int serverId, PeerMessage.Heartbeat heartbeat, ClockWitnesses witnesses) {
    if (heartbeat.echo().runId() == runId) {
      witnesses.recordPeer(
          serverId, heartbeat.clock(), heartbeat.echo().nanos(), heartbeat.echoDelayNanos());
    }
    Peer peer = getPeer(serverId);
    peer.recordHeartbeat(heartbeat, runId, metadata.getRoles().version());
    if (!peer.getServer().cluster().equals(self.cluster())) {
      silenceStartNanos = environment.scheduler().getNanoTime();
    }
    definitions.recordHeartbeat(
        serverId,
        heartbeat,
        heartbeat.echo().runId() == runId ? heartbeat.echo().nanos() : Long.MIN_VALUE);
    metadata.forEachNewerDocument(
        heartbeat.roleVersion(),
        heartbeat.topologyVersion(),
        heartbeat.definitions().versions(),
        document -> peer.send(Lane.CONTROL, document));
  }

  public DefinitionExchange getDefinitions() {
    return definitions;
  }

  /** Like {@link #getGrantNanos}, for the definitions as well as the role record. */
  long getDefinitionGrantNanos(RoleRecord.Grantors grantors) {
    return getMajorityValue(
        grantors,
        environment.scheduler().getNanoTime(),
        peer -> definitions.getGrantNanos(peer.getServer().id()),
        _ -> Long.MIN_VALUE);
  }

  /** Returns whether a peer is too new to this server to count as either alive or silent. */
  public boolean hasUndecidedPeer() {
    return peers.values().stream()
        .anyMatch(peer -> !peer.isSilent() && peer.findRecentHeartbeat() == null);
  }

  /** Counts the connections to live servers that were replaced because they had stalled. */
  public long countStalledConnections() {
    return peers.values().stream().mapToLong(Peer::getStallCount).sum();
  }

  public boolean isAlive(int serverId) {
    return findRecentHeartbeat(serverId) != null;
  }

  /** Returns the time since the last heartbeat of a peer, or since this server learned of it. */
  public long getSilenceMillis(int serverId) {
    // A server whose data has been discarded adds no peers until its restart.
    Peer peer = peers.get(serverId);
    return peer == null ? 0 : TimeUnit.NANOSECONDS.toMillis(peer.getSilenceNanos());
  }

  public boolean isAnyAlive(String cluster) {
    return getPeers(cluster).anyMatch(peer -> peer.findRecentHeartbeat() != null);
  }

  /** Returns the time since this server last heard from {@code cluster}. */
  public long getClusterSilenceMillis(String cluster) {
    return TimeUnit.NANOSECONDS.toMillis(
        getPeers(cluster).mapToLong(Peer::getSilenceNanos).min().orElseThrow());
  }

  public boolean isDiskFull(int serverId) {
    PeerMessage.Heartbeat heartbeat = findRecentHeartbeat(serverId);
    return heartbeat != null && heartbeat.diskFull();
  }

  /** Replaces every outgoing connection with one that names the renewed {@code disk}. */
  public void reconnectAs(DiskIdentity disk) {
    handshake.setDisk(disk);
    peers.values().forEach(Peer::close);
  }

  public List<Integer> listSilentServerIds() {
    return peers.values().stream()
        .filter(Peer::isSilent)
        .map(peer -> peer.getServer().id())
        .toList();
  }

  /**
   * Returns the latest time at which a majority of the grantors of {@code cluster} had no newer
   * role record than this server has.
   */
  long getGrantNanos(String cluster) {
    return getMajorityValue(
        metadata.getRoles().getGrantors(cluster).getLast(),
        environment.scheduler().getNanoTime(),
        Peer::getGrantNanos,
        _ -> Long.MIN_VALUE);
  }

  /**
   * Returns whether a majority of every grantor list of {@code cluster} has the role record of
   * {@code version}, or a later one.
   */
  public boolean haveGrantorsConfirmed(String cluster, long version) {
    return metadata.getRoles().getGrantors(cluster).stream()
        .allMatch(grantors -> hasConfirmed(grantors, version));
  }

  /**
   * A removed server counts as having every record: a listed grantor is removed only if the
   * operator has declared it powered off.
   */
  public boolean hasConfirmed(RoleRecord.Grantors grantors, long version) {
    return getMajorityValue(
            grantors,
            metadata.getRoles().version(),
            Peer::getRoleVersion,
            id -> id <= metadata.getTopology().lastServerId() ? Long.MAX_VALUE : 0)
        >= version;
  }

  /**
   * Under an earlier record, other grantors may have renewed leases. Only the step that begins a
   * failover therefore continues the silence.
   */
  private void followRoleVersion() {
    RoleRecord roles = metadata.getRoles();
    boolean beginsFailover =
        roles.version() == silenceRoleVersion + 1
            && roles.getRole(self.cluster()) == Role.STANDBY_TO_ACTIVE;
    if (roles.version() != silenceRoleVersion && !beginsFailover) {
      silenceStartNanos = environment.scheduler().getNanoTime();
    }
    silenceRoleVersion = roles.version();
  }

  public PeerMessage.RemoteSilence getRemoteSilence() {
    followRoleVersion();
    return new PeerMessage.RemoteSilence(
        silenceRoleVersion,
        TimeUnit.NANOSECONDS.toMillis(environment.scheduler().getNanoTime() - silenceStartNanos));
  }

  public void recordSilence(int serverId, PeerMessage.RemoteSilence silence) {
    Peer peer = peers.get(serverId);
    if (peer != null) {
      peer.recordSilence(silence);
    }
  }

  /**
   * Returns, during a failover to this cluster, for how long a majority of each of its grantor
   * lists is known to have granted no lease to the old Active.
   */
  public long getGrantorSilenceMillis() {
    PeerMessage.RemoteSilence own = getRemoteSilence();
    return metadata.getRoles().getGrantors(self.cluster()).stream()
        .mapToLong(grantors ->
            getMajorityValue(
                grantors,
                own.millis(),
                peer -> peer.getRemoteSilenceMillis(own.roleVersion()),
                _ -> 0))
        .min()
        .orElseThrow();
  }

  /** Returns the highest value that a majority of {@code grantors} has reached. */
  private long getMajorityValue(
      RoleRecord.Grantors grantors,
      long selfValue,
      ToLongFunction<Peer> getValue,
      IntToLongFunction getAbsentValue) {
    long[] values =
        grantors.serverIds().stream()
            .mapToLong(id ->
                id == self.id()
                    ? selfValue
                    : peers.containsKey(id)
                        ? getValue.applyAsLong(getPeer(id))
                        : getAbsentValue.applyAsLong(id))
            .sorted()
            .toArray();
    return values[(values.length - 1) / 2];
  }

  public boolean acceptsLeadership(int serverId) {
    PeerMessage.Heartbeat heartbeat = findRecentHeartbeat(serverId);
    return heartbeat != null && heartbeat.acceptsLeadership();
  }

  /**
   * Returns whether this is the cluster's lowest live server that reaches the role store. Two
   * servers may both believe so, which is harmless: every step of a controller is a
   * compare-and-set.
   */
  public boolean isController() {
    return environment.roleStore().isConnected()
        && getPeers(self.cluster())
            .noneMatch(peer -> peer.getServer().id() < self.id() && mayBeController(peer));
  }

  /** Sends {@code message} to the two other servers that are first in line to be the controller. */
  public void sendToControllers(Message message) {
    getPeers(self.cluster())
        .filter(PeerNetwork::mayBeController)
        .sorted(Comparator.comparingInt(peer -> peer.getServer().id()))
        .limit(2)
        .forEach(peer -> peer.send(Lane.CONTROL, message));
  }

  private static boolean mayBeController(Peer peer) {
    PeerMessage.Heartbeat heartbeat = peer.findRecentHeartbeat();
    return heartbeat != null && heartbeat.roleStoreConnected();
  }

  /**
   * Returns the shortest round trip to a server of the other cluster, or 0 if none has been
   * measured.
   */
  public long getRemoteRoundTripMillis() {
    return TimeUnit.NANOSECONDS.toMillis(
        peers.values().stream()
            .filter(peer -> !peer.getServer().cluster().equals(self.cluster()))
            .mapToLong(Peer::getRoundTripNanos)
            .filter(nanos -> nanos > 0)
            .min()
            .orElse(0));
  }

  private Stream<Peer> getPeers(String cluster) {
    return peers.values().stream().filter(peer -> peer.getServer().cluster().equals(cluster));
  }

  private Peer getPeer(int serverId) {
    return Objects.requireNonNull(peers.get(serverId));
  }

  private PeerMessage.@Nullable Heartbeat findRecentHeartbeat(int serverId) {
    Peer peer = peers.get(serverId);
    return peer == null ? null : peer.findRecentHeartbeat();
  }
}
