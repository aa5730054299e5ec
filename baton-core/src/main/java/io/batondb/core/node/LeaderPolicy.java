package io.batondb.core.node;

import io.batondb.core.common.ProblemSource;
import io.batondb.core.control.ControlContext;
import io.batondb.core.control.PauseWindow;
import io.batondb.core.control.detector.FailureDetector;
import io.batondb.core.control.detector.LoadShare;
import io.batondb.core.control.detector.ServerCondition;
import io.batondb.core.control.detector.SuccessorRanking;
import io.batondb.core.control.detector.Suspicion;
import io.batondb.core.control.disk.StorageMonitor;
import io.batondb.core.partition.ShardContext;
import io.batondb.core.partition.shard.Replica;
import io.batondb.core.partition.shard.Shard;
import io.batondb.protocol.cluster.Problem;
import io.batondb.protocol.cluster.Role;
import io.batondb.protocol.cluster.Transition;
import io.batondb.protocol.runtime.Lane;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Supplier;

/** Decides when a server offers to lead partitions, and when it passes them to other replicas. */
public final class LeaderPolicy implements ProblemSource {
  /** 500 ms between two steps of the return to the preferred leaders. */
  private static final int RETURN_INTERVAL_TICKS = 10;

  /** A step moves one leadership for each this many replicas of the server. */
  private static final int REPLICAS_PER_MOVE = 64;

  /** About this many neighbors return leaderships in one step, so that a few probe the server. */
  private static final int NEIGHBORS_PER_RETURN = 4;

  /** From this share of its preferred leaderships on, other successors are chosen first. */
  private static final int EXTRA_LEADER_PERCENT = 125;

  /** 10 s. */
  private static final int PROBLEM_TICK_COUNT = 200;

  /**
   * 5 s, which outlasts the different times at which servers see the other cluster stop or start.
   */
  private static final int CUT_OFF_TICK_COUNT = 100;

  private static final long MAX_RESIGN_MILLIS = 3000;
  private static final Duration RESIGN_POLL_INTERVAL = Duration.ofMillis(5);

  private final ControlContext context;
  private final ShardContext shardContext;
  private final Shard shard;
  private final StorageMonitor storageMonitor = new StorageMonitor();
  private final Supplier<BitSet> sampleServingPartitions;
  private final FailureDetector detector;
  private final SuccessorRanking successors;
  private final LeaderChangeLog changeLog = new LeaderChangeLog();
  private long tickCount;
  private long demotedTickCount;
  private long saturatedTickCount;
  private long cutOffTickCount;
  private boolean stopping;
  private int clientPercent = 100;

  public LeaderPolicy(
      ControlContext context,
      ShardContext shardContext,
      Shard shard,
      Supplier<BitSet> sampleServingPartitions) {
    this.sampleServingPartitions = sampleServingPartitions;
    this.context = context;
    this.shardContext = shardContext;
    this.shard = shard;
    detector = context.peers().getDetector();
    successors = context.peers().getSuccessors();
  }

  /** Returns whether {@link #resignAll} has been called. */
  public boolean isStopping() {
    return stopping;
  }

  /** Returns the share of its gateway's clients that this server should keep. */
  int getClientPercent() {
    return clientPercent;
  }

  /** Sends the server's heartbeats, which say whether it accepts leaderships. */
  public void sendHeartbeats() {

    context.grantors().followRoleVersion();
    context
        .peers()
        .sendHeartbeats(
            context.election().createVote(),
            acceptsLeadership(),
            shardContext.getDiskSpace(),
            shardContext.memory().getCursors().getReplicaBudgetBytes(),
            sampleServingPartitions.get(),
            context.clock().createStamp());
  }

  /** A replica that is damaged or still being filled does not keep the others from leading. */
  private boolean acceptsLeadership() {
    return !isResigning()
        && !detector.isDemoted()
        && !isCutOff()
        && shard.getReplicas().stream()
            .filter(replica -> replica.isVoter() && !replica.isDamaged())
            .allMatch(replica ->
                replica.getHealth().allowsLeaderships()
                    && !replica.getRestartCheck().getState().isAwaitingStandby()
                    && !replica.getRestartCheck().getState().needsNewEpoch());
  }

  /**
   * A leader without a lease answers nothing, and another replica may have one. A leader with a
   * hung disk keeps its followers, but refuses writes once its buffers are full.
   */
  private boolean isResigning() {
    return stopping || !context.lease().isValid() || storageMonitor.isHung();
  }

  /** A leader that alone is cut from the other cluster can neither replicate nor take an export. */
  private boolean isCutOff() {
    return cutOffTickCount >= CUT_OFF_TICK_COUNT;
  }

  /** Unlike {@link #isResigning}, this moves nothing while the neighbors are behind too. */
  private boolean isStorageBehind() {
    return storageMonitor.isBehind();
  }

  /** Runs every {@link FailureDetector#TICK_INTERVAL}. */
  public void tick() {
    storageMonitor.takeSample(
        shardContext.logStore().getWriteCount(),
        shardContext.logStore().getDurableWriteCount(),
        shardContext.rowStore().isOverloaded());
    detector.tick(
        new ServerCondition(
            isStorageBehind(),
            storageMonitor.isBehindNow(),
            context.scheduler().getBusyPercent(),
            hasExtraLeaderships(),
            isResigning(),
            context.getRole().isOwner() || context.metadata().getRoles().transition() != null),
        (serverId, probe) -> context.peers().send(serverId, Lane.CONTROL, probe));
    detector.listSuspectedServerIds().forEach(this::nominateSuccessors);
    demotedTickCount = detector.isDemoted() ? demotedTickCount + 1 : 0;
    saturatedTickCount = detector.isClusterSaturated() ? saturatedTickCount + 1 : 0;
    cutOffTickCount = context.peers().isAloneCutFromOtherCluster() ? cutOffTickCount + 1 : 0;
    updateClientPercent();
    if (!isOffline()) {
      shedLeaderships();
    }
    if (++tickCount % RETURN_INTERVAL_TICKS == 0) {
      balanceLeaders();
    }
    changeLog.logChanges(shard.getReplicas());
  }

  /** A gateway gets the answers to a whole pause at once. No client returns before that. */
  private void updateClientPercent() {
    LoadShare share = detector.getLoadShare();
    PauseWindow window = context.pauseWindow();
    if (window.isFenceNear() || window.isOpen()) {
      clientPercent =
          share.isRecentlyOverloaded() ? 0 : Math.min(clientPercent, share.getClientPercent());
    } else {
      clientPercent = share.getClientPercent();
    }
  }

  /** Passes on the leaderships above this server's share. Only a fault moves one in a pause. */
  private void shedLeaderships() {
    LoadShare share = detector.getLoadShare();
    if (context.pauseWindow().isOpen() && !detector.isDemoted()) {
      return;
    }
    if (detector.isUnresponsive()) {
      shedLeaderships(0, "SLOW", (_, _) -> true);
    } else if (detector.isDemoted() && share.isShedding()) {
      // Unlike a starved server, this one may refuse writes, so any server with capacity is better.
      shedLeaderships(
          share.getLeaderPercent(),
          "STORAGE_BEHIND",
          (_, id) -> detector.isAvailable(id) && isReadyToLead(id));
    } else if (context.pauseWindow().isFenceNear() && share.isRecentlyOverloaded()) {
      // The pause waits for the slowest leader of each cluster.
      shedLeaderships(
          0,
          "SWITCHOVER",
          (replica, id) -> isFaster(id) && replica.getHealth().canContinueLinksOn(id));
    } else if (share.isShedding() && (context.getRole().isOwner() || detector.isSaturated())) {
      // No write waits for a server of the Standby, as long as it keeps up.
      shedLeaderships(
          share.getLeaderPercent(),
          "STARVED",
          (replica, id) ->
              isFaster(id)
                  && detector.getAcceptedPercent(id) == 100
                  && replica.getHealth().canContinueLinksOn(id));
    }
  }

  private void shedLeaderships(
      int keptPercent, String cause, BiPredicate<Replica, Integer> isSuitableSuccessor) {
    int selfId = context.self().id();
    for (Replica replica : listLeaders()) {
      int partition = replica.getPartition();
      if (keptPercent < 100
          && !successors.isWithinShare(partition, selfId, keptPercent)
          && successors.hasResponsiveQuorumWithout(partition, selfId)
          && successors
              .findResponsiveSuccessor(partition, selfId)
              .filter(id -> isSuitableSuccessor.test(replica, id))
              .isPresent()) {
        transferLeadership(replica, true, cause);
      }
    }
  }

  private boolean isFaster(int serverId) {
    return detector.hasHeadroom(serverId) && isReadyToLead(serverId);
  }

  private boolean hasExtraLeaderships() {
    int leaderCount = listLeaders().size();
    return 100 * leaderCount
        >= EXTRA_LEADER_PERCENT * successors.countPreferred(context.self().id());
  }

  private int countPerStep() {
    return Math.ceilDiv(shard.getReplicas().size(), REPLICAS_PER_MOVE);
  }

  /** Starts the elections for the partitions of a server whose connection has closed. */
  public void onDisconnect(int serverId) {
    detector.recordDisconnect(serverId);
    if (detector.findSuspicion(serverId) != null) {
      nominateSuccessors(serverId);
    }
  }

  /**
   * No write waits for an Offline cluster, and its leader may have the only copy of a lost tail.
   */
  private boolean isOffline() {
    return context.getRole() == Role.OFFLINE;
  }

  /** Only with the report can this server offer its lost tail to a successor that lacks it. */
  private boolean isAwaitingLossReport() {
    return isOffline()
        && context.metadata().getRoles().abandonment() != null
        && context.getView().findAbandonmentReport() == null;
  }

  /**
   * While this server's storage is behind, every commit needs the suspect, so a takeover would only
   * add an election to its stall. Raft's timeout still replaces a leader that does not resume.
   */
  private boolean needsSuspectForCommits(int suspectId) {
    return detector.isDemoted()
        && isStorageBehind()
        && detector.findSuspicion(suspectId) != Suspicion.DISCONNECTED;
  }

  private void nominateSuccessors(int suspectId) {
    if (isOffline() || needsSuspectForCommits(suspectId)) {
      return;
    }
    for (Replica replica : shard.getReplicas()) {
      if (replica.getHealth().getLeaderServerId() == suspectId) {
        successors
            .findResponsiveSuccessor(replica.getPartition(), suspectId)
            .ifPresent(replica.getHealth()::nominateSuccessor);
        changeLog.recordEvent(
            "suspecting leader="
                + context.peers().getPeer(suspectId).getServer().name()
                + ", cause="
                + detector.findSuspicion(suspectId),
            replica.getPartition());
      }
    }
  }

  /**
   * During a switchover, no partition returns to its preferred leader. A leader outside the
   * placement still moves: the other cluster reports its progress only to the placement, so that
   * leader would stall the drain.
   */
  private void balanceLeaders() {
    boolean switching =
        context.metadata().getRoles().hasTransition(Transition.Kind.SWITCHOVER)
            || context.pauseWindow().isOpen();
    var returnable = new ArrayList<Replica>();
    for (Replica replica : listLeaders()) {
      if (isResigning()) {
        transferLeadership(replica, true, describeResignation());
      } else if (isCutOff() && !isAwaitingLossReport()) {
        transferLeadership(replica, true, "CUT_OFF");
      } else if (!replica.isPlaced()) {
        transferLeadership(replica, false, "PLACEMENT");
      } else if (!switching && !context.clock().isHealthy(context.self().id())) {
        transferLeadership(replica, false, "CLOCK_OFFSET");
      } else if (!switching && (isReturnable(replica) || hasOtherPlannedLeader(replica))) {
        returnable.add(replica);
      }
    }
    long neighborCount = detector.countNeighbors();
    if (neighborCount > NEIGHBORS_PER_RETURN
        && context.scheduler().getRandom().nextLong(neighborCount) >= NEIGHBORS_PER_RETURN) {
      return;
    }
    // A partition that cannot move must not block the others.
    Collections.shuffle(returnable, context.scheduler().getRandom());
    returnable.stream()
        .limit(countPerStep())
        .forEach(replica -> {
          boolean preferred = isReturnable(replica);
          transferLeadership(replica, !preferred, preferred ? "PREFERRED_LEADER" : "LOAD");
        });
  }

  private String describeResignation() {
    if (stopping) {
      return "STOPPING";
    }
    return context.lease().isValid() ? "STORAGE_BEHIND" : "NO_LEASE";
  }

  private boolean isReturnable(Replica replica) {
    int preferredId = getPreferredId(replica);
    // A transfer passes through the successor three times, while the partition's writes wait.
    return isReadyToLead(preferredId)
        && !detector.isLaterThanSelf(preferredId)
        && successors.isWithinShare(
            replica.getPartition(), preferredId, detector.getAcceptedPercent(preferredId));
  }

  /** The longest log wins a takeover, so one follower may lead all partitions of a server. */
  private boolean hasOtherPlannedLeader(Replica replica) {
    int preferredId = getPreferredId(replica);
    return !isOffline()
        && detector.findSuspicion(preferredId) != null
        && !context.peers().acceptsLeadership(preferredId)
        && successors
            .findResponsiveSuccessor(replica.getPartition(), preferredId)
            .filter(this::isReadyToLead)
            .filter(id -> detector.getAcceptedPercent(id) == 100)
            .filter(replica.getHealth()::canContinueLinksOn)
            .isPresent();
  }

  private boolean isReadyToLead(int serverId) {
    return context.peers().acceptsLeadership(serverId) && context.clock().isHealthy(serverId);
  }

  private int getPreferredId(Replica replica) {
    return context
        .metadata()
        .getTopology()
        .getReplicas(context.getCluster(), replica.getPartition())
        .getFirst();
  }

  private List<Replica> listLeaders() {
    return shard.getReplicas().stream().filter(Replica::isLeader).toList();
  }

  private void transferLeadership(Replica replica, boolean resigning, String cause) {
    replica.balanceLeadership(resigning);
    if (replica.getHealth().isTransferring()) {
      changeLog.recordEvent("transferring leaderships, cause=" + cause, replica.getPartition());
    }
  }

  @Override
  public void collectProblems(List<Problem> problems) {
    if (demotedTickCount >= PROBLEM_TICK_COUNT) {
      problems.add(
          new Problem(
              Problem.Kind.SLOW_SERVER,
              context.getCluster(),
              context.self().name(),
              null,
              isStorageBehind()
                  ? "the server's storage is behind, so other replicas lead its partitions; check its disk"
                  : "the server responds much later than its peers, so other replicas lead its partitions; check its CPU and network"));
    }
    if (saturatedTickCount >= PROBLEM_TICK_COUNT) {
      problems.add(
          new Problem(
              Problem.Kind.SATURATED,
              context.getCluster(),
              null,
              null,
              "the CPU or the storage of most servers has had no capacity left for 10 s; add servers, or lower the load"));
    }
  }

  /**
   * Passes on every leadership for a shutdown. Runs {@code onResigned} once none can be passed on,
   * or after a timeout.
   */
  public void resignAll(Runnable onResigned) {
    stopping = true;
    sendHeartbeats();
    transferLeaderships(context.getNanoTime(), onResigned);
  }

  private void transferLeaderships(long startNanos, Runnable onResigned) {
    boolean transferable = shard.getReplicas().stream().anyMatch(Replica::hasSuccessor);
    if (transferable && context.getElapsedMillis(startNanos) < MAX_RESIGN_MILLIS) {
      balanceLeaders();
      context
          .scheduler()
          .schedule(RESIGN_POLL_INTERVAL, () -> transferLeaderships(startNanos, onResigned));
    } else {
      changeLog.logChanges(shard.getReplicas());
      onResigned.run();
    }
  }
}
