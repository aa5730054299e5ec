package io.batondb.verification.simulation.operator;

import io.batondb.client.RoleHistory;
import io.batondb.producer.Destination;
import io.batondb.producer.Router;
import io.batondb.producer.loss.LossScan;
import io.batondb.producer.loss.MarkedRow;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.Message;
import io.batondb.protocol.cluster.FailoverPolicy;
import io.batondb.protocol.cluster.LossReport;
import io.batondb.protocol.cluster.PairStatus;
import io.batondb.protocol.cluster.RecoveryPlan;
import io.batondb.protocol.cluster.RoleChange;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.cluster.Topology;
import io.batondb.protocol.cluster.Transition;
import io.batondb.protocol.cluster.UpgradeStatus;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.protocol.schema.Catalog;
import io.batondb.protocol.schema.TableSchema;
import io.batondb.verification.history.History;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.runtime.Machine;
import io.batondb.verification.simulation.runtime.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Sends the requests of the operator's commands to a pair. A role change's result is its outcome.
 */
public final class Operator {
  private static final Duration REQUEST_TIMEOUT = Duration.ofMinutes(1);
  private static final String NAME = "simulator";

  private final SimulatedPair pair;
  private final SimulatedProcess process;
  private final Router router;
  private final History history;
  private final String idPrefix;
  private int transitionCount;
  private int addedServerCount;

  public Operator(SimulatedPair pair, Machine machine, History history) {
    this(pair, machine, history, "transition");
  }

  /** The ids of the operator's role changes start with {@code idPrefix}. */
  public Operator(SimulatedPair pair, Machine machine, History history, String idPrefix) {
    this.idPrefix = idPrefix;
    this.pair = pair;
    this.history = history;
    process = machine.startProcess();
    router = pair.startRouter(process, null);
  }

  public Router getRouter() {
    return router;
  }

  public CompletableFuture<Catalog> createTable(String name, TableSchema schema) {
    return callServer(
        Destination.ANY_SERVER, new AdminRequest.CreateTable(name, schema), Catalog.class);
  }

  public CompletableFuture<Catalog> dropTable(int tableId) {
    return callServer(Destination.ANY_SERVER, new AdminRequest.DropTable(tableId), Catalog.class);
  }

  /** Returns the result of transition {@code id}, as the server {@code serverId} gives it. */
  public CompletableFuture<RoleChange> getResult(int serverId, String id) {
    return awaitOutcome(new Destination.Server(serverId), id, new AdminRequest.AwaitTransition(id));
  }

  public CompletableFuture<List<RoleChange>> fetchHistory() {
    var currentRoles = new CompletableFuture<RoleRecord>();
    process.execute(() -> currentRoles.complete(pair.getRoles()));
    return currentRoles.thenCompose(roles ->
        RoleHistory.fetchChanges(
            router, roles, Integer.MAX_VALUE, () -> router.computeDeadline(REQUEST_TIMEOUT)));
  }

  public CompletableFuture<AdminRequest.PausePrediction> predictPause() {
    return callServer(
        new Destination.AnyServer(getPeerCluster()),
        new AdminRequest.PredictPause(),
        AdminRequest.PausePrediction.class);
  }

  public CompletableFuture<PairStatus> getStatus() {
    return getStatus(Destination.ANY_SERVER);
  }

  public CompletableFuture<PairStatus> getStatus(Destination destination) {
    return callServer(destination, new AdminRequest.GetStatus(), AdminRequest.StatusResponse.class)
        .thenApply(AdminRequest.StatusResponse::status);
  }

  /**
   * Starts a switchover to the Standby.
   *
   * @param immediate whether to fence at once, as with {@code --now}
   * @param timeout how long the catch-up may take
   */
  public CompletableFuture<RoleChange> startSwitchover(
      boolean immediate, Duration maxPause, Duration timeout) {
    transitionCount++;
    return startTransition(
        Transition.forSwitchover(
            getLastTransitionId(),
            getPeerCluster(),
            maxPause.toMillis(),
            timeout.toMillis(),
            immediate,
            NAME,
            process.getWallMillis()));
  }

  public CompletableFuture<RoleChange> startFailover(boolean forced) {
    return startTransition(Transition.Kind.FAILOVER, forced);
  }

  public CompletableFuture<RoleRecord> resolveFork(String keptCluster) {
    return callServer(
        new Destination.AnyServer(keptCluster),
        new AdminRequest.ResolveFork(keptCluster, pair.getRoles().epoch()),
        RoleRecord.class);
  }

  public CompletableFuture<RoleChange> startOffline() {
    return startTransition(Transition.Kind.OFFLINE, false);
  }

  public CompletableFuture<RoleChange> startRejoin(boolean discard) {
    return startTransition(Transition.Kind.REJOIN, discard);
  }

  private CompletableFuture<RoleChange> startTransition(Transition.Kind kind, boolean forced) {
    transitionCount++;
    return startTransition(
        new Transition(
            getLastTransitionId(), kind, getPeerCluster(), forced, NAME, process.getWallMillis()));
  }

  /** Confirms the recovery of every partition of {@code cluster} that has no quorum. */
  public CompletableFuture<RecoveryPlan> recoverPartitions(
      String cluster, @Nullable String source, boolean poweredOff) {
    return recoverPartitions(
        new AdminRequest.RecoverPartitions(cluster, List.of(), source, true, poweredOff, false));
  }

  public CompletableFuture<RecoveryPlan> recoverPartitions(AdminRequest.RecoverPartitions request) {
    return requestPlan(request.cluster(), request);
  }

  public CompletableFuture<RecoveryPlan> promoteCluster(String cluster, boolean poweredOff) {
    transitionCount++;
    var transition =
        new Transition(
            getLastTransitionId(),
            Transition.Kind.FAILOVER,
            cluster,
            true,
            NAME,
            process.getWallMillis());
    return requestPlan(
        cluster, new AdminRequest.PromoteCluster(transition, true, poweredOff, true));
  }

  /** Runs {@code recover role-store --accept-data-loss} on a server of {@code cluster}. */
  public CompletableFuture<AdminRequest.RoleStorePlan> restoreRoleStore(String cluster) {
    return callServer(
        new Destination.AnyServer(cluster),
        new AdminRequest.RestoreRoleStore(true, false),
        AdminRequest.RoleStorePlan.class);
  }

  private CompletableFuture<RecoveryPlan> requestPlan(String cluster, AdminRequest request) {
    return callServer(new Destination.AnyServer(cluster), request, RecoveryPlan.class)
        .whenComplete((plan, failure) ->
            process.getEvents().logEvent("operator: " + (plan != null ? plan : failure)));
  }

  private String getPeerCluster() {
    return Objects.requireNonNull(pair.getRoles().getPeer(pair.getRoles().getOwner()));
  }

  /** Like the command, a failover talks only to its target, since the Active may be silent. */
  private CompletableFuture<RoleChange> startTransition(Transition transition) {
    return awaitOutcome(
        transition.kind() == Transition.Kind.FAILOVER
            ? new Destination.AnyServer(transition.target())
            : Destination.ANY_SERVER,
        transition.id(),
        AdminRequest.StartTransition.create(transition, pair.getRoles().epoch(), pair.getRoles()));
  }

  public String getLastTransitionId() {
    return idPrefix + "-" + transitionCount;
  }

  public CompletableFuture<RoleChange> abortTransition(String id) {
    return awaitOutcome(Destination.ANY_SERVER, id, new AdminRequest.AbortTransition(id));
  }

  private CompletableFuture<RoleChange> awaitOutcome(
      Destination destination, String id, AdminRequest request) {
    return callServer(destination, request, AdminRequest.TransitionResponse.class)
        .thenCompose(response ->
            response.result() != null
                ? CompletableFuture.completedFuture(response.result())
                : awaitOutcome(destination, id, new AdminRequest.AwaitTransition(id)));
  }

  public CompletableFuture<UpgradeStatus> getUpgradeStatus() {
    return callServer(
        Destination.ANY_SERVER, new AdminRequest.GetUpgradeStatus(), UpgradeStatus.class);
  }

  public CompletableFuture<LossReport> eraseExport(long epoch) {
    return callServer(
        Destination.ANY_SERVER, new AdminRequest.EraseLossExport(epoch), LossReport.class);
  }

  public CompletableFuture<UpgradeStatus> finalizeUpgrade(int level) {
    return callServer(
        Destination.ANY_SERVER, new AdminRequest.FinalizeUpgrade(level), UpgradeStatus.class);
  }

  public CompletableFuture<FailoverPolicy> setFailoverPolicy(FailoverPolicy policy) {
    return callServer(
        Destination.ANY_SERVER, new AdminRequest.SetFailoverPolicy(policy), FailoverPolicy.class);
  }

  /** Adds a server to {@code cluster}. The pair starts it once the topology lists it. */
  public CompletableFuture<Topology> addServer(String cluster) {
    int number = 100 + ++addedServerCount;
    return callServer(
        Destination.ANY_SERVER,
        new AdminRequest.AddServer(SimulatedPair.describeServer(0, cluster, number)),
        Topology.class);
  }

  public CompletableFuture<Topology> drainServer(String name) {
    return callServer(Destination.ANY_SERVER, new AdminRequest.DrainServer(name), Topology.class);
  }

  public CompletableFuture<Topology> removeServer(String name) {
    return callServer(
        Destination.ANY_SERVER, new AdminRequest.RemoveServer(name, false), Topology.class);
  }

  public CompletableFuture<Topology> removePoweredOffServer(String name) {
    return callServer(
        Destination.ANY_SERVER, new AdminRequest.RemoveServer(name, true), Topology.class);
  }

  /**
   * Reads the export of the final {@code report}, and with {@code replay}, writes its missing rows.
   */
  public CompletableFuture<List<MarkedRow>> scanLoss(LossReport report, boolean replay) {
    process
        .getEvents()
        .logEvent(
            "operator: scan the loss of epoch=%d, replay=%s".formatted(report.epoch(), replay));
    if (replay) {
      history.recordReplay();
    }
    var result = new CompletableFuture<List<MarkedRow>>();
    var markedRows = new ArrayList<MarkedRow>();
    var listener =
        new LossScan.Listener() {
          @Override
          public void onRows(List<MarkedRow> rows) {
            markedRows.addAll(rows);
          }

          @Override
          public void onCompleted() {
            result.complete(markedRows);
          }

          @Override
          public void onFailure(BatonException exception) {
            result.completeExceptionally(exception);
          }
        };
    process.execute(new LossScan(router, report, replay, REQUEST_TIMEOUT, listener)::start);
    return result;
  }

  private <T extends Message> CompletableFuture<T> callServer(
      Destination destination, AdminRequest request, Class<T> responseType) {
    if (!(request instanceof AdminRequest.AwaitTransition)) {
      process.getEvents().logEvent("operator: " + request);
    }
    var response = new CompletableFuture<T>();
    process.execute(() ->
        router.call(
            destination,
            request,
            responseType,
            router.computeDeadline(REQUEST_TIMEOUT),
            response::complete,
            response::completeExceptionally));
    return response;
  }
}
