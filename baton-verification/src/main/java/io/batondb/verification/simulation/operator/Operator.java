package io.batondb.verification.simulation.operator;

import io.batondb.protocol.cluster.PairStatus;
import io.batondb.protocol.cluster.RoleChange;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.cluster.Transition;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.protocol.message.Message;
import io.batondb.protocol.routing.Destination;
import io.batondb.protocol.routing.Router;
import io.batondb.protocol.schema.Catalog;
import io.batondb.protocol.schema.TableSchema;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.runtime.Machine;
import io.batondb.verification.simulation.runtime.SimulatedProcess;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** Sends the requests of the operator's commands to a pair. */
public final class Operator {
  private static final Duration REQUEST_TIMEOUT = Duration.ofMinutes(1);

  private final SimulatedPair pair;
  private final SimulatedProcess process;
  private final Router router;
  private int switchoverCount;

  public Operator(SimulatedPair pair, Machine machine) {
    this.pair = pair;
    process = machine.startProcess();
    router = pair.startRouter(process, null);
  }

  public CompletableFuture<Catalog> createTable(String name, TableSchema schema) {
    return callServer(new AdminRequest.CreateTable(name, schema), Catalog.class);
  }

  public CompletableFuture<PairStatus> getStatus() {
    return callServer(new AdminRequest.GetStatus(), AdminRequest.StatusResponse.class)
        .thenApply(AdminRequest.StatusResponse::status);
  }

  /**
   * Starts a switchover to the Standby, and waits for its outcome.
   *
   * @param immediate whether to fence at once, as with {@code --now}
   * @param timeout how long the catch-up may take
   */
  public CompletableFuture<RoleChange> startSwitchover(
      boolean immediate, Duration maxPause, Duration timeout) {
    RoleRecord roles = pair.getRoles();
    var switchover =
        Transition.forSwitchover(
            getSwitchoverId(++switchoverCount),
            Objects.requireNonNull(roles.getPeer(roles.getOwner())),
            maxPause.toMillis(),
            timeout.toMillis(),
            immediate,
            "simulator",
            process.getWallMillis());
    process.getEvents().logEvent("operator: start " + switchover);
    return awaitOutcome(
        switchover.id(), new AdminRequest.StartTransition(switchover, roles.epoch()));
  }

  /** Aborts the switchover that was started last, and waits for its outcome. */
  public CompletableFuture<RoleChange> abortSwitchover() {
    String switchoverId = getSwitchoverId(switchoverCount);
    process.getEvents().logEvent("operator: abort " + switchoverId);
    return awaitOutcome(switchoverId, new AdminRequest.AbortTransition(switchoverId));
  }

  private static String getSwitchoverId(int number) {
    return "switchover-" + number;
  }

  private CompletableFuture<RoleChange> awaitOutcome(String switchoverId, AdminRequest request) {
    return callServer(request, AdminRequest.TransitionResponse.class)
        .thenCompose(response ->
            response.result() != null
                ? CompletableFuture.completedFuture(response.result())
                : awaitOutcome(switchoverId, new AdminRequest.AwaitTransition(switchoverId)));
  }

  private <T extends Message> CompletableFuture<T> callServer(
      AdminRequest request, Class<T> responseType) {
    var response = new CompletableFuture<T>();
    process.execute(() ->
        router.call(
            Destination.ANY_SERVER,
            request,
            responseType,
            router.computeDeadline(REQUEST_TIMEOUT),
            response::complete,
            response::completeExceptionally));
    return response;
  }
}
