package io.batondb.core.partition;

import io.batondb.core.disk.DiskRegistration;
import io.batondb.core.link.RouterPool;
import io.batondb.core.peer.NodeContext;
import io.batondb.core.peer.PeerMessage;
import io.batondb.core.peer.Responder;
import io.batondb.core.port.ServerLog;
import io.batondb.core.snapshot.SnapshotSlots;
import io.batondb.protocol.cluster.RoleChange;
import io.batondb.protocol.message.LeaderUpdate;
import io.batondb.protocol.message.PartitionRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The replicas of one server. It batches their work per event loop iteration, and saves their state
 * together.
 */
public final class ReplicaSet implements ReplicaHost {
  private static final long MIN_CACHE_GROWTH_BYTES = 4 << 20;
  private static final long MAX_SAVE_TASK_BYTES = 1 << 20;
  private static final Duration SAVE_TASK_INTERVAL = Duration.ofMillis(2);

  private final NodeContext context;
  private final Listener listener;
  private final RoleRecordCheck roleRecordCheck;
  private final RouterPool routers;
  private final ReplicaDirectory directory;
  private final List<LeaderUpdate.Leadership> elections = new ArrayList<>();
  private final Map<Long, List<RoleChange.Watermark>> drainsByEpoch = new TreeMap<>();
  private List<Replica> unflushedReplicas = new ArrayList<>();
  private boolean flushScheduled;
  private boolean shippingScheduled;
  private boolean saving;
  private boolean rewriting;
  private final SnapshotSlots snapshotSlots = new SnapshotSlots();
  private final List<Runnable> saveRequests = new ArrayList<>();
  private long savedAtNanos;
  private long cacheGrowthBytes;

  /** Learns of the events of one iteration. */
  public interface Listener {
    void onElected(LeaderUpdate update);

    void onDrained(PeerMessage.DrainNotice notice);
  }

  public ReplicaSet(NodeContext context, DiskRegistration registration, Listener listener) {
    this.context = context;
    this.listener = listener;
    roleRecordCheck = new RoleRecordCheck(context);
    routers = new RouterPool(context);
    directory = new ReplicaDirectory(context, this, registration);
    savedAtNanos = context.getNanoTime();
  }

  public void start() {
    directory.start();
  }

  /**
   * Returns whether every partition that is placed on this server has a replica that has caught up.
   */
  public boolean isCaughtUp() {
    return directory.isComplete() && getReplicas().stream().allMatch(Replica::isCaughtUp);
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
      context.metadata().getTopology().requirePartition(request.partition());
      responder.failNotLeader(request.partition(), 0);
    }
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
    getReplicas().forEach(Replica::tick);
    routers.closeDroppedTargets();
    saveStatesIfDue();
  }

  public void runMaintenance() {
    directory.reconcile();
    cacheGrowthBytes = 0;
    ServerLog logStore = context.environment().logStore();
    long budgetBytes = context.getLogBudgetBytes();
    Map<Integer, Long> targets =
        logStore.getSizeBytes() > budgetBytes
            ? logStore.findCompactionTargets(budgetBytes)
            : Map.of();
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
          .rewriteEntries(() -> context.getScheduler().execute(() -> rewritePinningLogs(targets)));
    });
  }

  private long getCacheShare() {
    return context.settings().cacheBytes() / getReplicas().size();
  }

  private void saveStatesIfDue() {
    if (!saving
        && (!saveRequests.isEmpty()
            || context.environment().rowStore().isSaveDue()
            || context.getElapsedMillis(savedAtNanos)
                >= context.settings().saveInterval().toMillis())) {
      saving = true;
      // A request that arrives during the encoding needs a later state, and so the next save.
      List<Runnable> requests = List.copyOf(saveRequests);
      saveRequests.clear();
      continueSave(new PendingSave(), requests);
    }
  }

  private void continueSave(PendingSave save, List<Runnable> requests) {
    long maxBytes = Math.clamp(context.settings().cacheBytes() / 64, 1, MAX_SAVE_TASK_BYTES);
    if (!save.encodeStates(getReplicas(), maxBytes)) {
      context.getScheduler().schedule(SAVE_TASK_INTERVAL, () -> continueSave(save, requests));
      return;
    }
    var states = new TreeMap<Integer, byte[]>();
    directory.prepareSave(states);
    List<Runnable> callbacks = save.collectStates(getReplicas(), states);
    context
        .environment()
        .rowStore()
        .saveStates(
            states,
            () -> {
              saving = false;
              savedAtNanos = context.getNanoTime();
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
      context.getScheduler().execute(this::flushReplicas);
    }
  }

  private void flushReplicas() {
    flushScheduled = false;
    List<Replica> batch = unflushedReplicas;
    unflushedReplicas = new ArrayList<>();
    for (Replica replica : batch) {
      replica.flush();
      cacheGrowthBytes += replica.getTrimmer().takeCacheGrowth();
    }
    // Large rows can fill a small heap between two runs of the maintenance.
    if (cacheGrowthBytes > Math.max(MIN_CACHE_GROWTH_BYTES, context.settings().cacheBytes() / 2)) {
      cacheGrowthBytes = 0;
      getReplicas().forEach(replica -> replica.getTrimmer().releaseMemory(getCacheShare()));
    }
    if (!elections.isEmpty()) {
      listener.onElected(new LeaderUpdate(context.self().id(), List.copyOf(elections)));
      elections.clear();
    }
    if (!drainsByEpoch.isEmpty()) {
      var drains = new TreeMap<>(drainsByEpoch);
      drainsByEpoch.clear();
      drains.forEach((epoch, watermarks) ->
          listener.onDrained(
              new PeerMessage.DrainNotice(
                  epoch, context.metadata().getRoles().recoveryVersion(), watermarks)));
    }
  }

  @Override
  public void requestShipping() {
    if (!shippingScheduled) {
      shippingScheduled = true;
      context
          .getScheduler()
          .schedule(
              context.settings().shipInterval(),
              () -> {
                shippingScheduled = false;
                shipRecords();
              });
    }
  }

  /** The partitions share connections, so the one that goes first changes with each round. */
  private void shipRecords() {
    List<Replica> replicas = getReplicas();
    int first = context.getScheduler().getRandom().nextInt(replicas.size() + 1);
    for (int index = 0; index < replicas.size(); index++) {
      replicas.get((first + index) % replicas.size()).shipRecords();
    }
  }

  @Override
  public void onElected(int partition, long term) {
    elections.add(new LeaderUpdate.Leadership(partition, term));
    scheduleFlush();
  }

  @Override
  public void onDrained(long epoch, RoleChange.Watermark watermark) {
    drainsByEpoch.computeIfAbsent(epoch, key -> new ArrayList<>()).add(watermark);
    scheduleFlush();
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
  public SnapshotSlots getSnapshotSlots() {
    return snapshotSlots;
  }

  @Override
  public void requestSave(Runnable onSaved) {
    saveRequests.add(onSaved);
  }
}
