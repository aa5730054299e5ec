package io.batondb.cql.discovery;

import io.batondb.protocol.cluster.PairView;
import io.batondb.protocol.cluster.Role;
import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.protocol.message.CqlNotice.State;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** What one server knows of the pair's CQL ports. Does no I/O. */
public final class PeerDirectory {
  /** The number of servers of one cluster that a driver is shown, beside its contact point. */
  static final int SHOWN_COUNT = 3;

  /** A notice that a server runs again may be lost, so the earlier ones expire. */
  static final Duration NOTICE_LIFETIME = Duration.ofMinutes(10);

  /** A driver has moved its control connection by this time after a notice. */
  private static final Duration MOVE_DURATION = Duration.ofSeconds(10);

  private record Notice(State state, long receivedNanos) {}

  private final Map<Integer, Notice> notices = new HashMap<>();
  private final Map<Integer, Peer> peers = new HashMap<>();
  private PairView view;
  private ServerInfo self;
  private long version;

  public PeerDirectory(PairView view, ServerInfo self) {
    this.view = view;
    this.self = self;
  }

  /** A server is not shown unless {@code addresses} has its resolved {@code cqlAddress}. */
  public void setView(PairView nextView, Map<String, InetSocketAddress> addresses) {
    view = nextView;
    self = Objects.requireNonNullElse(view.topology().findServer(self.id()), self);
    peers.clear();
    for (ServerInfo server : view.topology().servers()) {
      InetSocketAddress address =
          server.cqlAddress() == null ? null : addresses.get(server.cqlAddress());
      if (address != null) {
        peers.put(server.id(), createPeer(server, address));
      }
    }
    version++;
  }

  private Peer createPeer(ServerInfo server, InetSocketAddress address) {
    return new Peer(
        server.id(),
        Peer.createHostId(view.roles().pairId() + "/" + server.id()),
        server.cluster(),
        server.zone(),
        address);
  }

  public void setState(int serverId, State state, long nowNanos) {
    notices.put(serverId, new Notice(state, nowNanos));
    version++;
  }

  public void expireNotices(long nowNanos) {
    if (notices
        .values()
        .removeIf(notice -> nowNanos - notice.receivedNanos() > NOTICE_LIFETIME.toNanos())) {
      version++;
    }
  }

  /** Returns whether any server with a CQL port is not known to be stopping or stopped. */
  public boolean hasRunningServer() {
    return peers.values().stream().anyMatch(peer -> getState(peer) == State.RUNNING);
  }

  /** Returns a number that changes with anything else in this object. */
  long getVersion() {
    return version;
  }

  /** {@code socketAddress} applies if the topology has no address for this server. */
  Peer getSelf(InetSocketAddress socketAddress) {
    return Objects.requireNonNullElseGet(
        peers.get(self.id()), () -> createPeer(self, socketAddress));
  }

  @Nullable Peer findPeer(int serverId) {
    return peers.get(serverId);
  }

  State getState(Peer peer) {
    Notice notice = notices.get(peer.serverId());
    return notice == null ? State.RUNNING : notice.state();
  }

  boolean hasStartedSince(Peer peer, long nanos) {
    Notice notice = notices.get(peer.serverId());
    return notice != null && notice.state() == State.RUNNING && notice.receivedNanos() > nanos;
  }

  /** Returns whether drivers should begin or continue to use {@code peer}. */
  boolean isInService(Peer peer) {
    return getState(peer) == State.RUNNING && view.roles().getRole(peer.cluster()) != Role.OFFLINE;
  }

  /**
   * Returns the servers for the client with {@code clientHash}: some of this cluster, and unless
   * half of those are in service, some of the other. Every server of a cluster selects the same.
   */
  List<Peer> selectPeers(long clientHash) {
    List<Peer> selected = selectInCluster(clientHash, true);
    if (needsOtherCluster(selected)) {
      selected.addAll(selectInCluster(clientHash, false));
    }
    return selected;
  }

  private boolean needsOtherCluster(List<Peer> selected) {
    return selected.stream().filter(this::isInService).count() * 2 < selected.size();
  }

  /** Returns the other cluster's servers for that client, if it may just be moving from there. */
  List<Peer> selectPreviousPeers(long clientHash, long nowNanos) {
    List<Peer> selected = selectInCluster(clientHash, false);
    boolean isStopping =
        peers.values().stream()
            .filter(peer -> !peer.cluster().equals(self.cluster()))
            .map(peer -> notices.get(peer.serverId()))
            .anyMatch(notice ->
                notice != null
                    && notice.state() != State.RUNNING
                    && nowNanos - notice.receivedNanos() < MOVE_DURATION.toNanos());
    return isStopping && needsOtherCluster(selected) ? selected : List.of();
  }

  /** Ranks by rendezvous hashing, and prefers distinct zones. */
  private List<Peer> selectInCluster(long clientHash, boolean isOwnCluster) {
    List<Peer> ranked =
        peers.values().stream()
            .filter(peer -> peer.cluster().equals(self.cluster()) == isOwnCluster)
            .filter(peer -> !view.topology().drainingServerIds().contains(peer.serverId()))
            .sorted(
                Comparator.comparingLong(peer ->
                    new SplittableRandom(clientHash ^ peer.hostId().getLeastSignificantBits())
                        .nextLong()))
            .toList();
    var zones = new HashSet<String>();
    var selected = new ArrayList<Peer>();
    var others = new ArrayList<Peer>();
    ranked.forEach(peer -> (zones.add(peer.zone()) ? selected : others).add(peer));
    selected.addAll(others);
    return new ArrayList<>(selected.subList(0, Math.min(SHOWN_COUNT, selected.size())));
  }
}
