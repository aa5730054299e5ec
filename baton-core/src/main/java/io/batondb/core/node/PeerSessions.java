package io.batondb.core.node;

import io.batondb.core.control.disk.DiskWitness;
import io.batondb.core.control.peer.PeerNetwork;
import io.batondb.core.message.DiskObservation;
import io.batondb.core.message.PeerMessage;
import io.batondb.protocol.Diagnostics;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Message;
import io.batondb.protocol.message.Failure;
import io.batondb.protocol.runtime.Connection;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The identity of the peer on each connection that delivers peer messages. The checks are the same
 * whichever side has dialed.
 */
final class PeerSessions {
  private static final Logger LOGGER = LoggerFactory.getLogger(PeerSessions.class);

  private final String serverName;
  private final PeerNetwork peers;
  private final DiskWitness witness;
  private final Map<Connection, PeerMessage.Hello> sendersByConnection = new HashMap<>();

  PeerSessions(String serverName, PeerNetwork peers, DiskWitness witness) {
    this.serverName = serverName;
    this.peers = peers;
    this.witness = witness;
  }

  /** Admits the sender of {@code hello}, or closes {@code connection}. */
  void receiveHello(Connection connection, PeerMessage.Hello hello) {
    if (!peers.isKnown(hello)) {
      String cause =
          "serverId=%d of pairId=%s is not a peer of server=%s"
              .formatted(hello.serverId(), Diagnostics.describeValue(hello.pairId()), serverName);
      LOGGER.debug("refused a connection: {}", cause);
      refuseConnection(connection, cause);
      return;
    }
    DiskObservation objection = witness.admitRun(hello);
    if (objection == null) {
      sendersByConnection.put(connection, hello);
      peers.getPeer(hello.serverId()).recordConnection(connection, hello.offeredLane());
    } else {
      connection.send(new PeerMessage.DiskObjection(objection));
      connection.close();
    }
  }

  /**
   * Returns the sender of {@code message}. Closes {@code connection} and returns null unless that
   * is the latest run of a server of the pair.
   */
  PeerMessage.@Nullable Hello authenticateSender(Connection connection, Message message) {
    PeerMessage.Hello sender = sendersByConnection.get(connection);
    if (sender == null || !peers.isKnown(sender)) {
      refuseMessage(connection, message);
      return null;
    }
    if (!witness.isLatest(sender)) {
      // If the sender still runs, its next hello gets the objection.
      connection.close();
      return null;
    }
    return sender;
  }

  boolean isConnected(int serverId) {
    return sendersByConnection.values().stream().anyMatch(hello -> hello.serverId() == serverId);
  }

  void removeConnection(Connection connection) {
    PeerMessage.Hello sender = sendersByConnection.remove(connection);
    if (sender != null && peers.findPeer(sender.serverId()) != null) {
      peers.getPeer(sender.serverId()).recordClose(connection);
    }
  }

  /** Closes a connection that has sent a peer's {@code message} without being one. */
  static void refuseMessage(Connection connection, Message message) {
    refuseConnection(
        connection,
        "%s must be sent in an envelope, or by a server"
            .formatted(message.getClass().getSimpleName()));
  }

  private static void refuseConnection(Connection connection, String cause) {
    connection.send(new Failure(ErrorCode.INVALID_REQUEST, cause));
    connection.close();
  }
}
