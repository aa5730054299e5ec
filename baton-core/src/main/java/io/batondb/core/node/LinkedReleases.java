package io.batondb.core.node;

import io.batondb.core.common.ProblemSource;
import io.batondb.core.control.ControlContext;
import io.batondb.core.message.PeerMessage;
import io.batondb.core.partition.link.RouterPool;
import io.batondb.protocol.Diagnostics;
import io.batondb.protocol.Release;
import io.batondb.protocol.cluster.InboundLink;
import io.batondb.protocol.cluster.PairView;
import io.batondb.protocol.cluster.Problem;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reports the linked clusters that are not ready for this server's highest feature level. A source
 * must support it, and a target must have reached it, because the target refuses newer writes until
 * then. So a target is finalized before its sources.
 */
final class LinkedReleases implements ProblemSource {
  /** Each server of a source probes some server of its target every second. */
  private static final long SOURCE_EXPIRY_NANOS = Duration.ofSeconds(5).toNanos();

  private record OldSource(String server, Release release, long seenAtNanos) {}

  private final ControlContext context;
  private final RouterPool routers;
  private @Nullable OldSource lastOldSource;

  LinkedReleases(ControlContext context, RouterPool routers) {
    this.context = context;
    this.routers = routers;
  }

  void recordSource(PeerMessage.ClockRequest probe) {
    if (probe.release().maxLevel() < getMaxLevel()) {
      lastOldSource = new OldSource(probe.server(), probe.release(), context.getNanoTime());
    }
  }

  @Override
  public void collectProblems(List<Problem> problems) {
    if (context.metadata().getCatalog().featureLevel() == getMaxLevel()) {
      return;
    }
    var causes = new ArrayList<String>();
    OldSource source = lastOldSource;
    if (source != null && context.getNanoTime() - source.seenAtNanos() < SOURCE_EXPIRY_NANOS) {
      causes.add(
          "server=%s of a linked source has %s; upgrade that cluster"
              .formatted(Diagnostics.describeValue(source.server()), source.release().describe()));
    }
    for (InboundLink link : context.getView().getLinks()) {
      PairView target = routers.getTarget(link).getRouter().getView();
      if (target == null || target.catalog().featureLevel() < getMaxLevel()) {
        causes.add(
            "the target of link=%s has featureLevel=%s; finalize its upgrade to %d first"
                .formatted(
                    link.name(),
                    target == null ? "unknown" : target.catalog().featureLevel(),
                    getMaxLevel()));
      }
    }
    if (!causes.isEmpty()) {
      problems.add(
          new Problem(
              Problem.Kind.LINKED_CLUSTER_BEHIND,
              context.getCluster(),
              context.self().name(),
              null,
              String.join("; ", causes)));
    }
  }

  private int getMaxLevel() {
    return context.metadata().getRelease().maxLevel();
  }
}
