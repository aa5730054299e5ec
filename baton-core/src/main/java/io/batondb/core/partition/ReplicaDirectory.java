package io.batondb.core.partition;

import io.batondb.core.disk.DiskIdentity;
import io.batondb.core.log.AppliedLog;
import io.batondb.core.log.Keyspaces;
import io.batondb.core.peer.NodeContext;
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
 * has dismissed.
 */
final class ReplicaDirectory {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaDirectory.class);
  private static final byte[] NO_STATE = {};

  private final NodeContext context;
  private final ReplicaHost host;
  private final @Nullable Replica[] replicasByPartition;
  private final Set<Integer> deletedStateKeys = new TreeSet<>();
  private List<Replica> replicas = List.of();
  private List<Integer> placedPartitions = List.of();
  private long topologyVersion;
  private DiskIdentity identity;

  ReplicaDirectory(NodeContext context, ReplicaHost host, DiskIdentity identity) {
    this.context = context;
    this.host = host;
    this.identity = identity;
    replicasByPartition = new Replica[context.metadata().getTopology().partitionCount()];
  }

  void start() {
    identity
        .retiredGroupIds()
        .forEach(groupId ->
            deleteGroup(
                groupId, AppliedLog.readSavedKeyspaces(context.environment().rowStore(), groupId)));
    identity.members().keySet().forEach(this::startReplica);
    reconcile();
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
    replicas.stream().filter(Replica::isDismissed).forEach(this::removeReplica);
    Topology topology = context.metadata().getTopology();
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
                    && identity.retiredGroupIds().stream()
                        .noneMatch(groupId -> DiskIdentity.getPartition(groupId) == partition))
            .toList();
    if (!missing.isEmpty()) {
      missing.forEach(partition ->
          identity =
              identity.withMember(
                  partition, context.self().id(), context.getScheduler().getRandom()));
      identity.write(context.environment().logStore(), () -> {});
      missing.forEach(this::startReplica);
    }
  }

  private void startReplica(int partition) {
    var replica =
        new Replica(
            partition, Objects.requireNonNull(identity.members().get(partition)), context, host);
    replicasByPartition[partition] = replica;
    replicas = Stream.concat(replicas.stream(), Stream.of(replica)).toList();
    replica.start();
  }

  private void removeReplica(Replica replica) {
    LOGGER.info("deleting the replica of partition={}", replica.getPartition());
    Keyspaces keyspaces = replica.close();
    replicasByPartition[replica.getPartition()] = null;
    replicas = replicas.stream().filter(other -> !other.equals(replica)).toList();
    identity = identity.withoutMember(replica.getPartition());
    identity.write(
        context.environment().logStore(), () -> deleteGroup(replica.getGroupId(), keyspaces));
  }

  private void deleteGroup(int groupId, Keyspaces keyspaces) {
    context
        .environment()
        .logStore()
        .write(new LogWrite(groupId, LogPoint.ORIGIN, List.of(), NO_STATE), () -> {});
    keyspaces.dropAll();
    deletedStateKeys.add(groupId);
    host.requestSave(() -> {
      identity = identity.withoutRetiredGroup(groupId);
      identity.write(context.environment().logStore(), () -> {});
    });
  }

  /** Adds the deletions of states that the next save must make. */
  void prepareSave(Map<Integer, byte[]> states) {
    deletedStateKeys.forEach(groupId -> states.put(groupId, NO_STATE));
    deletedStateKeys.clear();
  }
}
