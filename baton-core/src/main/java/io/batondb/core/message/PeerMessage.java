package io.batondb.core.message;

import io.batondb.protocol.Message;
import io.batondb.protocol.Release;
import io.batondb.protocol.cluster.PairStatus;
import io.batondb.protocol.cluster.Problem;
import io.batondb.protocol.cluster.RoleChange;
import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.protocol.runtime.Lane;
import io.batondb.raft.RaftMessage;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A message from one server of a pair to another. Role records, topologies and catalogs also travel
 * between them.
 */
public sealed interface PeerMessage extends Message {
  /** A message for the replica of one partition. */
  sealed interface ForPartition extends PeerMessage {
    int partition();
  }

  /**
   * The first message of a connection, and the first answer on one that it offers.
   *
   * @param generation that of the sender's disk
   * @param offeredLane the connection's lane, if the recipient is to send its own messages on it
   */
  record Hello(
      String pairId,
      int serverId,
      DiskHistory disk,
      long generation,
      ServerInfo recipient,
      @Nullable Lane offeredLane)
      implements PeerMessage {}

  /**
   * Shows that the sender is alive, and which documents it has.
   *
   * @param roleChecksum the CRC32C of the role record of {@code roleVersion}
   * @param acceptsLeadership whether the sender has caught up, has a lease and is not stopping
   * @param cursorBudgetBytes the sender's heap for cursors, per replica
   * @param servingPartitions those that the sender leads with a quorum and no write obstacle; empty
   *     for the other cluster
   * @param echo the last {@code stamp} from the receiver, which proves that this heartbeat is newer
   *     than it
   * @param echoDelayNanos the time since {@code echo} arrived
   */
  record Heartbeat(
      long roleVersion,
      int roleChecksum,
      long topologyVersion,
      DefinitionState definitions,
      boolean roleStoreConnected,
      ControllerVote controllerVote,
      boolean acceptsLeadership,
      DiskSpace diskSpace,
      long cursorBudgetBytes,
      BitSet servingPartitions,
      long durableSequence,
      Stamp stamp,
      Stamp echo,
      long echoDelayNanos,
      ClockStamp clock)
      implements PeerMessage {}

  /**
   * The server that the sender takes for its cluster's controller, or 0, and whether the sender
   * hears the other cluster.
   */
  record ControllerVote(int controllerId, boolean hearsOtherCluster) {}

  /** A time on the monotonic clock of one run of a server. */
  record Stamp(long runId, long nanos) {
    public static final Stamp NONE = new Stamp(0, 0);
  }

  /**
   * A message of one partition's Raft group.
   *
   * @param standbyWait with a vote or a log report, the wait that the sender knows of, else {@link
   *     StandbyWait#NONE}
   */
  record RaftEnvelope(
      int partition,
      long fromMemberId,
      long toMemberId,
      long durableSequence,
      RaftMessage message,
      StandbyWait standbyWait)
      implements ForPartition {}

  /**
   * Tells a replica that its group, as of the leader of {@code term}, does not have it as a member,
   * and will not add it.
   */
  record MemberRemoval(int partition, long memberId, long term) implements ForPartition {}

  /**
   * Tells the group's leader that the log of {@code memberId} has the whole tail that a failover
   * has lost.
   */
  record LostRangeOffer(int partition, long memberId) implements ForPartition {}

  /**
   * Tells the leader of {@code term} that {@code memberId} has every record after {@code
   * firstPosition}.
   */
  record LogStart(int partition, long memberId, long term, long firstPosition)
      implements ForPartition {}

  /**
   * Tells the group that {@code memberId} is damaged, and needs a snapshot at {@code minIndex} or
   * later.
   */
  record DamageNotice(int partition, long memberId, long minIndex) implements ForPartition {}

  /** Asks the group's leader to add a replica, or to remove it if it is not in the placement. */
  record JoinRequest(int partition, long memberId) implements ForPartition {}

  /** Refuses a {@link Hello}, because {@code observation} shows a later run or lost writes. */
  record DiskObjection(DiskObservation observation) implements PeerMessage {}

  /**
   * Asks, in an envelope, what the receiver has seen of the server that is starting {@code runId}.
   */
  record DiskQuery(String pairId, ServerInfo server, long runId) implements PeerMessage {}

  /**
   * The response to a {@link DiskQuery}.
   *
   * @param running whether the responder is that server, or is connected to it and hears from it
   * @param storedObservations from the responder's disk: a run that began without the role store
   * @param unresponsiveServerIds the servers that the responder does not hear from
   */
  record DiskResponse(
      boolean running,
      List<DiskObservation> observations,
      List<DiskObservation> storedObservations,
      List<Integer> unresponsiveServerIds)
      implements PeerMessage {}

  /**
   * Says that a snapshot can be fetched by {@code memberId}, or if that is 0, by the other
   * cluster's leader.
   *
   * @param copyId 0, or the staged copy from the other cluster that a member relays
   */
  record SnapshotOffer(int partition, long snapshotId, long memberId, long copyId)
      implements ForPartition {}

  /** The messages about snapshots, other than an offer. */
  sealed interface ForSnapshot extends ForPartition {}

  /**
   * Confirms the pages before {@code cursor}, and allows those below {@code pageLimit}.
   *
   * @param attemptId changes whenever the sender must continue at {@code cursor}
   * @param minPosition the receiver has the rows below this stream position
   * @param endOffset the end of the range of runs that the receiver asks for
   */
  record SnapshotRequest(
      int partition,
      long snapshotId,
      long attemptId,
      long minPosition,
      SnapshotCursor cursor,
      long endOffset,
      long pageLimit)
      implements ForSnapshot {}

  /**
   * Says that the receiver is not fetching an offered snapshot.
   *
   * @param busy whether the reason is that it, or its group, fetches another one
   */
  record SnapshotRefusal(int partition, long snapshotId, boolean busy) implements ForSnapshot {}

  /**
   * Says that the pages below {@code nextPageNumber} have been sent.
   *
   * @param listing whether the sender is still preparing the list of runs
   */
  record SnapshotProbe(int partition, long attemptId, long nextPageNumber, boolean listing)
      implements ForSnapshot {}

  /**
   * One of the pages that a {@link SnapshotRequest} allows. It starts at {@code cursor}.
   *
   * @param last whether it ends its part, or the requested range
   */
  record SnapshotPage(
      int partition, long attemptId, SnapshotCursor cursor, byte[] data, boolean last)
      implements ForSnapshot {
    @Override
    public int countPageBytes() {
      return data.length;
    }
  }

  /** Asks a follower to offer {@code memberId} a snapshot, at {@code minIndex} or later. */
  record SnapshotDelegation(int partition, long memberId, long minIndex) implements ForSnapshot {}

  /** Tells a group how far a member has got with a copy from the other cluster. */
  record StagingReport(int partition, long memberId, long copyId, State state)
      implements ForSnapshot {
    /** A member's progress. */
    public enum State {
      /** It waits for a relay. */
      MISSING,
      /** It receives a relay or another snapshot, or lacks the space. */
      BUSY,
      /** It needs no relay: it fetches the runs from the other cluster, or checkpoints them. */
      STAGING,
      /** It has checkpointed the runs. */
      STAGED
    }
  }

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
      implements ForPartition {}

  /**
   * Tells the other cluster who leads a partition here, and how much of the stream it has.
   *
   * @param tailPosition the end of the leader's log, which may be lost with its term
   * @param applied the end of what is committed and applied
   * @param witnessed the latest point that the receiving cluster has reported as applied
   * @param rejectedSession the session of a push that did not reach back to {@code tailPosition},
   *     or 0
   * @param roleEpoch the epoch of the last role record up to {@code tailPosition}
   * @param needsSnapshot whether the stream ends with a lost tail that cannot be rewound
   * @param fetching whether the sender owns the stream, and needs the records that it has lost
   * @param forked whether the sender has stopped at a fork
   * @param echo the stamp of the receiver's last heartbeat, so a time before this report was sent
   * @param lastFuturePoint the last point whose time the sender knows to have been in the future
   */
  record StreamProgress(
      int partition,
      long term,
      long tailPosition,
      StreamPoint applied,
      StreamPoint witnessed,
      long appliedByteCount,
      long appliedTimeMillis,
      long rejectedSession,
      long roleEpoch,
      boolean needsSnapshot,
      boolean fetching,
      boolean forked,
      Stamp echo,
      StreamPoint lastFuturePoint)
      implements ForPartition {}

  /** Asks the other cluster's leader for a {@link StreamSummary}. */
  record StreamQuery(int partition, long queryId) implements ForPartition {}

  /** The applied stream of a replica that was the leader after the {@link StreamQuery} arrived. */
  record StreamSummary(
      int partition,
      long queryId,
      StreamPoint head,
      BranchHistory branches,
      @Nullable Suspension suspension)
      implements ForPartition {}

  /**
   * Says that the Standby has committed and applied the fence of {@code epoch} in these partitions.
   */
  record DrainNotice(long epoch, long recoveryVersion, List<RoleChange.Watermark> partitions)
      implements PeerMessage {}

  /**
   * Asks for a {@link CopyList}.
   *
   * @param documentVersions by path, the versions of the sender's copies of the role store
   *     documents that it requests too, or null
   * @param lastLoadPath requests the page of load documents after this path, unless null
   */
  record CopyListRequest(
      long requestId, @Nullable Map<String, Long> documentVersions, @Nullable String lastLoadPath)
      implements PeerMessage {}

  /**
   * The sender's replicas. Those that the recoveries of {@code recoveryVersion} replace have
   * stopped.
   *
   * @param document one of the requested documents that the sender has in a later version, or null
   * @param loadDocuments the requested page of load documents, or null
   */
  record CopyList(
      long requestId,
      long recoveryVersion,
      List<ReplicaCopy> copies,
      @Nullable DocumentCopy document,
      @Nullable List<DocumentCopy> loadDocuments)
      implements PeerMessage {}

  /** Asks for a {@link DefinitionResponse}. */
  record DefinitionRequest(long requestId) implements PeerMessage {}

  /**
   * Confirms the sender's definitions.
   *
   * @param unresponsiveServerIds the servers to which the sender has granted no lease that is still
   *     valid
   */
  record DefinitionResponse(
      long requestId, DefinitionVersions versions, List<Integer> unresponsiveServerIds)
      implements PeerMessage {}

  /** Asks, in an envelope, for the time of a link's target, and names the sender. */
  record ClockRequest(String server, Release release) implements PeerMessage {}

  /** The response to a {@link ClockRequest}. */
  record ClockResponse(ClockStamp stamp) implements PeerMessage {}

  /** Asks for a {@link Report}. */
  record ReportRequest(long requestId) implements PeerMessage {}

  /**
   * Says that a server has the role record of {@code roleVersion}, and that for {@code millis} it
   * has had no heartbeat from the other cluster, and no record other than this one and its
   * predecessor.
   */
  record RemoteHeartbeatAge(long roleVersion, long millis) {}

  /** The state of one server, and of the partitions that it leads. */
  record Report(
      long requestId,
      PairStatus.ServerStatus server,
      List<PairStatus.PartitionStatus> partitions,
      List<PairStatus.LinkStatus> links,
      List<Problem> problems,
      ServerConditions conditions,
      RemoteHeartbeatAge heartbeatAge)
      implements PeerMessage {}
}
