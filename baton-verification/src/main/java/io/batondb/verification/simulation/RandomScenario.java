package io.batondb.verification.simulation;

import io.batondb.core.common.CursorSettings;
import io.batondb.core.common.LeaseGrant;
import io.batondb.producer.PathChoice;
import io.batondb.protocol.cluster.FailoverPolicy;
import io.batondb.protocol.cluster.RoleChange;
import io.batondb.protocol.runtime.Lane;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.verification.history.History;
import io.batondb.verification.history.Write;
import io.batondb.verification.simulation.check.TimeCheck;
import io.batondb.verification.simulation.cluster.Deployment;
import io.batondb.verification.simulation.cluster.DeploymentSettings;
import io.batondb.verification.simulation.fault.Accident;
import io.batondb.verification.simulation.fault.Fault;
import io.batondb.verification.simulation.fault.FaultInjector;
import io.batondb.verification.simulation.operator.ForkResolver;
import io.batondb.verification.simulation.operator.RandomOperator;
import io.batondb.verification.simulation.operator.RandomUpgrade;
import io.batondb.verification.simulation.operator.RecoveryOperator;
import io.batondb.verification.simulation.runtime.EventQueue;
import io.batondb.verification.simulation.workload.LoadOrderWorkload;
import io.batondb.verification.simulation.workload.LoadWorkload;
import io.batondb.verification.simulation.workload.UpdateWorkload;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/**
 * One seed's run: workloads on every path under random faults and commands, then healing, progress
 * and checks.
 */
public final class RandomScenario {
  private static final Duration FAULT_PHASE = Duration.ofSeconds(25);
  private static final Duration RECOVERY_PHASE = Duration.ofSeconds(15);
  private static final double POWER_LOSS_PROBABILITY = 0.25;
  private static final Duration SWITCHOVER_LIMIT = Duration.ofSeconds(10);
  private static final Duration SWITCHOVER_RETRY_DELAY = Duration.ofMillis(500);

  /**
   * Only the multiples of this get flush backlogs. A random draw would change the schedule of every
   * seed, including the regression seeds.
   */
  private static final int FLUSH_BACKLOG_SEED_DIVISOR = 9;

  /** The seeds with the remainder 1 mix two releases, unless they have accidents. */
  private static final int UPGRADE_SEED_DIVISOR = 5;

  /**
   * The seeds with the remainder 3 have an {@link UpdateWorkload}, and those with the remainder 5 a
   * {@link BackupWorkload}. The divisor 1 gives every seed both.
   */
  private static final int FEATURE_SEED_DIVISOR =
      Integer.getInteger("batondb.simulation.featureSeedDivisor", 7);

  /** Seeds from here on have client churn. It would change the schedule of the regression seeds. */
  static final long FIRST_CHURN_SEED = 1_000_000_000;

  /** A few hundred clients reach the size at which cursors are released. */
  static final CursorSettings CHURN_SETTINGS = new CursorSettings(96 << 10, Duration.ofSeconds(2));

  /**
   * What a run has done.
   *
   * @param traceDigest equal for two runs only if all their events and messages were
   */
  public record Result(
      long traceDigest,
      long finalEpoch,
      long acknowledgedCount,
      long readCount,
      long failoverCount,
      long lostRowCount) {}

  private RandomScenario() {}

  /**
   * Runs {@code seed}.
   *
   * @throws AssertionError with the seed and the log of faults and role changes, if a check fails
   */
  public static Result runSeed(long seed) {
    return runSeed(seed, List.of());
  }

  /**
   * Runs {@code seed} with {@code accidents} among its faults. The clients of odd seeds use
   * gateways.
   */
  public static Result runSeed(long seed, List<Fault> accidents) {
    return runSeed(seed, accidents, seed % 2 == 0 ? PathChoice.DIRECT : PathChoice.GATEWAYS, true);
  }

  /** Runs {@code seed} with clients that take the path of {@code pathChoice}. */
  public static Result runSeed(long seed, List<Fault> accidents, PathChoice pathChoice) {
    return runSeed(seed, accidents, pathChoice, false);
  }

  private static Result runSeed(
      long seed, List<Fault> accidents, PathChoice pathChoice, boolean hasFeatures) {
    var events = new EventQueue(seed);
    try {
      return runPhases(events, seed, accidents, pathChoice, hasFeatures);
    } catch (AssertionError | RuntimeException e) {
      events.logEvent("failed");
      throw new AssertionError(
          "seed=%d: %s\n%s".formatted(seed, e.getMessage(), String.join("\n", events.getLog())), e);
    }
  }

  private static Result runPhases(
      EventQueue events,
      long seed,
      List<Fault> accidents,
      PathChoice pathChoice,
      boolean hasFeatures) {
    DeploymentSettings settings = DeploymentSettings.drawSettings(events);
    boolean churn = seed >= FIRST_CHURN_SEED;
    var simulation =
        new Simulation(
            events,
            churn ? settings.withNode(settings.node().withCursors(CHURN_SETTINGS)) : settings);
    BackupWorkload backup =
        hasFeatures && (seed - 5) % FEATURE_SEED_DIVISOR == 0
            ? new BackupWorkload(simulation, settings.node())
            : null;
    if (churn) {
      simulation
          .getWorkloads()
          .addChurn(Deployment.EAST, events.drawDuration(300, 20_000))
          .start(Duration.ofMillis(12));
    }
    simulation.getWorkloads().setPathChoice(pathChoice);
    TimeCheck.install(simulation.getDeployment());
    LoadWorkload loader =
        simulation
            .getWorkloads()
            .startAllPaths(events.drawDuration(300, 20_000), events.drawDuration(30, 200));
    events.schedule(events.drawDuration(2000, FAULT_PHASE.toMillis()), loader::restart);
    if (hasFeatures && (seed - 3) % FEATURE_SEED_DIVISOR == 0) {
      var _ =
          new UpdateWorkload(
              simulation.getDeployment(),
              simulation.getHistory(),
              events.drawChance(0.4),
              events.drawDuration(30, 200));
    }
    var operator = new RandomOperator(simulation.getOperator(), simulation.getDeployment());
    var faults = new FaultInjector(simulation.getDeployment(), accidents);
    if (seed % FLUSH_BACKLOG_SEED_DIVISOR == 0) {
      faults.enableFlushBacklogs();
    }
    if (events.drawChance(0.3)) {
      loseTail(simulation, events, accidents.containsAll(Accident.CATALOG.getFaults()));
    }
    if (!accidents.isEmpty()) {
      new ForkResolver(simulation.getDeployment(), simulation.getHistory()).start();
    }
    RandomUpgrade upgrade =
        seed % UPGRADE_SEED_DIVISOR == 1 && accidents.isEmpty()
            ? new RandomUpgrade(simulation.getOperator(), simulation.getDeployment())
            : null;
    if (upgrade != null) {
      upgrade.start();
    }
    operator.start();
    faults.start();
    simulation.runFor(FAULT_PHASE);

    if (upgrade != null) {
      upgrade.stop();
    }

    operator.stop();
    faults.stop();
    if (simulation.getDeployment().areLastResortsPermitted()) {
      RecoveryOperator.createAtConsole(simulation.getDeployment()).start();
      simulation.runFor(RECOVERY_PHASE);
    }
    simulation.runUntil("every command had ended", operator::isIdle);
    simulation.awaitResult(simulation.getOperator().setFailoverPolicy(FailoverPolicy.MANUAL));
    requireSwitchover(simulation, events);
    if (events.drawChance(0.5)) {
      simulation.getPair().getLossReports().forEach(simulation::replayLoss);
    }
    if (events.drawChance(POWER_LOSS_PROBABILITY)) {
      IntactMajorityCheck.requireResumption(simulation, events);
    }
    simulation.finishAndVerify();
    if (backup != null) {
      backup.verifyRestores();
    }

    History history = simulation.getHistory();
    return new Result(
        events.getTraceDigest(),
        simulation.getPair().getRoles().epoch(),
        history.getWrites().stream()
            .filter(write -> write.getOutcome() == Write.Outcome.ACKNOWLEDGED)
            .count(),
        history.getReadCount(),
        simulation.getPair().getLossReports().size(),
        simulation.getPair().getLossReports().stream()
            .mapToLong(report -> Objects.requireNonNull(report.lostRowCount()))
            .sum());
  }

  /**
   * Forces a failover with a long tail, so that the faults that follow meet its export and its
   * rewind. If {@code abandonsLoads}, the tail has chunks that only a replay restores.
   */
  private static void loseTail(Simulation simulation, EventQueue events, boolean abandonsLoads) {
    LoadOrderWorkload loads =
        abandonsLoads ? new LoadOrderWorkload(simulation.getDeployment()) : null;
    if (loads != null) {
      simulation.runUntil("a load had saved a chunk", loads::hasSavedChunk);
    }
    simulation.runFor(events.drawDuration(10, 3000));
    Scheduler.Cancellable cut =
        simulation
            .getNetwork()
            .block(simulation.getDeployment().selectReplicationLink().restrictToLane(Lane.STREAM));
    simulation.runFor(events.drawDuration(500, 6000));
    if (loads != null) {
      var _ = loads.stop();
    }
    CompletableFuture<RoleChange> failover = simulation.getOperator().startFailover(true);
    simulation.runUntil(
        "the failover had begun",
        () -> failover.isDone() || simulation.getPair().getRoles().getActive() == null);
    simulation.runFor(Duration.ofMillis(events.getRandom().nextLong(LeaseGrant.DURATION_MILLIS)));
    events.schedule(Duration.ofMillis(LeaseGrant.EXPIRY_WAIT_MILLIS), cut::cancel);
  }

  /**
   * Requires a completed switchover, after a rejoin if one is needed. The first attempts may be
   * refused while the servers recover.
   */
  private static void requireSwitchover(Simulation simulation, EventQueue events) {
    long deadlineNanos = events.getNanoTime() + Simulation.PROGRESS_TIMEOUT.toNanos();
    while (true) {
      boolean offline = simulation.getPair().findOfflineCluster() != null;
      CompletableFuture<RoleChange> attempt =
          offline
              ? simulation.getOperator().startRejoin(false)
              : simulation.getOperator().startSwitchover(false, SWITCHOVER_LIMIT, SWITCHOVER_LIMIT);
      simulation.runUntil(
          "the final " + (offline ? "rejoin" : "switchover") + " had an outcome", attempt::isDone);
      if (!offline
          && attempt.state() == Future.State.SUCCESS
          && attempt.resultNow().outcome() == RoleChange.Outcome.COMPLETED) {
        return;
      }
      if (events.getNanoTime() >= deadlineNanos) {
        throw new AssertionError(
            "no switchover completed after healing: " + simulation.awaitResult(attempt));
      }
      // A switchover blocks `recover`, so the operator needs an interval without one.
      simulation.runFor(
          simulation.getDeployment().areLastResortsPermitted()
              ? RecoveryOperator.INTERVAL.plus(SWITCHOVER_RETRY_DELAY)
              : SWITCHOVER_RETRY_DELAY);
    }
  }
}
