package io.batondb.core.partition;

import io.batondb.core.disk.DiskIdentity;
import io.batondb.core.link.RouterPool;
import io.batondb.core.peer.NodeContext;
import io.batondb.core.peer.PeerMessage;
import io.batondb.core.peer.Responder;
import io.batondb.core.port.ServerLog;
import io.batondb.core.snapshot.SnapshotSlots;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.cluster.RoleChange;
import io.batondb.protocol.message.LeaderUpdate;
import io.batondb.protocol.message.PartitionRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The replicas of one server. It batches their work per event loop iteration, and saves their state
 * together.
 */
public final class ReplicaSet implements Replica.Host {
  private final NodeContext context;
  private final Listener listener;
  private final RoleRecordCheck roleRecordCheck;
  private final RouterPool routers;
  private final @Nullable Replica[] replicasByPartition;
  private final List<Replica> replicas = new ArrayList<>();
  private final List<LeaderUpdate.Leadership> elections = new ArrayList<>();
  private final Map<Long, List<RoleChange.Watermark>> drainsByEpoch = new TreeMap<>();
  private List<Replica> unflushedReplicas = new ArrayList<>();
  private boolean flushScheduled;
  private boolean shippingScheduled;
  private boolean saving;
  private final SnapshotSlots snapshotSlots = new SnapshotSlots();
  private final List<Runnable> saveRequests = new ArrayList<>();
  private long savedAtNanos;

  /** Learns of the events of one iteration. */
  public interface Listener {
    void onElected(LeaderUpdate update);

    void onDrained(PeerMessage.DrainNotice notice);
  }

  public ReplicaSet(NodeContext context, Listener listener) {
    this.context = context;
    this.listener = listener;
    roleRecordCheck = new RoleRecordCheck(context);
    routers = new RouterPool(context);
    replicasByPartition = new Replica[context.metadata().getTopology().partitionCount()];
    savedAtNanos = context.getNanoTime();
  }

  public void start(DiskIdentity storedIdentity) {
    List<Integer> partitions = context.metadata().getTopology().getPartitions(context.self());
    DiskIdentity identity =
        storedIdentity.withPartitions(
            partitions, context.self().id(), context.getScheduler().getRandom());
    identity.write(context.environment().logStore(), () -> {});
    for (int partition : partitions) {
      var replica =
          new Replica(
              partition, Objects.requireNonNull(identity.members().get(partition)), context, this);
      replicasByPartition[partition] = replica;
      replicas.add(replica);
    }
    replicas.forEach(Replica::start);
  }

  public @Nullable Replica findReplica(int partition) {
    return partition >= 0 && partition < replicasByPartition.length
        ? replicasByPartition[partition]
        : null;
  }

  public List<Replica> getReplicas() {
    return replicas;
  }

  public void handleRequest(PartitionRequest request, Responder responder) {
    Replica replica = findReplica(request.partition());
    if (replica != null) {
      replica.handleRequest(request, responder);
    } else if (request.partition() >= 0 && request.partition() < replicasByPartition.length) {
      responder.failNotLeader(request.partition(), 0);
    } else {
      throw BatonException.invalid(
          "partition=%d must be from 0 to %d", request.partition(), replicasByPartition.length - 1);
    }
  }

  /** Returns the partitions that this server leads. */
  public LeaderUpdate getLeaderships() {
    return new LeaderUpdate(
        context.self().id(),
        replicas.stream()
            .filter(Replica::isLeader)
            .map(replica -> new LeaderUpdate.Leadership(replica.getPartition(), replica.getTerm()))
            .toList());
  }

  public void tick() {
    replicas.forEach(Replica::tick);
    saveStatesIfDue();
  }

  public void runMaintenance() {
    ServerLog logStore = context.environment().logStore();
    long budgetBytes =
        Math.min(
            context.settings().logBudgetBytes(),
            logStore.getSizeBytes() / 2 + logStore.getUsableDiskBytes() / 2);
    Map<Integer, Long> targets =
        logStore.getSizeBytes() > budgetBytes
            ? logStore.findCompactionTargets(budgetBytes)
            : Map.of();
    replicas.forEach(replica ->
        replica.runMaintenance(
            context.settings().cacheBytes() / replicas.size(),
            targets.getOrDefault(replica.getPartition(), 0L)));
  }

  private void saveStatesIfDue() {
    if (!saving
        && (!saveRequests.isEmpty()
            || context.environment().rowStore().isSaveDue()
            || context.getElapsedMillis(savedAtNanos)
                >= context.settings().saveInterval().toMillis())) {
      saving = true;
      var states = new TreeMap<Integer, byte[]>();
      List<Runnable> callbacks =
          Stream.concat(
                  replicas.stream().map(replica -> replica.prepareSave(states)),
                  saveRequests.stream())
              .toList();
      saveRequests.clear();
      context
          .environment()
          .rowStore()
          .saveStates(
              states,
              () -> {
                saving = false;
                savedAtNanos = context.getNanoTime();
                callbacks.forEach(Runnable::run);
              });
    }
  }

  @Override
  public void requestFlush(Replica replica) {
    unflushedReplicas.add(replica);
    scheduleFlush();
  }

  private void scheduleFlush() {
    if (!flushScheduled) {
      flushScheduled = true;
      context.getScheduler().execute(this::flush);
    }
  }

  private void flush() {
    flushScheduled = false;
    List<Replica> batch = unflushedReplicas;
    unflushedReplicas = new ArrayList<>();
    batch.forEach(Replica::flush);
    if (!elections.isEmpty()) {
      listener.onElected(new LeaderUpdate(context.self().id(), List.copyOf(elections)));
      elections.clear();
    }
    if (!drainsByEpoch.isEmpty()) {
      var drains = new TreeMap<>(drainsByEpoch);
      drainsByEpoch.clear();
      drains.forEach((epoch, watermarks) ->
          listener.onDrained(new PeerMessage.DrainNotice(epoch, watermarks)));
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
    int first = context.getScheduler().getRandom().nextInt(replicas.size());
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
