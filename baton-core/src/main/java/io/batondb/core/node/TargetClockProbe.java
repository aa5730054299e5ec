package io.batondb.core.node;

import io.batondb.core.control.ControlContext;
import io.batondb.core.message.PeerMessage;
import io.batondb.core.partition.link.RouterPool;
import io.batondb.producer.Destination;
import io.batondb.producer.Router;
import io.batondb.protocol.cluster.InboundLink;
import java.time.Duration;

/** Reads the time of each link's target, which is the second site of a single cluster. */
public final class TargetClockProbe {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private TargetClockProbe() {}

  public static void probeTargets(ControlContext context, RouterPool routers) {
    long sentAtNanos = context.getNanoTime();
    for (InboundLink link : context.getView().getLinks()) {
      Router router = routers.getTarget(link).getRouter();
      router.call(
          Destination.ANY_SERVER,
          new PeerMessage.ClockRequest(context.self().name(), context.metadata().getRelease()),
          PeerMessage.ClockResponse.class,
          router.computeDeadline(TIMEOUT),
          response ->
              context
                  .clock()
                  .getWitnesses()
                  .recordTarget(link.name(), response.stamp(), sentAtNanos),
          _ -> {
            // The link's status reports an unreachable target.
          });
    }
  }
}
