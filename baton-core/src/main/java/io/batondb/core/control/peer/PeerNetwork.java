package io.batondb.core.control.peer;

import io.batondb.core.common.DiskIdentity;
import io.batondb.core.common.PeerChannels;
import io.batondb.core.common.ProblemSource;
import io.batondb.core.control.clock.ClockWitnesses;
import io.batondb.core.control.detector.FailureDetector;
import io.batondb.core.control.detector.SuccessorRanking;
import io.batondb.core.control.metadata.MetadataCache;
import io.batondb.core.control.port.ControlEnvironment;
import io.batondb.core.message.ClockStamp;
import io.batondb.core.message.DiskObservation;
import io.batondb.core.message.DiskSpace;
import io.batondb.core.message.PeerMessage;
import io.batondb.core.message.Recoveries;
import io.batondb.protocol.Message;
import io.batondb.protocol.cluster.PairView;
import io.batondb.protocol.cluster.Problem;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.protocol.cluster.Topology;
import io.batondb.protocol.runtime.ConnectionListener;
import io.batondb.protocol.runtime.Lane;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * This server's connections to all other servers of the pair. Delivery is best effort. Heartbeats
 * tell which servers are alive, and bring a server the documents that it has missed.
 */
public final class PeerNetwork implements PeerChannels, ProblemSource {
  private final ServerInfo self;
  private final ControlEnvironment environment;
  private final MetadataCache metadata;
  private final DefinitionExchange definitions;
  private final long runId;
  private long ownCursorBudgetBytes = Long.MAX_VALUE;
  private final Handshake handshake;
  private final IntConsumer onDisconnect;
  private final FailureDetector detector;
  private final SuccessorRanking successors;
  private long topologyVersion;
  private final Map<Integer, Peer> peers = new HashMap<>();

  /** The servers of the other cluster that have a replica of one of this server's partitions. */
  private Set<Integer> counterpartIds = Set.of();

  /**
   * @param onDisconnect gets the id of a server to which Raft messages may have been lost
   * @param receiver gets the peers' messages on the connections that this server has offered
   */
  public PeerNetwork(
      ServerInfo self,
      DiskIdentity disk,
      ControlEnvironment environment,
      MetadataCache metadata,
      IntConsumer onDisconnect,
      Consumer<DiskObservation> onObjection,
      ConnectionListener receiver) {
    this.self = self;
    this.environment = environment;
    this.metadata = metadata;
    definitions = new DefinitionExchange(metadata);
    this.onDisconnect = onDisconnect;
    handshake = new Handshake(metadata.getTopology().pairId(), disk, onObjection, receiver);
    runId = disk.toHistory().getCurrentRun().id();
    detector = new FailureDetector(self.id(), runId, environment.scheduler()::getNanoTime);
    successors = new SuccessorRanking(detector);

    updatePeers();
  }

  /** Follows the topology's list of servers. */
  public void updatePeers() {
    Topology topology = metadata.getTopology();
    if (topology.version() == topologyVersion) {
      return;
    }
    topologyVersion = topology.version();
    getDefinitions().forgetRemovedServers();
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
    List<List<Integer>> placement = topology.getPlacement(self.cluster());
    successors.setPlacement(placement);
    detector.setPeers(
        getPeers(self.cluster()).map(peer -> peer.getServer().id()).collect(Collectors.toSet()),
        placement.stream()
            .filter(replicas -> replicas.contains(self.id()))
            .flatMap(List::stream)
            .collect(Collectors.toSet()));
    List<Integer> partitions = topology.getPartitions(self);
    counterpartIds =
        topology.placement().keySet().stream()
            .filter(cluster -> !cluster.equals(self.cluster()))
            .flatMap(cluster ->
                partitions.stream()
                    .flatMap(partition -> topology.getReplicas(cluster, partition).stream()))
            .collect(Collectors.toSet());
  }

  public FailureDetector getDetector() {
    return detector;
  }

  public SuccessorRanking getSuccessors() {
    return successors;
  }

  /** See {@link FailureDetector#isImpaired}. It is false for a server of the other cluster. */
  public boolean isImpaired(int serverId) {
    return detector.isImpaired(serverId);
  }

  @Override
  public List<Integer> rankSuccessors(int partition, List<Integer> serverIds) {
    return successors.rankSuccessors(partition, self.id(), serverIds);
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

  @Override
  public void send(int serverId, Lane lane, Message message) {
    Peer peer = peers.get(serverId);
    if (peer != null) {
      peer.send(lane, message);
    }
  }

  @Override
  public boolean isCongested(int serverId, Lane lane) {
    Peer peer = peers.get(serverId);
    return peer != null && peer.isCongested(lane);
  }

  @Override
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
    for (Peer peer : peers.values()) {
      // A server takes the role record of a recovery only after the decision.
      if (document instanceof RoleRecord || document instanceof Recoveries) {
        peer.send(Lane.CONTROL, document);
      } else {
        peer.sendNewDocument(document);
      }
    }
    metadata.offer(document);
  }

  public void sendHeartbeats(
      PeerMessage.ControllerVote controllerVote,
      boolean acceptsLeadership,
      DiskSpace diskSpace,
      long cursorBudgetBytes,
      BitSet servingPartitions,
      ClockStamp clock) {
    ownCursorBudgetBytes = cursorBudgetBytes;
    var stamp = new PeerMessage.Stamp(runId, environment.scheduler().getNanoTime());

    PairView view = metadata.getView();
    for (Peer peer : peers.values()) {
      peer.closeStalledConnections();
      if (counterpartIds.contains(peer.getServer().id())) {
        peer.openStreamConnection();
      }
      peer.send(
          Lane.CONTROL,
          new PeerMessage.Heartbeat(
              view.roles().version(),
              metadata.getRoleChecksum(),
              view.topology().version(),
              definitions.getState(),
              environment.roleStore().isConnected(),
              controllerVote,
              acceptsLeadership,
              diskSpace,
              cursorBudgetBytes,
              peer.getServer().cluster().equals(self.cluster()) ? servingPartitions : new BitSet(0),
              environment.logStore().getDurableSequence(),
              stamp,
              peer.getEcho(),
              peer.getHeartbeatAgeNanos(),
              clock));
    }
  }

  public void onHeartbeat(int serverId, PeerMessage.Heartbeat heartbeat, ClockWitnesses witnesses) {
    if (heartbeat.echo().runId() == runId) {
      witnesses.recordPeer(
          serverId, heartbeat.clock(), heartbeat.echo().nanos(), heartbeat.echoDelayNanos());
    }
    Peer peer = getPeer(serverId);
    boolean confirmsRoles =
        heartbeat.roleVersion() <= metadata.getRoles().version() && !contradictsRoles(heartbeat);
    peer.recordHeartbeat(heartbeat, runId, confirmsRoles);

    definitions.recordHeartbeat(
        serverId,
        heartbeat,
        heartbeat.echo().runId() == runId ? heartbeat.echo().nanos() : Long.MIN_VALUE,
        confirmsRoles);
    var missingDocuments = new ArrayList<Message>();
    metadata.forEachNewerDocument(
        heartbeat.roleVersion(),
        heartbeat.topologyVersion(),
        heartbeat.definitions().versions(),
        document -> {
          // A role record is about as small as a heartbeat, and writes wait for it.
          if (document instanceof RoleRecord) {
            peer.send(Lane.CONTROL, document);
          } else {
            missingDocuments.add(document);
          }
        });
    peer.sendMissingDocuments(missingDocuments);
  }

  private boolean contradictsRoles(PeerMessage.@Nullable Heartbeat heartbeat) {
    return heartbeat != null
        && heartbeat.roleVersion() == metadata.getRoles().version()
        && heartbeat.roleChecksum() != metadata.getRoleChecksum();
  }

  /** Returns the names of the live peers with another role record of the same version. */
  public List<String> listContradictingServers() {
    var names = new ArrayList<String>();
    for (Peer peer : peers.values()) {
      // This runs on every tick, so only a contradiction costs a read of the clock.
      if (contradictsRoles(peer.findLastHeartbeat()) && !peer.isUnresponsive()) {
        names.add(peer.getServer().name());
      }
    }
    return names;
  }

  @Override
  public void collectProblems(List<Problem> problems) {
    List<String> names = listContradictingServers();
    if (!names.isEmpty()) {
      problems.add(
          new Problem(
              Problem.Kind.ROLE_RECORD_CONFLICT,
              self.cluster(),
              self.name(),
              null,
              "servers=%s have another role record of version=%d; repair the role store, and restart the servers that report ROLE_STORE_CONFLICT"
                  .formatted(names, metadata.getRoles().version())));
    }
  }

  public DefinitionExchange getDefinitions() {
    return definitions;
  }

  /** Returns whether a peer is too new to this server to count as either alive or silent. */
  public boolean hasUndecidedPeer() {
    return peers.values().stream()
        .anyMatch(peer -> !peer.isUnresponsive() && peer.findRecentHeartbeat() == null);
  }

  /** Counts the connections to live servers that were replaced because they had stalled. */
  public long countStalledConnections() {
    return peers.values().stream().mapToLong(Peer::getStallCount).sum();
  }

  @Override
  public boolean isAlive(int serverId) {
    return findRecentHeartbeat(serverId) != null;
  }

  @Override
  public PeerMessage.Stamp getEcho(int serverId) {
    Peer peer = peers.get(serverId);
    return peer == null ? PeerMessage.Stamp.NONE : peer.getEcho();
  }

  @Override
  public boolean isOwnStamp(PeerMessage.Stamp stamp) {
    return stamp.runId() == runId;
  }

  @Override
  public long getHeartbeatAgeMillis(int serverId) {
    // A server whose data has been discarded adds no peers until its restart.
    Peer peer = peers.get(serverId);
    return peer == null ? 0 : peer.getMinHeartbeatAgeMillis();
  }

  public boolean hearsOtherCluster() {
    String other = metadata.getRoles().getPeer(self.cluster());
    return other != null && isAnyAlive(other);
  }

  /** Returns whether a server of this cluster hears the other cluster, and this one does not. */
  public boolean isAloneCutFromOtherCluster() {
    return !hearsOtherCluster()
        && getPeers(self.cluster())
            .map(Peer::findRecentHeartbeat)
            .anyMatch(
                heartbeat -> heartbeat != null && heartbeat.controllerVote().hearsOtherCluster());
  }

  public boolean isAnyAlive(String cluster) {
    return getPeers(cluster).anyMatch(peer -> peer.findRecentHeartbeat() != null);
  }

  /** Returns the time since this server last heard from {@code cluster}. */
  public long getClusterHeartbeatAgeMillis(String cluster) {
    return getPeers(cluster).mapToLong(Peer::getMinHeartbeatAgeMillis).min().orElseThrow();
  }

  /** Like {@link #getMinCursorBudgetBytes}, including this server as of its last heartbeat. */
  public long getPairCursorBudgetBytes() {
    return Math.min(ownCursorBudgetBytes, getMinCursorBudgetBytes());
  }

  @Override
  public long getMinCursorBudgetBytes() {
    return peers.values().stream()
        .mapToLong(Peer::getCursorBudgetBytes)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  @Override
  public DiskSpace getDiskSpace(int serverId) {
    PeerMessage.Heartbeat heartbeat = findRecentHeartbeat(serverId);
    return heartbeat == null ? DiskSpace.UNLIMITED : heartbeat.diskSpace();
  }

  /** Replaces every connection with one that names the renewed {@code disk}. */
  public void reconnectAs(DiskIdentity disk) {
    handshake.setDisk(disk);
    peers.values().forEach(Peer::close);
  }

  public List<Integer> listUnresponsiveServerIds() {
    return peers.values().stream()
        .filter(Peer::isUnresponsive)
        .map(peer -> peer.getServer().id())
        .toList();
  }

  @Override
  public boolean acceptsLeadership(int serverId) {
    PeerMessage.Heartbeat heartbeat = findRecentHeartbeat(serverId);
    return heartbeat != null && heartbeat.acceptsLeadership();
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

  public Stream<Peer> getPeers(String cluster) {
    return peers.values().stream().filter(peer -> peer.getServer().cluster().equals(cluster));
  }

  public @Nullable Peer findPeer(int serverId) {
    return peers.get(serverId);
  }

  public Peer getPeer(int serverId) {
    return Objects.requireNonNull(peers.get(serverId));
  }

  private PeerMessage.@Nullable Heartbeat findRecentHeartbeat(int serverId) {
    Peer peer = peers.get(serverId);
    return peer == null ? null : peer.findRecentHeartbeat();
  }
}
