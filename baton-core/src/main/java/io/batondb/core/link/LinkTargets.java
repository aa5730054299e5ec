package io.batondb.core.link;

import io.batondb.core.metadata.InboundLink;
import io.batondb.core.peer.NodeContext;
import io.batondb.protocol.routing.Router;
import java.util.HashMap;
import java.util.Map;

/**
 * A server's connections to the pairs that its cluster pushes rows to. All partitions share them.
 */
public final class LinkTargets {
  private final NodeContext context;
  private final Map<InboundLink, Router> routers = new HashMap<>();

  public LinkTargets(NodeContext context) {
    this.context = context;
  }

  Router getRouter(InboundLink link) {
    return routers.computeIfAbsent(
        link,
        key -> {
          var router =
              new Router(
                  link.targetSeeds(), context.getScheduler(), context.environment().transport());
          router.start();
          return router;
        });
  }
}
