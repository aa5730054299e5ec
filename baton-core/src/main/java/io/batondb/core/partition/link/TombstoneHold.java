package io.batondb.core.partition.link;

import io.batondb.core.partition.ShardContext;
import io.batondb.protocol.cluster.InboundLinks;
import io.batondb.protocol.cluster.UnlinkedTable;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * Keeps the tombstones of a dropped link's tables for one grace period, so that a new link still
 * delivers every delete. Before the first of them is collected, the role store records it, and from
 * then on a new link is refused. The clock only decides when that compare-and-set is tried.
 */
public final class TombstoneHold {
  private TombstoneHold() {}

  /**
   * Returns whether no dropped link holds the tombstones of {@code tableId}. It starts to end the
   * holds that are over, so call it only if there are tombstones to collect.
   */
  public static boolean tryRelease(ShardContext context, int tableId) {
    if (context.getView().getRoles().roles().size() > 1) {
      return true;
    }
    if (context.getView().isAwaitingLinks()) {
      return false;
    }
    InboundLinks stored = context.getView().getLinksDocument();
    Predicate<UnlinkedTable> isHeld =
        table -> table.tableId() == tableId && !table.tombstonesCollected();
    if (stored.unlinkedTables().stream().noneMatch(isHeld)) {
      return true;
    }
    long limitMicros =
        context.getTimeMicros()
            - TimeUnit.MICROSECONDS.convert(context.settings().tombstoneGrace());
    InboundLinks next =
        stored.withContents(
            stored.links(),
            stored.unlinkedTables().stream()
                .map(table ->
                    isHeld.test(table) && table.droppedAtMicros() < limitMicros
                        ? table.markCollected()
                        : table)
                .toList());

    if (next.version() != stored.version() && context.documents().isConnected()) {
      // The watch delivers the result. After a conflict, the next heartbeat tries again.
      context.documents().replaceLinks(stored.version(), next, () -> {});
    }
    return false;
  }
}
