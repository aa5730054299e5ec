package io.batondb.verification.simulation.check;

import io.batondb.protocol.Receipt;
import io.batondb.protocol.message.Envelope;
import io.batondb.protocol.message.WriteResponse;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.runtime.Machine;
import io.batondb.verification.simulation.runtime.Network;
import java.util.HashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * P7, at the moment that a gateway of either cluster passes on an acknowledgement: no loss report
 * covers it, and no failover has replaced the cluster that has sent it. {@link
 * AcknowledgementCheck} has checked it when the leader sent it.
 */
public final class GatewayCheck {
  private record Delivery(Machine gateway, Receipt receipt) {}

  private GatewayCheck() {}

  public static void install(SimulatedPair pair, Network network) {
    var failoverEpoch = new AtomicLong();
    pair.addRoleObserver((previous, next) -> {
      if (SimulatedPair.isTakeover(previous, next)) {
        failoverEpoch.set(next.epoch());
      }
    });
    // A duplicate's receipt has the original's epoch, so it does not show who has sent it.
    var duplicateFailoverEpochs = new HashMap<Delivery, Long>();
    network.addObserver((_, destination, message) -> {
      if (message instanceof Envelope(_, WriteResponse response)
          && response.duplicate()
          && pair.findServer(destination) != null) {
        duplicateFailoverEpochs.put(
            new Delivery(destination, response.receipt()), failoverEpoch.get());
      }
    });
    network.addGatewayObserver((source, _, message) -> {
      if (message instanceof Envelope(_, WriteResponse response)
          && pair.findServer(source) != null) {
        Receipt receipt = response.receipt();
        long sentEpoch =
            response.duplicate()
                ? duplicateFailoverEpochs.getOrDefault(
                    new Delivery(source, receipt), Long.MAX_VALUE)
                : receipt.epoch();
        boolean replaced = sentEpoch < failoverEpoch.get();
        if (replaced || pair.getLossReports().stream().anyMatch(report -> report.isLost(receipt))) {
          throw new AssertionError(
              "P7: the gateway on machine=%s sent %s after the failover"
                  .formatted(source, response));
        }
      }
    });
  }
}
