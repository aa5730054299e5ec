package io.batondb.core.control.peer;

import io.batondb.core.common.DiskIdentity;
import io.batondb.core.message.DiskHistory;
import io.batondb.core.message.DiskObservation;
import io.batondb.core.message.PeerMessage;
import io.batondb.protocol.cluster.ServerInfo;
import java.util.function.Consumer;

/** How this server introduces itself on each connection to a peer, which may object. */
final class Handshake {
  private final String pairId;
  private final Consumer<DiskObservation> onObjection;
  private final int serverId;
  private final long generation;
  private DiskHistory history;

  Handshake(String pairId, DiskIdentity disk, Consumer<DiskObservation> onObjection) {
    this.pairId = pairId;
    serverId = disk.serverId();
    generation = disk.generation();
    history = disk.toHistory();
    this.onObjection = onObjection;
  }

  void setDisk(DiskIdentity renewedDisk) {
    history = renewedDisk.toHistory();
  }

  PeerMessage.Hello createHello(ServerInfo recipient) {
    return new PeerMessage.Hello(pairId, serverId, history, generation, recipient);
  }

  void handleObjection(PeerMessage.DiskObjection objection) {
    onObjection.accept(objection.observation());
  }
}
