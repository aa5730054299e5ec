package io.batondb.verification.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.core.message.PeerMessage;
import io.batondb.protocol.runtime.Lane;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.verification.history.WritePath;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.runtime.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Connections that stop without closing, while those of the other lanes work. */
class StalledConnectionScenarioTest {
  @ParameterizedTest
  @EnumSource
  void stalledConnectionsAreReplacedOnEveryWritePath(Lane stalledLane) {
    var simulation = new Simulation(stalledLane.ordinal());
    Scenario.startLoad(simulation);
    simulation.runFor(Duration.ofSeconds(2));
    List<WritePath> paths =
        Stream.of(WritePath.values())
            .filter(path -> Scenario.countAcknowledgedWrites(simulation, path) > 0)
            .toList();
    assertThat(paths).hasSizeGreaterThanOrEqualTo(3);

    simulation.getNetwork().stallOpenConnections((_, _, lane) -> lane == stalledLane);
    simulation.runFor(Duration.ofSeconds(stalledLane == Lane.CLIENT ? 20 : 6));

    for (WritePath path : paths) {
      long initialCount = Scenario.countAcknowledgedWrites(simulation, path);
      simulation.runUntil(
          "path=" + path + " had saved a write",
          () -> Scenario.countAcknowledgedWrites(simulation, path) > initialCount);
    }
    Scenario.completeSwitchover(simulation);
    simulation.finishAndVerify();
    Scenario.assertNoApplicationErrors(simulation);
  }

  /** The peer's own messages keep arriving, so only one end of a shared connection sees silence. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void sharedConnectionsThatStallInOneDirectionAreReplacedAndSharedAgain(boolean fromDialer) {
    var simulation = new Simulation(1);
    Scenario.startLoad(simulation);
    simulation.runFor(Duration.ofSeconds(2));
    var offers = new ArrayList<PeerMessage.Hello>();
    simulation
        .getNetwork()
        .addObserver((_, _, message) -> {
          if (message instanceof PeerMessage.Hello hello && hello.offeredLane() == Lane.RAFT) {
            offers.add(hello);
          }
        });
    Map<Machine, Integer> idsByMachine =
        simulation.getPair().getServers().stream()
            .collect(
                Collectors.toMap(SimulatedServer::getMachine, server -> server.getInfo().id()));

    simulation
        .getNetwork()
        .stallOpenConnections((source, destination, lane) ->
            lane == Lane.RAFT
                && idsByMachine.containsKey(source)
                && (idsByMachine.get(source) < idsByMachine.get(destination)) == fromDialer);
    simulation.runFor(Duration.ofSeconds(6));

    // Each cluster has three pairs of servers.
    assertThat(
            offers.stream()
                .map(hello -> List.of(hello.serverId(), hello.recipient().id()))
                .distinct())
        .hasSize(6)
        .allMatch(ids -> ids.getFirst() < ids.getLast());
    Scenario.completeSwitchover(simulation);
    simulation.finishAndVerify();
    Scenario.assertNoApplicationErrors(simulation);
  }

  @Test
  void slowConnectionIsKept() {
    var simulation = new Simulation(1);
    Scenario.startLoad(simulation);
    simulation.runFor(Duration.ofSeconds(10));
    var dialCount = new AtomicInteger();
    simulation
        .getNetwork()
        .addObserver(
            (_, _, message) -> dialCount.addAndGet(message instanceof PeerMessage.Hello ? 1 : 0));

    Scheduler.Cancellable limit =
        simulation.getNetwork().limitBandwidth(Scenario.selectStreamLane(simulation), 10);
    simulation.runFor(Duration.ofSeconds(15));

    assertThat(dialCount).hasValue(0);
    limit.cancel();
    simulation.finishAndVerify();
  }
}
