package io.batondb.core.partition;

import io.batondb.core.link.PartitionLinks;
import io.batondb.core.link.RouterPool;
import io.batondb.core.log.AppliedLog;
import io.batondb.core.log.StreamTail;
import io.batondb.core.loss.TailRecovery;
import io.batondb.core.peer.NodeContext;
import io.batondb.core.replication.RemoteLeader;
import io.batondb.core.replication.StreamReceiver;
import io.batondb.core.replication.StreamSender;
import io.batondb.core.snapshot.SnapshotFetcher;
import io.batondb.core.stream.PartitionState;
import io.batondb.core.stream.RoleEntry;
import io.batondb.core.stream.StreamHead;
import io.batondb.core.stream.StreamRecord;
import io.batondb.protocol.cluster.LossReport;
import io.batondb.protocol.cluster.PairStatus;
import io.batondb.protocol.cluster.Transition;
import io.batondb.protocol.message.ProducerId;
import io.batondb.raft.RaftNode;
import org.jspecify.annotations.Nullable;

/**
 * What a replica does only while it leads, for one term: role records, replication and inbound
 * links.
 */
final class Leadership {
  private final NodeContext context;
  private final AppliedLog log;
  private final StreamTail tail;
  private final StreamSender sender;
  private final StreamReceiver receiver;
  private final PartitionLinks links;
  private final RemoteLeader remote;
  private final TailRecovery recovery;
  private final SnapshotFetcher snapshotFetcher;

  Leadership(
      NodeContext context, RaftNode raft, AppliedLog log, RemoteLeader remote, RouterPool routers) {
    this.context = context;
    this.log = log;
    tail = new StreamTail(raft, log, context);
    sender = new StreamSender(context, log, tail, remote);
    this.remote = remote;
    recovery = new TailRecovery(context, log, tail, routers);
    receiver = new StreamReceiver(context, log, tail, recovery::needsSnapshot);
    snapshotFetcher = SnapshotFetcher.forStandby(context, log, tail, recovery::needsSnapshot);
    links = new PartitionLinks(context, log, routers);
  }

  StreamTail getTail() {
    return tail;
  }

  StreamSender getSender() {
    return sender;
  }

  StreamReceiver getReceiver() {
    return receiver;
  }

  SnapshotFetcher getSnapshotFetcher() {
    return snapshotFetcher;
  }

  TailRecovery getRecovery() {
    return recovery;
  }

  void tick() {
    links.forwardRows();
    recovery.advance();
    snapshotFetcher.advance();
  }

  void close() {
    links.close();
    recovery.close();
  }

  PartitionLinks getLinks() {
    return links;
  }

  /**
   * Appends the role record that the server's copy of the role record calls for. That copy may be
   * stale, so the log guards the step: see {@link RoleEntry#allows}.
   */
  void reconcileRole() {
    long epoch = context.metadata().getRoles().epoch();
    switch (context.getRole()) {
      case ACTIVE -> tail.appendControl(StreamRecord.Type.ACTIVATE, epoch);
      case ACTIVE_TO_STANDBY -> tail.appendControl(StreamRecord.Type.FENCE, epoch);
      case STANDBY, STANDBY_TO_ACTIVE, OFFLINE -> {}
    }
  }

  /**
   * Lets the log be truncated up to what the other cluster and every inbound link's target have.
   */
  void updateRetention() {
    log.releaseUpTo(Math.min(getReplicatedPosition(), links.getReleasedPosition()));
  }

  /** Returns the position up to which neither the other cluster nor a link needs tombstones. */
  long getDeliveredPosition() {
    return Math.min(getReplicatedPosition(), links.getDeliveredPosition());
  }

  /** Returns the position up to which the other cluster, if there is one, has the stream. */
  private long getReplicatedPosition() {
    boolean paired = context.metadata().getRoles().getPeer(context.getCluster()) != null;
    return paired ? sender.getReleasedPosition() : log.getHead().position();
  }

  PairStatus.PartitionStatus getStatus(GroupMembers members) {
    StreamHead head = log.getHead();
    RoleEntry role = head.role();
    boolean hasRole = role.epoch() > 0;
    return new PairStatus.PartitionStatus(
        log.getPartition(),
        context.self().name(),
        tail.getTerm(),
        head.position(),
        role.epoch(),
        hasRole ? role.cluster() : null,
        hasRole && role.fence(),
        sender.findLagMillis(),
        sender.findLagBytes(),
        receiver.findError() != null ? receiver.findError() : sender.findError(),
        head.timeMillis(),
        remote.findPosition(),
        sender.getSnapshotReceiverId() != 0,
        findCut(),
        recovery.findTail(),
        members.getVoterServerIds(false),
        members.getVoterServerIds(true));
  }

  private LossReport.@Nullable Range findCut() {
    if (!context.metadata().getRoles().hasTransition(Transition.Kind.FAILOVER)) {
      return null;
    }
    PartitionState state = log.getState();
    long cutPosition = state.getHead().role().position() - 1;
    return new LossReport.Range(
        log.getPartition(),
        cutPosition,
        state.getActivation().previousTimeMillis(),
        Math.max(cutPosition, remote.getPositionBefore(state.getHead().role().epoch())),
        state.getActivation().version(),
        state.getCursors().getCount(ProducerId.Kind.INBOUND) > 0,
        null);
  }
}
