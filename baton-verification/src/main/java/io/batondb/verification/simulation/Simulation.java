package io.batondb.verification.simulation;

import io.batondb.producer.loss.MarkedRow;
import io.batondb.protocol.cluster.LossReport;
import io.batondb.protocol.cluster.PairStatus;
import io.batondb.protocol.schema.Catalog;
import io.batondb.protocol.schema.RowKeys;
import io.batondb.verification.history.History;
import io.batondb.verification.history.Write;
import io.batondb.verification.simulation.check.AcknowledgementCheck;
import io.batondb.verification.simulation.check.CommittedRows;
import io.batondb.verification.simulation.check.Convergence;
import io.batondb.verification.simulation.check.GatewayCheck;
import io.batondb.verification.simulation.check.IntactDiskCheck;
import io.batondb.verification.simulation.check.LossCheck;
import io.batondb.verification.simulation.check.LossStatusCheck;
import io.batondb.verification.simulation.check.OverreportedLosses;
import io.batondb.verification.simulation.check.OverruledLogCheck;
import io.batondb.verification.simulation.check.PromotionCheck;
import io.batondb.verification.simulation.check.RoleTransitionCheck;
import io.batondb.verification.simulation.check.StreamCheck;
import io.batondb.verification.simulation.check.VoteCheck;
import io.batondb.verification.simulation.cluster.Deployment;
import io.batondb.verification.simulation.cluster.DeploymentSettings;
import io.batondb.verification.simulation.cluster.SideWorkload;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.operator.Operator;
import io.batondb.verification.simulation.runtime.EventQueue;
import io.batondb.verification.simulation.runtime.Network;
import io.batondb.verification.simulation.workload.ClientWorkload;
import io.batondb.verification.simulation.workload.RowKey;
import io.batondb.verification.simulation.workload.Workload;
import io.batondb.verification.simulation.workload.WorkloadContext;
import io.batondb.verification.simulation.workload.Workloads;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * A running deployment with its table, an operator and all checks. Time passes only in the {@code
 * run} and {@code await} methods. A violation, a halted server or a timeout throws {@link
 * AssertionError}.
 */
public final class Simulation {
  /** How long any step may take while there is no fault. */
  public static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(30);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);
  private static final Duration CONVERGENCE_POLL_INTERVAL = Duration.ofMillis(200);

  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(3);

  private final EventQueue events;
  private final Deployment deployment;
  private final SimulatedPair pair;
  private final History history;
  private final CommittedRows pairRows;
  private final CommittedRows thirdRows;
  private final LossCheck lossCheck;
  private final LossStatusCheck lossStatusCheck;
  private final IntactDiskCheck intactDiskCheck;
  private final StreamCheck streamCheck;
  private final OverreportedLosses overreportedLosses;
  private final Operator operator;
  private final Operator thirdOperator;
  private final Workloads workloads;

  public Simulation(long seed) {
    this(new EventQueue(seed), DeploymentSettings.DEFAULT);
  }

  /** Starts all servers, and returns once they are ready and have the table. */
  public Simulation(EventQueue events, DeploymentSettings settings) {
    this(events, settings, _ -> {});
  }

  /** Calls {@code beforeStart} once the checks are installed. It may start some servers early. */
  public Simulation(
      EventQueue events, DeploymentSettings settings, Consumer<Deployment> beforeStart) {
    this.events = events;
    events.logEvent(settings.toString());
    deployment = new Deployment(events, settings);
    pair = deployment.getPair();
    SimulatedPair thirdCluster = deployment.getThirdCluster();
    history = new History(events::getNanoTime);
    pair.addRoleObserver((_, roles) ->
        events.logEvent(
            "roles: epoch=%d %s transition=%s"
                .formatted(
                    roles.epoch(),
                    roles.roles(),
                    roles.transition() == null ? null : roles.transition().describe())));
    RoleTransitionCheck.install(pair, history);
    PromotionCheck.install(pair);
    OverruledLogCheck.install(pair, events);
    AcknowledgementCheck.install(pair, deployment.getNetwork());
    AcknowledgementCheck.install(thirdCluster, deployment.getNetwork());
    GatewayCheck.install(pair, deployment.getNetwork());
    VoteCheck.install(pair, deployment.getNetwork());
    VoteCheck.install(thirdCluster, deployment.getNetwork());
    pairRows = new CommittedRows(pair, history);
    thirdRows = new CommittedRows(thirdCluster, history);
    lossCheck = new LossCheck(deployment, pairRows, history);
    lossStatusCheck = new LossStatusCheck(pair, pairRows);
    intactDiskCheck = new IntactDiskCheck(pair, pairRows);
    streamCheck = new StreamCheck(deployment.getNetwork());
    overreportedLosses = new OverreportedLosses(pair, deployment.getNetwork(), pairRows);
    if (Boolean.getBoolean("batondb.simulation.trace")) {
      Network.Observer tracer =
          (source, destination, message) ->
              events.logEvent(source + " -> " + destination + " " + message);
      deployment.getNetwork().addObserver(tracer);
      deployment.getNetwork().addGatewayObserver(tracer);
      pair.addRowObserver((server, partition, row) ->
          events.logEvent("%s applies partition=%d %s".formatted(server, partition, row)));
    }

    beforeStart.accept(deployment);
    deployment.getServers().forEach(SimulatedServer::start);
    operator = new Operator(pair, deployment.addClientMachine("operator", "office"), history);
    thirdOperator =
        new Operator(thirdCluster, deployment.addClientMachine("operator", "office"), history);
    // The shared table gets another id in the third cluster, and the link has a table to ignore.
    awaitResult(thirdOperator.createTable("unlinked", RowKey.SCHEMA));
    workloads =
        new Workloads(
            deployment, createTable(pair, operator), createTable(thirdCluster, thirdOperator));
    awaitReadyServers();
  }

  private WorkloadContext createTable(SimulatedPair target, Operator targetOperator) {
    Catalog catalog = awaitResult(targetOperator.createTable(RowKey.TABLE, RowKey.SCHEMA));
    return new WorkloadContext(
        events,
        target,
        Objects.requireNonNull(catalog.findTable(RowKey.TABLE)).id(),
        catalog.version(),
        history);
  }

  public Deployment getDeployment() {
    return deployment;
  }

  public Network getNetwork() {
    return deployment.getNetwork();
  }

  public SimulatedPair getPair() {
    return pair;
  }

  public Operator getOperator() {
    return operator;
  }

  public Workloads getWorkloads() {
    return workloads;
  }

  public History getHistory() {
    return history;
  }

  public void runFor(Duration duration) {
    events.runFor(duration);
  }

  /** Runs until {@code condition} holds, for at most {@link #PROGRESS_TIMEOUT}. */
  public void runUntil(String description, BooleanSupplier condition) {
    runUntil(description, condition, PROGRESS_TIMEOUT, POLL_INTERVAL);
  }

  private void runUntil(
      String description, BooleanSupplier condition, Duration timeout, Duration pollInterval) {
    long deadlineNanos = events.getNanoTime() + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      if (events.getNanoTime() >= deadlineNanos) {
        logStatus();
        throw new AssertionError("timeout=%s passed before %s".formatted(timeout, description));
      }
      events.runFor(pollInterval);
    }
  }

  /** Adds what the servers report to the log that explains a timeout. */
  private void logStatus() {
    List<CompletableFuture<PairStatus>> statuses =
        List.of(operator.getStatus(), thirdOperator.getStatus());
    events.runFor(STATUS_TIMEOUT);
    statuses.stream()
        .filter(status -> status.state() == Future.State.SUCCESS)
        .forEach(status -> events.logEvent(status.resultNow().toString()));
  }

  public <T> T awaitResult(CompletableFuture<T> future) {
    return awaitResult(future, PROGRESS_TIMEOUT);
  }

  /** Runs until {@code future} is done, and returns its result. */
  public <T> T awaitResult(CompletableFuture<T> future, Duration timeout) {
    runUntil("a request had a result", future::isDone, timeout, POLL_INTERVAL);
    return future.join();
  }

  private void awaitReadyServers() {
    runUntil(
        "all servers were ready",
        () -> deployment.getServers().stream().allMatch(SimulatedServer::isReady));
  }

  /** Returns whether the pair has applied every row that the third cluster has applied. */
  public boolean hasInboundLinkCaughtUp() {
    return Convergence.hasReceivedInboundRows(thirdRows, pairRows);
  }

  /** Stops the workloads, and runs until their pending requests have ended. */
  public void stopWorkloads() {
    workloads.getAll().forEach(Workload::stop);
    workloads.getAll().forEach(workload -> runUntil(workload + " was idle", workload::isIdle));
  }

  /**
   * Stops the workloads, requires progress, and checks the history and the final contents. Every
   * fault must have been healed, and no cluster may be Offline.
   */
  public void finishAndVerify() {
    events.logEvent("finish");
    awaitReadyServers();
    runUntil("the role change had ended", () -> pair.getRoles().transition() == null);
    stopWorkloads();
    finishSideWorkloads();
    requireWritablePartitions();

    runUntil(
        "the third cluster's replicas were equal",
        () -> Convergence.hasEqualReplicas(deployment.getThirdCluster(), thirdRows, Set.of()),
        PROGRESS_TIMEOUT,
        CONVERGENCE_POLL_INTERVAL);
    events.runFor(Convergence.computeInboundDelay(thirdRows, pair, getNetwork().getMachines()));
    // A loss in an exempt partition makes the link backfill the other partitions too.
    OptionalLong backfillTime = lossCheck.findReleasedLinkRowTime(thirdRows);
    Set<Integer> exemptPartitions = overreportedLosses.findPartitions();
    if (!exemptPartitions.isEmpty()) {
      verifyAndExcludePartitions(exemptPartitions);
    }
    runUntil(
        "the inbound link had caught up",
        () ->
            hasInboundLinkCaughtUp()
                || (backfillTime.isPresent() && Convergence.hasBackfilledRows(thirdRows, pairRows)),
        PROGRESS_TIMEOUT,
        CONVERGENCE_POLL_INTERVAL);
    runUntil(
        "the pair's replicas were equal",
        () -> Convergence.hasEqualReplicas(pair, pairRows, exemptPartitions),
        PROGRESS_TIMEOUT,
        CONVERGENCE_POLL_INTERVAL);
    pair.getClusters()
        .forEach(cluster ->
            history.recordFinalContents(cluster, Convergence.exportValues(pair, cluster)));
    verifyReports();
    lossCheck.recordLostLoadRows();
    history.verify();
    streamCheck.verify(pairRows, thirdRows, history, backfillTime);
    lossCheck.verify(thirdRows);
  }

  /**
   * Runs the checks that need no model of the stream, and hides {@code partitions} from the rest.
   */
  private void verifyAndExcludePartitions(Set<Integer> partitions) {
    events.logEvent("a report covers surviving rows of partitions=" + new TreeSet<>(partitions));
    runUntil(
        "the pair's replicas agreed",
        () -> Convergence.hasAgreeingReplicas(pair),
        PROGRESS_TIMEOUT,
        CONVERGENCE_POLL_INTERVAL);
    verifyReports();
    int partitionCount = pair.getPartitionCount();
    Predicate<byte[]> isChecked =
        key -> !partitions.contains(RowKeys.getPartition(key, 0, partitionCount));
    pairRows.retainKeys(isChecked);
    thirdRows.retainKeys(isChecked);
    history.retainKeys(
        name -> !partitions.contains(RowKey.parseName(name).getPartition(partitionCount)));
    lossCheck.excludePartitions(partitions);
  }

  /**
   * Replays a final report, and requires that a second replay finds the same rows and none of them
   * missing, unless a resumed load has sent an earlier row of the key again meanwhile. If a last
   * resort has lost rows of the export, the replay must fail.
   */
  public List<MarkedRow> replayLoss(LossReport report) {
    if (lossCheck.hasLostExport(report)) {
      Throwable failure = awaitResult(operator.scanLoss(report, true).handle((_, cause) -> cause));
      if (failure == null
          ? lossCheck.hasLostExport(report, overreportedLosses.findPartitions())
          : !failure.toString().contains("a later loss")) {
        throw new AssertionError(
            "P7: the replay has not reported that rows are missing from the export of " + report,
            failure);
      }
      return List.of();
    }
    long startedAt = history.getTime();
    List<MarkedRow> first = awaitResult(operator.scanLoss(report, true));
    List<MarkedRow> second = awaitResult(operator.scanLoss(report, true));
    boolean complete = Boolean.TRUE.equals(report.exportComplete());
    if (second.stream()
            .anyMatch(marked ->
                marked.isReplayable() && !lossCheck.hasLoadOverwritten(marked.row(), startedAt))
        || (complete
            && !(first.size() == second.size()
                && Objects.equals(report.lostRowCount(), (long) first.size())))) {
      throw new AssertionError(
          "P7: after a replay of rowCount=%d, %s has the rows %s"
              .formatted(first.size(), report, second));
    }
    return first;
  }

  /** Runs the checks that hold even where a report covers surviving rows. */
  private void verifyReports() {
    lossCheck.verifyUnreportedWrites();
    lossStatusCheck.verifyLostWrites();
    intactDiskCheck.verifyExports();
  }

  private void finishSideWorkloads() {
    List<SideWorkload> sideWorkloads = deployment.removeSideWorkloads();
    sideWorkloads.stream().map(SideWorkload::stop).toList().forEach(this::awaitResult);
    if (sideWorkloads.stream().anyMatch(SideWorkload::needsReplay)) {
      var reports = new ArrayList<>(pair.getLossReports());
      Collections.shuffle(reports, events.getRandom());
      for (LossReport report : reports) {
        if (!lossCheck.hasLostExport(report)) {
          List<MarkedRow> rows = awaitResult(operator.scanLoss(report, false));
          sideWorkloads.forEach(workload -> awaitResult(workload.checkMarks(rows)));
        }
        replayLoss(report);
      }
    }
    sideWorkloads.forEach(workload -> workload.exemptPartitions(findExemptPartitions()));
    sideWorkloads.forEach(workload -> awaitResult(workload.finish()));
  }

  /** See {@link OverreportedLosses#findPartitions}. */
  Set<Integer> findExemptPartitions() {
    return overreportedLosses.findPartitions();
  }

  /** For a scenario that forks a stream, and so cannot use {@link #finishAndVerify}. */
  void expectFork() {
    pairRows.expectFork();
  }

  private void requireWritablePartitions() {
    ClientWorkload client = workloads.addClient(Deployment.EAST, PROGRESS_TIMEOUT);
    List<Write> writes =
        RowKey.listKeysByPartition(pair.getPartitionCount()).stream().map(client::put).toList();
    runUntil(
        "every partition had saved a write",
        () -> writes.stream().allMatch(write -> write.getOutcome() == Write.Outcome.ACKNOWLEDGED));
  }
}
