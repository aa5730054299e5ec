package io.batondb.core.link;

import io.batondb.core.peer.NodeContext;
import io.batondb.protocol.routing.Router;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A server's connections to the pairs that it is a client of. All partitions share them. */
public final class RouterPool {
  private final NodeContext context;
  private final Map<List<String>, Router> routers = new HashMap<>();

  public RouterPool(NodeContext context) {
    this.context = context;
  }

  public Router getRouter(List<String> seeds) {
    return routers.computeIfAbsent(
        seeds,
        key -> {
          var router = new Router(seeds, context.getScheduler(), context.environment().transport());
          router.start();
          return router;
        });
  }
}
