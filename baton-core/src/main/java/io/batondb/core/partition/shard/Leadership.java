package io.batondb.core.partition.shard;

import io.batondb.core.message.PeerMessage;
import io.batondb.core.message.RoleEntry;
import io.batondb.core.message.Suspension;
import io.batondb.core.partition.ShardContext;
import io.batondb.core.partition.admission.WritePath;
import io.batondb.core.partition.backup.PartitionBackup;
import io.batondb.core.partition.link.PartitionLinks;
import io.batondb.core.partition.log.AppliedLog;
import io.batondb.core.partition.log.StreamTail;
import io.batondb.core.partition.loss.LostRangeRecovery;
import io.batondb.core.partition.replication.LossCoverage;
import io.batondb.core.partition.replication.RecentRecords;
import io.batondb.core.partition.replication.RemoteLeader;
import io.batondb.core.partition.replication.StreamComparison;
import io.batondb.core.partition.replication.StreamReceiver;
import io.batondb.core.partition.replication.StreamSender;
import io.batondb.core.partition.replication.StreamWitness;
import io.batondb.core.partition.snapshot.StandbyLeader;
import io.batondb.core.partition.stream.PartitionState;
import io.batondb.core.partition.stream.StreamHead;
import io.batondb.core.partition.stream.StreamRecord;
import io.batondb.protocol.cluster.LossReport;
import io.batondb.protocol.cluster.PairStatus;
import io.batondb.protocol.cluster.RoleChange;
import io.batondb.protocol.cluster.Transition;
import io.batondb.protocol.message.ProducerId;
import io.batondb.raft.RaftNode;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a replica does only while it leads, for one term: role records, replication, the drain,
 * inbound links and the transfer to a successor.
 */
final class Leadership {
  private final ShardContext context;
  private final RaftNode raft;
  private final AppliedLog log;
  private final GroupMembers members;
  private final ReplicaHost host;
  private final StreamTail tail;
  private final StreamSender sender;
  private final StreamReceiver receiver;
  private final PartitionLinks links;
  private final PartitionBackup backup;
  private final RemoteLeader remote;
  private final LostRangeRecovery recovery;
  private final StandbyLeader standbyLeader;
  private final StreamComparison comparison;
  private final StreamWitness witness;
  private final RecentRecords recentRecords;
  private final PendingMarkers markers = new PendingMarkers();
  private long drainedEpoch;
  private long reportedRolePosition;
  private boolean reportedBacklog;

  Leadership(
      ShardContext context,
      RaftNode raft,
      AppliedLog log,
      GroupMembers members,
      RemoteLeader remote,
      ReplicaHost host) {
    this.context = context;
    this.raft = raft;
    this.members = members;
    this.host = host;
    this.log = log;
    tail = new StreamTail(raft, log, context);
    sender = new StreamSender(context, log, tail, remote);
    this.remote = remote;
    comparison = new StreamComparison(context, raft, log, tail, remote);
    witness = new StreamWitness(context, log, tail, remote, comparison);
    recentRecords = new RecentRecords(context, log);
    recovery = new LostRangeRecovery(context, log, tail, comparison, host.getRouterPool());
    receiver = new StreamReceiver(context, log, tail, remote, witness, this::needsSnapshot);
    standbyLeader = new StandbyLeader(context, log, tail, this::needsSnapshot);
    links = new PartitionLinks(context, raft, log, host.getRouterPool(), members.getLogStarts());
    backup = host.getBackups().addLeader(log, this::getReplicatedPosition);
    witness.updateState();
  }

  private boolean needsSnapshot() {
    return recovery.needsSnapshot() || witness.needsSnapshot();
  }

  StreamWitness getWitness() {
    return witness;
  }

  StreamTail getTail() {
    return tail;
  }

  StandbyLeader getStandbyLeader() {
    return standbyLeader;
  }

  void tick() {
    if (witness.isEraDue()) {
      raft.beginEra();
      return;
    }
    links.forwardRows();
    recovery.advance();
  }

  void close() {
    tail.close();
    links.close();
    backup.close();
    recovery.close();
  }

  /**
   * Appends the role record that the server's copy of the role record calls for. That copy may be
   * stale, so the log guards the step: see {@link StreamRecord.Type#canFollow}.
   */
  void reconcileRole() {
    witness.updateState();
    // A role store that is restored from the servers' copies must not be older than a stream.
    if (tail.findStopReason() != null || !context.getView().rolesSaved()) {
      return;
    }
    long epoch = context.getView().getRoles().epoch();
    switch (context.getRole()) {
      case ACTIVE -> {
        // Under a lease, the activation's version is above that of every load that has opened.
        if (tail.getRole().epoch() < epoch && context.hasLease()) {
          tail.appendControl(StreamRecord.Type.ACTIVATE, epoch);
          // A suspension of this very epoch outlasts a failover's activation.
          witness.updateState();
        }
        if (context.hasLease() && tail.findStopReason() == null) {
          tail.raiseFeatureLevel(epoch);
        }
      }
      case ACTIVE_TO_STANDBY -> tail.appendControl(StreamRecord.Type.FENCE, epoch);
      case STANDBY, STANDBY_TO_ACTIVE, OFFLINE -> {}
    }
  }

  /** See {@link PartitionLinks#followChanges}. */
  void updateLinks() {
    links.followChanges();
  }

  /**
   * Confirms, ships and checks for a fence the entries that have just been applied.
   *
   * @param hasBacklog whether writes that were held are still to be applied
   */
  void onApplied(boolean hasBacklog) {
    receiver.onApplied();
    sender.onApplied();
    if (!markers.isEmpty()) {
      sender.shipRecords();
    }

    requestShipping();
    RoleEntry role = log.getHead().role();
    if (role.position() > reportedRolePosition || (reportedBacklog && !hasBacklog)) {
      reportedRolePosition = role.position();
      reportedBacklog = hasBacklog;
      host.getOutbox().addAppliedRole(log.getPartition(), role, hasBacklog);
    }
    if (role.epoch() > drainedEpoch) {
      reportDrain();
    }
  }

  /**
   * Appends a marker that is shipped at once, like a fence. Returns false unless the partition is
   * open.
   */
  boolean sendMarker(WritePath writePath, Runnable onConfirmed) {
    boolean appended = writePath.appendMarker();
    if (appended) {
      markers.addMarker(tail.getPosition(), onConfirmed);
    }
    return appended;
  }

  /**
   * The drain criterion: this cluster has committed and applied the other cluster's fence, and the
   * leader's rows are readable.
   */
  private void reportDrain() {
    RoleEntry role = log.getHead().role();
    if (role.fence()
        && !witness.isForked()
        && !log.isDamaged()
        && role.epoch() >= context.getView().getRoles().epoch()
        && !role.cluster().equals(context.getCluster())) {
      drainedEpoch = role.epoch();
      host.getOutbox()
          .addDrain(role.epoch(), new RoleChange.Watermark(log.getPartition(), role.position()));
    }
  }

  void shipRecords() {
    sender.shipRecords();
    requestShipping();
  }

  private void requestShipping() {
    if (sender.hasUnsentRecords()) {
      host.requestShipping(sender.hasBacklog());
    }
  }

  /** Handles the messages that concern a leader, and ignores the others. */
  void receive(int serverId, PeerMessage.ForPartition message) {
    switch (message) {
      case PeerMessage.StreamPush push -> receiver.receivePush(serverId, push);
      case PeerMessage.StreamQuery query -> comparison.respondToQuery(serverId, query);
      case PeerMessage.StreamSummary summary -> comparison.receiveSummary(summary);
      case PeerMessage.LostRangeOffer offer -> receiveLostRangeOffer(offer.memberId());
      default -> {}
    }
  }

  void announceProgress() {
    receiver.announceProgress();
  }

  void onRemoteProgress(PeerMessage.StreamProgress progress) {
    witness.updateState();
    sender.onProgress(progress);
    markers.confirmUpTo(sender.getConfirmedPosition());
    requestShipping();
  }

  /** See {@link StreamSender#getSnapshotReceiverId}. */
  int getSnapshotReceiverId() {
    return sender.getSnapshotReceiverId();
  }

  /**
   * Repeats the messages that may have been lost, and lets the log be truncated up to what the
   * other cluster, every inbound link's target and the backup have.
   */
  void runMaintenance() {
    receiver.announceProgress();
    sender.probeIfIdle();
    witness.checkForFork(sender.isUnconfirmed());
    backup.advance();
    long linkPosition = Math.min(links.getReleasedPosition(), backup.getReleasedPosition());
    members.getLogStarts().setReleasedPosition(linkPosition);
    long releasedPosition = Math.min(getReplicatedPosition(), linkPosition);
    log.releaseUpTo(
        Math.min(
            releasedPosition,
            Math.min(witness.getRetainedPosition(), recentRecords.advanceStart())));
    reportDrain();
    transferToLinkLog();
  }

  /** Passes the leadership to a voter that has log which a link needs, and this replica lacks. */
  private void transferToLinkLog() {
    if (tail.canAppend()) {
      links
          .streamAwaitedPositions()
          .mapToObj(position ->
              members.findSuccessor(
                  members.listPeerServerIds(),
                  memberId -> members.getLogStarts().hasLogAfter(memberId, position)))
          .flatMap(Optional::stream)
          .findFirst()
          .ifPresent(this::transferTo);
    }
  }

  /**
   * Passes the leadership to the preferred replica, or to any other one if {@code resigning}. A
   * leader that has a lost tail, or log for a link that its successor lacks, stays unless it
   * resigns.
   */
  void transferIfDue(boolean resigning) {
    if (tail.canAppend() && (resigning || !LostRangeRecovery.hasLostRange(context, log))) {
      List<Integer> serverIds = listSuccessors(resigning || !members.isPlaced());
      members
          .findSuccessor(serverIds, members::canContinueLinks)
          .or(() -> resigning ? members.findSuccessor(serverIds) : Optional.empty())
          // The only intact voter may be on a server that is being drained.
          .or(() -> log.isDamaged() ? members.findIntactVoter() : Optional.empty())
          .ifPresent(this::transferTo);
    }
  }

  /**
   * A server with a wrong wall clock still has the agreed time, so it leads if no other server can.
   */
  private List<Integer> listSuccessors(boolean mustLeave) {
    List<Integer> placement = members.getPlacement();
    List<Integer> healthy = placement.stream().filter(context.clock()::isHealthy).toList();
    List<Integer> preferred = placement.subList(0, 1);
    if (!mustLeave && context.clock().isHealthy(context.self().id())) {
      return healthy.containsAll(preferred) ? preferred : List.of();
    }
    return Stream.concat(healthy.stream(), (mustLeave ? placement : preferred).stream()).toList();
  }

  /** Passes the leadership to a follower whose log has the lost tail that this one lacks. */
  private void receiveLostRangeOffer(long memberId) {
    if (recovery.acceptOffer() && raft.isCaughtUp(memberId)) {
      transferTo(memberId);
    }
  }

  private void transferTo(long memberId) {
    tail.seal();
    raft.transferLeadership(memberId);
  }

  /**
   * Returns the position up to which no member, link or other cluster needs tombstones. A member
   * that is behind needs them for an incremental snapshot.
   */
  long getDeliveredPosition() {
    boolean caughtUp =
        Stream.concat(
                raft.getMembership().voters().stream(), raft.getMembership().learners().stream())
            .allMatch(memberId -> memberId == raft.getSelfId() || raft.isCaughtUp(memberId));
    return caughtUp ? Math.min(getReplicatedPosition(), links.getDeliveredPosition()) : 0;
  }

  /** Returns the position up to which the other cluster, if there is one, has the stream. */
  private long getReplicatedPosition() {
    boolean paired = context.getView().getRoles().getPeer(context.getCluster()) != null;
    return paired ? sender.getReleasedPosition() : log.getHead().position();
  }

  /** See {@link PartitionLinks#requirePastTargetVersions}. */
  void requirePastTargetVersions() {
    links.requirePastTargetVersions();
  }

  List<PairStatus.LinkStatus> getLinkStatuses() {
    return links.getStatuses();
  }

  PairStatus.PartitionStatus getStatus(boolean timeAhead) {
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
        timeAhead,
        remote.findCaughtUpTimeMillis(head.position()),
        remote.findPosition(),
        sender.getSnapshotReceiverId() != 0,
        findCut(),
        recovery.findLostRange(),
        members.getVoterServerIds(false),
        members.getVoterServerIds(true),
        witness.findStatus());
  }

  private LossReport.@Nullable Range findCut() {
    if (!context.getView().getRoles().hasTransition(Transition.Kind.FAILOVER)) {
      return null;
    }
    PartitionState state = log.getState();
    long endPosition = state.getHead().role().position() - 1;
    Suspension suspension = log.findSuspensionAt(endPosition);
    var range =
        new LossReport.Range(
            log.getPartition(),
            endPosition,
            state.getActivation().previousTimeMillis(),
            Math.max(endPosition, remote.getPositionBefore(state.getHead().role().epoch())),
            state.getActivation().version(),
            state.getCursors().getCount(ProducerId.Kind.INBOUND) > 0,
            null,
            state.getActivation().previousClock(),
            null,
            null,
            state.getRepair().findPosition(),
            state.getPreviousRole().epoch());
    if (suspension != null && suspension.isFork()) {
      range = range.withFork(suspension.sharedPosition(), suspension.minRemoteVersion());
    }
    return new LossCoverage(context.views(), log.getPartition())
        .limitCut(context.getCluster(), range, state);
  }
}
