package io.batondb.core.link;

import io.batondb.core.peer.NodeContext;
import io.batondb.protocol.cluster.InboundLink;
import io.batondb.protocol.routing.Router;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A server's connections to the pairs that it is a client of. All partitions share them. */
public final class RouterPool {
  private final NodeContext context;
  private final Map<List<String>, Router> routers = new HashMap<>();
  private final List<LinkTarget> targets = new ArrayList<>();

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

  LinkTarget getTarget(InboundLink link) {
    for (LinkTarget target : targets) {
      if (target.servesLink(link)) {
        return target;
      }
    }
    targets.add(new LinkTarget(context, link));
    return targets.getLast();
  }

  /**
   * Disconnects from the targets of dropped links. Every {@link PartitionLinks} must have seen the
   * drop.
   */
  public void closeDroppedTargets() {
    for (LinkTarget target : List.copyOf(targets)) {
      if (context.metadata().getLinks().stream().noneMatch(target::servesLink)) {
        targets.remove(target);
        target.getRouter().close();
      }
    }
  }
}
