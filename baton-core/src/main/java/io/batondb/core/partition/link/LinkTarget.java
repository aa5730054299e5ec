package io.batondb.core.partition.link;

import io.batondb.core.partition.ShardContext;
import io.batondb.producer.Router;
import io.batondb.protocol.cluster.InboundLink;
import java.util.Objects;

/** One server's connection to the target of one link. All partitions share it. */
public final class LinkTarget {
  static final long RESPONSE_TIMEOUT_MILLIS = 5000;

  /**
   * A backfill is of use only if the log still reaches back to it when it ends, so few run at a
   * time.
   */
  private static final int MAX_BACKFILL_COUNT = 2;

  private final InboundLink link;
  private final Router router;
  private final TableBinder binder;
  private final ActiveProbe probe;
  private final LinkMemory memory;
  private final ShardContext context;
  private int backfillCount;
  private long confirmedAtNanos;

  LinkTarget(ShardContext context, InboundLink link) {
    this.link = link;
    router = new Router(link.targetSeeds(), context.scheduler(), context.transport());
    binder = new TableBinder(context, () -> Objects.requireNonNull(router.getView()).catalog());
    probe = new ActiveProbe(context, router);
    this.context = context;
    confirmedAtNanos = context.getNanoTime();
    // Each link has its own share, so that an unreachable target stops no other link.
    memory =
        new LinkMemory(
            context.scheduler(),
            () ->
                context.memory().getLinkLimitBytes()
                    / Math.max(1, context.getView().getLinks().size()));
    router.requirePair(link.targetPairId());
    router.start();
  }

  /** Returns whether {@code other} has the same name and target. */
  boolean servesLink(InboundLink other) {
    return link.name().equals(other.name())
        && link.targetPairId().equals(other.targetPairId())
        && link.targetSeeds().equals(other.targetSeeds());
  }

  TableBinder getBinder() {
    return binder;
  }

  ActiveProbe getProbe() {
    return probe;
  }

  LinkMemory getMemory() {
    return memory;
  }

  /** Takes note that the target has confirmed a batch of any partition and table. */
  void recordConfirmation() {
    confirmedAtNanos = context.getNanoTime();
  }

  /** Returns the time since the last confirmation. A probe waits behind the queued batches. */
  long getSilenceMillis() {
    return Math.min(probe.getUnconfirmedMillis(), context.getElapsedMillis(confirmedAtNanos));
  }

  public Router getRouter() {
    return router;
  }

  String describeTimeout() {
    return "the target has confirmed nothing for at least %d ms; roles=%s, connections=%s"
        .formatted(
            RESPONSE_TIMEOUT_MILLIS,
            Objects.requireNonNull(router.getView()).roles().roles(),
            router.describeProblems());
  }

  boolean tryAcquireBackfill() {
    if (backfillCount == MAX_BACKFILL_COUNT) {
      return false;
    }
    backfillCount++;
    return true;
  }

  void releaseBackfill() {
    backfillCount--;
  }
}
