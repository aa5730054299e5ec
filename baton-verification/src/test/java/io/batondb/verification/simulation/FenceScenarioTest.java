package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.Scenario.LONG_TIMEOUT;
import static io.batondb.verification.simulation.cluster.Deployment.EAST;
import static io.batondb.verification.simulation.cluster.Deployment.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Message;
import io.batondb.protocol.cluster.Role;
import io.batondb.protocol.cluster.RoleChange;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.message.Failure;
import io.batondb.protocol.message.ReadResponse;
import io.batondb.protocol.runtime.Lane;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.verification.history.Write;
import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.cluster.Deployment;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.runtime.Machine;
import io.batondb.verification.simulation.runtime.Network;
import io.batondb.verification.simulation.runtime.PathFilter;
import io.batondb.verification.simulation.workload.ClientWorkload;
import io.batondb.verification.simulation.workload.LoadWorkload;
import io.batondb.verification.simulation.workload.MisroutedWorkload;
import io.batondb.verification.simulation.workload.RowKey;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/**
 * Servers and writers that act on an old role record. Every test also runs the checks of {@link
 * Simulation}.
 */
class FenceScenarioTest {
  @SeededTest
  void everyServerRefusesEveryEpochDuringThePause(long seed) {
    var simulation = new Simulation(seed);
    Scenario.startLoad(simulation);
    MisroutedWorkload client = simulation.getWorkloads().addMisroutedClient(EAST);
    Scenario.completeSwitchover(simulation);
    Scheduler.Cancellable cut =
        simulation.getNetwork().block(Scenario.selectStreamLane(simulation));
    CompletableFuture<RoleChange> switchover =
        simulation.getOperator().startSwitchover(true, LONG_TIMEOUT, LONG_TIMEOUT);
    simulation.runFor(Duration.ofSeconds(1));

    var writes = new ArrayList<Write>();
    for (SimulatedServer server : simulation.getPair().getServers()) {
      for (RowKey key : RowKey.listKeysByPartition(simulation.getPair().getPartitionCount())) {
        LongStream.rangeClosed(1, 3)
            .forEach(epoch -> writes.add(client.put(server, key, epoch, _ -> {})));
      }
    }
    simulation.runUntil("every write had an answer", client::isIdle);
    assertThat(writes).extracting(Write::getOutcome).containsOnly(Write.Outcome.REFUSED);

    cut.cancel();
    assertThat(simulation.awaitResult(switchover).active()).isEqualTo(EAST);
    simulation.finishAndVerify();
  }

  @SeededTest
  void pausedLeaderAndLoaderGetNothingAcceptedAfterThePromotion(long seed) {
    var simulation = new Simulation(seed);
    LoadWorkload loader = Scenario.startLoad(simulation);
    MisroutedWorkload client = simulation.getWorkloads().addMisroutedClient(EAST);
    simulation.runFor(Duration.ofSeconds(1));
    simulation.runUntil("a chunk was in flight", () -> loader.getUncommittedChunkCount() > 0);
    SimulatedServer leader = simulation.getPair().getReplicas(EAST, 0).getFirst();
    // Both keep their cached role: they reach each other and the test's client, and nobody else.
    List<Machine> isolated = List.of(leader.getMachine(), loader.getMachine(), client.getMachine());
    Scheduler.Cancellable isolation =
        simulation.getNetwork().block(PathFilter.around(isolated::contains));
    List<Scheduler.Cancellable> pauses =
        List.of(leader.getMachine().findProcess().pause(), loader.getProcess().pause());
    Scenario.completeSwitchover(simulation);
    Scenario.writeToEveryPartition(simulation);

    RowKey key = RowKey.listKeysByPartition(simulation.getPair().getPartitionCount()).getFirst();
    var responses = new ArrayList<Message>();
    Write write = client.put(leader, key, 1, responses::add);
    client.readParcel(leader, key, responses::add);
    simulation.runFor(Duration.ofMillis(100));
    pauses.forEach(Scheduler.Cancellable::cancel);
    simulation.runUntil("the old leader had answered", client::isIdle);

    assertThat(leader.findView().roles().getActive())
        .as("the old leader's cached role")
        .isEqualTo(EAST);
    assertThat(responses).hasSize(2).hasOnlyElementsOfType(Failure.class);
    // The answer may be OUTCOME_UNKNOWN. Marking the write as refused makes the checks require its
    // absence.
    write.refuse();
    isolation.cancel();
    simulation.finishAndVerify();
  }

  @SeededTest
  void leaderWithoutTheNewRoleRecordIsStoppedByTheFenceInItsLog(long seed) {
    var simulation = new Simulation(seed);
    SimulatedPair pair = simulation.getPair();
    Scenario.startLoad(simulation);
    MisroutedWorkload client = simulation.getWorkloads().addMisroutedClient(EAST);
    SimulatedServer staleServer = pair.getServers(EAST).getLast();
    Machine stale = staleServer.getMachine();
    Scheduler.Cancellable freeze =
        simulation
            .getNetwork()
            .block(
                PathFilter.fromTo(
                        source ->
                            pair.getServers(EAST).stream()
                                .noneMatch(server -> server.getMachine().equals(source)),
                        stale::equals)
                    .restrictToLane(Lane.CONTROL));
    Scheduler.Cancellable roleFilter =
        simulation
            .getNetwork()
            .dropMessages((destination, message) ->
                destination.equals(stale) && message instanceof RoleRecord);
    Scheduler.Cancellable dataBlock =
        simulation
            .getNetwork()
            .block((source, destination, lane) ->
                lane != Lane.CONTROL && (source.equals(stale) || destination.equals(stale)));
    var switchover = simulation.getOperator().startSwitchover(true, LONG_TIMEOUT, LONG_TIMEOUT);
    simulation.runUntil("west was promoted", () -> WEST.equals(pair.getRoles().getActive()));
    // Its deposed leaders step down meanwhile, so that no write has an unknown outcome.
    simulation.runFor(Duration.ofMillis(400));
    dataBlock.cancel();

    // The stale server's heartbeats still arrive, so it gets its preferred leaderships back. Until
    // its lease expires, only the fence refuses its writes, with NOT_ACTIVE.
    var responses = new ArrayList<Message>();
    for (int count = 0; count < 50; count++) {
      RowKey.listKeysByPartition(pair.getPartitionCount())
          .forEach(key -> client.put(staleServer, key, 1, responses::add));
      simulation.runFor(Duration.ofMillis(100));
    }
    simulation.runUntil("the stale server had answered", client::isIdle);

    assertThat(staleServer.findView().roles().getActive())
        .as("the stale server's cached role")
        .isEqualTo(EAST);
    assertThat(responses)
        .extracting(response -> ((Failure) response).code())
        .contains(ErrorCode.NOT_ACTIVE)
        .isSubsetOf(ErrorCode.NOT_ACTIVE, ErrorCode.NOT_LEADER, ErrorCode.UNAVAILABLE);
    freeze.cancel();
    roleFilter.cancel();
    Scenario.requireCompleted(simulation.awaitResult(switchover));
    simulation.finishAndVerify();
  }

  @SeededTest
  void switchoverIsSafeWhenRoleChangesTakeSecondsToArrive(long seed) {
    var simulation = new Simulation(seed);
    SimulatedPair pair = simulation.getPair();
    Scenario.startLoad(simulation);
    Predicate<Machine> isServer = machine -> pair.findServer(machine) != null;
    Network network = simulation.getNetwork();
    List<Scheduler.Cancellable> delays =
        List.of(
            pair.getRoleStore().addReadLag(isServer, Duration.ofSeconds(4)),
            network.addDelay(
                PathFilter.fromTo(isServer, isServer).restrictToLane(Lane.CONTROL),
                Duration.ofSeconds(3)),
            network.addDelay(
                PathFilter.fromTo(isServer, isServer.negate()).restrictToLane(Lane.CLIENT),
                Duration.ofSeconds(2)));

    assertThat(Scenario.runSwitchover(simulation, true, LONG_TIMEOUT).active()).isEqualTo(WEST);
    simulation.runFor(Duration.ofSeconds(10));

    delays.forEach(Scheduler.Cancellable::cancel);
    simulation.finishAndVerify();
    Scenario.assertNoApplicationErrors(simulation);
  }

  @SeededTest
  void fencedLeaderThatMissesThePromotionAnswersNoStrongRead(long seed) {
    var simulation = new Simulation(seed);
    SimulatedPair pair = simulation.getPair();
    MisroutedWorkload client = simulation.getWorkloads().addMisroutedClient(EAST);
    SimulatedServer leader = pair.getReplicas(EAST, 0).getFirst();
    RowKey key = RowKey.listKeysByPartition(pair.getPartitionCount()).getFirst();
    Scheduler.Cancellable drainCut =
        simulation.getNetwork().block(Scenario.selectStreamLane(simulation));
    CompletableFuture<RoleChange> switchover =
        simulation.getOperator().startSwitchover(true, LONG_TIMEOUT, LONG_TIMEOUT);
    simulation.runFor(Duration.ofSeconds(1));
    var responses = new ArrayList<Message>();
    client.readParcel(leader, key, responses::add);
    simulation.runUntil("the read during the pause had an answer", client::isIdle);

    Predicate<Machine> isEast = Deployment.selectSite(EAST);
    Scheduler.Cancellable freeze =
        simulation.getNetwork().block(PathFilter.fromTo(isEast.negate(), isEast));
    drainCut.cancel();
    simulation.runUntil("west was promoted", () -> WEST.equals(pair.getRoles().getActive()));
    ClientWorkload westClient = simulation.getWorkloads().addClient(WEST, LONG_TIMEOUT);
    Write write = westClient.put(key);
    simulation.runUntil(
        "west had saved a write", () -> write.getOutcome() == Write.Outcome.ACKNOWLEDGED);
    client.readParcel(leader, key, responses::add);
    simulation.runUntil("the read after the promotion had an answer", client::isIdle);

    assertThat(leader.findView().roles().getRole(EAST))
        .as("the old leader's cached role")
        .isEqualTo(Role.ACTIVE_TO_STANDBY);
    assertThat(responses).hasExactlyElementsOfTypes(ReadResponse.class, Failure.class);
    freeze.cancel();
    assertThat(simulation.awaitResult(switchover).active()).isEqualTo(WEST);
    simulation.finishAndVerify();
  }
}
