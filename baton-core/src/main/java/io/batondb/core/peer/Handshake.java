package io.batondb.core.peer;

import io.batondb.core.disk.DiskIdentity;
import io.batondb.core.disk.DiskObservation;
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

  PeerMessage.Hello getHello() {
    return new PeerMessage.Hello(pairId, disk.serverId(), disk.toHistory(), disk.generation());
  }

  void handleObjection(PeerMessage.DiskObjection objection) {
    onObjection.accept(objection.observation());
  }
}
