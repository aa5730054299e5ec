package io.batondb.verification.simulation.check;

import io.batondb.protocol.Receipt;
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

/**
 * P1 and P3, at the moment that a server sends an acknowledgement on any path: its cluster owns the
 * epoch, and a majority of its replicas has the write on disk.
 */
public final class AcknowledgementCheck {
  private final SimulatedPair pair;
  private final Map<Long, String> ownersByEpoch = new HashMap<>();

  private AcknowledgementCheck(SimulatedPair pair) {
    this.pair = pair;
  }

  public static void install(SimulatedPair pair, Network network) {
    var check = new AcknowledgementCheck(pair);
    check.recordOwner(pair.getRoles());
    pair.addRoleObserver((_, next) -> check.recordOwner(next));
    network.addObserver((source, _, message) -> {
      if (message instanceof Envelope(_, WriteResponse response)) {
        Optional.ofNullable(pair.findServer(source))
            .ifPresent(server -> check.checkResponse(server, response));
      }
    });
  }

  private void recordOwner(RoleRecord roles) {
    ownersByEpoch.put(roles.epoch(), roles.getOwner());
  }

  private void checkResponse(SimulatedServer server, WriteResponse response) {
    Receipt receipt = response.receipt();
    String cluster = server.getInfo().cluster();
    if (!response.duplicate() && !cluster.equals(ownersByEpoch.get(receipt.epoch()))) {
      throw new AssertionError(
          "P1: server=%s sent %s, but the owners are %s"
              .formatted(server, response, ownersByEpoch));
    }
    if (receipt.position() > 0
        && !pair.hasMajority(cluster, receipt.partition(), replica -> hasWrite(replica, receipt))) {
      throw new AssertionError(
          "P3: server=%s sent %s before a majority had it on disk".formatted(server, response));
    }
  }

  private static boolean hasWrite(SimulatedServer replica, Receipt receipt) {
    DurableRange range = replica.findDurableRange(receipt.partition(), receipt.position());
    return range != null
        && (range.snapshot() ? range.epoch() >= receipt.epoch() : range.epoch() == receipt.epoch());
  }
}
