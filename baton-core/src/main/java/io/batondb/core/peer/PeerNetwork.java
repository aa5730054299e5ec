package io.batondb.core.peer;

import io.batondb.core.metadata.MetadataCache;
import io.batondb.core.port.NodeEnvironment;
import io.batondb.protocol.cluster.PairView;
import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.protocol.cluster.Topology;
import io.batondb.protocol.message.Message;
import io.batondb.protocol.runtime.Lane;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import java.util.stream.Stream;

/**
 * This server's connections to all other servers of the pair. Delivery is best effort. Heartbeats
 * tell which servers are alive, and bring a server the documents that it has missed.
 */
public final class PeerNetwork {
  private final ServerInfo self;
  private final NodeEnvironment environment;
  private final MetadataCache metadata;
  private final Map<Integer, Peer> peers = new HashMap<>();

  /** {@code onDisconnect} gets the id of a server to which Raft messages may have been lost. */
  public PeerNetwork(
      ServerInfo self,
      NodeEnvironment environment,
      MetadataCache metadata,
      IntConsumer onDisconnect) {
    this.self = self;
    this.environment = environment;
    this.metadata = metadata;
    Topology topology = metadata.getTopology();
    var hello = new PeerMessage.Hello(topology.pairId(), self.id());
    for (ServerInfo server : topology.servers()) {
      if (server.id() != self.id()) {
        peers.put(
            server.id(),
            new Peer(server, hello, environment, () -> onDisconnect.accept(server.id())));
      }
    }
  }

  /** Returns whether {@code hello} comes from another server of this pair. */
  public boolean isKnown(PeerMessage.Hello hello) {
    return hello.pairId().equals(metadata.getTopology().pairId())
        && peers.containsKey(hello.serverId());
  }

  public void send(int serverId, Lane lane, Message message) {
    getPeer(serverId).send(lane, message);
  }

  public boolean isWritable(int serverId, Lane lane) {
    return getPeer(serverId).isWritable(lane);
  }

  /** Sends {@code message} to the other servers of this server's cluster. */
  public void sendToCluster(Message message) {
    getClusterPeers().forEach(peer -> peer.send(Lane.CONTROL, message));
  }

  /**
   * Sends a document that this server has just committed to all servers, ahead of the role store's
   * notifications.
   */
  public void publish(Message document) {
    peers.values().forEach(peer -> peer.send(Lane.CONTROL, document));
    metadata.offer(document);
  }

  public void sendHeartbeats(boolean acceptsLeadership) {
    PairView view = metadata.getView();
    for (Peer peer : peers.values()) {
      peer.resetIfSilent();
      peer.send(
          Lane.CONTROL,
          new PeerMessage.Heartbeat(
              view.roles().version(),
              view.topology().version(),
              view.catalog().version(),
              environment.roleStore().isConnected(),
              acceptsLeadership,
              environment.scheduler().getNanoTime(),
              peer.getEchoNanos()));
    }
  }

  public void onHeartbeat(int serverId, PeerMessage.Heartbeat heartbeat) {
    Peer peer = getPeer(serverId);
    peer.recordHeartbeat(heartbeat);
    metadata
        .getView()
        .forEachNewerDocument(
            heartbeat.roleVersion(),
            heartbeat.topologyVersion(),
            heartbeat.catalogVersion(),
            document -> peer.send(Lane.CONTROL, document));
  }

  public boolean isAlive(int serverId) {
    return getPeer(serverId).findRecentHeartbeat() != null;
  }

  public boolean acceptsLeadership(int serverId) {
    PeerMessage.Heartbeat heartbeat = getPeer(serverId).findRecentHeartbeat();
    return heartbeat != null && heartbeat.acceptsLeadership();
  }

  /**
   * Returns whether this is the cluster's lowest live server that reaches the role store. Two
   * servers may both believe so, which is harmless: every step of a controller is a
   * compare-and-set.
   */
  public boolean isController() {
    return environment.roleStore().isConnected()
        && getClusterPeers()
            .noneMatch(peer -> {
              PeerMessage.Heartbeat heartbeat = peer.findRecentHeartbeat();
              return peer.getServer().id() < self.id()
                  && heartbeat != null
                  && heartbeat.roleStoreConnected();
            });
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

  private Stream<Peer> getClusterPeers() {
    return peers.values().stream()
        .filter(peer -> peer.getServer().cluster().equals(self.cluster()));
  }

  private Peer getPeer(int serverId) {
    return Objects.requireNonNull(peers.get(serverId));
  }
}
