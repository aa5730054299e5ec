package io.batondb.core.node;

import io.batondb.core.control.ControlContext;
import io.batondb.core.control.disk.DiskRegistration;
import io.batondb.core.message.DiskObservation;
import io.batondb.core.message.MemberIds;
import io.batondb.core.message.ResumeMessage;
import io.batondb.core.partition.shard.Replica;
import io.batondb.core.partition.shard.Shard;
import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.protocol.cluster.Topology;
import io.batondb.protocol.runtime.Lane;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Keeps the replicas of a run that has started without the role store out of their groups, until
 * the groups' other servers have stored that run. Any later quorum then has a server that refuses
 * an image of the previous stop, so that stop's marker is final. See
 * journal/restart-without-role-store.md.
 */
final class ResumeGuard {
  private final ControlContext context;
  private final DiskRegistration registration;
  private final Shard shard;

  /** The servers that have stored this run. */
  private final Set<Integer> informedServerIds = new HashSet<>();

  private final Set<Integer> admittedPartitions = new HashSet<>();

  ResumeGuard(ControlContext context, DiskRegistration registration, Shard shard) {
    this.context = context;
    this.registration = registration;
    this.shard = shard;
    informedServerIds.add(context.self().id());
  }

  /** Runs at the start, and every 200 ms. */
  void sendNotices() {
    DiskObservation run = registration.findUnregisteredRun();
    if (run == null) {
      return;
    }
    for (ServerInfo server : context.metadata().getTopology().getServers(context.getCluster())) {
      if (!informedServerIds.contains(server.id())) {
        context.peers().send(server.id(), Lane.CONTROL, new ResumeMessage.Notice(run));
      }
    }
  }

  void receiveMessage(int serverId, ResumeMessage message) {
    switch (message) {
      case ResumeMessage.Notice(DiskObservation run) ->
          registration
              .getResumedRuns()
              .storeRun(
                  serverId,
                  run,
                  context.metadata().getTopology(),
                  () ->
                      context
                          .peers()
                          .send(serverId, Lane.CONTROL, new ResumeMessage.Stored(run.runId())));
      case ResumeMessage.Stored(long runId) -> {
        if (runId == registration.getIdentity().runs().getLast().id()) {
          informedServerIds.add(serverId);
        }
      }
    }
  }

  /** Returns whether the replica of {@code partition} may process Raft messages. */
  boolean admitPartition(int partition) {
    if (!registration.isUnregistered() || admittedPartitions.contains(partition)) {
      return true;
    }
    Topology topology = context.metadata().getTopology();
    Replica replica = shard.findReplica(partition);
    Stream<Long> voterIds =
        replica == null ? Stream.of() : replica.getRestartCheck().listVoters().stream();
    boolean informed =
        Stream.concat(
                topology.getReplicas(context.getCluster(), partition).stream(),
                voterIds.map(MemberIds::getServerId))
            .allMatch(id -> informedServerIds.contains(id) || topology.findServer(id) == null);
    if (informed && replica != null) {
      admittedPartitions.add(partition);
    }
    return informed;
  }
}
