package io.batondb.core.partition.shard;

import io.batondb.core.common.IdentityStore;
import io.batondb.core.common.Responder;
import io.batondb.core.common.RestartEvidence;
import io.batondb.core.partition.ShardContext;
import io.batondb.core.partition.backup.BackupService;
import io.batondb.core.partition.change.FeedService;
import io.batondb.core.partition.change.ReplicaFeed;
import io.batondb.core.partition.link.RouterPool;
import io.batondb.core.partition.log.LogTrimmer;
import io.batondb.core.partition.read.RoleRecordCheck;
import io.batondb.core.partition.snapshot.SnapshotSlots;
import io.batondb.core.port.ServerLog;
import io.batondb.protocol.message.LeaderUpdate;
import io.batondb.protocol.message.PartitionRequest;
import io.batondb.protocol.runtime.Urgency;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The replicas that share one scheduler. It batches their work per event loop iteration, and
 * checkpoints their state together.
 */
public final class Shard implements ReplicaHost {
  private static final long MIN_CACHE_GROWTH_BYTES = 4 << 20;
  private static final long MIN_EARLY_FLUSH_BYTES = 1 << 20;
  private static final long MAX_CHECKPOINT_TASK_BYTES = 1 << 20;
  private static final Duration CHECKPOINT_TASK_INTERVAL = Duration.ofMillis(2);

  private final ShardContext context;
  private final Consumer<ShardReport> receiver;
  private final ShardOutbox outbox;
  private final ShippingTimer shippingTimer;
  private final RoleRecordCheck roleRecordCheck;
  private final RouterPool routers;
  private final BackupService backups;
  private final FeedService feeds;
  private final ReplicaDirectory directory;
  private List<Replica> unflushedReplicas = new ArrayList<>();

  /** Is swapped with {@link #unflushedReplicas} in each flush, and is otherwise empty. */
  private List<Replica> spareReplicas = new ArrayList<>();

  private final Runnable flushReplicas = this::flushReplicas;
  private final Runnable flushTask;
  private boolean flushScheduled;

  private boolean checkpointing;
  private boolean rewriting;
  private final SnapshotSlots snapshotSlots;

  /** A set, because a replica repeats its request for as long as a checkpoint takes. */
  private final Set<Runnable> checkpointRequests = new LinkedHashSet<>();

  private long checkpointedAtNanos;
  private long cacheGrowthBytes;

  public Shard(
      ShardContext context,
      BackupService backups,
      IdentityStore identities,
      Consumer<ShardReport> receiver) {
    this.context = context;
    this.receiver = receiver;
    flushTask = () -> context.logStore().groupWrites(flushReplicas);
    this.backups = backups;
    feeds = new FeedService(context, this::findFeed);
    outbox = new ShardOutbox(this::scheduleFlush);
    shippingTimer =
        new ShippingTimer(
            context.scheduler(),
            context.settings().shipInterval(),
            () -> context.getView().getRoles().transition() != null,
            this::shipRecords);
    roleRecordCheck = new RoleRecordCheck(context);
    routers = new RouterPool(context);
    snapshotSlots = new SnapshotSlots(context);
    directory = new ReplicaDirectory(context, this, identities);
    checkpointedAtNanos = context.getNanoTime();
  }

  public void start(RestartEvidence evidence) {
    directory.start(evidence);
  }

  /**
   * Returns whether every partition that is placed on this server has a replica that has caught up.
   */
  public boolean isCaughtUp() {
    return directory.isComplete()
        && getReplicas().stream().allMatch(replica -> replica.getHealth().isCaughtUp());
  }

  /** Returns the number of replicas that know of no leader. */
  public long countLeaderless() {
    return getReplicas().stream().filter(replica -> !replica.hasLeader()).count();
  }

  /** Returns the latest time in the replicas' streams, or 0. */
  public long getLastStreamTimeMillis() {
    return getReplicas().stream()
        .mapToLong(replica -> replica.getLog().getHead().timeMillis())
        .max()
        .orElse(0);
  }

  public @Nullable Replica findReplica(int partition) {
    return directory.findReplica(partition);
  }

  public List<Replica> getReplicas() {
    return directory.getReplicas();
  }

  /** See {@link ReplicaDirectory#renewReplica}. */
  public void renewReplica(int partition) {
    directory.renewReplica(partition);
  }

  /** See {@link ReplicaDirectory#retireReplica}. */
  public void retireReplica(int partition) {
    directory.retireReplica(partition);
  }

  /** See {@link ReplicaDirectory#renewDisk}. */
  public void renewDisk(String reason) {
    directory.renewDisk(reason);
  }

  public void handleRequest(PartitionRequest request, Responder responder) {
    Replica replica = findReplica(request.partition());
    if (replica != null) {
      replica.handleRequest(request, responder);
    } else {
      context.getView().getTopology().requirePartition(request.partition());
      responder.failNotLeader(request.partition(), 0);
    }
  }

  public FeedService getFeeds() {
    return feeds;
  }

  private @Nullable ReplicaFeed findFeed(int partition) {
    Replica replica = findReplica(partition);
    return replica == null ? null : replica.getFeed();
  }

  /** Returns the partitions that this server leads. */
  public LeaderUpdate getLeaderships() {
    return new LeaderUpdate(
        context.self().id(),
        getReplicas().stream()
            .filter(Replica::isLeader)
            .map(replica -> new LeaderUpdate.Leadership(replica.getPartition(), replica.getTerm()))
            .toList());
  }

  public void tick() {
    context.stageMetrics().recordTick(context.getNanoTime());
    getReplicas().forEach(Replica::tick);
    routers.closeDroppedTargets();
    checkpointStatesIfDue();
  }

  public void runMaintenance() {
    directory.reconcile();
    directory.recordConfirmation();
    directory.recordStandby();
    if (!isInPause()) {
      context
          .memory()
          .getCursors()
          .runMaintenance(
              getReplicas().stream().map(replica -> replica.getLog().getState()).toList(),
              context.peers().getMinCursorBudgetBytes(),
              context.getMonotonicMillis());
    }
    cacheGrowthBytes = 0;
    ServerLog logStore = context.logStore();
    logStore.setMinFreeDiskBytes(
        context.settings().diskReserveBytes() + context.rowStore().getMetrics().bufferedBytes());
    Map<Integer, Long> targets = LogTrimmer.findTargets(context);
    getReplicas()
        .forEach(replica ->
            replica.runMaintenance(
                getCacheShare(), targets.getOrDefault(replica.getGroupId(), 0L)));
    if (!rewriting && !targets.isEmpty()) {
      rewritePinningLogs(new HashMap<>(targets));
    }
  }

  /**
   * Rewrites one log at a time, which bounds the memory, and removes its entry from {@code
   * targets}.
   */
  private void rewritePinningLogs(Map<Integer, Long> targets) {
    Optional<Replica> next =
        getReplicas().stream()
            .filter(replica ->
                replica.getTrimmer().isPinning(targets.getOrDefault(replica.getGroupId(), 0L)))
            .findFirst();
    rewriting = next.isPresent();
    next.ifPresent(replica -> {
      targets.remove(replica.getGroupId());
      replica
          .getTrimmer()
          .rewriteEntries(() -> context.scheduler().execute(() -> rewritePinningLogs(targets)));
    });
  }

  /** Returns whether a switchover is in its pause window, which ends within seconds. */
  private boolean isInPause() {
    return context.scheduler().getUrgency() == Urgency.CRITICAL;
  }

  private long getCacheShare() {
    return context.settings().cacheBytes() / getReplicas().size();
  }

  private void checkpointStatesIfDue() {
    if (!checkpointing && (!checkpointRequests.isEmpty() || (isCheckpointDue() && !isInPause()))) {
      checkpointing = true;
      // A request that arrives during the encoding needs a later state, and so the next checkpoint.
      List<Runnable> requests = List.copyOf(checkpointRequests);
      checkpointRequests.clear();
      continueCheckpoint(new PendingCheckpoint(), requests);
    }
  }

  private boolean isCheckpointDue() {
    return context.rowStore().isCheckpointDue()
        || hasBufferedRowsOnFullDisk()
        || context.getElapsedMillis(checkpointedAtNanos)
            >= context.settings().checkpointInterval().toMillis();
  }

  /** Buffered rows count with their uncompressed size, so their flush may end the refusals. */
  private boolean hasBufferedRowsOnFullDisk() {
    return context.rowStore().getMetrics().bufferedBytes()
            > Math.max(MIN_EARLY_FLUSH_BYTES, context.settings().diskReserveBytes() / 16)
        && context.isDiskFull();
  }

  private void continueCheckpoint(PendingCheckpoint checkpoint, List<Runnable> requests) {
    long maxBytes = Math.clamp(context.settings().cacheBytes() / 64, 1, MAX_CHECKPOINT_TASK_BYTES);
    if (!checkpoint.encodeStates(getReplicas(), maxBytes)) {
      context
          .scheduler()
          .schedule(CHECKPOINT_TASK_INTERVAL, () -> continueCheckpoint(checkpoint, requests));
      return;
    }
    var states = new TreeMap<Integer, byte[]>();
    directory.prepareCheckpoint(states);
    List<Runnable> callbacks = checkpoint.collectStates(getReplicas(), states);
    context
        .rowStore()
        .checkpointStates(
            states,
            () -> {
              checkpointing = false;
              checkpointedAtNanos = context.getNanoTime();
              callbacks.forEach(Runnable::run);
              requests.forEach(Runnable::run);
            });
  }

  @Override
  public void requestFlush(Replica replica) {
    unflushedReplicas.add(replica);
    scheduleFlush();
  }

  private void scheduleFlush() {
    if (!flushScheduled) {
      flushScheduled = true;
      context.scheduler().execute(flushTask);
    }
  }

  private void flushReplicas() {
    flushScheduled = false;
    List<Replica> batch = unflushedReplicas;
    unflushedReplicas = spareReplicas;
    spareReplicas = batch;
    for (Replica replica : batch) {
      replica.flush();
      cacheGrowthBytes += replica.getTrimmer().takeCacheGrowth();
    }
    batch.clear();
    // Large rows can fill a small heap between two runs of the maintenance.
    if (cacheGrowthBytes > Math.max(MIN_CACHE_GROWTH_BYTES, context.settings().cacheBytes() / 2)) {
      cacheGrowthBytes = 0;
      getReplicas().forEach(replica -> replica.getTrimmer().releaseMemory(getCacheShare()));
    }
    outbox.takeReports(context.getView().getRoles().recoveryVersion()).forEach(receiver);
  }

  @Override
  public void requestShipping(boolean hasBacklog) {
    shippingTimer.requestRound(hasBacklog);
  }

  /** The partitions share connections, so the one that goes first changes with each round. */
  private void shipRecords() {
    List<Replica> replicas = getReplicas();
    int first = context.scheduler().getRandom().nextInt(replicas.size() + 1);
    for (int index = 0; index < replicas.size(); index++) {
      replicas.get((first + index) % replicas.size()).shipRecords();
    }
  }

  @Override
  public ShardOutbox getOutbox() {
    return outbox;
  }

  @Override
  public RoleRecordCheck getRoleRecordCheck() {
    return roleRecordCheck;
  }

  @Override
  public RouterPool getRouterPool() {
    return routers;
  }

  @Override
  public BackupService getBackups() {
    return backups;
  }

  @Override
  public SnapshotSlots getSnapshotSlots() {
    return snapshotSlots;
  }

  @Override
  public void requestCheckpoint(Runnable onCheckpointed) {
    checkpointRequests.add(onCheckpointed);
  }
}
