package io.batondb.core.control;

import io.batondb.core.metadata.Documents;
import io.batondb.core.peer.NodeContext;
import io.batondb.core.port.RoleStore;
import io.batondb.protocol.cluster.PairStatus;
import io.batondb.protocol.cluster.Role;
import io.batondb.protocol.cluster.RoleChange;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.cluster.Switchover;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes a switchover from the role record through catch-up, fence and drain to promotion or
 * rollback.
 *
 * <p>Every server follows the switchover, and each cluster's controller acts. It keeps nothing that
 * its successor would need, and every step is a compare-and-set on the record that the step was
 * decided from.
 */
public final class SwitchoverController {
  private static final Logger LOGGER = LoggerFactory.getLogger(SwitchoverController.class);

  private final NodeContext context;
  private final StatusCollector statusCollector;
  private final DrainTracker drainTracker;
  private @Nullable Progress progress;
  private boolean committing;
  private boolean collecting;

  /** What this server has seen of the latest switchover, on its own monotonic clock. */
  private static final class Progress {
    final Switchover switchover;
    final long startMillis;
    @Nullable CatchUp catchUp;
    long fenceMillis = -1;
    long endMillis = -1;

    Progress(Switchover switchover, long startMillis) {
      this.switchover = switchover;
      this.startMillis = startMillis;
    }
  }

  public SwitchoverController(
      NodeContext context, StatusCollector statusCollector, DrainTracker drainTracker) {
    this.context = context;
    this.statusCollector = statusCollector;
    this.drainTracker = drainTracker;
  }

  /**
   * Takes the next step, if one is due. Runs after each new role record and drain notice, and on
   * every tick.
   */
  public void advance() {
    RoleRecord roles = context.metadata().getRoles();
    Progress current = trackProgress(roles);
    if (current == null || committing) {
      return;
    }
    if (!context.peers().isController()) {
      current.catchUp = null;
    } else if (roles.getActive() == null) {
      advanceDrain(roles, current);
    } else if (context.getRole() == Role.ACTIVE) {
      advanceCatchUp(roles, current);
    }
  }

  private @Nullable Progress trackProgress(RoleRecord roles) {
    Switchover switchover = roles.switchover();
    if (switchover == null) {
      if (progress != null && progress.endMillis < 0) {
        progress.endMillis = getMillis();
      }
      return null;
    }
    if (progress == null || !progress.switchover.equals(switchover)) {
      progress = new Progress(switchover, getMillis());
    }
    if (roles.getActive() == null && progress.fenceMillis < 0) {
      progress.fenceMillis = getMillis();
    }
    return progress;
  }

  private void advanceCatchUp(RoleRecord roles, Progress current) {
    if (current.switchover.immediate()) {
      fence(roles, current.switchover);
    } else if (getMillis() - current.startMillis > current.switchover.timeoutMillis()) {
      abort(
          roles,
          "the Standby did not catch up within timeoutMillis="
              + current.switchover.timeoutMillis());
    } else if (!collecting) {
      collecting = true;
      statusCollector.collectStatus(status -> {
        collecting = false;
        if (!committing && roles.equals(context.metadata().getRoles())) {
          decideFence(roles, current, status);
        }
      });
    }
  }

  private void decideFence(RoleRecord roles, Progress current, PairStatus status) {
    if (current.catchUp == null) {
      current.catchUp = new CatchUp(current.switchover, getMillis());
    }
    switch (current.catchUp.decide(
        status, context.peers().getRemoteRoundTripMillis(), getMillis())) {
      case FENCE -> fence(roles, current.switchover);
      case GIVE_UP -> abort(roles, String.join("; ", status.switchoverBlockers()));
      case WAIT -> {}
    }
  }

  private void fence(RoleRecord roles, Switchover switchover) {
    commit(RoleTransitions.fence(roles, switchover), List.of());
  }

  private void advanceDrain(RoleRecord roles, Progress current) {
    List<RoleChange.Watermark> watermarks = drainTracker.getWatermarks(roles.epoch());
    Switchover switchover = current.switchover;
    if (switchover.target().equals(context.getCluster())
        && watermarks.size() == context.metadata().getTopology().partitionCount()) {
      finish(
          switchover,
          RoleTransitions.activate(roles, switchover.target()),
          RoleChange.Outcome.COMPLETED,
          watermarks,
          null);
    } else if (getMillis() - current.fenceMillis >= switchover.maxPauseMillis()) {
      abort(roles, "the drain did not finish within maxPauseMillis=" + switchover.maxPauseMillis());
    }
  }

  /** Makes one attempt to end the switchover of {@code roles} with the owner as the Active. */
  void abort(RoleRecord roles, String reason) {
    Switchover switchover = Objects.requireNonNull(roles.switchover());
    if (roles.getActive() == null) {
      finish(
          switchover,
          RoleTransitions.activate(roles, roles.getOwner()),
          RoleChange.Outcome.ROLLED_BACK,
          List.of(),
          reason);
    } else {
      finish(
          switchover,
          RoleTransitions.cancelSwitchover(roles),
          RoleChange.Outcome.NOT_STARTED,
          List.of(),
          reason);
    }
  }

  private void finish(
      Switchover switchover,
      RoleRecord next,
      RoleChange.Outcome outcome,
      List<RoleChange.Watermark> watermarks,
      @Nullable String reason) {
    var change =
        new RoleChange(
            switchover,
            outcome,
            next.epoch(),
            next.getOwner(),
            getPauseMillis(switchover.id()),
            watermarks,
            reason,
            context.getScheduler().getWallMillis());
    commit(next, List.of(Documents.put(Documents.getHistoryPath(switchover.id()), 1, change)));
  }

  private void commit(RoleRecord next, List<RoleStore.Operation> otherOperations) {
    if (committing) {
      return;
    }
    committing = true;
    var operations = new ArrayList<>(otherOperations);
    operations.addFirst(Documents.put(Documents.ROLES, next.version() - 1, next));
    context
        .environment()
        .roleStore()
        .commit(
            operations,
            outcome -> {
              committing = false;
              LOGGER.info("change of the role record to version={}: {}", next.version(), outcome);
              if (outcome == RoleStore.Outcome.COMMITTED) {
                context.peers().publish(next);
              }
            });
  }

  /** Returns for how long this server has seen writes refused during switchover {@code id}. */
  long getPauseMillis(String id) {
    if (progress == null || !progress.switchover.id().equals(id) || progress.fenceMillis < 0) {
      return 0;
    }
    return (progress.endMillis < 0 ? getMillis() : progress.endMillis) - progress.fenceMillis;
  }

  private long getMillis() {
    return context.getElapsedMillis(0);
  }
}
