package io.batondb.verification.simulation.check;

import io.batondb.protocol.Receipt;
import io.batondb.protocol.cluster.LossReport;
import io.batondb.protocol.cluster.Role;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.message.Envelope;
import io.batondb.protocol.message.WriteResponse;
import io.batondb.verification.simulation.cluster.DurableRange;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.runtime.Network;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * P1, P3 and P7, at the moment that a server sends an acknowledgement on any path: its cluster owns
 * the epoch and has not been replaced by a failover, and a majority has the write on disk.
 */
public final class AcknowledgementCheck {
  private final SimulatedPair pair;
  private final Map<Long, String> ownersByEpoch = new HashMap<>();

  /** The cluster that a failover has replaced, until it has rejoined. */
  private @Nullable String replacedCluster;

  private AcknowledgementCheck(SimulatedPair pair) {
    this.pair = pair;
  }

  public static void install(SimulatedPair pair, Network network) {
    var check = new AcknowledgementCheck(pair);
    check.recordRoles(pair.getRoles(), pair.getRoles());
    pair.addRoleObserver(check::recordRoles);
    network.addObserver((source, _, message) -> {
      if (message instanceof Envelope(_, WriteResponse response)) {
        Optional.ofNullable(pair.findServer(source))
            .ifPresent(server -> check.checkResponse(server, response));
      }
    });
  }

  private void recordRoles(RoleRecord previous, RoleRecord next) {
    ownersByEpoch.put(next.epoch(), next.getOwner());
    if (SimulatedPair.isTakeover(previous, next)) {
      replacedCluster = previous.getOwner();
    } else if (!next.roles().containsValue(Role.OFFLINE)) {
      replacedCluster = null;
    }
  }

  /** A revived entry forks the stream, and the cut then covers rows of the side that is kept. */
  private boolean isKeptDuplicate(LossReport report, String cluster, WriteResponse response) {
    Receipt receipt = response.receipt();
    Long lastKeptPosition = report.partitions().get(receipt.partition()).lastKeptPosition();
    return response.duplicate()
        && !report.cluster().equals(cluster)
        && lastKeptPosition != null
        && receipt.position() <= lastKeptPosition
        && pair.getLogs().hasRevivedEntry(receipt.partition());
  }

  private void checkResponse(SimulatedServer server, WriteResponse response) {
    Receipt receipt = response.receipt();
    String cluster = server.getInfo().cluster();
    if (!response.duplicate() && !cluster.equals(ownersByEpoch.get(receipt.epoch()))) {
      throw new AssertionError(
          "P1: server=%s sent %s, but the owners are %s"
              .formatted(server, response, ownersByEpoch));
    }
    if (cluster.equals(replacedCluster)
        || pair.getLossReports().stream()
            .anyMatch(
                report -> report.isLost(receipt) && !isKeptDuplicate(report, cluster, response))) {
      throw new AssertionError(
          "P7: server=%s sent %s after the failover".formatted(server, response));
    }
    Predicate<DurableRange> hasWrite =
        range ->
            range.record() == null
                ? range.epoch() >= receipt.epoch()
                : range.epoch() == receipt.epoch();
    if (receipt.position() > 0
        && pair.getLogs()
                .findCommittedRange(
                    server.getGroup(receipt.partition()), receipt.position(), hasWrite)
            == null) {
      throw new AssertionError(
          "P3: server=%s sent %s before a majority had it on disk".formatted(server, response));
    }
  }
}
