package io.batondb.core.control.transition;

import io.batondb.core.control.ControlContext;
import io.batondb.core.control.PeerPoll;
import io.batondb.core.message.RoleEntry;
import io.batondb.core.message.SwitchoverMessage.PauseEvent;
import io.batondb.core.message.SwitchoverMessage.PauseLog;
import io.batondb.core.message.SwitchoverMessage.PauseLogRequest;
import io.batondb.core.message.SwitchoverMessage.PauseStep;
import io.batondb.protocol.cluster.PausePhases;
import io.batondb.protocol.cluster.Role;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.cluster.ServerInfo;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Records when this server takes each step of a switchover's pause, and gathers the times of all
 * servers once the pause is over.
 */
final class PauseTimer {
  private static final long COLLECTION_TIMEOUT_MILLIS = 2000;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  private final ControlContext context;
  private final PeerPoll<PauseLog, Collection<PauseLog>> poll;

  private final Map<PauseTimeline.Key, PauseEvent> events = new LinkedHashMap<>();

  private long fencedEpoch;
  private long requestedAtNanos;
  private @Nullable Role role;

  PauseTimer(ControlContext context) {
    this.context = context;
    poll = new PeerPoll<>(context, this::createRequest, this::createLog, Map::values);
  }

  void followRoles(RoleRecord roles) {
    Role previous = role;
    role = roles.getRole(context.getCluster());
    if (role != previous && role == Role.ACTIVE_TO_STANDBY) {
      recordStep(roles.epoch(), PauseStep.REFUSING, null);
    } else if (role != previous && role == Role.ACTIVE) {
      recordStep(roles.epoch() - 1, PauseStep.PROMOTED, null);
    }
  }

  void recordRoleEntry(int partition, RoleEntry entry) {
    boolean owned = entry.cluster().equals(context.getCluster());
    if (entry.fence()) {
      recordStep(entry.epoch(), owned ? PauseStep.FENCED : PauseStep.DRAINED, partition);
    } else if (owned) {
      recordStep(entry.epoch() - 1, PauseStep.ACTIVATED, partition);
    }
  }

  private void recordStep(long epoch, PauseStep step, @Nullable Integer partition) {
    if (epoch > fencedEpoch) {
      fencedEpoch = epoch;
      events.clear();
    }
    if (epoch == fencedEpoch) {
      events.putIfAbsent(
          new PauseTimeline.Key(step, partition),
          new PauseEvent(step, context.scheduler().getWallMillis(), partition));
    }
  }

  private PauseLogRequest createRequest(long requestId) {
    requestedAtNanos = context.getNanoTime();
    return new PauseLogRequest(requestId);
  }

  private PauseLog createLog(long requestId) {
    return new PauseLog(
        requestId,
        context.self().name(),
        fencedEpoch,
        context.scheduler().getWallMillis(),
        List.copyOf(events.values()));
  }

  void respondToRequest(int serverId, PauseLogRequest request) {
    poll.respondToRequest(serverId, request.requestId());
  }

  /**
   * The sender's wall clock is corrected as far as the transit times of request and log require.
   */
  void receiveLog(int serverId, PauseLog log) {
    ServerInfo sender = context.metadata().getTopology().findServer(serverId);
    boolean remote = sender != null && !sender.cluster().equals(context.getCluster());
    long elapsedMillis = context.getElapsedMillis(requestedAtNanos);
    long transitMillis =
        remote ? Math.min(elapsedMillis, context.peers().getRemoteRoundTripMillis()) / 2 : 0;
    long nowMillis = context.scheduler().getWallMillis();
    long timeMillis =
        Math.clamp(
            log.timeMillis(), nowMillis - elapsedMillis + transitMillis, nowMillis - transitMillis);
    poll.receiveResponse(serverId, log.requestId(), log.shiftTo(timeMillis));
  }

  /**
   * Passes the phases of the pause that ended {@code epoch} to {@code onPhases}, or null if no
   * server that responds has seen one of its steps.
   */
  void collectPhases(long epoch, Consumer<@Nullable PausePhases> onPhases) {
    collectPhases(epoch, context.getNanoTime(), onPhases);
  }

  private void collectPhases(
      long epoch, long startNanos, Consumer<@Nullable PausePhases> onPhases) {

    poll.collectResult(logs -> {
      var timeline = new PauseTimeline(logs.stream().filter(log -> log.epoch() == epoch).toList());
      if (timeline.countActivations() >= context.metadata().getTopology().partitionCount()
          || fencedEpoch > epoch
          || context.getElapsedMillis(startNanos) >= COLLECTION_TIMEOUT_MILLIS) {
        onPhases.accept(timeline.findPhases());
      } else {
        context
            .scheduler()
            .schedule(POLL_INTERVAL, () -> collectPhases(epoch, startNanos, onPhases));
      }
    });
  }
}
