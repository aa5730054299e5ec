package io.batondb.core.partition.shard;

import io.batondb.core.common.DiskIdentity;
import io.batondb.core.common.Responder;
import io.batondb.core.message.MemberIds;
import io.batondb.core.message.PeerMessage;
import io.batondb.core.message.ReplicaCopy;
import io.batondb.core.message.StandbyWait;
import io.batondb.core.partition.ShardContext;
import io.batondb.core.partition.admission.WritePath;
import io.batondb.core.partition.change.ReplicaFeed;
import io.batondb.core.partition.log.AppliedLog;
import io.batondb.core.partition.log.Keyspaces;
import io.batondb.core.partition.log.LogTrimmer;
import io.batondb.core.partition.read.CheckpointSnapshots;
import io.batondb.core.partition.read.ReadPath;
import io.batondb.core.partition.replication.RemoteLeader;
import io.batondb.core.partition.snapshot.ReplicaSnapshots;
import io.batondb.protocol.cluster.LossReport;
import io.batondb.protocol.cluster.PairStatus;
import io.batondb.protocol.cluster.Problem;
import io.batondb.protocol.cluster.SuspensionStatus;
import io.batondb.protocol.message.PartitionRequest;
import io.batondb.raft.Membership;
import io.batondb.raft.RaftNode;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One server's replica of one partition. It connects the Raft group to the write path, the read
 * path and replication.
 */
public final class Replica implements PendingCheckpoint.Source {

  private final int partition;
  private final ShardContext context;
  private final ReplicaHost host;
  private final RaftNode raft;
  private final AppliedLog log;
  private final ApplyPacer applyPacer;
  private final LogTrimmer trimmer;
  private final WritePath writePath;
  private final ReadPath readPath;
  private final CheckpointSnapshots checkpoints;
  private final RequestDispatcher dispatcher;
  private final RemoteLeader remoteLeader;
  private final ReplicaFeed feed;

  private final int groupId;
  private final GroupMembers members;
  private final DamageRepair damageRepair;
  private final ReplicaHealth health;
  private final GroupIncarnation incarnation;
  private final RestartCheck restartCheck;
  private final FutureTimeMark futureTime;
  private final ReplicaSnapshots snapshots;
  private final ApplyMonitor applyMonitor = new ApplyMonitor();
  private @Nullable Leadership leadership;
  private boolean flushRequested;
  private boolean closed;
  private long announcedTerm;

  Replica(int partition, DiskIdentity.Member member, ShardContext context, ReplicaHost host) {
    this.partition = partition;
    this.context = context;
    this.host = host;

    groupId = member.groupId();
    raft =
        new RaftNode(
            groupId,
            member.id(),
            new Membership(member.initialVoters(), List.of()),
            context.settings().raft(),
            context.logStore(),
            new PeerRaftHost(
                context,
                partition,
                this::getMemberId,
                this::getStandbyWait,
                this::isSnapshotCheaper,
                this::requestFlush));
    log = new AppliedLog(groupId, raft, context, new LogListener());
    applyPacer = new ApplyPacer(context.scheduler(), raft, log);
    trimmer = new LogTrimmer(context, raft, log);
    writePath = new WritePath(context, raft, log, this::requestFlush);

    checkpoints = new CheckpointSnapshots(context, log, raft::hasLeftGroup);
    remoteLeader = new RemoteLeader(context, log);
    feed = new ReplicaFeed(context, log, remoteLeader);
    futureTime = new FutureTimeMark(context, log, remoteLeader);
    restartCheck = new RestartCheck(context, raft, log, remoteLeader);
    members = new GroupMembers(context, raft, log);
    damageRepair = new DamageRepair(context, raft, log, members, host);
    health =
        new ReplicaHealth(
            context.scheduler(), raft, log, members, damageRepair, applyMonitor, writePath);
    readPath =
        new ReadPath(
            context,
            raft,
            log,
            host.getRoleRecordCheck(),
            () -> health.isReadable() && !futureTime.isMisleading(),
            this::findStopReason);
    dispatcher =
        new RequestDispatcher(
            context,
            log,
            writePath,
            readPath,
            checkpoints,
            () -> Objects.requireNonNull(leadership).requirePastTargetVersions());
    snapshots =
        new ReplicaSnapshots(
            context,
            raft,
            log,
            remoteLeader,
            host.getSnapshotSlots(),
            members.getDamaged(),
            () -> leadership == null ? null : leadership.getStandbyLeader(),
            host::requestCheckpoint);
    incarnation = new GroupIncarnation(context, raft, log, members, snapshots, host);
  }

  /** Starts an election at once if this is the preferred leader. */
  public void start() {
    incarnation.reconcile();
    if (members.getPlacement().getFirst() == context.self().id()) {
      raft.campaign();
    }
    requestFlush();
  }

  public void handleRequest(PartitionRequest request, Responder responder) {
    if (!raft.isLeader()) {
      log.applyCommitted();
    }
    updateLeadership();
    dispatcher.dispatchRequest(request, responder);
    requestFlush();
  }

  public void receive(int serverId, PeerMessage.ForPartition message) {
    switch (message) {
      case PeerMessage.RaftEnvelope envelope -> {
        if (members.isRecipient(envelope.toMemberId())
            && context.memory().canReceive(envelope.message())) {
          restartCheck.observeMessage(envelope);
          raft.receive(envelope.fromMemberId(), envelope.message());
        }
      }
      case PeerMessage.StreamProgress progress -> {
        if (remoteLeader.recordProgress(serverId, progress) && leadership != null) {
          leadership.onRemoteProgress(progress);
        }
      }
      case PeerMessage.JoinRequest join -> members.handleJoin(join.memberId());
      case PeerMessage.DamageNotice notice -> members.getDamaged().recordNotice(notice);
      case PeerMessage.LogStart report -> members.getLogStarts().recordReport(report);
      case PeerMessage.MemberRemoval removal -> {
        if (incarnation.getBranchCheck().permitsReplacement(serverId, removal.term())) {
          members.handleRemoval(removal);
        }
      }
      case PeerMessage.StreamSummary summary ->
          incarnation.getBranchCheck().receiveSummary(summary);
      case PeerMessage.SnapshotOffer offer -> receiveOffer(serverId, offer);
      case PeerMessage.ForSnapshot forSnapshot -> snapshots.receiveMessage(serverId, forSnapshot);
      case PeerMessage.StreamPush _, PeerMessage.StreamQuery _, PeerMessage.LostRangeOffer _ -> {}
    }
    if (leadership != null) {
      leadership.receive(serverId, message);
    }
  }

  private void receiveOffer(int serverId, PeerMessage.SnapshotOffer offer) {
    if (members.isRecipient(offer.memberId())
        && !raft.isDiverged()
        && incarnation
            .getBranchCheck()
            .permitsReplacement(MemberIds.getServerId(raft.getLeaderId()), raft.getTerm())) {
      damageRepair.recordOffer();
      snapshots.receiveMemberOffer(serverId, offer);
    } else if (offer.memberId() == 0) {
      snapshots.receiveRemoteOffer(serverId, offer);
    }
  }

  public void reportUnreachable(int serverId) {
    members.reportUnreachable(serverId);
  }

  /** Reacts to a new role record or catalog. */
  public void onViewChanged() {
    updateLeadership();
    followView();
  }

  private void followView() {
    if (leadership != null) {
      leadership.reconcileRole();
      leadership.updateLinks();
    }
    writePath.retryHeldWrites();
    requestFlush();
  }

  private void reconcileRole() {
    incarnation.reconcile();
    updateLeadership();
    if (leadership != null) {
      leadership.reconcileRole();
    }
  }

  private void requestFlush() {
    if (!flushRequested) {
      flushRequested = true;
      host.requestFlush(this);
    }
  }

  /**
   * Seals the open record if it is due, lets Raft write and send, and applies what has been
   * committed.
   */
  public void flush() {
    if (closed) {
      return;
    }
    flushRequested = false;
    sealIfDue();
    raft.flush();
    // A commit may have made the open record due.
    sealIfDue();
    applyPacer.applyIfDue();
    writePath.acknowledgeApplied();
  }

  private void sealIfDue() {
    updateLeadership();
    if (leadership != null) {
      leadership.getTail().sealIfDue();
    }
  }

  private void updateLeadership() {
    if (leadership != null && !leadership.getTail().isCurrent()) {
      leadership.close();
      leadership = null;
      writePath.setTail(null);
      writePath.retryHeldWrites();
    }
    if (hasLeader() && announcedTerm != raft.getTerm()) {
      announcedTerm = raft.getTerm();
      host.getOutbox()
          .addElection(MemberIds.getServerId(raft.getLeaderId()), partition, announcedTerm);
    }
    if (leadership == null && raft.isLeader() && log.hasAppliedCurrentTerm()) {
      // An earlier leader may have ended the wait for the Standby since the last periodic check.
      restartCheck.checkProgress();
      leadership = new Leadership(context, raft, log, members, remoteLeader, host);
      writePath.setTail(leadership.getTail());
      leadership.announceProgress();
      followView();
    }
  }

  private void onApplied() {
    updateLeadership();
    writePath.acknowledgeApplied();
    readPath.continueReads();
    if (leadership != null) {
      leadership.onApplied(writePath.hasBacklog());
    }
  }

  boolean sendMarker(Runnable onConfirmed) {
    return leadership != null && leadership.sendMarker(writePath, onConfirmed);
  }

  public void shipRecords() {
    if (leadership != null) {
      leadership.shipRecords();
    }
  }

  /** Runs every 50 ms. */
  public void tick() {
    raft.tick();
    health.recordProgress();
    applyMonitor.recordTick(raft, log, leadership == null ? null : leadership.getTail());
    reconcileRole();
    writePath.retryHeldWritesIfDue();
    requestFlush();
    snapshots.advance();
    if (leadership != null) {
      writePath.checkDisks();
      writePath.advanceRepair();
      leadership.tick();
    }
  }

  /**
   * Runs every 200 ms. {@code cacheBytes} is this replica's share of the memory for log entries.
   * The disk's budget needs the log truncated up to {@code budgetIndex}.
   */
  public void runMaintenance(long cacheBytes, long budgetIndex) {
    updateLeadership();
    if (leadership != null) {
      leadership.runMaintenance();
    }
    futureTime.updateMark();
    members.reconcile(restartCheck.isAwaitingStandby());
    damageRepair.advance(budgetIndex);
    if (raft.canPropose() && (isDamaged() || (applyMonitor.isTransferDue() && hasSuccessor()))) {
      transferToIntactReplica();
    }
    snapshots.offerSnapshots(leadership == null ? 0 : leadership.getSnapshotReceiverId());
    if (!raft.isLeader()) {
      members.offerLostRange(log);
      members.getLogStarts().sendReportIfDue(isDamaged());
    }
    trimmer.releaseMemory(cacheBytes);
    if (trimmer.releaseDisk(budgetIndex)) {
      host.requestCheckpoint(() -> {});
    }
    checkpoints.releaseIdleSnapshots();
  }

  /**
   * Runs every second, for all replicas of a server together, so that their heartbeat records share
   * one fsync.
   */
  public void runPerSecondTasks() {
    writePath.appendHeartbeat();
    if (leadership != null) {
      writePath.appendHorizon(leadership.getDeliveredPosition());
    }
    log.reclaimSpace();
    writePath.releaseIdleMemory();
  }

  /** A leader that applies nothing takes any successor; another one still serves writes. */
  private void transferToIntactReplica() {
    if (leadership == null) {
      health.findIntactSuccessor().ifPresent(raft::transferLeadership);
    } else {
      leadership.transferIfDue(true);
    }
  }

  /** Returns whether the replica waits for a snapshot to replace damaged data. */
  public boolean isDamaged() {
    return damageRepair.needsSnapshot();
  }

  public ReplicaCopy describeCopy() {
    return incarnation.describeCopy(
        raft.hasRecentQuorum() && (log.hasAppliedCurrentTerm() || log.isMerging()), isDamaged());
  }

  DamageRepair getDamageRepair() {
    return damageRepair;
  }

  /** See {@link RemoteLeader#findCaughtUpTimeMillis}. */
  public @Nullable Long findCaughtUpTimeMillis() {
    return remoteLeader.findCaughtUpTimeMillis(log.getHead().position());
  }

  /** See {@link GroupIncarnation#findUnreportedRange}. */
  public LossReport.@Nullable Range findUnreportedRange() {
    return incarnation.findUnreportedRange();
  }

  public RestartCheck getRestartCheck() {
    return restartCheck;
  }

  /** Returns whether the replica must be retired; see {@link RaftNode#isDiverged}. */
  boolean isDiverged() {
    return raft.isDiverged() && !members.isRemoved();
  }

  /** See {@link Leadership#transferIfDue}. */
  public void balanceLeadership(boolean resigning) {
    if (leadership != null) {
      leadership.transferIfDue(resigning);
    }
  }

  /** Returns whether this replica leads, and another one could take over. */
  public boolean hasSuccessor() {
    return raft.isLeader() && members.hasEligibleSuccessor();
  }

  /** See {@link AppliedLog#prepareCheckpoint}. */
  @Override
  public Runnable prepareCheckpoint(Map<Integer, byte[]> states) {
    return log.prepareCheckpoint(states);
  }

  @Override
  public long getDropCount() {
    return log.getKeyspaces().getDropCount();
  }

  public int getPartition() {
    return partition;
  }

  private long getMemberId() {
    return raft.getSelfId();
  }

  private boolean isSnapshotCheaper() {
    return snapshots.isCheaperThanLog();
  }

  private StandbyWait getStandbyWait() {
    return restartCheck.getStandbyWait();
  }

  /** See {@link GroupMembers#renewMember}. */
  Runnable renewMember(long memberId) {
    Runnable activation = members.renewMember(memberId);
    updateLeadership();
    return activation;
  }

  void retire() {
    members.retire();
  }

  int getGroupId() {
    return groupId;
  }

  /**
   * Returns whether the group no longer needs this replica, and it has nothing in progress that
   * would write later.
   */
  boolean isRemoved() {
    return members.isRemoved()
        && leadership == null
        && log.isIdle()
        && !trimmer.isRewriting()
        && !damageRepair.isTruncating()
        && !snapshots.isInstalling();
  }

  /** Stops a removed replica, and returns the keyspaces that are left to drop. */
  Keyspaces close() {
    // Fails the reads that have arrived in this iteration.
    raft.flush();
    readPath.close();
    writePath.retryHeldWrites();
    closed = true;
    snapshots.close();
    checkpoints.releaseAll();
    return log.getKeyspaces();
  }

  public ReplicaHealth getHealth() {
    return health;
  }

  public AppliedLog getLog() {
    return log;
  }

  ReplicaFeed getFeed() {
    return feed;
  }

  LogTrimmer getTrimmer() {
    return trimmer;
  }

  public boolean isLeader() {
    return raft.isLeader();
  }

  public long getTerm() {
    return raft.getTerm();
  }

  public boolean isPlaced() {
    return members.isPlaced();
  }

  public boolean isVoter() {
    return members.isVoter();
  }

  public boolean hasLeader() {
    return raft.getLeaderId() != 0;
  }

  private @Nullable String findStopReason() {
    return leadership == null ? null : leadership.getTail().findStopReason();
  }

  /** Returns whether this replica leads a partition that is suspended in {@code state}. */
  public boolean isSuspendedIn(SuspensionStatus.State state) {
    return leadership != null && leadership.getWitness().isInState(state);
  }

  public boolean leadsWithQuorum() {
    return leadership != null && leadership.getTail().isCurrent() && raft.hasRecentQuorum();
  }

  /**
   * Adds the status of the partition and its inbound links if this replica leads and has a quorum.
   */
  public void collectStatus(
      List<PairStatus.PartitionStatus> partitions, List<PairStatus.LinkStatus> links) {
    if (leadership != null && leadsWithQuorum()) {
      partitions.add(leadership.getStatus(futureTime.isMarked()));
      links.addAll(leadership.getLinkStatuses());
    }
  }

  /** Adds the problems of this replica, whether it leads, follows or has no leader. */
  public void collectProblems(List<Problem> problems) {
    health.collectProblems(leadership, problems);
    if (lacksDiskSpace()) {
      problems.add(
          new Problem(
              Problem.Kind.COPY_LACKS_SPACE,
              context.getCluster(),
              context.self().name(),
              partition,
              "the copy of the partition does not fit on the disk, and is repeated later; free or add disk space, or add a server"));
    }
  }

  private boolean lacksDiskSpace() {
    if (log.getKeyspaces().isRewritingIncrement() && !context.getDiskSpace().canStoreMergedRows()) {
      return true;
    }
    if (leadership != null || log.getKeyspaces().getStagingId() != 0) {
      return snapshots.lacksDiskSpace();
    }
    boolean newReplica = !MemberIds.hasVoterOn(raft.getMembership(), context.self().id());
    return !health.isCaughtUp()
        && (snapshots.lacksDiskSpace() || !context.getDiskSpace().canStoreCopy(newReplica, 0));
  }

  private final class LogListener implements AppliedLog.Listener {
    @Override
    public void onCheckpoint(long position) {
      checkpoints.openSnapshot(position);
    }

    @Override
    public void onApplied() {
      Replica.this.onApplied();
    }
  }
}
