package io.batondb.core.peer;

import io.batondb.protocol.cluster.PairStatus;
import io.batondb.protocol.cluster.RoleChange;
import io.batondb.protocol.message.Message;
import io.batondb.raft.RaftMessage;
import java.util.List;

/**
 * A message from one server of a pair to another. Role records, topologies and catalogs also travel
 * between them.
 */
public sealed interface PeerMessage extends Message {
  /** The first message of a connection. */
  record Hello(String pairId, int serverId) implements PeerMessage {}

  /**
   * Shows that the sender is alive, and which documents it has.
   *
   * @param acceptsLeadership whether the sender has caught up and is not stopping
   * @param sentAtNanos the sender's monotonic time
   * @param echoNanos the last {@code sentAtNanos} from the receiver, plus the time since it
   *     arrived; or 0
   */
  record Heartbeat(
      long roleVersion,
      long topologyVersion,
      long catalogVersion,
      boolean roleStoreConnected,
      boolean acceptsLeadership,
      long sentAtNanos,
      long echoNanos)
      implements PeerMessage {}

  /** A message of one partition's Raft group. */
  record RaftEnvelope(int partition, RaftMessage message) implements PeerMessage {}

  /**
   * Committed stream records for the other cluster's leader.
   *
   * @param session changes whenever the sender goes back, so that it can ignore rejections of
   *     earlier pushes
   * @param previousPosition the position that the records follow
   * @param records concatenated; none in a probe, which only finds out whether earlier pushes were
   *     lost
   */
  record StreamPush(int partition, long session, long previousPosition, byte[] records)
      implements PeerMessage {}

  /**
   * Tells the other cluster who leads a partition here, and how much of the stream it has.
   *
   * @param tailPosition the end of the leader's log, which may be lost with its term
   * @param appliedPosition the end of what is committed and applied
   * @param rejectedSession the session of a push that did not reach back to {@code tailPosition},
   *     or 0
   */
  record StreamProgress(
      int partition,
      long term,
      long tailPosition,
      long appliedPosition,
      long appliedByteCount,
      long appliedTimeMillis,
      long rejectedSession)
      implements PeerMessage {}

  /**
   * Says that the Standby has committed and applied the fence of {@code epoch} in these partitions.
   */
  record DrainNotice(long epoch, List<RoleChange.Watermark> partitions) implements PeerMessage {}

  /** Asks for a {@link Report}. */
  record ReportRequest(long requestId) implements PeerMessage {}

  /** The state of one server, and of the partitions that it leads. */
  record Report(
      long requestId,
      PairStatus.ServerStatus server,
      List<PairStatus.PartitionStatus> partitions,
      List<PairStatus.LinkStatus> links)
      implements PeerMessage {}
}
