package io.batondb.core.partition.link;

import io.batondb.core.partition.ShardContext;
import io.batondb.core.partition.log.AppliedLog;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Timestamps;
import io.batondb.protocol.cluster.InboundLink;
import io.batondb.protocol.cluster.PairStatus;
import io.batondb.protocol.cluster.PairView;
import io.batondb.protocol.cluster.TableBinding;
import io.batondb.protocol.schema.Catalog;
import io.batondb.protocol.schema.Table;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * One link of one source partition: a {@link TableLink} for each of its tables that both sides
 * have.
 */
final class PartitionLink {
  private final ShardContext context;
  private final AppliedLog log;
  private final LogStarts logStarts;
  private final LinkTarget target;
  private final List<String> missingTableErrors = new ArrayList<>();
  private final RollbackDetector rollbackDetector;
  private Map<TableBinding, TableLink> tables = new LinkedHashMap<>();
  private final long startNanos;
  private InboundLink link;
  private long linksVersion;
  private long sourceEpoch;
  private long sourceCatalogVersion;

  /** 0 until the target has answered. */
  private long targetCatalogVersion;

  /** The end of the log when the view of the target was last current; null if it never was. */
  private @Nullable Long currentViewPosition;

  private boolean targetLacksListedTable;

  PartitionLink(
      ShardContext context,
      AppliedLog log,
      LogStarts logStarts,
      RollbackDetector rollbackDetector,
      LinkTarget target,
      InboundLink link) {
    this.rollbackDetector = rollbackDetector;
    this.context = context;
    this.log = log;
    this.logStarts = logStarts;
    startNanos = context.getNanoTime();
    this.target = target;
    this.link = link;
  }

  boolean hasTarget(LinkTarget other) {
    return target.equals(other);
  }

  /** Matches the tables again if the links, the source's epoch or either catalog has changed. */
  void update(InboundLink next) {
    Catalog sourceCatalog = context.getView().getCatalog();
    PairView targetView = target.getRouter().getView();
    long nextLinksVersion = context.getView().getLinksDocument().version();
    long nextEpoch = context.getView().getRoles().epoch();
    boolean changed =
        nextEpoch != sourceEpoch
            || nextLinksVersion != linksVersion
            || sourceCatalog.version() != sourceCatalogVersion;
    link = next;
    if (targetView != null && (changed || targetView.catalog().version() != targetCatalogVersion)) {
      linksVersion = nextLinksVersion;
      sourceEpoch = nextEpoch;
      sourceCatalogVersion = sourceCatalog.version();
      targetCatalogVersion = targetView.catalog().version();
      matchTables(sourceCatalog, targetView.catalog());
    }
  }

  private void matchTables(Catalog sourceCatalog, Catalog targetCatalog) {
    Map<TableBinding, TableLink> previous = tables;
    tables = new LinkedHashMap<>();
    for (Table source : sourceCatalog.tables()) {
      Table targetTable =
          link.includesTable(source.name()) ? targetCatalog.findTable(source.name()) : null;
      if (targetTable != null) {
        TableBinding binding =
            target.getBinder().createBinding(link.targetPairId(), source, targetTable.id());
        TableLink table =
            Objects.requireNonNullElseGet(
                previous.remove(binding),
                () ->
                    new TableLink(
                        context, log, logStarts, rollbackDetector, target, source, binding));
        table.configure(link, source, targetTable);
        tables.put(binding, table);
      }
    }
    previous.values().forEach(TableLink::close);
    missingTableErrors.clear();
    targetLacksListedTable = false;
    for (String name : link.tables()) {
      boolean inSource = sourceCatalog.findTable(name) != null;
      if (!inSource || targetCatalog.findTable(name) == null) {
        targetLacksListedTable |= inSource;
        missingTableErrors.add(
            "table=%s does not exist in the %s".formatted(name, inSource ? "target" : "source"));
      }
    }
  }

  void tick() {
    target.getProbe().sendProbeIfDue();
    if (target.getProbe().isViewCurrent()) {
      currentViewPosition = log.getHead().position();
    }
    tables.values().forEach(TableLink::tick);
  }

  /**
   * The writes after a time repair must outrank every version that the link has delivered, also
   * once a repair of the target has changed it.
   *
   * @throws BatonException UNAVAILABLE unless all versions in the target are known to be past
   */
  void requirePastTargetVersions() {
    long clock =
        targetCatalogVersion == 0
            ? Long.MAX_VALUE
            : tables.values().stream().mapToLong(TableLink::getTargetClock).max().orElse(0);
    if (clock >= context.getTimeMillis() * 1000) {
      throw new BatonException(
          ErrorCode.UNAVAILABLE,
          "the repair of partition=%d waits for the target of link=%s, whose rows could outrank later writes: %s"
              .formatted(
                  log.getPartition(),
                  link.name(),
                  clock == Long.MAX_VALUE
                      ? "its Active and its Standby have not both answered; reconnect them, or take the Standby offline"
                      : "its versions reach time=%s; correct its clocks, and run 'baton repair-time' there first"
                          .formatted(Timestamps.toInstant(clock))));
    }
  }

  LongStream streamAwaitedPositions() {
    return tables.values().stream().flatMapToLong(table -> table.findAwaitedPosition().stream());
  }

  /** Returns the lowest {@code getPosition} of any table, or 0 while the tables are unknown. */
  long getMinimumPosition(ToLongFunction<TableLink> getPosition) {
    return targetCatalogVersion == 0
        ? 0
        : tables.values().stream().mapToLong(getPosition).min().orElse(log.getHead().position());
  }

  PairStatus.LinkStatus getStatus() {
    if (targetCatalogVersion == 0) {
      String error =
          "no server of targetPairId=%s has answered: %s"
              .formatted(link.targetPairId(), target.getRouter().describeProblems());
      return createStatus(null, List.of(error));
    }
    PairStatus.LinkStatus status =
        tables.values().stream()
            .map(table -> table.getStatus(link.name()))
            .reduce(
                createStatus(targetLacksListedTable ? null : 0L, missingTableErrors),
                PairStatus.LinkStatus::merge);
    return target.getProbe().isViewCurrent() ? status : addUnconfirmedPositions(status);
  }

  /** By an old view of the target, a link without a backlog may still have rows to send. */
  private PairStatus.LinkStatus addUnconfirmedPositions(PairStatus.LinkStatus status) {
    long unconfirmedCount =
        currentViewPosition == null ? 0 : log.getHead().position() - currentViewPosition;
    Long addedCount = unconfirmedCount == 0 ? null : unconfirmedCount;
    if (!Long.valueOf(0).equals(status.pendingPositions())) {
      addedCount = 0L;
    }
    boolean timedOut =
        Math.min(context.getElapsedMillis(startNanos), target.getSilenceMillis())
            >= LinkTarget.RESPONSE_TIMEOUT_MILLIS;
    return status.merge(
        createStatus(addedCount, timedOut ? List.of(target.describeTimeout()) : List.of()));
  }

  private PairStatus.LinkStatus createStatus(@Nullable Long pendingPositions, List<String> errors) {
    return new PairStatus.LinkStatus(
        link.name(), link.paused(), pendingPositions, 0, 0, List.copyOf(errors));
  }

  void close() {
    tables.values().forEach(TableLink::close);
  }
}
