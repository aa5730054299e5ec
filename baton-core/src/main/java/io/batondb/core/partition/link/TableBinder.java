package io.batondb.core.partition.link;

import io.batondb.core.partition.ShardContext;
import io.batondb.producer.Router;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.Timestamps;
import io.batondb.protocol.cluster.InboundLink;
import io.batondb.protocol.cluster.InboundLinks;
import io.batondb.protocol.cluster.TableBinding;
import io.batondb.protocol.message.ProducerId;
import io.batondb.protocol.schema.Catalog;
import io.batondb.protocol.schema.Table;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Checks and stores the {@link TableBinding}s of one target. All partitions of a server share it.
 */
final class TableBinder {
  static final String LOST_DELETES_MESSAGE =
      "the target has lost deletes whose tombstones the source has collected, as after a recovery from an old copy, so it may have deleted rows";

  /** Keeps the document within the role store's limit of 1 MB. */
  private static final int MAX_BINDING_COUNT = 2048;

  /** The watch needs a moment to deliver the result of a commit, or the cause of its conflict. */
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);

  /** No further {@link FirstBindingCheck} starts while this many reads are unanswered. */
  private static final int MAX_PENDING_READ_COUNT = 256;

  private final ShardContext context;
  private final Supplier<Catalog> getTargetCatalog;

  /** By table name, so the catalog bounds it. */
  private final Map<String, TableBinding> requested = new LinkedHashMap<>();

  /** By table name. */
  private final Map<String, ReportedLossCheck> lossChecks = new LinkedHashMap<>();

  /** By table name. */
  private final Map<String, FirstBindingCheck> firstChecks = new LinkedHashMap<>();

  private boolean committing;

  TableBinder(ShardContext context, Supplier<Catalog> getTargetCatalog) {
    this.context = context;
    this.getTargetCatalog = getTargetCatalog;
  }

  /**
   * Returns whether {@code binding} is stored, so that rows may be sent.
   *
   * @throws BatonException if the target's table has the rows of another source table, or may
   *     differ from the source's although its cursors advance
   */
  boolean isBound(TableBinding binding, InboundLink link) {
    String linkName = link.name();
    TableBinding stored = findBinding(context.getView().getLinksDocument().bindings(), binding);
    if (stored == null || stored.targetTableId() != binding.targetTableId()) {
      return false;
    }
    if (stored.sourceTableId() < binding.sourceTableId()) {
      throw BatonException.conflict(
          "the source table was dropped and created again (tableId=%d, was %d), but the target still has the dropped table's rows; drop the table in the target and create it again, or keep those rows with 'baton inbound resume %s --accept-stale-rows %s'",
          binding.sourceTableId(), stored.sourceTableId(), linkName, binding.table());
    }
    if (stored.rolledBack()) {
      throw BatonException.conflict(
          "%s; drop the table in the target and create it again, or keep those rows and send the table again with 'baton inbound resume %s --accept-stale-rows %s'",
          stored.deletesLost()
              ? LOST_DELETES_MESSAGE
              : "the source has lost rows that the target has received, as after a restore from a backup",
          linkName,
          binding.table());
    }
    if (stored.hasSkippedRowsOf(link)) {
      Instant skipTime = Timestamps.toInstant(stored.skippedBeforeMicros());
      throw BatonException.conflict(
          "an earlier --skip-before has skipped the rows and deletes before time=%s; drop the table in the target and create it again, or send it again without the deletes whose tombstones the source has collected with 'baton inbound resume %s --accept-stale-rows %s', or omit them with 'baton inbound resume %s --skip-before %s'",
          skipTime, linkName, binding.table(), linkName, skipTime);
    }
    return stored.equals(binding);
  }

  static ProducerId createProducer(ShardContext context, TableBinding binding, int partition) {
    String sourceId =
        context.getView().getRoles().pairId()
            + (binding.generation() == 0 ? "" : "#" + binding.generation());
    return ProducerId.forInboundLink(
        sourceId, partition, binding.sourceTableId(), binding.targetTableId());
  }

  /** Returns the binding under which {@code source} is sent, in its stored generation. */
  TableBinding createBinding(String targetPairId, Table source, int targetTableId) {
    List<Long> lossEpochs = context.getView().getRoles().lossEpochs();
    long lossEpoch = lossEpochs.isEmpty() ? 0 : lossEpochs.getLast();
    var first = new TableBinding(targetPairId, source.name(), source.id(), targetTableId);
    TableBinding stored = findBinding(context.getView().getLinksDocument().bindings(), first);
    return (stored == null || stored.targetTableId() != targetTableId ? first : stored)
        .withSourceTableId(source.id())
        .withLossEpoch(lossEpoch);
  }

  private static @Nullable TableBinding findBinding(List<TableBinding> bindings, TableBinding key) {
    return bindings.stream()
        .filter(binding -> binding.hasName(key.targetPairId(), key.table()))
        .findFirst()
        .orElse(null);
  }

  /** Returns why no new binding can be stored at present, or null. */
  @Nullable String findObstacle() {
    if (!context.documents().isConnected()) {
      return "its rows wait for the source's role store, which is unreachable";
    }
    return context.getView().getLinksDocument().bindings().size() >= MAX_BINDING_COUNT
        ? "the source has reached the limit of %d linked tables; drop unused ones in their target"
            .formatted(MAX_BINDING_COUNT)
        : null;
  }

  /** Tries once to store {@code binding}. The caller repeats this until {@link #isBound}. */
  void requestBinding(TableBinding binding) {
    requested.put(binding.table(), binding);
    if (!committing && context.documents().isConnected()) {
      committing = true;
      // The other tables of this tick join the same transaction.
      context.scheduler().execute(() -> commitBindings(binding.targetPairId()));
    }
  }

  /** Like {@link #requestBinding}, after a check of what the target has received. */
  void requestCheckedBinding(TableBinding binding, Router router, boolean paused) {
    TableBinding stored = findBinding(context.getView().getLinksDocument().bindings(), binding);
    if (stored == null || stored.targetTableId() != binding.targetTableId()) {
      requestFirstBinding(binding, router, paused);
      return;
    }
    if (!stored.precedesLossEpochOf(binding)) {
      requestBinding(binding);
      return;
    }
    lossChecks.values().removeIf(check -> !check.isRunning());
    if (!committing
        && context.documents().isConnected()
        && !lossChecks.containsKey(binding.table())) {
      var check = new ReportedLossCheck(context, router);
      lossChecks.put(binding.table(), check);
      check.start(stored, binding.lossEpoch(), this::requestBinding);
    }
  }

  private void requestFirstBinding(TableBinding binding, Router router, boolean paused) {
    FirstBindingCheck check = firstChecks.get(binding.table());
    if (check == null || !check.coversBinding(binding)) {
      if (firstChecks.values().stream().mapToInt(FirstBindingCheck::getPendingCount).sum()
          >= MAX_PENDING_READ_COUNT) {
        return;
      }
      firstChecks.keySet().removeIf(name -> context.getView().getCatalog().findTable(name) == null);
      check = new FirstBindingCheck(context, router, binding);
      firstChecks.put(binding.table(), check);
    }
    TableBinding result = check.findResult(paused);
    if (result != null) {
      requestBinding(result);
    }
  }

  private void commitBindings(String targetPairId) {
    InboundLinks stored = context.getView().getLinksDocument();
    Catalog targetCatalog = getTargetCatalog.get();
    var bindings = new ArrayList<>(stored.bindings());
    bindings.removeIf(binding ->
        binding.targetPairId().equals(targetPairId) && isDropped(binding, targetCatalog));
    for (TableBinding binding : requested.values()) {
      if (binding.rolledBack() && findBinding(bindings, binding) != null) {
        bindings.replaceAll(other ->
            other.markRolledBack().equals(binding) || other.markDeletesLost().equals(binding)
                ? binding
                : other);
      } else if (findBinding(bindings, binding) == null
          && !isDropped(binding, targetCatalog)
          && bindings.size() < MAX_BINDING_COUNT) {
        bindings.add(binding);
      } else {
        bindings.replaceAll(other -> other.precedesLossEpochOf(binding) ? binding : other);
      }
    }
    requested.clear();
    InboundLinks next = stored.withBindings(bindings);

    if (next.version() == stored.version()) {
      scheduleRetry();
    } else {
      context.documents().replaceLinks(stored.version(), next, () -> scheduleRetry());
    }
  }

  private void scheduleRetry() {
    context.scheduler().schedule(RETRY_DELAY, () -> committing = false);
  }

  /**
   * Table ids are never reused, so even a stale catalog cannot mistake a new table for a dropped
   * one. A table that can be restored keeps its binding until another one takes its name.
   */
  private static boolean isDropped(TableBinding binding, Catalog targetCatalog) {
    return binding.targetTableId() < targetCatalog.nextTableId()
        && targetCatalog.findTable(binding.targetTableId()) == null
        && (targetCatalog.findTable(binding.table()) != null
            || targetCatalog.droppedTables().stream()
                .noneMatch(table -> table.id() == binding.targetTableId()));
  }
}
