package io.batondb.core.partition.shard;

import io.batondb.core.message.LogEnd;
import io.batondb.core.message.PartitionRecovery;
import io.batondb.core.message.PartitionRecovery.Stage;
import io.batondb.core.message.ReplicaCopy;
import io.batondb.core.message.Suspension;
import io.batondb.core.partition.ShardContext;
import io.batondb.core.partition.log.AppliedLog;
import io.batondb.core.partition.log.LocalCommand;
import io.batondb.core.partition.log.LogEndScan;
import io.batondb.core.partition.loss.BranchCheck;
import io.batondb.core.partition.loss.OverruledLog;
import io.batondb.core.partition.loss.ReplacedLogExport;
import io.batondb.core.partition.snapshot.ReplicaSnapshots;
import io.batondb.producer.Router;
import io.batondb.protocol.cluster.LossReport;
import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.raft.Incarnations;
import io.batondb.raft.LogPoint;
import io.batondb.raft.RaftNode;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries out the operator's recovery of a partition on one replica. A replica of an earlier
 * incarnation stops at once, and then founds the new group if it is the seed. Any other one keeps
 * its data until that group has had a leader, and its lost rows are exported. See
 * journal/last-resorts.md. An {@link OverruledLog} ends in the same way.
 */
final class GroupIncarnation {
  private static final Logger LOGGER = LoggerFactory.getLogger(GroupIncarnation.class);

  private final ShardContext context;
  private final RaftNode raft;
  private final AppliedLog log;
  private final GroupMembers members;
  private final ReplicaSnapshots snapshots;
  private final ReplicaHost host;
  private final LogEndScan logEndScan;
  private final BranchCheck branchCheck;
  private @Nullable ReplacedLogExport export;
  private @Nullable OverruledLog overruledLog;
  private long exportedEpoch;
  private boolean checkpointing;

  /** The version of the recoveries that has asked nothing of this replica. */
  private long settledVersion;

  GroupIncarnation(
      ShardContext context,
      RaftNode raft,
      AppliedLog log,
      GroupMembers members,
      ReplicaSnapshots snapshots,
      ReplicaHost host) {
    this.context = context;
    this.raft = raft;
    this.log = log;
    this.members = members;
    this.snapshots = snapshots;
    this.host = host;
    logEndScan = new LogEndScan(raft, log);
    branchCheck = new BranchCheck(context, raft, log);
  }

  BranchCheck getBranchCheck() {
    return branchCheck;
  }

  /** Runs before the replica sends anything under a new role record, and on every tick. */
  void reconcile() {
    long version = context.getView().recoveries().version();
    if (version == settledVersion && log.isOverruled() && !members.isRemoved()) {
      retireOverruledLog();
    }
    if (version == settledVersion) {
      return;
    }
    PartitionRecovery recovery =
        context.getView().findRecovery(context.getCluster(), log.getPartition());
    if (recovery == null || Incarnations.getIncarnation(raft.getTerm()) >= recovery.incarnation()) {
      settledVersion = version;
      return;
    }
    raft.leaveGroup();
    if (checkpointing
        || context.getView().getRoles().recoveryVersion() < version
        || snapshots.isInstalling()
        || members.isRemoved()) {
      return;
    }
    PartitionRecovery.Seed seed = recovery.seed();
    boolean established = recovery.stage() == Stage.ESTABLISHED;
    boolean mustBeBlank =
        established || (seed.memberId() == 0 && seed.serverId() == context.self().id());
    if (mustBeBlank && !describeCopy(false, false).isBlank()) {
      if (!established || advanceExport(recovery)) {
        closeExport();
        members.retire();
      }
    } else if (established) {
      raft.enterIncarnation(recovery.incarnation());
    } else if (recovery.stage() == Stage.SEEDING && seed.memberId() == raft.getSelfId()) {
      closeExport();
      foundGroup(recovery);
    }
  }

  private void retireOverruledLog() {
    if (overruledLog == null) {
      LOGGER.error(
          "partition={}: the leader lacks the committed entries from index={}, so another voter's disk was an old image",
          log.getPartition(),
          raft.getOverruledIndex());
      overruledLog = new OverruledLog(context, raft, log);
    }
    if (overruledLog.advance(this::advanceExport)) {
      members.retire();
    }
  }

  /** See {@link OverruledLog#findUnreportedRange}. */
  LossReport.@Nullable Range findUnreportedRange() {
    return overruledLog == null || !log.isOverruled() ? null : overruledLog.findUnreportedRange();
  }

  /** Returns whether no report needs a further row of this replica. */
  private boolean advanceExport(PartitionRecovery recovery) {
    LogEnd end = logEndScan.findEnd();
    List<LossReport> reports =
        end == null ? null : ReplacedLogExport.findReports(context.getView(), recovery, end);
    if (reports == null) {
      return false;
    }
    return reports.stream()
        .allMatch(report -> report.epoch() <= exportedEpoch || advanceExport(report));
  }

  /** Returns whether the export of {@code report} has all rows of this replica. */
  private boolean advanceExport(LossReport report) {
    Router router =
        host.getRouterPool()
            .getRouter(
                context.getView().getTopology().servers().stream()
                    .map(ServerInfo::address)
                    .toList());
    if (export == null || !export.canContinue(router)) {
      closeExport();
      export = new ReplacedLogExport(context, raft, log, router, report);
    }
    export.advance();
    if (export.isFinished()) {
      closeExport();
      exportedEpoch = report.epoch();
    }
    return exportedEpoch == report.epoch();
  }

  private void closeExport() {
    if (export != null) {
      export.close();
      export = null;
    }
  }

  private void foundGroup(PartitionRecovery recovery) {
    LogPoint applied = log.getAppliedPoint();
    if (raft.isMissing(applied)) {
      // The rows were checkpointed ahead of the log before a crash, so the log continues after
      // them.
      checkpointing = true;
      log.discardPositions();
      host.requestCheckpoint(
          () -> raft.restoreSnapshot(applied, raft.getMembership(), () -> checkpointing = false));
      return;
    }
    LOGGER.warn(
        "partition={}: founding incarnation={} at position={}",
        log.getPartition(),
        recovery.incarnation(),
        log.getHead().position());
    raft.foundGroup(
        recovery.incarnation(),
        recovery.seed().lastIndex(),
        recovery.owner() ? new LocalCommand.Suspend(createSuspension(recovery)).encode() : null);
  }

  /**
   * A report that was committed during the fencing may describe the old group, and must not count.
   */
  private Suspension createSuspension(PartitionRecovery recovery) {
    PartitionRecovery.Seed seed = recovery.seed();
    long epoch =
        context.getRole().isOwner() ? context.getView().getRoles().epoch() : recovery.epoch();
    return seed.verifiedPosition() == PartitionRecovery.UNLIMITED
        ? new Suspension(Suspension.Kind.POSSIBLE_LOSS, epoch, 0, seed.remotePosition())
        : new Suspension(
            Suspension.Kind.UNVERIFIED_TAIL, epoch, seed.verifiedPosition(), seed.remotePosition());
  }

  /** {@code leads} is whether the replica leads with a quorum. */
  ReplicaCopy describeCopy(boolean leads, boolean damaged) {
    LogPoint applied = log.getAppliedPoint();
    long verifiedIndex = Math.max(applied.index(), raft.getCommitIndex());
    return new ReplicaCopy(
        log.getPartition(),
        raft.getSelfId(),
        Incarnations.getIncarnation(raft.getTerm()),
        leads && !damaged,
        !members.isRemoved() && !damaged,
        raft.getMembership().voters(),
        raft.listAwaitedVoters(),
        raft.isMissing(applied) ? applied : raft.getLogPoint(raft.getLastIndex()),
        verifiedIndex,
        verifiedIndex >= log.getRecoveredIndex(),
        log.getHead().position(),
        log.getHead().timeMillis(),
        log.getHead().role(),
        logEndScan.findEnd());
  }
}
