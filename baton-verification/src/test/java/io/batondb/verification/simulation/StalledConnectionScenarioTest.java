package io.batondb.verification.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.core.message.PeerMessage;
import io.batondb.protocol.runtime.Lane;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.verification.history.WritePath;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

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
