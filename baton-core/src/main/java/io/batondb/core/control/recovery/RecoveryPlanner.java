package io.batondb.core.control.recovery;

import static io.batondb.core.message.PartitionRecovery.UNLIMITED;

import io.batondb.core.message.PartitionRecovery;
import io.batondb.core.message.ReplicaCopy;
import io.batondb.protocol.cluster.RecoveryPlan;
import io.batondb.protocol.cluster.Role;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.protocol.cluster.Topology;
import io.batondb.protocol.cluster.Transition;
import io.batondb.protocol.message.AdminRequest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides, without I/O, which partitions of one cluster need a new group, and from which copy. */
final class RecoveryPlanner {
  private final AdminRequest.RecoverPartitions request;
  private final String cluster;
  private final @Nullable String otherCluster;
  private final RoleRecord roles;
  private final Topology topology;
  private final CutLimit cutLimit;
  private final Survey survey;
  private final boolean owner;
  private final List<RecoveryPlan.Step> steps = new ArrayList<>();
  private final List<PartitionRecovery> decisions = new ArrayList<>();
  private final Blockers blockers = new Blockers();

  RecoveryPlanner(
      AdminRequest.RecoverPartitions request, Topology topology, CutLimit cutLimit, Survey survey) {
    this.request = request;
    this.topology = topology;
    this.cutLimit = cutLimit;
    this.survey = survey;
    cluster = request.cluster();
    roles = cutLimit.roles();
    otherCluster = roles.getPeer(cluster);
    owner = roles.getOwner().equals(cluster);
    IntStream.range(0, topology.partitionCount())
        .filter(
            partition -> request.partitions().isEmpty() || request.partitions().contains(partition))
        .forEach(this::planPartition);
    if (!decisions.isEmpty()) {
      checkPair();
    }
  }

  RecoveryPlan getPlan() {
    return new RecoveryPlan(
        cluster, roles.epoch(), owner, List.copyOf(steps), blockers.describe(), false);
  }

  /** Returns the entries that the role record needs, without those that it has already. */
  List<PartitionRecovery> getDecisions() {
    return decisions;
  }

  /** Returns whether too few grantors respond for a running failover to promote this cluster. */
  boolean isFailoverAwaitingGrantors() {
    return roles.hasTransition(Transition.Kind.FAILOVER)
        && roles.getRole(cluster) == Role.STANDBY_TO_ACTIVE
        && !survey.haveGrantorsResponded(roles, cluster);
  }

  /** Returns the servers that have not responded, and that the plan assumes to have stopped. */
  List<ServerInfo> listMissingServers() {
    return survey.listUnresponsiveServers(cluster).stream()
        .filter(server ->
            isFailoverAwaitingGrantors()
                || decisions.stream()
                    .anyMatch(decision ->
                        topology.getReplicas(cluster, decision.partition()).contains(server.id())))
        .toList();
  }

  /**
   * Returns a topology in which every seed is placed, since new members ask only placed servers.
   */
  Topology placeSeeds() {
    var placement = new ArrayList<>(topology.getPlacement(cluster));
    for (PartitionRecovery decision : decisions) {
      var serverIds = new ArrayList<>(placement.get(decision.partition()));
      if (!serverIds.contains(decision.seed().serverId())) {
        serverIds.remove(
            /* element */
            serverIds.stream().min(Comparator.comparing(survey::hasResponded)).orElseThrow());
        serverIds.addFirst(decision.seed().serverId());
        placement.set(decision.partition(), List.copyOf(serverIds));
      }
    }
    return placement.equals(topology.getPlacement(cluster))
        ? topology
        : topology.withPlacement(cluster, placement);
  }

  private void planPartition(int partition) {
    PartitionRecovery previous =
        cutLimit.recoveries().findRecovery(cluster, partition, topology.getGeneration(cluster));
    if (previous != null && previous.stage() != PartitionRecovery.Stage.ESTABLISHED) {
      if (canContinue(previous)) {
        addStep(
            partition, previous.seed().serverId(), survey.findSeed(previous).orElse(null), true);
        return;
      }
    } else if (survey.findLeader(cluster, partition).isPresent()
        || survey.canElect(cluster, partition)) {
      return;
    }
    ReplicaCopy survivor = selectSurvivor(partition);
    checkSources(partition, survivor);
    PartitionRecovery.Seed seed = createSeed(partition, survivor, previous);
    checkEmptySeed(partition, seed);
    addStep(partition, seed.serverId(), survivor, false);
    decisions.add(
        new PartitionRecovery(
            cluster,
            topology.getGeneration(cluster),
            partition,
            cutLimit.recoveries().version() + 1,
            roles.epoch(),
            owner,
            request.poweredOff(),
            PartitionRecovery.Stage.FENCING,
            seed));
  }

  /**
   * A repeated request follows the recovery in progress, unless that is stuck or the options
   * differ.
   */
  private boolean canContinue(PartitionRecovery recovery) {
    Optional<ReplicaCopy> seed = survey.findSeed(recovery);
    if (seed.isEmpty()
        && (recovery.seed().memberId() != 0 || !survey.hasResponded(recovery.seed().serverId()))) {
      return false;
    }
    if (recovery.stage() == PartitionRecovery.Stage.SEEDING) {
      return true;
    }
    boolean empty = seed.map(ReplicaCopy::isBlank).orElse(true);
    String source = empty ? otherCluster : getServerName(recovery.seed().serverId());
    return (request.source() == null || request.source().equals(source))
        && (recovery.poweredOff() || !request.poweredOff());
  }

  /** Returns null if the new group is to start empty, and to copy the other cluster's partition. */
  private @Nullable ReplicaCopy selectSurvivor(int partition) {
    String source = request.source();
    if (source != null) {
      return source.equals(otherCluster)
          ? null
          : survey
              .findCopy(cluster, partition, topology.getServer(source).id())
              .filter(copy -> copy.usable() && copy.lastPoint().index() > 0)
              .orElse(null);
    }
    ReplicaCopy remote = findRemoteLeader(partition);
    return survey
        .findSurvivor(cluster, partition)
        .filter(survivor -> remote == null || isWorthKeeping(survivor, remote))
        .orElse(null);
  }

  /**
   * A survivor that has missed a role change may end with records that the stream does not have. It
   * is kept only if it may have writes that {@code remote} lacks.
   */
  private boolean isWorthKeeping(ReplicaCopy survivor, ReplicaCopy remote) {
    return survivor.role().epoch() >= remote.role().epoch()
        || cutLimit.getSafePosition(cluster, survivor) > getRemoteSafePosition(remote)
        || isLater(survivor, remote)
        || (!owner && hasUnexportedTail(survivor));
  }

  /**
   * Returns whether the log of {@code survivor} continues the stream of the leader {@code remote}.
   */
  private boolean isLater(ReplicaCopy survivor, ReplicaCopy remote) {
    return survivor.getKnownEnd().epoch() >= remote.role().epoch()
        && cutLimit.getLogPosition(cluster, survivor) > getRemoteSafePosition(remote);
  }

  private boolean hasUnexportedTail(ReplicaCopy survivor) {
    return roles.isAbandoned(cluster, survivor.role().epoch())
        && (roles.hasTransition(Transition.Kind.FAILOVER)
            || cutLimit.reports().stream().anyMatch(report -> !report.isFinal()));
  }

  private @Nullable ReplicaCopy findRemoteLeader(int partition) {
    return cutLimit.findRemoteSource(survey, cluster, partition).orElse(null);
  }

  private long getRemoteSafePosition(ReplicaCopy remote) {
    return cutLimit.getSafePosition(Objects.requireNonNull(otherCluster), remote);
  }

  /** Keeps the request from discarding more than it must. */
  private void checkSources(int partition, @Nullable ReplicaCopy survivor) {
    String source = request.source();
    boolean hasRemoteLeader = findRemoteLeader(partition) != null;
    if (source != null) {
      if (source.equals(otherCluster) ? !hasRemoteLeader : survivor == null) {
        blockers.add(
            partition,
            "source=" + source + " offers no copy; choose another with --from, or omit it");
      }
      return;
    }
    if (survey.hasUnreadLog(cluster, partition)
        || (otherCluster != null && survey.hasUnreadLog(otherCluster, partition))) {
      blockers.add(
          partition,
          "a replica is still reading its log; repeat the command, or choose a copy with --from");
    } else if (owner && !hasRemoteLeader && hasLongerRemoteCopy(partition, survivor)) {
      blockers.add(
          partition,
          "cluster=%s has a longer copy, but no leader; run 'baton recover --cluster %s' first"
              .formatted(otherCluster, otherCluster));
    } else if (survivor == null
        && !hasRemoteLeader
        && !request.allowEmpty()
        && owner
        && otherCluster != null
        && roles.getRole(otherCluster) == Role.OFFLINE
        && survey.findSurvivor(otherCluster, partition).isPresent()) {
      blockers.add(
          partition,
          "only cluster=%s has a copy, from before the failover; stop all servers of cluster=%s and run 'baton recover --promote', or add --allow-empty to give up that copy"
              .formatted(otherCluster, cluster));
    } else if (survivor == null && !hasRemoteLeader && !request.allowEmpty()) {
      blockers.add(
          partition,
          "no server that responds offers a copy; start one that has it, or add --allow-empty to continue without the rows");
    }
  }

  /** The server of an empty seed deletes its replica before any report could take its rows. */
  private void checkEmptySeed(int partition, PartitionRecovery.Seed seed) {
    ReplicaCopy remote = findRemoteLeader(partition);
    if (seed.memberId() == 0
        && remote != null
        && survey
            .findCopy(cluster, partition, seed.serverId())
            .filter(copy -> copy.usable() && isLater(copy, remote))
            .isPresent()) {
      blockers.add(
          partition,
          "server=%s would delete its copy, which is later than that of cluster=%s; omit --from, or start a server on an empty directory"
              .formatted(getServerName(seed.serverId()), otherCluster));
    }
  }

  private boolean hasLongerRemoteCopy(int partition, @Nullable ReplicaCopy survivor) {
    String other = otherCluster;
    return other != null
        && survey
            .findSurvivor(other, partition)
            .filter(remote -> !cutLimit.hasLostTail(other, remote))
            .filter(remote ->
                survivor == null
                    ? cutLimit.getLogPosition(other, remote) > 0
                    : remote.getKnownEnd().epoch() > survivor.getKnownEnd().epoch()
                        || cutLimit.getLogPosition(other, remote)
                            > cutLimit.getLogPosition(cluster, survivor))
            .isPresent();
  }

  /**
   * The records that the seed of {@code previous} could not confirm stay unverified until a report
   * covers them, or a switchover to this cluster has compared both streams.
   */
  private boolean mayHaveUnverifiedRecords(PartitionRecovery previous) {
    boolean switchedOver =
        owner && !previous.owner() && !roles.hasTransition(Transition.Kind.FAILOVER);
    return !switchedOver
        && cutLimit.getCutAfter(previous.partition(), previous.epoch()) == UNLIMITED;
  }

  private PartitionRecovery.Seed createSeed(
      int partition, @Nullable ReplicaCopy survivor, @Nullable PartitionRecovery previous) {
    long verifiedPosition =
        previous != null && mayHaveUnverifiedRecords(previous)
            ? previous.seed().verifiedPosition()
            : UNLIMITED;
    ReplicaCopy remote = findRemoteLeader(partition);
    long remotePosition = remote == null ? 0 : getRemoteSafePosition(remote);
    ReplicaCopy copy =
        survivor != null
            ? survivor
            : survey.getCopies(cluster, partition).stream()
                .filter(ReplicaCopy::isBlank)
                .max(
                    Comparator.comparing(
                        blank -> blank.getServerId() == selectEmptyServer(partition)))
                .orElse(null);
    return copy != null
        ? new PartitionRecovery.Seed(
            copy.getServerId(), copy.memberId(), UNLIMITED, verifiedPosition, remotePosition)
        : new PartitionRecovery.Seed(
            selectEmptyServer(partition), 0, UNLIMITED, verifiedPosition, remotePosition);
  }

  /**
   * Prefers a placed server. The others are taken in turns, so that none gets every partition. The
   * server deletes its replica at once, so the one with the latest copy is the last choice.
   */
  private int selectEmptyServer(int partition) {
    int survivorId =
        survey.findSurvivor(cluster, partition).map(ReplicaCopy::getServerId).orElse(0);
    List<Integer> serverIds =
        topology.getServers(cluster).stream()
            .map(ServerInfo::id)
            .filter(survey::hasResponded)
            .toList();
    return Stream.concat(
            topology.getReplicas(cluster, partition).stream().filter(survey::hasResponded),
            Stream.of(serverIds.get(partition % serverIds.size())))
        .min(Comparator.comparing(serverId -> serverId == survivorId))
        .orElseThrow();
  }

  private void addStep(
      int partition, int seedServerId, @Nullable ReplicaCopy survivor, boolean inProgress) {
    String seedServer = getServerName(seedServerId);
    ReplicaCopy remote = findRemoteLeader(partition);
    long safePosition = remote == null ? 0 : getRemoteSafePosition(remote);
    String source = remote == null ? null : otherCluster;
    long timeMillis = remote == null ? 0 : remote.timeMillis();
    if (survivor != null && !survivor.isBlank()) {
      long ownSafePosition = cutLimit.getSafePosition(cluster, survivor);
      if (remote == null || ownSafePosition >= safePosition || isLater(survivor, remote)) {
        source = seedServer;
        timeMillis = survivor.getKnownEnd().timeMillis();
      }
      safePosition = Math.max(safePosition, ownSafePosition);
    }
    steps.add(
        new RecoveryPlan.Step(partition, seedServer, source, safePosition, timeMillis, inProgress));
  }

  private String getServerName(int serverId) {
    return Objects.requireNonNull(topology.findServer(serverId)).name();
  }

  private void checkPair() {
    if (roles.hasTransition(Transition.Kind.SWITCHOVER)) {
      // The Standby must not lose records that it has reported as drained.
      blockers.add("a switchover is in progress; end it with 'baton switchover --abort'");
    }
    List<ServerInfo> unresponsiveServers = survey.listUnresponsiveServers(cluster);
    if (owner
        && !unresponsiveServers.isEmpty()
        && !request.poweredOff()
        && !survey.canEndLeases(roles, cluster)) {
      blockers.addUnfencedServers(unresponsiveServers);
    }
    if (isFailoverAwaitingGrantors() && !request.poweredOff()) {
      blockers.add(
          ("the failover waits for servers=%s, which could still renew the leases of cluster=%s;"
                  + " start them, or make sure that they do not run and add --powered-off")
              .formatted(
                  unresponsiveServers.stream().map(ServerInfo::name).toList(), otherCluster));
    }
  }
}
