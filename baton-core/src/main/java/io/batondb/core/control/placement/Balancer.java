package io.batondb.core.control.placement;

import io.batondb.core.control.ControlContext;
import io.batondb.core.control.ControllerMandate;
import io.batondb.core.control.metadata.Documents;
import io.batondb.core.control.port.RoleStore;
import io.batondb.core.control.status.StatusCollector;
import io.batondb.core.control.topology.MovePlanner;
import io.batondb.core.control.topology.Placement;
import io.batondb.core.message.PartitionRecovery;
import io.batondb.protocol.Message;
import io.batondb.protocol.cluster.PairStatus;
import io.batondb.protocol.cluster.Problem;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.protocol.cluster.Topology;
import io.batondb.protocol.cluster.Transition;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Changes its cluster's placement and grantors, on the controller, while no role change is in
 * progress. The Active also changes its placement during a rejoin.
 */
public final class Balancer {
  private static final Logger LOGGER = LoggerFactory.getLogger(Balancer.class);

  /** A discarded copy frees its space again, so the free space does not show that it failed. */
  private static final long FULL_SERVER_MILLIS = 300_000;

  private final ControlContext context;
  private final StatusCollector statusCollector;
  private final ControllerMandate mandate;
  private final HotPartitionDetector detector = new HotPartitionDetector();
  private final Map<Integer, Long> fullAtMillisByServerId = new TreeMap<>();
  private List<Object> settledInputs = List.of();
  private boolean running;

  public Balancer(ControlContext context, StatusCollector statusCollector) {
    this.context = context;
    this.statusCollector = statusCollector;
    mandate = new ControllerMandate(context);
  }

  /** Runs every second. */
  public void advance() {
    RoleRecord roles = context.metadata().getRoles();
    if (running
        || isHeldByRoleChange(roles)
        || !context.election().isController()
        || !mandate.checkMandate()) {
      return;
    }
    Topology topology = context.metadata().getTopology();
    List<Integer> usableIds =
        findServers(
            topology,
            serverId -> !topology.drainingServerIds().contains(serverId) && isResponsive(serverId));
    Set<Integer> vacatedIds =
        Set.copyOf(
            findServers(
                topology,
                serverId -> topology.drainingServerIds().contains(serverId) || isDead(serverId)));
    List<RoleRecord.Grantors> grantors = planGrantors(roles, usableIds, vacatedIds);
    fullAtMillisByServerId
        .values()
        .removeIf(millis -> context.getMonotonicMillis() - millis > FULL_SERVER_MILLIS);
    List<Object> inputs =
        List.of(topology.version(), usableIds, vacatedIds, fullAtMillisByServerId.size());
    if (roles.transition() == null && !grantors.equals(roles.grantors())) {
      // With an old topology, a server that has been removed could become a grantor.
      commit(
          Documents.ROLES,
          roles.version(),
          roles.withGrantors(grantors),
          new RoleStore.Check(Documents.TOPOLOGY, topology.version()));
    } else if (!inputs.equals(settledInputs) || detector.isDue(context.getMonotonicMillis())) {
      running = true;
      statusCollector.collectStatus(status -> {
        running = false;
        recordFullServers(topology, status);
        settledInputs =
            planMoves(
                    topology,
                    status.getCluster(context.getCluster()).partitions(),
                    usableIds,
                    vacatedIds)
                ? List.of()
                : inputs;
      });
    }
  }

  /** A rejoin can copy for many hours, during which the Active has the only replicas. */
  private boolean isHeldByRoleChange(RoleRecord roles) {
    Transition transition = roles.transition();
    return transition != null
        && !(transition.kind() == Transition.Kind.REJOIN
            && roles.getOwner().equals(context.getCluster()));
  }

  private void recordFullServers(Topology topology, PairStatus status) {
    for (ServerInfo server : topology.getServers(context.getCluster())) {
      if (status.problems().stream()
          .anyMatch(problem ->
              problem.kind() == Problem.Kind.COPY_LACKS_SPACE
                  && server.name().equals(problem.server()))) {
        fullAtMillisByServerId.put(server.id(), context.getMonotonicMillis());
      }
    }
  }

  private List<Integer> findServers(Topology topology, Predicate<Integer> filter) {
    return topology.getServers(context.getCluster()).stream()
        .map(ServerInfo::id)
        .filter(filter)
        .toList();
  }

  /** The age of a server that has sent no heartbeat counts from its addition, or this start. */
  private boolean isResponsive(int serverId) {
    return getHeartbeatAgeMillis(serverId) < 1000
        && (serverId == context.self().id() || context.peers().isAlive(serverId));
  }

  private long getHeartbeatAgeMillis(int serverId) {
    return serverId == context.self().id() ? 0 : context.peers().getHeartbeatAgeMillis(serverId);
  }

  /**
   * A replaced list stays until a majority of it has a later record, since a lease may still be
   * renewed from it.
   */
  private List<RoleRecord.Grantors> planGrantors(
      RoleRecord roles, List<Integer> usableIds, Set<Integer> vacatedIds) {
    List<RoleRecord.Grantors> lists = roles.getGrantors(context.getCluster());
    RoleRecord.Grantors current = lists.getLast();
    var next = new ArrayList<>(roles.grantors());
    next.removeIf(list ->
        list.cluster().equals(context.getCluster())
            && !list.equals(current)
            && context.grantors().hasConfirmed(list, roles.version()));
    var serverIds = new ArrayList<>(current.serverIds());
    serverIds.replaceAll(serverId ->
        !vacatedIds.contains(serverId)
            ? serverId
            : usableIds.stream()
                .filter(usable -> !serverIds.contains(usable))
                .max(Comparator.comparing(usable -> getZone(usable).equals(getZone(serverId))))
                .orElse(serverId));
    resizeGrantors(serverIds, usableIds);
    var replacement = new RoleRecord.Grantors(context.getCluster(), List.copyOf(serverIds));
    if (!replacement.equals(current)) {
      next.remove(replacement);
      next.add(replacement);
    }
    return next;
  }

  /** Gives a cluster that has grown or shrunk as many grantors as a partition has replicas. */
  private void resizeGrantors(List<Integer> serverIds, List<Integer> usableIds) {
    Topology topology = context.metadata().getTopology();
    int grantorCount = Placement.getReplicaCount(topology, context.getCluster());
    for (Integer drainingId : topology.drainingServerIds()) {
      if (serverIds.size() > grantorCount) {
        serverIds.remove(/* element */ drainingId);
      }
    }
    for (int usableId : usableIds) {
      if (serverIds.size() < grantorCount && !serverIds.contains(usableId)) {
        serverIds.add(usableId);
      }
    }
  }

  private String getZone(int serverId) {
    return Objects.requireNonNull(context.metadata().getTopology().findServer(serverId)).zone();
  }

  /**
   * Returns whether there is more to do. A partition without a leader stays, because it could not
   * complete a move.
   */
  private boolean planMoves(
      Topology topology,
      List<PairStatus.PartitionStatus> partitions,
      List<Integer> usableIds,
      Set<Integer> vacatedIds) {
    if (partitions.isEmpty()) {
      return true;
    }
    boolean hasStandby =
        context.getRole().isOwner()
            && context.metadata().getRoles().getPeer(context.getCluster()) != null;
    detector.measureIfDue(partitions, hasStandby, context.getMonotonicMillis());
    Set<Integer> hotPartitions = detector.getHotPartitions();
    var joining = new HashMap<Integer, List<Integer>>();
    IntStream.range(0, topology.partitionCount())
        .forEach(partition -> joining.put(partition, List.of()));
    for (PairStatus.PartitionStatus partition : partitions) {
      if (isBeingRecovered(partition.partition())) {
        continue;
      }
      List<Integer> replicas = topology.getReplicas(context.getCluster(), partition.partition());
      if (partition.voterIds().size() == replicas.size()
          && partition.voterIds().containsAll(replicas)) {
        joining.remove(partition.partition());
      } else {
        joining.put(
            partition.partition(),
            replicas.stream()
                .filter(serverId -> !partition.voterIds().contains(serverId))
                .toList());
      }
    }
    List<List<Integer>> planned =
        MovePlanner.planPlacement(
            topology,
            context.getCluster(),
            new MovePlanner.Conditions(
                usableIds,
                vacatedIds,
                joining,
                hotPartitions,
                detector.findPersistentlyHotPartitions(),
                Set.copyOf(fullAtMillisByServerId.keySet())));
    List<List<Integer>> current = topology.getPlacement(context.getCluster());
    // The planner takes even a moving partition off a vacated server.
    List<List<Integer>> placement =
        IntStream.range(0, planned.size())
            .mapToObj(partition -> (isBeingRecovered(partition) ? current : planned).get(partition))
            .toList();
    if (!placement.equals(current)) {
      LOGGER.info(
          "changing the placement of cluster={}; vacated serverIds={}, hot partitions={}",
          context.getCluster(),
          vacatedIds,
          hotPartitions);
      commit(
          Documents.TOPOLOGY,
          topology.version(),
          topology.withPlacement(context.getCluster(), placement),
          // A recovery that this server has not learned of has changed the role record.
          new RoleStore.Check(Documents.ROLES, context.metadata().getRoles().version()));
      return true;
    }
    return !joining.isEmpty();
  }

  /** A leader of the old group may still report, and a move could take the seed's placement. */
  private boolean isBeingRecovered(int partition) {
    PartitionRecovery recovery =
        context
            .metadata()
            .getRecoveries()
            .findRecovery(context.getCluster(), partition, context.generation());
    return recovery != null && recovery.stage() != PartitionRecovery.Stage.ESTABLISHED;
  }

  private boolean isDead(int serverId) {
    return getHeartbeatAgeMillis(serverId) > context.settings().rebuildDelay().toMillis();
  }

  private void commit(
      String path, long expectedVersion, Message document, RoleStore.Check... checks) {
    running = true;
    var operations = new ArrayList<RoleStore.Operation>(List.of(checks));
    operations.add(Documents.put(path, expectedVersion, document));
    context.commitAndPublish(operations, List.of(document), _ -> running = false);
  }
}
