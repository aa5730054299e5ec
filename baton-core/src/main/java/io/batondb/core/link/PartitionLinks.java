package io.batondb.core.link;

import io.batondb.core.log.AppliedLog;
import io.batondb.core.metadata.InboundLink;
import io.batondb.core.peer.NodeContext;
import io.batondb.protocol.cluster.PairStatus;
import io.batondb.protocol.cluster.PairView;
import io.batondb.protocol.routing.Router;
import io.batondb.protocol.schema.Catalog;
import io.batondb.protocol.schema.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The inbound links of one source partition, while this replica leads it. */
public final class PartitionLinks {
  private final NodeContext context;
  private final AppliedLog log;
  private final RouterPool targets;
  private final Map<String, LinkState> linksByName = new TreeMap<>();

  /** The tables of one link, as matched in {@code sourceCatalog} and {@code targetView}. */
  private record LinkState(
      Catalog sourceCatalog, @Nullable PairView targetView, List<TableLink> tables) {}

  public PartitionLinks(NodeContext context, AppliedLog log, RouterPool targets) {
    this.context = context;
    this.log = log;
    this.targets = targets;
  }

  /** Matches the tables again if either side has changed, and sends the new rows. */
  public void forwardRows() {
    for (InboundLink link : context.metadata().getLinks()) {
      updateState(link).tables().forEach(TableLink::tick);
    }
  }

  private LinkState updateState(InboundLink link) {
    Router router = targets.getRouter(link.targetSeeds());
    Catalog sourceCatalog = context.metadata().getCatalog();
    PairView targetView = router.getView();
    LinkState state = linksByName.get(link.name());
    if (state != null
        && state.sourceCatalog().version() == sourceCatalog.version()
        && isSameTarget(state.targetView(), targetView)) {
      return state;
    }
    if (state != null) {
      state.tables().forEach(TableLink::close);
    }
    var tables = new ArrayList<TableLink>();
    for (Table source : sourceCatalog.tables()) {
      Table target = targetView == null ? null : targetView.catalog().findTable(source.name());
      if (target != null) {
        tables.add(new TableLink(context, log, router, source, target));
      }
    }
    state = new LinkState(sourceCatalog, targetView, tables);
    linksByName.put(link.name(), state);
    return state;
  }

  /** Cursors may go back with a new epoch, so they are read again. */
  private static boolean isSameTarget(@Nullable PairView previous, @Nullable PairView next) {
    return (previous == null || next == null)
        ? previous == null && next == null
        : previous.roles().epoch() == next.roles().epoch()
            && previous.catalog().version() == next.catalog().version();
  }

  /** Returns the position up to which no link needs the log any more. */
  public long getReleasedPosition() {
    long position = log.getHead().position();
    for (InboundLink link : context.metadata().getLinks()) {
      LinkState state = updateState(link);
      if (state.targetView() == null) {
        return 0;
      }
      for (TableLink table : state.tables()) {
        position = Math.min(position, table.getReleasedPosition());
      }
    }
    return position;
  }

  public List<PairStatus.LinkStatus> getStatuses() {
    return context.metadata().getLinks().stream()
        .map(link -> {
          LinkState state = updateState(link);
          return state.targetView() == null
              ? new PairStatus.LinkStatus(
                  link.name(),
                  null,
                  List.of("no server of targetSeeds=" + link.targetSeeds() + " has answered"))
              : state.tables().stream()
                  .map(table -> table.getStatus(link.name()))
                  .reduce(
                      new PairStatus.LinkStatus(link.name(), 0L, List.of()),
                      PairStatus.LinkStatus::merge);
        })
        .toList();
  }

  public void close() {
    linksByName.values().forEach(state -> state.tables().forEach(TableLink::close));
    linksByName.clear();
  }
}
