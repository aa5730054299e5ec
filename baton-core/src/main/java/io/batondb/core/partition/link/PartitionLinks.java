package io.batondb.core.partition.link;

import io.batondb.core.partition.ShardContext;
import io.batondb.core.partition.log.AppliedLog;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.cluster.InboundLink;
import io.batondb.protocol.cluster.InboundLinks;
import io.batondb.protocol.cluster.PairStatus;
import io.batondb.protocol.cluster.UnlinkedTable;
import io.batondb.raft.RaftNode;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;

/** The inbound links of one source partition, while this replica leads it. */
public final class PartitionLinks {
  private final ShardContext context;
  private final AppliedLog log;
  private final RouterPool routers;
  private final LogStarts logStarts;
  private final RollbackDetector rollbackDetector;
  private Map<String, PartitionLink> linksByName = new TreeMap<>();

  public PartitionLinks(
      ShardContext context,
      RaftNode raft,
      AppliedLog log,
      RouterPool routers,
      LogStarts logStarts) {
    this.logStarts = logStarts;
    rollbackDetector = new RollbackDetector(raft, log);
    this.context = context;
    this.log = log;
    this.routers = routers;
  }

  /** Follows changes of the links and catalogs, and sends the new rows. */
  public void forwardRows() {
    updateLinks().forEach(PartitionLink::tick);
  }

  /** Applies a change of the links or the catalog before this server confirms it. */
  public void followChanges() {
    updateLinks();
  }

  /** Without a lease, a link may have been paused or dropped, so none runs. */
  private Collection<PartitionLink> updateLinks() {
    if (context.getView().getLinks().isEmpty() || !context.hasLease()) {
      close();
      return List.of();
    }
    Map<String, PartitionLink> previous = linksByName;
    linksByName = new TreeMap<>();
    for (InboundLink link : context.getView().getLinks()) {
      LinkTarget target = routers.getTarget(link);
      PartitionLink current = previous.get(link.name());
      if (current != null && current.hasTarget(target)) {
        previous.remove(link.name());
      } else {
        current = new PartitionLink(context, log, logStarts, rollbackDetector, target, link);
      }
      current.update(link);
      linksByName.put(link.name(), current);
    }
    previous.values().forEach(PartitionLink::close);
    return linksByName.values();
  }

  /** Returns the position up to which no link needs the log any more. */
  public long getReleasedPosition() {
    return getMinimumPosition(TableLink::getReleasedPosition);
  }

  /** Returns the position up to which no link needs tombstones for a backfill any more. */
  public long getDeliveredPosition() {
    return getMinimumPosition(TableLink::getDeliveredPosition);
  }

  /** Returns, lowest first, the positions after which links need another replica's log. */
  public LongStream streamAwaitedPositions() {
    return linksByName.values().stream()
        .flatMapToLong(PartitionLink::streamAwaitedPositions)
        .sorted();
  }

  /** Nothing is released while a link may exist that this server does not know. */
  private long getMinimumPosition(ToLongFunction<TableLink> getPosition) {
    boolean source = context.getView().getRoles().getPeer(context.getCluster()) == null;
    return source && !context.hasLease()
        ? 0
        : updateLinks().stream()
            .mapToLong(link -> link.getMinimumPosition(getPosition))
            .min()
            .orElse(log.getHead().position());
  }

  /** See {@link PartitionLink#requirePastTargetVersions}. */
  public void requirePastTargetVersions() {
    updateLinks().forEach(PartitionLink::requirePastTargetVersions);
    if (context.getView().getRoles().roles().size() == 1) {
      requireMarkedUnlinkedTables();
    }
  }

  /**
   * The target of a dropped link cannot be checked, so the role store records the repair before it
   * begins, and a new link is then refused.
   */
  private void requireMarkedUnlinkedTables() {
    InboundLinks stored = context.getView().getLinksDocument();
    InboundLinks next =
        stored.withContents(
            stored.links(),
            stored.unlinkedTables().stream().map(UnlinkedTable::markTimeRepaired).toList());
    if (next.version() == stored.version()) {
      return;
    }
    if (context.documents().isConnected()) {
      // The watch delivers the result. After a conflict, the caller's retry tries again.
      context.documents().replaceLinks(stored.version(), next, () -> {});
    }
    throw new BatonException(
        ErrorCode.UNAVAILABLE,
        "the repair of partition=%d begins once the role store has recorded it for the tables of dropped links"
            .formatted(log.getPartition()));
  }

  public List<PairStatus.LinkStatus> getStatuses() {
    return updateLinks().stream().map(PartitionLink::getStatus).toList();
  }

  public void close() {
    linksByName.values().forEach(PartitionLink::close);
    linksByName.clear();
  }
}
