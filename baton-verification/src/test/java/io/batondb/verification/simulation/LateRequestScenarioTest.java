package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.cluster.Deployment.EAST;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.core.control.metadata.Documents;
import io.batondb.core.node.Node;
import io.batondb.producer.Destination;
import io.batondb.producer.Router;
import io.batondb.protocol.Json;
import io.batondb.protocol.Message;
import io.batondb.protocol.cluster.FailoverPolicy;
import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.protocol.cluster.Transition;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.protocol.message.Envelope;
import io.batondb.protocol.runtime.Connection;
import io.batondb.protocol.runtime.ConnectionListener;
import io.batondb.protocol.runtime.Lane;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.protocol.schema.Catalog;
import io.batondb.protocol.schema.Column;
import io.batondb.protocol.schema.ColumnType;
import io.batondb.verification.simulation.cluster.Deployment;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.operator.Operator;
import io.batondb.verification.simulation.runtime.SimulatedConnection;
import io.batondb.verification.simulation.runtime.SimulatedProcess;
import io.batondb.verification.simulation.workload.RowKey;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An administrative request takes effect once, however late one of its attempts arrives. */
class LateRequestScenarioTest {
  private static final String TABLE = "staging";

  private final Simulation simulation = new Simulation(1);
  private final SimulatedPair pair = simulation.getPair();
  private final SimulatedPair source = simulation.getDeployment().getThirdCluster();
  private final Operator operator = simulation.getOperator();
  private final SimulatedProcess client =
      simulation.getDeployment().addClientMachine("late", EAST).startProcess();
  private final List<AdminRequest> attempts = new ArrayList<>();

  @BeforeEach
  void recordAttempts() {
    simulation
        .getNetwork()
        .addObserver((_, _, message) -> {
          if (message instanceof Envelope(_, AdminRequest request)
              && !(request instanceof AdminRequest.Query)) {
            attempts.add(request);
          }
        });
  }

  @Test
  void droppedTableStaysDropped() {
    Catalog catalog = simulation.awaitResult(operator.createTable(TABLE, RowKey.SCHEMA));
    simulation.awaitResult(operator.createTable(TABLE, RowKey.SCHEMA));

    assertLateAttemptsChangeNothing(
        pair, Documents.CATALOG, () -> operator.dropTable(catalog.getTable(TABLE).id()));
  }

  @Test
  void attemptThatIsOlderThanTheRetainedDecisionsChangesNothing() {
    Catalog catalog = simulation.awaitResult(operator.createTable(TABLE, RowKey.SCHEMA));

    assertLateAttemptsChangeNothing(
        pair,
        Documents.CATALOG,
        () -> {
          simulation.awaitResult(operator.dropTable(catalog.getTable(TABLE).id()));
          for (int count = 0; count < 130; count++) {
            simulation.awaitResult(operator.setFailoverPolicy(FailoverPolicy.MANUAL));
          }
          return operator.getStatus();
        });
  }

  @Test
  void automaticFailoverStaysOff() {
    simulation.awaitResult(operator.setFailoverPolicy(new FailoverPolicy(true, 5000, 10_000)));

    assertLateAttemptsChangeNothing(
        pair, Documents.FAILOVER_POLICY, () -> operator.setFailoverPolicy(FailoverPolicy.MANUAL));
  }

  @Test
  void pausedLinkStaysPaused() {
    simulation.awaitResult(
        callServer(source, new AdminRequest.UpdateLink(Deployment.LINK, false, null)));

    assertLateAttemptsChangeNothing(
        source,
        Documents.LINKS,
        () -> callServer(source, new AdminRequest.UpdateLink(Deployment.LINK, true, null)));
  }

  @Test
  void drainingServerKeepsDraining() {
    ServerInfo added = simulation.awaitResult(operator.addServer(EAST)).servers().getLast();
    List<AdminRequest> lateAttempts = List.copyOf(attempts);
    simulation.awaitResult(operator.drainServer(added.name()));

    deliverAttempts(pair, lateAttempts);

    assertThat(pair.getTopology().drainingServerIds()).containsExactly(added.id());
  }

  @Test
  void confirmedRecoveryDoesNotApplyToALaterOutage() {
    simulation.awaitResult(operator.recoverPartitions(EAST, null, true));
    pair.getServers(EAST).stream().skip(1).forEach(SimulatedServer::kill);
    simulation.runFor(Duration.ofSeconds(15));

    deliverAttempts(pair, List.copyOf(attempts));

    assertThat(pair.getRoles().recoveryVersion()).isZero();
  }

  @Test
  void stalledOfflineDoesNotUndoALaterRejoin() {
    var offline =
        new Transition("stalled", Transition.Kind.OFFLINE, Deployment.WEST, false, "test", 0);
    var stalled = AdminRequest.StartTransition.create(offline, 1, pair.getRoles());
    Scenario.requireCompleted(simulation.awaitResult(operator.startOffline()));
    Scenario.completeRejoin(simulation, false);

    deliverAttempts(pair, List.of(stalled));

    assertThat(pair.findOfflineCluster()).isNull();
  }

  @Test
  void stalledDropDoesNotFollowALaterCreateOfTheExistingTable() {
    int tableId =
        simulation.awaitResult(operator.createTable(TABLE, RowKey.SCHEMA)).getTable(TABLE).id();
    var stalled =
        new AdminRequest.GuardedChange(1, getChangeVersion(), new AdminRequest.DropTable(tableId));
    simulation.awaitResult(operator.createTable(TABLE, RowKey.SCHEMA));

    deliverAttempts(pair, List.of(stalled));

    assertThat(getCatalog().findTable(TABLE)).as("table after a late drop").isNotNull();
  }

  @Test
  void stalledSecondAttemptOfADropDoesNotFollowALaterCreateOfTheExistingTable() {
    int tableId =
        simulation.awaitResult(operator.createTable(TABLE, RowKey.SCHEMA)).getTable(TABLE).id();
    Supplier<AdminRequest> createAttempt =
        () ->
            new AdminRequest.GuardedChange(
                1, getChangeVersion(), new AdminRequest.DropTable(tableId));
    deliverAttempts(pair, List.of(createAttempt.get()));
    AdminRequest stalled = createAttempt.get();
    simulation.awaitResult(operator.createTable(TABLE, RowKey.SCHEMA));

    deliverAttempts(pair, List.of(stalled));

    assertThat(getCatalog().getTable(TABLE).id()).isEqualTo(tableId);
    long expectedVersion = getChangeVersion();
    simulation.awaitResult(operator.createTable(TABLE, RowKey.SCHEMA));
    assertThat(getChangeVersion()).as("after a further create").isEqualTo(expectedVersion);
  }

  private long getChangeVersion() {
    return pair.getRoleStore().getDocument(Documents.ADMIN_CHANGES).version();
  }

  @Test
  void timeIsAcceptedOnce() {
    simulation.awaitResult(callServer(pair, new AdminRequest.AcceptTime(EAST, true)));
    simulation.runFor(Duration.ofSeconds(2));

    deliverAttempts(pair, List.copyOf(attempts));

    Node node = Objects.requireNonNull(pair.getServers().getFirst().findNode());
    assertThat(Objects.requireNonNull(node.findClock()).createStamp().acceptanceCount()).isOne();
  }

  @Test
  void retryOfAnAppliedChangeSucceedsAfterAnotherCallersChange() {
    Scheduler.Cancellable loss =
        simulation
            .getNetwork()
            .dropMessages((machine, message) ->
                machine.equals(client.getMachine()) && message instanceof Envelope(_, Catalog _));
    CompletableFuture<Message> creation =
        callServer(pair, new AdminRequest.CreateTable(TABLE, RowKey.SCHEMA));
    simulation.runUntil("the table existed", () -> getCatalog().findTable(TABLE) != null);
    var _ =
        callServer(
            pair,
            new AdminRequest.AddColumn(
                getCatalog().getTable(TABLE).id(), new Column("added", ColumnType.BIGINT)));
    simulation.runUntil(
        "the column existed", () -> !getCatalog().getTable(TABLE).schema().equals(RowKey.SCHEMA));

    client.execute(() -> List.copyOf(client.getConnections()).forEach(SimulatedConnection::close));
    loss.cancel();

    assertThat(simulation.awaitResult(creation)).isEqualTo(getCatalog());
  }

  private Catalog getCatalog() {
    return Json.decode(pair.getRoleStore().getDocument(Documents.CATALOG).data(), Catalog.class);
  }

  /** Delivers all attempts so far again after {@code laterChange}. */
  private void assertLateAttemptsChangeNothing(
      SimulatedPair target, String path, Supplier<CompletableFuture<?>> laterChange) {
    List<AdminRequest> lateAttempts = List.copyOf(attempts);
    simulation.awaitResult(laterChange.get());
    long expectedVersion = target.getRoleStore().getDocument(path).version();

    deliverAttempts(target, lateAttempts);

    assertThat(target.getRoleStore().getDocument(path).version()).isEqualTo(expectedVersion);
  }

  private void deliverAttempts(SimulatedPair target, List<AdminRequest> requests) {
    assertThat(requests).isNotEmpty();
    var responses = new ArrayList<Message>();
    var listener =
        new ConnectionListener() {
          @Override
          public void onMessage(Connection connection, Message message) {
            responses.add(message);
          }

          @Override
          public void onClose(Connection connection) {}
        };
    client.execute(() -> {
      Connection connection =
          client.connect(target.getServers().getFirst().getInfo().address(), Lane.CLIENT, listener);
      requests.forEach(request -> connection.send(new Envelope(1, request)));
    });
    simulation.runUntil("each attempt had a response", () -> responses.size() == requests.size());
  }

  private CompletableFuture<Message> callServer(SimulatedPair target, AdminRequest request) {
    var response = new CompletableFuture<Message>();
    Router router = target.startRouter(client, null);
    client.execute(() ->
        router.call(
            Destination.ANY_SERVER,
            request,
            Message.class,
            router.computeDeadline(Scenario.LONG_TIMEOUT),
            response::complete,
            response::completeExceptionally));
    return response;
  }
}
