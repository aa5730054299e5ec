package io.batondb.core.control.peer;

import io.batondb.core.common.DiskIdentity;
import io.batondb.core.message.DiskObservation;
import io.batondb.core.message.PeerMessage;
import io.batondb.protocol.cluster.ServerInfo;
import java.util.function.Consumer;

/** How this server introduces itself on each connection to a peer, which may object. */
final class Handshake {
  private final String pairId;
  private final Consumer<DiskObservation> onObjection;
  private DiskIdentity disk;

  Handshake(String pairId, DiskIdentity disk, Consumer<DiskObservation> onObjection) {
    this.pairId = pairId;
    this.disk = disk;
    this.onObjection = onObjection;
  }

  void setDisk(DiskIdentity renewedDisk) {
    disk = renewedDisk;
  }

  PeerMessage.Hello createHello(ServerInfo recipient) {
    return new PeerMessage.Hello(
        pairId, disk.serverId(), disk.toHistory(), disk.generation(), recipient);
  }

  void handleObjection(PeerMessage.DiskObjection objection) {
    onObjection.accept(objection.observation());
  }
}
