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
   * servers may both believe so, which is harmless: every step of a controller is a
   * compare-and-set.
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
                .filter(peer -> !isImpaired(peer))
                .count()
            < serverCount;
  }

  /** Sends {@code message} to the other candidates for the controller. */
  public void sendToControllers(Message message) {
    peers
        .getPeers(self.cluster())
        .filter(ControllerElection::mayBeController)
        .sorted(
            Comparator.comparing(this::isImpaired).thenComparingInt(peer -> peer.getServer().id()))
        .limit(
            isCandidate() && !peers.isImpaired(self.id()) ? CANDIDATE_COUNT - 1 : CANDIDATE_COUNT)
        .forEach(peer -> peer.send(Lane.CONTROL, message));
  }

  /** The other servers skip an impaired one. It still acts, so there is always a controller. */
  private boolean isImpaired(Peer peer) {
    return peers.isImpaired(peer.getServer().id());
  }

  private static boolean mayBeController(Peer peer) {
    PeerMessage.Heartbeat heartbeat = peer.findRecentHeartbeat();
    return heartbeat != null && heartbeat.roleStoreConnected();
  }
}
