package io.batondb.core.partition.link;

import io.batondb.core.partition.ShardContext;
import io.batondb.producer.Router;
import io.batondb.protocol.cluster.InboundLink;
import io.batondb.protocol.cluster.Role;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A server's connections to the pairs that it is a client of. All partitions share them. */
public final class RouterPool {
  private final ShardContext context;
  private final Map<List<String>, Router> routers = new HashMap<>();
  private final List<LinkTarget> targets = new ArrayList<>();

  /** Whether {@link #getRouter} has run since the last {@link #closeDroppedTargets}. */
  private boolean routerRequested;

  public RouterPool(ShardContext context) {
    this.context = context;
  }

  public Router getRouter(List<String> seeds) {
    routerRequested = true;
    return routers.computeIfAbsent(
        seeds,
        key -> {
          var router = new Router(seeds, context.scheduler(), context.transport());
          router.requirePair(context.getView().getRoles().pairId());
          router.start();
          return router;
        });
  }

  public LinkTarget getTarget(InboundLink link) {
    for (LinkTarget target : targets) {
      if (target.servesLink(link)) {
        return target;
      }
    }
    targets.add(new LinkTarget(context, link));
    return targets.getLast();
  }

  /**
   * Disconnects from the Active after a rejoin or an export, and from the targets of dropped links.
   * Every {@link PartitionLinks} must have seen the drop.
   */
  public void closeDroppedTargets() {
    if (!routers.isEmpty() && !routerRequested && context.getRole() != Role.OFFLINE) {
      routers.values().forEach(Router::close);
      routers.clear();
    }
    routerRequested = false;
    for (LinkTarget target : List.copyOf(targets)) {
      if (context.getView().getLinks().stream().noneMatch(target::servesLink)) {
        targets.remove(target);
        target.getRouter().close();
      }
    }
  }
}
