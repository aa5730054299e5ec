package io.batondb.verification.process.random;

import io.batondb.cli.ExitStatus;
import io.batondb.cli.local.Site;
import io.batondb.protocol.cluster.PairStatus;
import io.batondb.protocol.cluster.Role;
import io.batondb.verification.process.Audit;
import io.batondb.verification.process.CommandResult;
import io.batondb.verification.process.Commands;
import io.batondb.verification.process.ProcessDeployment;
import io.batondb.verification.process.workload.WorkloadSet;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;

/**
 * Runs rounds of random faults and role changes under load on all paths. After each round the pair
 * must become healthy, and every path must make progress. The seed fixes the choices, but not the
 * timing of the processes.
 */
public final class RandomFaultRun {
  private static final Duration AUDIT_INTERVAL = Duration.ofMinutes(5);

  /** The offered rows between two audits. Their history needs a few GiB of heap. */
  private static final long MAX_ROWS_PER_AUDIT = 6_000_000;

  private static final Duration MAX_FAULT_DURATION = Duration.ofSeconds(7);
  private static final Duration MAX_OPERATOR_DELAY = Duration.ofSeconds(1);

  /** What the operator does in a round. Each shuffled sequence has every one. */
  private enum Operation {
    NONE,
    SWITCHOVER,
    IMMEDIATE_SWITCHOVER,
    ABORTED_SWITCHOVER,
    MAINTENANCE,
    FAILOVER,
    FAILOVER_WITH_FAULTS
  }

  private final ProcessDeployment deployment;
  private final WorkloadSet workloads;
  private final Random random;
  private final RandomFaults faults;
  private final List<Operation> nextOperations = new ArrayList<>();
  private final int heavyRowsPerSecond;
  private boolean allowsReplay;

  /** {@code heavyRowsPerSecond} is offered on top of the light workloads, and may be 0. */
  public RandomFaultRun(ProcessDeployment deployment, long seed, int heavyRowsPerSecond) {
    this.heavyRowsPerSecond = heavyRowsPerSecond;
    this.deployment = deployment;
    workloads = new WorkloadSet(deployment, seed);
    random = new Random(new SplittableRandom(seed).nextLong());
    faults = new RandomFaults(deployment, random);
  }

  /**
   * Runs rounds for at least {@code duration}, not counting the audits between them.
   *
   * @return the number of rounds
   * @throws AssertionError with the first violation
   */
  public int runRounds(Duration duration)
      throws IOException, InterruptedException, ExecutionException {
    int roundCount = 0;
    Duration elapsed = Duration.ZERO;
    while (elapsed.compareTo(duration) < 0) {
      workloads.startAllPaths();
      workloads.startClient(Site.EAST);
      workloads.startClient(Site.WEST);
      workloads.startUpdates();
      if (heavyRowsPerSecond > 0) {
        workloads.startHeavyLoad(heavyRowsPerSecond);
      }
      Duration auditAt = Collections.min(List.of(elapsed.plus(computeAuditInterval()), duration));
      while (elapsed.compareTo(auditAt) < 0) {
        // After a replay the history cannot require that lost writes stay absent.
        allowsReplay = elapsed.multipliedBy(2).compareTo(duration) > 0;
        long startNanos = System.nanoTime();
        runRound(++roundCount);
        elapsed = elapsed.plusNanos(System.nanoTime() - startNanos);
      }
      workloads.stop();
      if (heavyRowsPerSecond > 0 && elapsed.compareTo(duration) < 0) {
        new Audit(deployment).verifyOpenTables();
      } else {
        new Audit(deployment).verify();
      }
      workloads.verifyUpdates();
      deployment.logEvent("roundCount=%d passed in duration=%s".formatted(roundCount, elapsed));
    }
    return roundCount;
  }

  private Duration computeAuditInterval() {
    return Collections.min(
        List.of(
            AUDIT_INTERVAL,
            Duration.ofSeconds(MAX_ROWS_PER_AUDIT).dividedBy(Math.max(1, heavyRowsPerSecond))));
  }

  private void runRound(int round) throws IOException, InterruptedException, ExecutionException {
    PairStatus status = deployment.waitUntilHealthy();
    Site active = getActive(status);
    if (nextOperations.isEmpty()) {
      nextOperations.addAll(List.of(Operation.values()));
      Collections.shuffle(nextOperations, random);
    }
    Operation operation = nextOperations.removeLast();
    deployment.logEvent(
        "round=%d has operation=%s at epoch=%d".formatted(round, operation, status.epoch()));
    if (random.nextInt(3) == 0) {
      faults.damageDisk();
    }
    String switchover =
        "switchover --timeout 20s --max-pause %dms --to %s"
            .formatted(random.nextInt(50, 10_000), getPeer(active));
    switch (operation) {
      case NONE -> injectAndHealFaults();
      case SWITCHOVER -> runUnderFaults(switchover);
      case IMMEDIATE_SWITCHOVER -> runUnderFaults(switchover + " --now");
      case ABORTED_SWITCHOVER -> runUnderFaults(switchover + " --now", "switchover --abort");
      case MAINTENANCE -> runUnderFaults("offline " + getPeer(active));
      case FAILOVER, FAILOVER_WITH_FAULTS ->
          failOver(active, status.epoch(), operation == Operation.FAILOVER_WITH_FAULTS);
    }
    rejoinOfflineCluster();
    workloads.waitForProgress();
  }

  private void injectAndHealFaults() throws IOException, InterruptedException {
    for (int count = random.nextInt(1, 4); count > 0; count--) {
      faults.sleepUpTo(MAX_OPERATOR_DELAY);
      faults.injectFault();
    }
    faults.sleepUpTo(MAX_FAULT_DURATION);
    faults.healAll();
  }

  /** Any outcome of the commands is allowed, because the audit decides whether it was safe. */
  private void runUnderFaults(String... commandLines)
      throws IOException, InterruptedException, ExecutionException {
    var commands = new Commands(deployment, random.nextBoolean() ? Site.EAST : Site.WEST);
    if (random.nextInt(3) == 0) {
      faults.injectFault();
    }
    var results = new ArrayList<Future<CommandResult>>();
    for (String commandLine : commandLines) {
      results.add(startTask(() -> commands.run(commandLine)));
      faults.sleepUpTo(MAX_OPERATOR_DELAY);
    }
    injectAndHealFaults();
    for (Future<CommandResult> result : results) {
      waitForTask(result);
    }
  }

  private void failOver(Site active, long epoch, boolean withFaults)
      throws IOException, InterruptedException, ExecutionException {
    Site target = getPeer(active);
    faults.injectOutage(active);
    Future<Boolean> promoted =
        startTask(() -> deployment.getFailovers().run(target, epoch) != null);
    if (withFaults) {
      faults.sleepUpTo(MAX_FAULT_DURATION);
      if (random.nextBoolean()) {
        new Commands(deployment, target).run("failover --abort");
      }
      injectAndHealFaults();
    }
    boolean hasReport = waitForTask(promoted);
    faults.sleepUpTo(MAX_FAULT_DURATION);
    faults.healAll();
    if (hasReport && allowsReplay) {
      deployment.waitForStatus(
          "the loss report was final",
          status -> status.epoch() > epoch && status.openLossEpochs().isEmpty());
      deployment.getFailovers().replayExceptConflicts();
    }
  }

  private void rejoinOfflineCluster() throws IOException, InterruptedException, ExecutionException {
    for (boolean withFaults = random.nextBoolean(); ; withFaults = false) {
      PairStatus status =
          deployment.waitForStatus(
              "no role change was in progress",
              candidate ->
                  candidate.writable()
                      && candidate.transition() == null
                      && candidate.clusters().values().stream()
                          .flatMap(cluster -> cluster.servers().stream())
                          .allMatch(server ->
                              server.epoch() == candidate.epoch() && server.roleStoreConnected()));
      Site other = getPeer(getActive(status));
      if (status.getCluster(other.toString()).role() != Role.OFFLINE) {
        return;
      }
      if (withFaults) {
        runUnderFaults("rejoin " + other);
      } else {
        waitForTask(startTask(() -> new Commands(deployment, other).run("rejoin " + other)))
            .requireStatus(ExitStatus.OK);
        return;
      }
    }
  }

  private static <T> Future<T> startTask(Callable<T> action) {
    var task = new FutureTask<>(action);
    Thread.ofPlatform().name("operator").daemon().start(task);
    return task;
  }

  private <T> T waitForTask(Future<T> task)
      throws IOException, InterruptedException, ExecutionException {
    deployment.waitUntil("the command had ended", task::isDone);
    return task.get();
  }

  private static Site getActive(PairStatus status) {
    return status.getCluster(Site.EAST.toString()).role() == Role.ACTIVE ? Site.EAST : Site.WEST;
  }

  static Site getPeer(Site site) {
    return site == Site.EAST ? Site.WEST : Site.EAST;
  }
}
