package io.batondb.core.control.transition;

import io.batondb.core.message.SwitchoverMessage.PauseEvent;
import io.batondb.core.message.SwitchoverMessage.PauseLog;
import io.batondb.core.message.SwitchoverMessage.PauseStep;
import io.batondb.protocol.cluster.PausePhases;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Merges the servers' logs of one pause, which must be on one clock. */
final class PauseTimeline {
  private record Boundary(PauseEvent event, String server) {}

  private final Map<PauseStep, Boundary> boundaries = new EnumMap<>(PauseStep.class);
  private int activationCount;

  PauseTimeline(List<PauseLog> logs) {
    logs.forEach(log -> log.events().forEach(event -> addEvent(event, log.server())));
  }

  /**
   * A step of the partitions ends with the last of them, and a step of the servers with the first.
   */
  private void addEvent(PauseEvent event, String server) {
    activationCount += event.step() == PauseStep.ACTIVATED ? event.count() : 0;
    boundaries.merge(
        event.step(),
        new Boundary(event, server),
        (current, next) ->
            (event.timeMillis() > current.event().timeMillis()) == (event.partition() != null)
                ? next
                : current);
  }

  int countActivations() {
    return activationCount;
  }

  /** Returns null unless every step has an event. */
  @Nullable PausePhases findPhases() {
    if (boundaries.size() < PauseStep.values().length) {
      return null;
    }
    List<Boundary> steps = List.copyOf(boundaries.values());
    var phases = new ArrayList<PausePhases.Phase>();
    long endMillis = steps.getLast().event().timeMillis();
    for (int index = steps.size() - 1; index > 0; index--) {
      // A new leader repeats its predecessor's step, possibly after the next one.
      long startMillis = Math.min(endMillis, steps.get(index - 1).event().timeMillis());
      Boundary end = steps.get(index);
      phases.addFirst(
          new PausePhases.Phase(endMillis - startMillis, end.event().partition(), end.server()));
      endMillis = startMillis;
    }
    return new PausePhases(phases.get(0), phases.get(1), phases.get(2), phases.get(3));
  }
}
