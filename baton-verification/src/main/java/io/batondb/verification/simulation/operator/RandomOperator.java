package io.batondb.verification.simulation.operator;

import io.batondb.verification.simulation.runtime.EventQueue;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Runs operator actions at random times, whether or not the previous one has ended. */
public final class RandomOperator {
  /** One kind of command, with random arguments. Its failure is acceptable, since commands race. */
  @FunctionalInterface
  interface Action {
    CompletableFuture<?> run(Operator operator, EventQueue events);
  }

  private static final Action SWITCHOVER =
      (operator, events) ->
          operator.startSwitchover(
              events.drawChance(0.5),
              events.drawDuration(100, 10_000),
              events.drawDuration(1000, 20_000));
  private static final Action ABORTED_SWITCHOVER =
      (operator, events) -> {
        events.schedule(events.drawDuration(5, 1000), operator::abortSwitchover);
        return SWITCHOVER.run(operator, events);
      };
  private static final Action STATUS = (operator, _) -> operator.getStatus();
  private static final List<Action> ACTIONS =
      List.of(SWITCHOVER, SWITCHOVER, SWITCHOVER, ABORTED_SWITCHOVER, STATUS);

  private final Operator operator;
  private final EventQueue events;
  private final List<CompletableFuture<?>> results = new ArrayList<>();
  private boolean stopped;

  public RandomOperator(Operator operator, EventQueue events) {
    this.operator = operator;
    this.events = events;
  }

  public void start() {
    events.schedule(
        events.drawDuration(200, 5000),
        () -> {
          if (!stopped) {
            results.add(events.drawElement(ACTIONS).run(operator, events));
            start();
          }
        });
  }

  public void stop() {
    stopped = true;
  }

  /** Returns whether every command has ended. */
  public boolean isIdle() {
    return results.stream().allMatch(CompletableFuture::isDone);
  }
}
