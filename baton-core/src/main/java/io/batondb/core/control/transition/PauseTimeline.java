package io.batondb.core.control.transition;

import io.batondb.core.message.SwitchoverMessage.PauseEvent;
import io.batondb.core.message.SwitchoverMessage.PauseLog;
import io.batondb.core.message.SwitchoverMessage.PauseStep;
import io.batondb.protocol.cluster.PausePhases;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/** Merges the servers' logs of one pause, which must be on one clock. */
final class PauseTimeline {
  /** Identifies the events that repeat each other. */
  record Key(PauseStep step, @Nullable Integer partition) {}

  private record Boundary(PauseEvent event, String server) {}

  private static final Comparator<Boundary> TIME_ORDER =
      Comparator.comparingLong(boundary -> boundary.event().timeMillis());

  private final Map<PauseStep, Boundary> boundaries = new EnumMap<>(PauseStep.class);
  private int activationCount;

  /**
   * A step counts when it is first taken: every server sees a role record, and a new leader repeats
   * a step.
   */
  PauseTimeline(List<PauseLog> logs) {
    var firstEvents = new LinkedHashMap<Key, Boundary>();
    for (PauseLog log : logs) {
      for (PauseEvent event : log.events()) {
        firstEvents.merge(
            new Key(event.step(), event.partition()),
            new Boundary(event, log.server()),
            BinaryOperator.minBy(TIME_ORDER));
      }
    }
    firstEvents.forEach((key, boundary) -> {
      activationCount += key.step() == PauseStep.ACTIVATED ? 1 : 0;
      boundaries.merge(key.step(), boundary, BinaryOperator.maxBy(TIME_ORDER));
    });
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
      // Without a failed leader's log, its successor's repetition may follow the next step.
      long startMillis = Math.min(endMillis, steps.get(index - 1).event().timeMillis());
      Boundary end = steps.get(index);
      phases.addFirst(
          new PausePhases.Phase(endMillis - startMillis, end.event().partition(), end.server()));
      endMillis = startMillis;
    }
    return new PausePhases(phases.get(0), phases.get(1), phases.get(2), phases.get(3));
  }
}
