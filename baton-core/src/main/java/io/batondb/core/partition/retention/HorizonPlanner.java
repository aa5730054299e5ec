package io.batondb.core.partition.retention;

import io.batondb.core.common.ClusterView;
import io.batondb.core.partition.ShardLoads;
import io.batondb.core.partition.stream.HorizonChange;
import io.batondb.core.partition.stream.PartitionState;
import io.batondb.core.partition.stream.TableHorizon;
import io.batondb.core.partition.stream.TableState;
import io.batondb.protocol.cluster.LoadRecord;
import io.batondb.protocol.schema.ExpiryRule;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Decides how far a leader moves the horizons of its partition's tables. */
public final class HorizonPlanner {
  /**
   * A horizon moves in steps of this share of the period that it trails by, so that its records are
   * rare.
   */
  private static final int STEPS_PER_PERIOD = 32;

  private static final long MIN_STEP_MILLIS = 1000;
  private static final long MAX_STEP_MILLIS = 600_000;

  private final ClusterView view;
  private final ShardLoads loads;
  private final long graceMillis;
  private final PartitionState state;
  private final long replicatedPosition;
  private final IntPredicate tryReleaseTombstones;

  /**
   * Plans from the applied {@code state}, which must have every earlier horizon record.
   *
   * @param replicatedPosition the position up to which no failover can cut the stream
   * @param tryReleaseTombstones whether more tombstones of a table id may be collected
   */
  public HorizonPlanner(
      ClusterView view,
      ShardLoads loads,
      Duration gracePeriod,
      PartitionState state,
      long replicatedPosition,
      IntPredicate tryReleaseTombstones) {
    this.tryReleaseTombstones = tryReleaseTombstones;
    this.view = view;
    this.loads = loads;
    this.state = state;
    this.replicatedPosition = replicatedPosition;
    graceMillis = gracePeriod.toMillis();
  }

  /** Returns the changes that are due, usually none. */
  public List<HorizonChange> planChanges() {
    List<HorizonChange> changes = new ArrayList<>();
    state
        .getTables()
        .forEach((tableId, table) -> {
          TableHorizon next = view.isDropped(tableId) ? null : planHorizon(tableId, table);
          if (!table.getHorizon().equals(next)) {
            changes.add(new HorizonChange(tableId, next));
          }
        });
    return changes;
  }

  /**
   * A tombstone is collected only once the other cluster has the horizon above it. Otherwise a
   * failover could return to a lower horizon, or a rewind could replay a lower version without the
   * tombstone.
   */
  private TableHorizon planHorizon(int tableId, TableState table) {
    TableHorizon current = table.getHorizon();
    ExpiryRule rule = view.findExpiryRule(tableId);
    long reclaimTimeMillis =
        Math.max(current.reclaimTimeMillis(), rule == null ? 0 : computeReclaimTime(rule));
    return table.getHorizonPosition() > replicatedPosition
            || (current.version() > current.reclaimVersion() && !tryReleaseTombstones.test(tableId))
        ? new TableHorizon(current.version(), current.reclaimVersion(), reclaimTimeMillis)
        : new TableHorizon(
            computeVersion(tableId, table, rule), current.version(), reclaimTimeMillis);
  }

  /**
   * It trails by at least one step, so that a failover to a cluster with a slower clock rarely
   * returns to before it.
   */
  private long computeReclaimTime(ExpiryRule rule) {
    long stepMillis = getStepMillis(rule.getTtl().toMillis());
    return rule.shiftTime((state.getHead().timeMillis() / stepMillis - 1) * stepMillis * 1000)
        / 1000;
  }

  /**
   * The horizon stops above the last tombstone, so a table without deletes accepts rows of any age.
   */
  private long computeVersion(int tableId, TableState table, @Nullable ExpiryRule rule) {
    long current = table.getHorizon().version();
    long version =
        rule != null && !rule.isMonotonic()
            ? Long.MAX_VALUE
            : table.getLastDeleteVersion() == 0 ? 0 : table.getLastDeleteVersion() + 1;
    version = Math.min(version, subtractGrace(state.getHead().timeMillis()));
    if (version <= current || isAwaitingSalvagedRows()) {
      return current;
    }
    long timeMillis = state.getHead().timeMillis();
    version =
        Math.min(
            version,
            subtractGrace(state.getCursors().getOldestInboundVersion(tableId, timeMillis) / 1000));
    for (LoadRecord load : loads.getOpenLoads()) {
      if (load.tableId() == tableId) {
        // A replay writes the lost rows of a load one version lower.
        version = Math.min(version, load.rowVersion() - 1);
      }
    }
    return Math.max(current, version);
  }

  /**
   * A stream that a recovery has begun again, after epoch 1, takes rows of any age for one grace
   * period, so that its salvaged rows can return with their versions.
   */
  private boolean isAwaitingSalvagedRows() {
    long restartMillis = state.limitToRepairTime(state.getRestartTimeMillis());
    return restartMillis > 0 && restartMillis > state.getHead().timeMillis() - graceMillis;
  }

  private long subtractGrace(long timeMillis) {
    long stepMillis = getStepMillis(graceMillis);
    return (timeMillis - graceMillis) / stepMillis * stepMillis * 1000;
  }

  private static long getStepMillis(long periodMillis) {
    return Math.clamp(periodMillis / STEPS_PER_PERIOD, MIN_STEP_MILLIS, MAX_STEP_MILLIS);
  }
}
