package io.batondb.cql.discovery;

import com.datastax.oss.protocol.internal.ProtocolConstants.StatusChangeType;
import com.datastax.oss.protocol.internal.ProtocolConstants.TopologyChangeType;
import com.datastax.oss.protocol.internal.response.Event;
import com.datastax.oss.protocol.internal.response.event.StatusChangeEvent;
import com.datastax.oss.protocol.internal.response.event.TopologyChangeEvent;
import io.batondb.cql.discovery.Driver.Departure;
import io.batondb.protocol.message.CqlNotice.State;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The servers that one connection's driver has been shown, and the events that keep it current. A
 * server is withdrawn only once the driver has had time to connect to another. Does no I/O.
 */
public final class PeerList {
  /** Drivers act on an event after up to 2 s, and then connect. */
  public static final Duration CONNECT_DELAY = Duration.ofSeconds(3);

  /** An event for an unknown address makes a driver read its peers again. */
  private static final InetSocketAddress UNKNOWN_ADDRESS = new InetSocketAddress("0.0.0.0", 0);

  private final PeerDirectory directory;
  private final Departure departure;
  private final long clientHash;
  private final Peer self;

  /** Since when each server has been shown. */
  private final Map<Peer, Long> shownNanos = new LinkedHashMap<>();

  private final Set<Peer> aliasedPeers = new LinkedHashSet<>();
  private long directoryVersion;
  private long updatedNanos;
  private boolean hasDeferredChange;

  /**
   * Creates the list of a new connection.
   *
   * @param clientHash equal on all connections of one driver
   * @param socketAddress this server's end of the connection
   */
  public PeerList(
      PeerDirectory directory,
      Driver driver,
      long clientHash,
      InetSocketAddress socketAddress,
      long nowNanos) {
    this.directory = directory;
    this.clientHash = clientHash;
    departure = driver.getDeparture();
    self = directory.getSelf(socketAddress);
    Set<Peer> selected = selectPeers();
    if (departure != Departure.REMOVAL) {
      // It would drop a server that is missing here at once, with its requests in progress.
      selected.addAll(directory.selectPreviousPeers(clientHash, nowNanos));
    }
    // The driver may have connections to them already, if it has moved its control connection.
    boolean keepsLeavingPeers =
        departure != Departure.REMOVAL || selected.stream().noneMatch(directory::isInService);
    for (Peer peer : selected) {
      if (directory.isInService(peer)
          || (keepsLeavingPeers && directory.getState(peer) != State.STOPPED)) {
        shownNanos.put(peer, nowNanos);
      }
    }
    updatedNanos = nowNanos;
    directoryVersion = -1;
  }

  private Set<Peer> selectPeers() {
    var selected = new LinkedHashSet<>(List.of(self));
    directory.selectPeers(clientHash).stream()
        .filter(peer -> peer.serverId() != self.serverId())
        .forEach(selected::add);
    return selected;
  }

  public Peer getSelf() {
    return self;
  }

  /** Returns false once the driver should leave the server that it is asking. */
  public boolean isSelfShown() {
    return shownNanos.containsKey(self);
  }

  /** Returns the rows of {@code system.peers}. */
  public List<Peer> listOtherPeers() {
    var others = new ArrayList<>(shownNanos.keySet());
    others.remove(self);
    aliasedPeers.forEach(peer -> others.add(peer.createAlias()));
    return others;
  }

  /** Returns the events that a driver may have missed while it moved its control connection. */
  public List<Event> listMissedEvents() {
    return selectPeers().stream()
        .filter(peer -> directory.getState(peer) == State.STOPPED)
        .map(peer -> createRemoval(peer.address()))
        .toList();
  }

  /** Follows the directory, and returns the events for the changes. */
  public List<Event> updatePeers(long nowNanos) {
    if (directoryVersion == directory.getVersion() && !hasDeferredChange) {
      return List.of();
    }
    directoryVersion = directory.getVersion();
    hasDeferredChange = false;
    var events = new ArrayList<Event>();
    Set<Peer> selected = selectPeers();
    boolean hasReplacement =
        selected.stream()
            .filter(directory::isInService)
            .anyMatch(peer ->
                nowNanos - shownNanos.getOrDefault(peer, nowNanos) >= CONNECT_DELAY.toNanos());
    for (Peer peer : List.copyOf(shownNanos.keySet())) {
      withdrawIfLeaving(peer, selected.contains(peer), hasReplacement, events);
    }
    for (Peer peer : selected) {
      boolean isNew = directory.isInService(peer) && shownNanos.putIfAbsent(peer, nowNanos) == null;
      if (isNew) {
        events.add(new TopologyChangeEvent(TopologyChangeType.NEW_NODE, peer.address()));
      }
      // Python's driver acts on UP within 2 s, but on NEW_NODE only within 10 s.
      if (isNew
          || (shownNanos.containsKey(peer) && directory.hasStartedSince(peer, updatedNanos))) {
        events.add(new StatusChangeEvent(StatusChangeType.UP, peer.address()));
      }
    }
    updatedNanos = nowNanos;
    return events;
  }

  private void withdrawIfLeaving(
      Peer peer, boolean isSelected, boolean hasReplacement, List<Event> events) {
    State state = directory.getState(peer);
    boolean isGone =
        state == State.STOPPED
            || (!peer.equals(self) && !peer.equals(directory.findPeer(peer.serverId())));
    boolean needsRemoval =
        departure == Departure.REMOVAL && !(isSelected && directory.isInService(peer));
    boolean needsAlias = departure == Departure.ALIAS && state == State.STOPPING;
    if (!needsAlias) {
      aliasedPeers.remove(peer);
    }
    if (isGone || (needsRemoval && hasReplacement)) {
      shownNanos.remove(peer);
      events.add(createRemoval(peer.address()));
    } else if (needsAlias && hasReplacement && aliasedPeers.add(peer)) {
      events.add(createRemoval(UNKNOWN_ADDRESS));
    } else {
      hasDeferredChange |= (needsRemoval || needsAlias) && !hasReplacement;
    }
  }

  private static Event createRemoval(InetSocketAddress address) {
    return new TopologyChangeEvent(TopologyChangeType.REMOVED_NODE, address);
  }
}
