package io.batondb.core.control;

import io.batondb.core.control.peer.Peer;
import io.batondb.core.control.peer.PeerNetwork;
import io.batondb.core.control.port.RoleStore;
import io.batondb.core.message.PeerMessage;
import io.batondb.protocol.Message;
import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.protocol.runtime.Lane;
import java.util.Comparator;

/** Chooses the server of a cluster that runs its role changes and its placement. */
public record ControllerElection(ServerInfo self, RoleStore roleStore, PeerNetwork peers) {
  private static final int CANDIDATE_COUNT = 3;

  /**
   * Returns whether this is the cluster's lowest live server that reaches the role store. Two
   * servers may both believe so, so every step of a controller is a compare-and-set, and one that
   * rests on the silence of other servers needs the {@link ControllerMandate}.
   */
  public boolean isController() {
    return isAmongFirst(1);
  }

  /** Returns whether this is the controller or one of its next successors. */
  public boolean isCandidate() {
    return isAmongFirst(CANDIDATE_COUNT);
  }

  private boolean isAmongFirst(int serverCount) {
    return roleStore.isConnected()
        && peers
                .getPeers(self.cluster())
                .filter(peer -> peer.getServer().id() < self.id() && mayBeController(peer))
                .filter(peer -> !isSkipped(peer))
                .count()
            < serverCount;
  }

  /** Sends {@code message} to the other candidates for the controller. */
  public void sendToControllers(Message message) {
    peers
        .getPeers(self.cluster())
        .filter(ControllerElection::mayBeController)
        .sorted(
            Comparator.comparing(this::isSkipped).thenComparingInt(peer -> peer.getServer().id()))
        .limit(
            isCandidate() && !peers.isImpaired(self.id()) ? CANDIDATE_COUNT - 1 : CANDIDATE_COUNT)
        .forEach(peer -> peer.send(Lane.CONTROL, message));
  }

  public PeerMessage.ControllerVote createVote() {
    int controllerId =
        isController()
            ? self.id()
            : peers
                .getPeers(self.cluster())
                .filter(peer -> mayBeController(peer) && !isSkipped(peer))
                .mapToInt(peer -> peer.getServer().id())
                .min()
                .orElse(0);
    return new PeerMessage.ControllerVote(controllerId, peers.hearsOtherCluster());
  }

  /**
   * The other servers skip one that is impaired, or that alone is cut from the other cluster. It
   * still acts, so there is always a controller.
   */
  private boolean isSkipped(Peer peer) {
    PeerMessage.Heartbeat heartbeat = peer.findRecentHeartbeat();
    return peers.isImpaired(peer.getServer().id())
        || (heartbeat != null
            && !heartbeat.controllerVote().hearsOtherCluster()
            && peers.hearsOtherCluster());
  }

  private static boolean mayBeController(Peer peer) {
    PeerMessage.Heartbeat heartbeat = peer.findRecentHeartbeat();
    return heartbeat != null && heartbeat.roleStoreConnected();
  }
}
