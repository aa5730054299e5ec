package io.batondb.core.control.peer;

import io.batondb.core.common.DiskIdentity;
import io.batondb.core.message.DiskHistory;
import io.batondb.core.message.DiskObservation;
import io.batondb.core.message.PeerMessage;
import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.protocol.runtime.ConnectionListener;
import io.batondb.protocol.runtime.Lane;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** How this server introduces itself on each connection to a peer, which may object. */
final class Handshake {
  private final String pairId;
  private final Consumer<DiskObservation> onObjection;
  private final ConnectionListener receiver;
  private final int serverId;
  private final long generation;
  private DiskHistory history;

  Handshake(
      String pairId,
      DiskIdentity disk,
      Consumer<DiskObservation> onObjection,
      ConnectionListener receiver) {
    this.pairId = pairId;
    serverId = disk.serverId();
    generation = disk.generation();
    history = disk.toHistory();
    this.onObjection = onObjection;
    this.receiver = receiver;
  }

  int getServerId() {
    return serverId;
  }

  /** Returns the listener of accepted connections, which also checks a peer on an offered one. */
  ConnectionListener getReceiver() {
    return receiver;
  }

  void setDisk(DiskIdentity renewedDisk) {
    history = renewedDisk.toHistory();
  }

  PeerMessage.Hello createHello(ServerInfo recipient, @Nullable Lane offeredLane) {
    return new PeerMessage.Hello(pairId, serverId, history, generation, recipient, offeredLane);
  }

  void handleObjection(PeerMessage.DiskObjection objection) {
    onObjection.accept(objection.observation());
  }
}
