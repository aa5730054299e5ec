package io.batondb.verification.simulation.operator;

import io.batondb.core.common.LeaseGrant;
import io.batondb.protocol.cluster.FailoverPolicy;
import io.batondb.protocol.cluster.LossReport;
import io.batondb.protocol.cluster.Topology;
import io.batondb.verification.simulation.cluster.Deployment;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.runtime.EventQueue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** Runs operator actions at random times, whether or not the previous one has ended. */
public final class RandomOperator {
  /** One kind of command, with random arguments. Its failure is acceptable, since commands race. */
  @FunctionalInterface
  private interface Action {
    CompletableFuture<?> run();
  }

  private final Operator operator;
  private final Deployment deployment;
  private final SimulatedPair pair;
  private final EventQueue events;
  private final List<Action> actions = new ArrayList<>();
  private final List<CompletableFuture<?>> results = new ArrayList<>();
  private boolean stopped;

  /** Each run uses a random subset of the commands. */
  public RandomOperator(Operator operator, Deployment deployment) {
    this.operator = operator;
    this.deployment = deployment;
    pair = deployment.getPair();
    events = deployment.getEvents();
    addActions(1, this::switchOver, this::switchOver, operator::getStatus);
    addActions(0.7, this::failOver, this::failOver, this::failOver, this::failOver);
    addActions(0.3, this::startOffline);
    addActions(0.5, this::replayLoss);
    addActions(0.2, this::enableAutomaticFailover);
    addActions(0.35, this::addServer, this::drainServer, this::removeServer);
  }

  private void addActions(double probability, Action... added) {
    if (events.drawChance(probability)) {
      actions.addAll(List.of(added));
    }
  }

  public void start() {
    events.schedule(
        events.drawDuration(200, 5000),
        () -> {
          if (!stopped) {
            results.add(
                pair.findOfflineCluster() != null && events.drawChance(0.6)
                    ? rejoin()
                    : events.drawElement(actions).run());
            start();
          }
        });
  }

  private CompletableFuture<?> switchOver() {
    return abortSometimes(
        operator.startSwitchover(
            events.drawChance(0.5),
            events.drawDuration(100, 10_000),
            events.drawDuration(1000, 20_000)),
        1000);
  }

  private CompletableFuture<?> failOver() {
    return abortSometimes(operator.startFailover(events.drawChance(0.7)), 8000);
  }

  /** The Standby is the only witness of a rollback; see journal/restored-majority.md. */
  private CompletableFuture<?> startOffline() {
    return deployment.isRollbackUnreported() ? operator.getStatus() : operator.startOffline();
  }

  private CompletableFuture<?> rejoin() {
    return abortSometimes(
        operator.startRejoin(events.drawChance(0.15) && !deployment.isRollbackUnreported()), 3000);
  }

  private CompletableFuture<?> abortSometimes(CompletableFuture<?> result, long maxDelayMillis) {
    if (events.drawChance(0.2)) {
      String id = operator.getLastTransitionId();
      events.schedule(
          events.drawDuration(maxDelayMillis / 100, maxDelayMillis),
          () -> operator.abortTransition(id));
    }
    return result;
  }

  private CompletableFuture<?> replayLoss() {
    List<LossReport> reports = pair.getLossReports().stream().filter(LossReport::isFinal).toList();
    return reports.isEmpty()
        ? operator.getStatus()
        : operator.scanLoss(events.drawElement(reports), true);
  }

  private CompletableFuture<?> enableAutomaticFailover() {
    return operator.setFailoverPolicy(
        new FailoverPolicy(true, LeaseGrant.DURATION_MILLIS, Duration.ofHours(1).toMillis()));
  }

  private CompletableFuture<?> addServer() {
    return operator.addServer(events.drawElement(pair.getClusters()));
  }

  private CompletableFuture<?> drainServer() {
    return operator.drainServer(events.drawElement(pair.getServers()).toString());
  }

  private CompletableFuture<?> removeServer() {
    Topology topology = pair.getTopology();
    return topology.drainingServerIds().isEmpty()
        ? drainServer()
        : operator.removeServer(
            Objects.requireNonNull(
                    topology.findServer(events.drawElement(topology.drainingServerIds())))
                .name());
  }

  public void stop() {
    stopped = true;
  }

  /** Returns whether every command has ended. */
  public boolean isIdle() {
    return results.stream().allMatch(CompletableFuture::isDone);
  }
}
