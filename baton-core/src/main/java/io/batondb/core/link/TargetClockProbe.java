package io.batondb.core.link;

import io.batondb.core.peer.NodeContext;
import io.batondb.core.peer.PeerMessage;
import io.batondb.protocol.cluster.InboundLink;
import io.batondb.protocol.routing.Destination;
import io.batondb.protocol.routing.Router;
import java.time.Duration;

/** Reads the time of each link's target, which is the second site of a single cluster. */
public final class TargetClockProbe {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private TargetClockProbe() {}

  public static void probeTargets(NodeContext context, RouterPool routers) {
    long sentAtNanos = context.getNanoTime();
    for (InboundLink link : context.metadata().getLinks()) {
      Router router = routers.getTarget(link).getRouter();
      router.call(
          Destination.ANY_SERVER,
          new PeerMessage.ClockRequest(),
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
