package io.batondb.core.common;

import io.batondb.core.message.DiskSpace;
import io.batondb.core.message.PeerMessage;
import io.batondb.protocol.Message;
import io.batondb.protocol.runtime.Lane;
import java.util.List;

/** The connections to the other servers of the pair, and what their heartbeats have said. */
public interface PeerChannels {
  /**
   * Drops a message to a server that is not a peer: one that was removed or is not known yet, or
   * this server itself.
   */
  void send(int serverId, Lane lane, Message message);

  boolean isCongested(int serverId, Lane lane);

  boolean isWritable(int serverId, Lane lane);

  DiskSpace getDiskSpace(int serverId);

  /**
   * Returns the lowest budget per replica. An unresponsive peer counts, because it has to catch up.
   */
  long getMinCursorBudgetBytes();

  boolean acceptsLeadership(int serverId);

  boolean isAlive(int serverId);

  /** Returns the stamp of a peer's last heartbeat, or {@link PeerMessage.Stamp#NONE}. */
  PeerMessage.Stamp getEcho(int serverId);

  /** Returns whether this process has issued {@code stamp}. */
  boolean isOwnStamp(PeerMessage.Stamp stamp);

  /**
   * Returns the wait clock's time since a peer's last heartbeat, or since this server learned of
   * it.
   */
  long getHeartbeatAgeMillis(int serverId);

  /**
   * Orders the other {@code serverIds} as successors of this server, by health and then by load.
   */
  List<Integer> rankSuccessors(int partition, List<Integer> serverIds);
}
