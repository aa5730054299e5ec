package io.batondb.core.partition.shard;

import io.batondb.core.common.DiskIdentity;
import io.batondb.core.common.IdentityStore;
import io.batondb.core.common.RestartEvidence;
import io.batondb.core.partition.ShardContext;
import io.batondb.core.partition.log.Keyspaces;
import io.batondb.core.partition.log.ReplicaCheckpoint;
import io.batondb.core.port.ServerLog;
import io.batondb.protocol.cluster.Topology;
import io.batondb.raft.LogPoint;
import io.batondb.raft.LogWrite;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Creates a server's replicas as the placement asks for them, and deletes those that their group
 * has removed.
 */
final class ReplicaDirectory {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaDirectory.class);
  private static final byte[] NO_STATE = {};

  private final ShardContext context;
  private final ReplicaHost host;
  private final IdentityStore identities;
  private final StoredWaits storedWaits;
  private final @Nullable Replica[] replicasByPartition;
  private final Set<Integer> deletedStateKeys = new TreeSet<>();
  private List<Replica> replicas = List.of();
  private List<Integer> placedPartitions = List.of();
  private long topologyVersion;
  private boolean standbyRecorded;

  ReplicaDirectory(ShardContext context, ReplicaHost host, IdentityStore identities) {
    this.context = context;
    this.host = host;
    this.identities = identities;
    storedWaits = new StoredWaits(context.logStore());
    replicasByPartition = new Replica[context.getView().getTopology().partitionCount()];
  }

  void start(RestartEvidence evidence) {
    DiskIdentity identity = identities.getIdentity();
    identity
        .retiredGroupIds()
        .forEach(groupId ->
            deleteGroup(
                groupId, ReplicaCheckpoint.readCheckpointedKeyspaces(context.rowStore(), groupId)));
    identity.members().keySet().forEach(this::startReplica);
    replicas.forEach(replica -> replica.getRestartCheck().applyEvidence(evidence, storedWaits));
    // The replicas have stored what these flags say about their logs.
    for (int groupId :
        List.of(ServerLog.DROPPED_BATCH_GROUP_ID, ServerLog.SUSPECTED_COPY_GROUP_ID)) {
      if (evidence.isDoubtful() || context.logStore().hasRecoveredState(groupId)) {
        context.logStore().writeFlag(groupId, false);
      }
    }
    standbyRecorded = context.logStore().hasRecoveredState(ServerLog.STANDBY_GROUP_ID);
    recordStandby();
    watchLogDamage();
    reconcile();
  }

  /** Records whether the next start must wait for the Standby, as until every stream continues. */
  void recordConfirmation() {
    replicas.forEach(replica -> replica.getRestartCheck().checkProgress());
    storedWaits.storeWaits(replicas);
  }

  /**
   * Tells the next start whether the other cluster may have records that this disk lacks. It may
   * have those of an uncertain log even if it has gone Offline since.
   */
  void recordStandby() {
    boolean hasStandby =
        context.getView().getRoles().hasStandby(context.getCluster())
            || (standbyRecorded
                && replicas.stream().anyMatch(replica -> replica.getRestartCheck().isUncertain()));
    if (hasStandby != standbyRecorded) {
      standbyRecorded = hasStandby;
      context.logStore().writeFlag(ServerLog.STANDBY_GROUP_ID, hasStandby);
    }
  }

  private void watchLogDamage() {
    context
        .logStore()
        .setDamageListener((groupId, index) ->
            replicas.stream()
                .filter(replica -> replica.getGroupId() == groupId)
                .forEach(replica -> replica.getDamageRepair().recordDamagedEntry(index)));
  }

  /** Returns a list that never changes. */
  List<Replica> getReplicas() {
    return replicas;
  }

  @Nullable Replica findReplica(int partition) {
    return partition >= 0 && partition < replicasByPartition.length
        ? replicasByPartition[partition]
        : null;
  }

  /** Returns whether every partition that is placed on this server has a replica. */
  boolean isComplete() {
    return placedPartitions.stream().allMatch(partition -> findReplica(partition) != null);
  }

  void reconcile() {
    replicas.stream()
        .filter(Replica::isDiverged)
        .map(Replica::getPartition)
        .forEach(this::retireReplica);
    replicas.stream().filter(Replica::isRemoved).forEach(this::removeReplica);
    Topology topology = context.getView().getTopology();
    if (topology.version() != topologyVersion) {
      topologyVersion = topology.version();
      placedPartitions = topology.getPartitions(context.self());
    }
    // A new replica reuses the keyspaces of the partition's retired one, so it waits until those
    // are dropped.
    List<Integer> missing =
        placedPartitions.stream()
            .filter(partition ->
                findReplica(partition) == null
                    && identities.getIdentity().retiredGroupIds().stream()
                        .noneMatch(groupId -> DiskIdentity.getPartition(groupId) == partition))
            .toList();
    if (!missing.isEmpty()) {
      DiskIdentity identity = identities.getIdentity();
      for (int partition : missing) {
        identity = identity.withMember(partition, context.scheduler().getRandom());
      }
      identities.updateIdentity(identity, () -> {});
      missing.forEach(this::startReplica);
    }
  }

  /** Makes the replica of {@code partition}, if there is one, a new member that keeps its data. */
  void renewReplica(int partition) {
    Replica replica = findReplica(partition);
    if (replica != null) {
      renewMembers(
          List.of(replica),
          identities.getIdentity().withRenewedMember(partition, context.scheduler().getRandom()));
    }
  }

  /** Makes every replica a new member that keeps its data, on a disk with a new id. */
  void renewDisk(String reason) {
    renewMembers(
        replicas,
        identities.getIdentity().withRenewedDisk(reason, context.scheduler().getRandom()));
  }

  private void renewMembers(List<Replica> renewed, DiskIdentity identity) {
    List<Runnable> activations =
        renewed.stream()
            .map(replica -> replica.renewMember(getMember(identity, replica.getPartition()).id()))
            .toList();
    identities.updateIdentity(identity, () -> activations.forEach(Runnable::run));
  }

  /**
   * Takes the replica of {@code partition}, if there is one, out of its group. It is deleted once
   * it is idle, and an empty one takes its place.
   */
  void retireReplica(int partition) {
    Replica replica = findReplica(partition);
    if (replica != null) {
      renewReplica(partition);
      replica.retire();
    }
  }

  private static DiskIdentity.Member getMember(DiskIdentity identity, int partition) {
    return Objects.requireNonNull(identity.members().get(partition));
  }

  private void startReplica(int partition) {
    var replica =
        new Replica(partition, getMember(identities.getIdentity(), partition), context, host);
    replicasByPartition[partition] = replica;
    replicas = Stream.concat(replicas.stream(), Stream.of(replica)).toList();
    replica.start();
  }

  private void removeReplica(Replica replica) {
    LOGGER.info("deleting the replica of partition={}", replica.getPartition());
    Keyspaces keyspaces = replica.close();
    replicasByPartition[replica.getPartition()] = null;
    replicas = replicas.stream().filter(other -> !other.equals(replica)).toList();
    identities.updateIdentity(
        identities.getIdentity().withoutMember(replica.getPartition()),
        () -> deleteGroup(replica.getGroupId(), keyspaces));
  }

  private void deleteGroup(int groupId, Keyspaces keyspaces) {
    context.logStore().write(new LogWrite(groupId, LogPoint.ORIGIN, List.of(), NO_STATE), () -> {});
    keyspaces.dropAll();
    deletedStateKeys.add(groupId);
    deletedStateKeys.addAll(keyspaces.getCheckpointParts().listStateKeys());
    host.requestCheckpoint(() ->
        identities.updateIdentity(identities.getIdentity().withoutRetiredGroup(groupId), () -> {}));
  }

  /** Adds the deletions of states that the next checkpoint must make. */
  void prepareCheckpoint(Map<Integer, byte[]> states) {
    deletedStateKeys.forEach(stateKey -> states.put(stateKey, NO_STATE));
    deletedStateKeys.clear();
  }
}
