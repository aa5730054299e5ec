package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.cluster.Deployment.EAST;
import static io.batondb.verification.simulation.cluster.Deployment.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.client.ClientCore;
import io.batondb.client.ReadOptions;
import io.batondb.core.message.SwitchoverMessage.MarkerRequest;
import io.batondb.producer.PathChoice;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Message;
import io.batondb.protocol.Receipt;
import io.batondb.protocol.message.Envelope;
import io.batondb.protocol.message.Failure;
import io.batondb.protocol.message.ReadRequest;
import io.batondb.protocol.message.WriteRequest;
import io.batondb.protocol.message.WriteResponse;
import io.batondb.protocol.runtime.Connection;
import io.batondb.protocol.runtime.ConnectionListener;
import io.batondb.protocol.runtime.Lane;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.protocol.schema.Column;
import io.batondb.protocol.schema.ColumnType;
import io.batondb.protocol.schema.TableSchema;
import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.cluster.Deployment;
import io.batondb.verification.simulation.cluster.DeploymentSettings;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.runtime.EventQueue;
import io.batondb.verification.simulation.runtime.Machine;
import io.batondb.verification.simulation.runtime.PathFilter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Clients of clusters of six servers, which use gateways by default. All times are virtual. */
class GatewayScenarioTest {
  private static final int SERVER_COUNT = 6;

  /** Half of the simulated gateways pace their flushes, which adds up to 52 ms to a request. */
  private static final Duration MAX_MOVE_WAIT = Duration.ofMillis(170);

  private static Simulation startSimulation(long seed) {
    return new Simulation(
        new EventQueue(seed), DeploymentSettings.DEFAULT.withServerCount(SERVER_COUNT));
  }

  @SeededTest
  void clientLeavesASilentGatewayAndReturnsToIt(long seed) {
    var client = new TimedClient(startSimulation(seed), EAST);
    client.measureMaxWait(Duration.ofSeconds(6));
    SimulatedServer first = client.gateway;
    Scheduler.Cancellable block = client.blockServer(first);

    assertThat(client.measureMaxWait(Duration.ofSeconds(5))).isLessThan(MAX_MOVE_WAIT);
    SimulatedServer second = client.gateway;
    assertThat(second).isNotEqualTo(first);
    assertThat(second.getInfo().cluster()).isEqualTo(EAST);

    // The silent connection has been replaced by another spare.
    Scheduler.Cancellable secondBlock = client.blockServer(second);
    assertThat(client.measureMaxWait(Duration.ofSeconds(1))).isLessThan(MAX_MOVE_WAIT);
    assertThat(client.gateway.getInfo().cluster()).isEqualTo(EAST);

    block.cancel();
    secondBlock.cancel();
    client.measureMaxWait(Duration.ofSeconds(40));
    assertThat(client.gateway).isEqualTo(first);
    assertThat(client.maxConnectionCount).isEqualTo(4);
  }

  @SeededTest
  void clientLeavesAGatewayThatAnswersLate(long seed) {
    var client = new TimedClient(startSimulation(seed), EAST);
    Machine slow = client.gateway.getMachine();
    client
        .simulation
        .getNetwork()
        .addDelay(
            PathFilter.between(slow::equals, client.process.getMachine()::equals),
            Duration.ofMillis(100));

    client.measureMaxWait(Duration.ofMillis(500));

    assertThat(client.gateway.getMachine()).isNotEqualTo(slow);
  }

  /** The stalls are too short for the client to find its gateway slow. */
  @SeededTest
  void starvedServerSendsItsClientsAwayUntilItRecovers(long seed) {
    var client = new TimedClient(startSimulation(seed), EAST);
    client.measureMaxWait(Duration.ofSeconds(6));
    SimulatedServer first = client.gateway;
    Scheduler.Cancellable starvation =
        first
            .getMachine()
            .findProcess()
            .limitDutyCycle(Duration.ofMillis(14), Duration.ofMillis(23));

    client.measureMaxWait(Duration.ofSeconds(6));
    assertThat(client.gateway).isNotEqualTo(first);

    starvation.cancel();
    client.measureMaxWait(Duration.ofSeconds(8));
    assertThat(client.gateway).isEqualTo(first);
  }

  @SeededTest
  void lateServerSendsItsClientsAwayOnlyForASwitchover(long seed) {
    var client = new TimedClient(startSimulation(seed), EAST);
    client.measureMaxWait(Duration.ofSeconds(6));
    SimulatedServer first = client.gateway;
    Simulation simulation = client.simulation;
    delayFourTicks(simulation, first);
    client.measureMaxWait(Duration.ofSeconds(1));
    assertThat(client.gateway).isEqualTo(first);
    client.measureMaxWait(Duration.ofSeconds(4));

    simulation.getNetwork().addDelay(Scenario.selectStreamLane(simulation), Duration.ofMillis(200));
    var _ =
        simulation
            .getOperator()
            .startSwitchover(false, Scenario.LONG_TIMEOUT, Scenario.LONG_TIMEOUT);
    var markersSent = new AtomicBoolean();
    simulation
        .getNetwork()
        .addObserver(
            (_, _, message) -> markersSent.compareAndSet(false, message instanceof MarkerRequest));
    simulation.runUntil("the rounds of markers had begun", markersSent::get);
    delayFourTicks(simulation, first);
    client.measureMaxWait(Duration.ofSeconds(1));
    assertThat(client.gateway).isNotEqualTo(first);

    client.measureMaxWait(Duration.ofSeconds(8));
    assertThat(client.gateway).isEqualTo(first);
  }

  /** Such a burst does not cut the server's load share. */
  private static void delayFourTicks(Simulation simulation, SimulatedServer server) {
    for (int index = 0; index < 4; index++) {
      Scheduler.Cancellable pause = server.getMachine().findProcess().pause();
      simulation.runFor(Duration.ofMillis(60));
      pause.cancel();
      simulation.runFor(Duration.ofMillis(5));
    }
  }

  /** A probe that waits for a flush during a stall is late through no fault of the gateway. */
  @SeededTest
  void stallsOfTheClientDoNotMoveIt(long seed) {
    Simulation simulation = startSimulation(seed);
    var client = new TimedClient(simulation, EAST);
    // The other gateways pace their flushes.
    simulation.getPair().getServers().stream()
        .filter(server -> server.getInfo().id() % 2 == 1)
        .forEach(client::blockServer);
    client.measureMaxWait(Duration.ofSeconds(20));
    client.gatewayRowCount = 0;

    var writes = new ArrayList<CompletableFuture<Receipt>>();
    for (int round = 0; round < 40; round++) {
      for (long step = 0; step < 10 + round; step++) {
        writes.add(client.core.put(TimedClient.TABLE, Map.of("id", step)));
        simulation.runFor(Duration.ofMillis(3));
      }
      Scheduler.Cancellable stall = client.process.pause();
      simulation.runFor(Duration.ofMillis(150));
      stall.cancel();
    }

    writes.forEach(simulation::awaitResult);
    assertThat(client.gatewayRowCount).isEqualTo(writes.size());
  }

  @SeededTest
  void slowLeadersMoveNoClient(long seed) {
    var client = new TimedClient(startSimulation(seed), EAST);
    client.measureMaxWait(Duration.ofSeconds(6));
    client
        .simulation
        .getPair()
        .getServers(EAST)
        .forEach(server -> server.getDisk().addLatency(Duration.ofMillis(100)));
    client.gatewayRowCount = 0;

    client.measureMaxWait(Duration.ofSeconds(10));

    assertThat(client.gatewayRowCount).isEqualTo(1000);
  }

  @SeededTest
  void clientLeavesAGatewayThatIsCutFromTheActive(long seed) {
    var client = new TimedClient(startSimulation(seed), WEST);
    assertThat(client.gateway.getInfo().cluster()).isEqualTo(WEST);
    Predicate<Machine> isServer =
        machine -> client.simulation.getPair().findServer(machine) != null;
    client
        .simulation
        .getNetwork()
        .block(
            PathFilter.between(
                isServer.and(Deployment.selectSite(EAST)),
                isServer.and(Deployment.selectSite(WEST))));

    assertThat(client.measureMaxWait(Duration.ofSeconds(5))).isLessThan(Duration.ofSeconds(1));
    assertThat(client.gateway.getInfo().cluster()).isEqualTo(EAST);
  }

  @SeededTest
  void burstWaitsInTheClientForCredits(long seed) {
    Simulation simulation = startSimulation(seed);
    var client = new TimedClient(simulation, EAST);
    // These gateways give a client 32 credits.
    simulation.getPair().getServers().stream()
        .filter(server -> server.getInfo().id() % 2 == 1)
        .forEach(client::blockServer);
    client.measureMaxWait(Duration.ofSeconds(20));
    var unansweredCounts = new ArrayList<>(List.of(0));
    simulation
        .getNetwork()
        .addGatewayObserver((_, _, message) -> {
          if (message instanceof Envelope(_, Message body)
              && (body instanceof WriteRequest || body instanceof WriteResponse)) {
            unansweredCounts.add(
                unansweredCounts.getLast() + (body instanceof WriteRequest ? 1 : -1));
          }
        });

    var writes =
        LongStream.range(0, 500)
            .mapToObj(id -> client.core.put(TimedClient.TABLE, Map.of("id", id)))
            .toList();

    assertThat(writes.stream().map(simulation::awaitResult)).doesNotHaveDuplicates();
    assertThat(Collections.max(unansweredCounts)).isEqualTo(32);
  }

  @Test
  void clientGoesDirectWhileItFillsBatchesByItself() {
    var client = new TimedClient(startSimulation(1), EAST);
    Simulation simulation = client.simulation;
    // Look-ups cost the simulation less than rows of the same size.
    String table = "wide";
    simulation.awaitResult(
        client.core.createTable(
            table, new TableSchema(List.of(new Column("id", ColumnType.TEXT)), "id", List.of())));
    Map<String, String> key = Map.of("id", "k".repeat(1000));
    // A tick of the meter can miss one step, and must still count 10,000 requests.
    for (int step = 0; step < 80; step++) {
      var reads =
          IntStream.range(0, 400)
              .mapToObj(_ -> client.core.get(table, key, ReadOptions.STALE))
              .toList();
      simulation.runFor(Duration.ofMillis(50));
      assertThat(reads).allMatch(CompletableFuture::isDone);
    }
    assertThat(client.process.getConnections()).hasSize(2 * SERVER_COUNT);
    assertThat(client.measureMaxWait(Duration.ofSeconds(1))).isLessThan(MAX_MOVE_WAIT);

    simulation.runFor(Duration.ofSeconds(58));
    assertThat(client.measureMaxWait(Duration.ofSeconds(5))).isLessThan(MAX_MOVE_WAIT);
    assertThat(client.process.getConnections()).hasSize(4);
  }

  @SeededTest
  void partitionThatTheGatewayCannotReachIsServedByAnother(long seed) {
    var simulation =
        new Simulation(new EventQueue(seed), DeploymentSettings.DEFAULT.withServerCount(7));
    var client = new TimedClient(simulation, WEST);
    client.measureMaxWait(Duration.ofSeconds(3));
    List<Machine> replicas =
        simulation.getPair().getReplicas(EAST, 0).stream()
            .map(SimulatedServer::getMachine)
            .toList();
    Predicate<Machine> isStandby =
        machine ->
            machine.getSite().equals(WEST) && simulation.getPair().findServer(machine) != null;
    simulation
        .getNetwork()
        .block(PathFilter.between(isStandby, replicas::contains).restrictToLane(Lane.CLIENT));

    // The gateway's connections time out after 9 s, and two gateways then hold each write for 1 s.
    client.measureMaxWait(Duration.ofSeconds(1));
    simulation.runFor(Duration.ofSeconds(15));

    assertThat(client.measureMaxWait(Duration.ofSeconds(1))).isLessThan(Duration.ofSeconds(6));
  }

  @SeededTest
  void gatewayBypassesItsBlockedConnectionToALeader(long seed) {
    var client = new TimedClient(startSimulation(seed), EAST);
    client.measureMaxWait(Duration.ofSeconds(6));
    Machine gateway = client.gateway.getMachine();
    Machine leader = client.simulation.getPair().getReplicas(EAST, 0).getFirst().getMachine();
    client
        .simulation
        .getNetwork()
        .block(PathFilter.between(gateway::equals, leader::equals).restrictToLane(Lane.CLIENT));

    assertThat(client.measureMaxWait(Duration.ofSeconds(12))).isLessThan(MAX_MOVE_WAIT);
  }

  @SeededTest
  void clientsReturnToARestartedGatewayOneByOne(long seed) {
    Simulation simulation = startSimulation(seed);
    var _ = new TimedClient(simulation, EAST);
    var gateways = new HashMap<Machine, Machine>();
    simulation
        .getNetwork()
        .addGatewayObserver((source, destination, message) -> {
          if (message instanceof Envelope(_, WriteRequest _)) {
            gateways.put(source, destination);
          }
        });
    List<ClientCore> clients =
        IntStream.range(0, 90)
            .mapToObj(
                _ -> simulation.getDeployment().addClientMachine("client", EAST).startProcess())
            .map(process ->
                new ClientCore(
                    simulation.getPair().startClientRouter(process, PathChoice.BY_CLUSTER_SIZE),
                    Scenario.LONG_TIMEOUT))
            .toList();
    Runnable writeOnEachClient =
        () ->
            clients.stream()
                .map(client -> client.put(TimedClient.TABLE, Map.of("id", 1L)))
                .toList()
                .forEach(simulation::awaitResult);
    simulation.runFor(Duration.ofSeconds(2));
    writeOnEachClient.run();
    Map<Machine, Machine> expectedGateways = Map.copyOf(gateways);
    assertThat(new HashSet<>(gateways.values())).hasSize(SERVER_COUNT);

    SimulatedServer server = simulation.getPair().getServers(EAST).getLast();
    server.kill();
    simulation.runFor(Duration.ofSeconds(2));
    server.start();
    var clientCounts = new HashSet<Long>();
    // A client moves only on its tick, so this sees every step.
    for (int tick = 0; tick < 50; tick++) {
      writeOnEachClient.run();
      clientCounts.add(gateways.values().stream().filter(server.getMachine()::equals).count());
      simulation.runFor(Duration.ofMillis(400));
    }

    assertThat(gateways).isEqualTo(expectedGateways);
    assertThat(clientCounts).contains(0L).hasSizeGreaterThan(4);
  }

  @SeededTest
  void switchoverNeedsNoResendAndTheOldActiveStopsUnnoticed(long seed) {
    var client = new TimedClient(startSimulation(seed), EAST);
    client.measureMaxWait(Duration.ofSeconds(6));
    SimulatedServer gateway = client.gateway;
    client.gatewayRowCount = 0;

    assertThat(client.measureSwitchover()).isLessThan(Duration.ofMillis(240));
    assertThat(client.gatewayRowCount).isEqualTo(600);
    assertThat(client.gateway).isEqualTo(gateway);

    client.simulation.getPair().getServers(EAST).forEach(SimulatedServer::stopGracefully);
    assertThat(client.measureMaxWait(Duration.ofSeconds(10))).isLessThan(Duration.ofMillis(240));
    assertThat(client.gateway.getInfo().cluster()).isEqualTo(WEST);
    assertThat(client.maxConnectionCount).isEqualTo(4);
  }

  @SeededTest
  void staleReadReachesTheClusterThatItNames(long seed) {
    var client = new TimedClient(startSimulation(seed), EAST);
    var sites = new HashSet<String>();
    client
        .simulation
        .getNetwork()
        .addObserver((_, destination, message) -> {
          if (message instanceof Envelope(_, ReadRequest _)) {
            sites.add(destination.getSite());
          }
        });

    assertThat(
            client.simulation.awaitResult(
                client.core.get(
                    TimedClient.TABLE, Map.of("id", 0L), ReadOptions.STALE.withCluster(WEST))))
        .isPresent();
    assertThat(sites).containsExactly(WEST);
  }

  @SeededTest
  void writesApplyOnceAndInOrderWhileGatewaysFail(long seed) {
    Simulation simulation = startSimulation(seed);
    Scenario.startLoad(simulation);
    List<SimulatedServer> servers = simulation.getPair().getServers();
    for (int round = 0; round < 2 * servers.size(); round++) {
      // The delayed attempts arrive after those that the next gateway has forwarded.
      Machine slow = servers.get(round % servers.size()).getMachine();
      Scheduler.Cancellable delay =
          simulation
              .getNetwork()
              .addDelay(
                  PathFilter.around(slow::equals).restrictToLane(Lane.CLIENT),
                  Duration.ofMillis(50L * (1 + round)));
      simulation.runFor(Duration.ofMillis(700));
      if (round % 8 == 7) {
        Scenario.completeSwitchover(simulation);
      }
      delay.cancel();
    }
    simulation.finishAndVerify();
    Scenario.assertNoApplicationErrors(simulation);
  }

  /** {@code GatewayCheck} fails the run if the gateway passes on the acknowledgement. */
  @SeededTest
  void pausedGatewayPassesOnNoAcknowledgementOfALostWrite(long seed) {
    var client = new TimedClient(startSimulation(seed), WEST);
    Simulation simulation = client.simulation;
    var receipts = new ArrayList<Receipt>();
    simulation
        .getNetwork()
        .addObserver((_, _, message) -> {
          if (message instanceof Envelope(_, WriteResponse response)) {
            receipts.add(response.receipt());
          }
        });
    Scenario.blockStream(simulation);
    CompletableFuture<Receipt> write = client.core.put(TimedClient.TABLE, Map.of("id", 100L));
    simulation.runUntil("the leader had acknowledged the write", () -> !receipts.isEmpty());
    Scheduler.Cancellable gatewayPause = client.gateway.getMachine().findProcess().pause();
    Scheduler.Cancellable clientPause = client.process.pause();

    assertThat(Scenario.completeFailover(simulation).isLost(receipts.getFirst())).isTrue();
    gatewayPause.cancel();
    simulation.runFor(Duration.ofSeconds(1));
    clientPause.cancel();

    assertThat(simulation.awaitResult(write).epoch()).isEqualTo(2);
  }

  @SeededTest
  void gatewayContinuesAWriteAcrossASwitchoverButNotAcrossALoss(long seed) {
    var client = new TimedClient(startSimulation(seed), EAST);
    Simulation simulation = client.simulation;
    var requests = new ArrayList<WriteRequest>();
    simulation
        .getNetwork()
        .addGatewayObserver((_, _, message) -> {
          if (message instanceof Envelope(_, WriteRequest request)) {
            requests.add(request);
          }
        });
    Receipt receipt =
        simulation.awaitResult(client.core.put(TimedClient.TABLE, Map.of("id", 100L)));
    WriteRequest request = requests.getFirst();

    Scenario.completeSwitchover(simulation);
    assertThat(sendToGateway(client, request))
        .isInstanceOfSatisfying(
            WriteResponse.class, response -> assertThat(response.receipt()).isEqualTo(receipt));

    Scenario.completeFailover(simulation);
    assertThat(sendToGateway(client, request))
        .isInstanceOfSatisfying(
            Failure.class, failure -> assertThat(failure.code()).isEqualTo(ErrorCode.STALE_EPOCH));
  }

  /** Sends {@code request} like a client that has missed every role change. */
  private static Message sendToGateway(TimedClient client, Message request) {
    var response = new CompletableFuture<Message>();
    var listener =
        new ConnectionListener() {
          @Override
          public void onMessage(Connection connection, Message message) {
            if (message instanceof Envelope envelope) {
              response.complete(envelope.body());
            }
          }

          @Override
          public void onClose(Connection connection) {}
        };
    client
        .process
        .connect(client.gateway.getInfo().address(), Lane.GATEWAY, listener)
        .send(new Envelope(1, request));
    return client.simulation.awaitResult(response);
  }
}
