package io.batondb.core.control.transition;

import static io.batondb.core.common.LeaseGrant.EXPIRY_WAIT_MILLIS;

import io.batondb.core.control.ControlContext;
import io.batondb.core.control.ServerActivity;
import io.batondb.core.control.status.PairObservation;
import io.batondb.core.control.status.StatusCollector;
import io.batondb.core.message.LossEvidence;
import io.batondb.core.message.PeerMessage;
import io.batondb.protocol.cluster.PairStatus;
import io.batondb.protocol.cluster.ServerInfo;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;

/**
 * Bounds the period of acknowledged writes that a failover to this server's cluster would lose,
 * from one round of reports. A server of the Active that responds says when it last applied a
 * record. A silent one acknowledges only under a lease, so its bound needs both sources of a lease:
 * its record in the role store, and the reports of a majority of this cluster's grantors.
 */
final class LossBound {
  /** A server updates its record once a second. */
  private static final long RECORD_INTERVAL_MILLIS = 1000;

  private static final long UNKNOWN_AGE = -1;

  private final ControlContext context;
  private final ServerActivity activity;
  private final PairObservation observation;
  private final PairStatus status;
  private final List<LossEvidence> respondingServers = new ArrayList<>();
  private final List<Integer> silentServerIds = new ArrayList<>();

  /** {@code activity} follows the servers of the Active, and {@code round} has just ended. */
  LossBound(ControlContext context, ServerActivity activity, StatusCollector.Round round) {
    this.context = context;
    this.activity = activity;
    observation = round.observation();
    status = round.status();
    for (ServerInfo server : observation.topology().getServers(observation.roles().getOwner())) {
      PeerMessage.Report report = observation.reports().get(server.id());
      if (report == null) {
        silentServerIds.add(server.id());
      } else {
        respondingServers.add(report.conditions().lossEvidence());
      }
    }
  }

  boolean isSilent(int serverId) {
    return silentServerIds.contains(serverId);
  }

  /**
   * Returns the longest time for which a partition of the Active has been without a leader: no
   * responding server has applied a record of it, and every other server has been silent.
   */
  long getOutageMillis() {
    long silenceMillis =
        silentServerIds.stream().mapToLong(this::getSilenceMillis).min().orElse(Long.MAX_VALUE);
    var hasLeader = new BitSet();
    status
        .getCluster(observation.roles().getOwner())
        .partitions()
        .forEach(partition -> hasLeader.set(partition.partition()));
    return IntStream.range(0, observation.topology().partitionCount())
        .filter(partition -> !hasLeader.get(partition))
        .mapToLong(partition ->
            respondingServers.stream()
                .mapToLong(server ->
                    server.appliedAgesMillis().getOrDefault(partition, server.uptimeMillis()))
                .reduce(silenceMillis, Math::min))
        .max()
        .orElse(0);
  }

  /** Returns for how long neither the role store nor a server of this cluster has heard from it. */
  private long getSilenceMillis(int serverId) {
    return observation.getReports(context.getCluster()).stream()
        .map(report -> report.conditions().lossEvidence().heartbeatAgesMillis())
        .mapToLong(ages -> ages.getOrDefault(serverId, Long.MAX_VALUE))
        .reduce(activity.getSilenceMillis(serverId), Math::min);
  }

  /** Returns the bound, or nothing if the round proves none. */
  OptionalLong findMaxLossMillis() {
    List<PairStatus.PartitionStatus> partitions =
        status.getCluster(context.getCluster()).partitions();
    if (!activity.isKnown()
        || !context.clock().isSynchronized()
        || partitions.size() < observation.topology().partitionCount()) {
      return OptionalLong.empty();
    }
    long nowMillis = context.getTimeMillis();
    long leaseEndMillis = 0;
    for (int serverId : silentServerIds) {
      long grantAgeMillis = getGrantAgeMillis(serverId);
      if (grantAgeMillis == UNKNOWN_AGE) {
        return OptionalLong.empty();
      }
      long renewalMillis =
          Math.max(
              activity.getUpdateTimeMillis(serverId) + RECORD_INTERVAL_MILLIS,
              nowMillis - grantAgeMillis);
      leaseEndMillis =
          Math.max(leaseEndMillis, Math.min(nowMillis, renewalMillis) + EXPIRY_WAIT_MILLIS);
    }
    long maxLossMillis = 0;
    for (PairStatus.PartitionStatus partition : partitions) {
      Long replicatedMillis = observation.findReplicatedTimeMillis(partition);
      if (replicatedMillis == null) {
        return OptionalLong.empty();
      }
      long lastWriteMillis =
          respondingServers.stream()
              .mapToLong(server -> nowMillis - getWriteAgeMillis(server, partition.partition()))
              .reduce(leaseEndMillis, Math::max);
      maxLossMillis = Math.max(maxLossMillis, lastWriteMillis - replicatedMillis);
    }
    return OptionalLong.of(maxLossMillis);
  }

  /** The server's previous run may have kept its lease beyond the start of this one. */
  private static long getWriteAgeMillis(LossEvidence server, int partition) {
    return Math.min(
        server.uptimeMillis() - EXPIRY_WAIT_MILLIS,
        server.appliedAgesMillis().getOrDefault(partition, Long.MAX_VALUE));
  }

  /** Returns for how long a majority of each grantor list has granted the server no lease. */
  private long getGrantAgeMillis(int serverId) {
    return observation.roles().getGrantors(context.getCluster()).stream()
        .mapToLong(grantors -> {
          long[] ages =
              grantors.serverIds().stream()
                  .map(observation.reports()::get)
                  .mapToLong(report ->
                      report == null
                              || report.heartbeatAge().roleVersion()
                                  != observation.roles().version()
                          ? UNKNOWN_AGE
                          : report.conditions().lossEvidence().getGrantAgeMillis(serverId))
                  .sorted()
                  .toArray();
          return ages[(ages.length - 1) / 2];
        })
        .min()
        .orElseThrow();
  }
}
