package io.batondb.verification.simulation.check;

import io.batondb.protocol.Receipt;
import io.batondb.protocol.message.Envelope;
import io.batondb.protocol.message.WriteResponse;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.runtime.Network;
import java.util.concurrent.atomic.AtomicLong;

/**
 * P7, at the moment that a gateway of either cluster passes on an acknowledgement: no loss report
 * covers it, and no failover has replaced the cluster that has sent it. {@link
 * AcknowledgementCheck} has checked it when the leader sent it.
 */
public final class GatewayCheck {
  private GatewayCheck() {}

  public static void install(SimulatedPair pair, Network network) {
    var failoverEpoch = new AtomicLong();
    pair.addRoleObserver((previous, next) -> {
      if (SimulatedPair.isTakeover(previous, next)) {
        failoverEpoch.set(next.epoch());
      }
    });
    network.addGatewayObserver((source, _, message) -> {
      if (message instanceof Envelope(_, WriteResponse response)
          && pair.findServer(source) != null) {
        Receipt receipt = response.receipt();
        boolean replaced = !response.duplicate() && receipt.epoch() < failoverEpoch.get();
        if (replaced || pair.getLossReports().stream().anyMatch(report -> report.isLost(receipt))) {
          throw new AssertionError(
              "P7: the gateway on machine=%s sent %s after the failover"
                  .formatted(source, response));
        }
      }
    });
  }
}
