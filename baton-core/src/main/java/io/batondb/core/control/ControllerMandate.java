package io.batondb.core.control;

import io.batondb.core.control.peer.Peer;
import io.batondb.core.message.PeerMessage;
import io.batondb.protocol.cluster.ServerInfo;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Decides whether this controller may act on the silence of other servers. It may if most running
 * servers of its cluster vote for it. A server that it does not hear counts against it while that
 * server updates its record in the role store, so a server that is cut off has no mandate, and the
 * survivors of a lost majority have one.
 */
public final class ControllerMandate {
  /** A running server updates its record once a second. */
  private static final long STOPPED_SILENCE_MILLIS = 4000;

  private static final long READ_INTERVAL_MILLIS = 500;

  private final ControlContext context;
  private final ServerActivity activity;
  private Set<Integer> stoppedIds = Set.of();
  private long readAtMillis = -STOPPED_SILENCE_MILLIS;
  private boolean reading;

  public ControllerMandate(ControlContext context) {
    this.context = context;
    activity = new ServerActivity(context);
  }

  /**
   * Must be called about once a second to learn of stopped servers. The lowest server breaks a tie.
   */
  public boolean checkMandate() {
    List<ServerInfo> servers = context.metadata().getTopology().getServers(context.getCluster());
    if (hasMajority(servers)) {
      return true;
    }
    long readAgeMillis = context.waitClock().getMillis() - readAtMillis;
    List<ServerInfo> unheard =
        servers.stream()
            .filter(server ->
                server.id() != context.self().id() && !context.peers().isAlive(server.id()))
            .toList();
    if (!reading && !unheard.isEmpty() && readAgeMillis >= READ_INTERVAL_MILLIS) {
      readRecords(unheard);
    }
    return readAgeMillis < STOPPED_SILENCE_MILLIS
        && hasMajority(
            servers.stream()
                .filter(server -> !unheard.contains(server) || !stoppedIds.contains(server.id()))
                .toList());
  }

  private void readRecords(List<ServerInfo> servers) {
    reading = true;
    activity.readRecords(
        servers,
        () -> {
          reading = false;
          readAtMillis = context.waitClock().getMillis();
          stoppedIds =
              servers.stream()
                  .map(ServerInfo::id)
                  .filter(id -> activity.getSilenceMillis(id) >= STOPPED_SILENCE_MILLIS)
                  .collect(Collectors.toSet());
        });
  }

  private boolean hasMajority(List<ServerInfo> voters) {
    long margin = 2 * voters.stream().filter(this::votesForSelf).count() - voters.size();
    return margin > 0
        || (margin == 0
            && voters.stream()
                .min(Comparator.comparingInt(ServerInfo::id))
                .filter(this::votesForSelf)
                .isPresent());
  }

  private boolean votesForSelf(ServerInfo server) {
    if (server.id() == context.self().id()) {
      return context.election().isController();
    }
    Peer peer = context.peers().findPeer(server.id());
    PeerMessage.Heartbeat heartbeat = peer == null ? null : peer.findRecentHeartbeat();
    return heartbeat != null && heartbeat.controllerVote().controllerId() == context.self().id();
  }
}
