package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.cluster.Deployment.EAST;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.core.common.DiskIdentity;
import io.batondb.core.message.PeerMessage;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.runtime.PathFilter;
import io.batondb.verification.simulation.storage.DiskImage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * A second process under a server's name. Every test also runs the checks of {@link Simulation}.
 */
class DuplicateServerScenarioTest {
  private static final Duration OBSERVATION_TIME = Duration.ofSeconds(8);

  @SeededTest
  void newcomerIsRefusedAndTheOriginalRunsOn(long seed) {
    var simulation = new Simulation(seed);
    Scenario.startLoad(simulation);
    SimulatedServer original = simulation.getPair().getServers(EAST).getFirst();
    DiskIdentity identity = getIdentity(original);

    for (DiskImage image : List.of(new DiskImage(), original.getDisk().getImage().copy())) {
      long sequence = image.getLogSequence();
      SimulatedServer duplicate = simulation.getPair().startDuplicate(original, image);
      simulation.runFor(OBSERVATION_TIME);

      assertThat(duplicate.findRefusal())
          .contains("server=east-1 is already running at address=east-1:7000");
      assertThat(image.getLogSequence()).isEqualTo(sequence);
      duplicate.uninstall();
    }

    assertThat(getIdentity(original)).isEqualTo(identity);
    simulation.finishAndVerify();
    Scenario.assertNoApplicationErrors(simulation);
  }

  @SeededTest
  void newcomerAtAnotherAddressCannotSupersedeAPausedOrStoppedOriginal(long seed) {
    var simulation = new Simulation(seed);
    Scenario.startLoad(simulation);
    SimulatedServer original = simulation.getPair().getServers(EAST).getFirst();
    long diskId = getIdentity(original).diskId();
    Scheduler.Cancellable pause = pauseProcess(original);
    simulation.runFor(Duration.ofSeconds(1));

    SimulatedServer duplicate =
        simulation.getPair().startDuplicate(original, original.getDisk().getImage().copy());
    simulation.runFor(OBSERVATION_TIME);
    pause.cancel();
    simulation.runFor(OBSERVATION_TIME);
    original.kill();
    simulation.runFor(OBSERVATION_TIME);
    original.start();
    duplicate.uninstall();

    simulation.finishAndVerify();
    assertThat(getIdentity(original).diskId()).isEqualTo(diskId);
  }

  @SeededTest
  void newcomerThatGetsTheHostNameWaitsUntilTheOriginalHasStopped(long seed) {
    var simulation = new Simulation(seed);
    SimulatedPair pair = simulation.getPair();
    Scenario.startLoad(simulation);
    SimulatedServer original = pair.getServers(EAST).getFirst();

    SimulatedServer newcomer = pair.startDuplicate(original, new DiskImage());
    Scheduler.Cancellable redirection =
        simulation
            .getNetwork()
            .redirectAddress(original.getMachine().getAddress(), newcomer.getMachine());
    simulation.runFor(OBSERVATION_TIME);

    assertThat(newcomer.getDisk().getImage().findIdentity()).isNull();
    original.kill();
    simulation.runUntil("the newcomer was ready", newcomer::isReady);
    redirection.cancel();
    moveBack(simulation, newcomer, original);
  }

  /** The original reaches no role store, so only its peers can stop it. */
  @SeededTest
  void peersFenceAPausedOriginalOnceItsExactCopyHasTakenOver(long seed) {
    var simulation = new Simulation(seed);
    SimulatedPair pair = simulation.getPair();
    Scenario.startLoad(simulation);
    SimulatedServer original = pair.getServers(EAST).getFirst();
    Scheduler.Cancellable pause = pauseProcess(original);
    Scheduler.Cancellable storeCut =
        simulation
            .getNetwork()
            .block(
                PathFilter.between(
                    original.getMachine()::equals, pair.getRoleStore().getMachine()::equals));
    simulation.runFor(Duration.ofSeconds(1));
    DiskImage image = original.getDisk().getImage();
    SimulatedServer newcomer = pair.startDuplicate(original, image.copy());
    pair.moveAddress(newcomer);
    simulation.runUntil("the newcomer was ready", newcomer::isReady);
    assertThat(getIdentity(newcomer).members()).isEqualTo(getIdentity(original).members());
    var objections = new ArrayList<PeerMessage.DiskObjection>();
    simulation
        .getNetwork()
        .addObserver((_, destination, message) -> {
          if (destination.equals(original.getMachine())
              && message instanceof PeerMessage.DiskObjection objection) {
            objections.add(objection);
          }
        });

    original.setMisconfigured(true);
    pause.cancel();
    simulation.runUntil("the original had stopped", () -> original.findRefusal() != null);

    assertThat(objections).isNotEmpty();
    assertThat(original.findRefusal())
        .contains("another process has started under this server's name");
    assertThat(original.getDisk().getImage()).isSameAs(image);
    Scenario.writeToEveryPartition(simulation);
    storeCut.cancel();
    moveBack(simulation, newcomer, original);
    assertThat(getIdentity(original).diskId()).isNotEqualTo(getIdentity(newcomer).diskId());
  }

  private static void moveBack(
      Simulation simulation, SimulatedServer newcomer, SimulatedServer original) {
    newcomer.uninstall();
    original.kill();
    simulation.getPair().moveAddress(original);
    original.setMisconfigured(false);
    original.start();
    simulation.finishAndVerify();
    Scenario.assertNoApplicationErrors(simulation);
  }

  private static Scheduler.Cancellable pauseProcess(SimulatedServer server) {
    return Objects.requireNonNull(server.getMachine().findProcess()).pause();
  }

  private static DiskIdentity getIdentity(SimulatedServer server) {
    return Objects.requireNonNull(server.getDisk().getImage().findIdentity());
  }
}
