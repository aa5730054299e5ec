package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.cluster.Deployment.EAST;
import static io.batondb.verification.simulation.cluster.Deployment.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.core.common.DiskIdentity;
import io.batondb.protocol.cluster.PairStatus;
import io.batondb.protocol.cluster.Problem;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.runtime.PathFilter;
import io.batondb.verification.simulation.storage.DiskImage;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/**
 * Servers that start on a restored, an empty or another server's disk. Every test also runs the
 * checks of {@link Simulation}.
 */
class DiskIdentityScenarioTest {
  @SeededTest
  void standbyRevealsADiskThatWasCopiedWhileTheRoleStoreWasDown(long seed) {
    var simulation = new Simulation(seed);
    List<SimulatedServer> east = simulation.getPair().getServers(EAST);
    east.get(2).kill();
    DiskImage copy = copyDiskWithoutRoleStore(simulation, east.get(1));
    east.get(0).kill();

    restartOn(east.get(1), copy);
    east.get(2).start();

    requireNoAnswers(simulation);
    PairStatus status = Scenario.getStatus(simulation);
    assertThat(status.writable()).isFalse();
    assertThat(listUntrustedServers(status)).containsExactly("east-2");
    east.get(0).start();
    Scenario.readEveryKey(simulation);
    finishWithoutErrors(simulation);
    assertThat(simulation.getPair().hasDiscardedEntries(EAST))
        .as("a snapshot was needed")
        .isFalse();
  }

  @SeededTest
  void witnessThatWasUnreachableDemotesTheDiskAfterItHasPassedTheOldSequence(long seed) {
    var simulation = new Simulation(seed);
    SimulatedPair pair = simulation.getPair();
    List<SimulatedServer> east = pair.getServers(EAST);
    SimulatedServer restored = east.get(1);
    List<SimulatedServer> others = List.of(east.get(0), east.get(2));
    DiskImage copy = copyDiskWithoutRoleStore(simulation, restored);
    long observedSequence = restored.getDisk().getImage().getLogSequence();
    long diskId = getIdentity(restored).diskId();
    Scheduler.Cancellable cut =
        simulation.getNetwork().block(simulation.getDeployment().selectReplicationLink());
    // The restart erases what the own cluster remembers, and both of these have every write.
    Scenario.stopGracefully(simulation, others);
    others.forEach(SimulatedServer::start);
    restartOn(restored, copy);
    Scenario.startLoad(simulation);
    simulation.runUntil(
        "the copy had passed the sequence", () -> copy.getLogSequence() > observedSequence);
    restartOn(restored, copy);
    simulation.runUntil("the copy was ready", restored::isReady);
    assertThat(getIdentity(restored).diskId()).isEqualTo(diskId);
    others.getFirst().kill();
    cut.cancel();

    simulation.runFor(Duration.ofSeconds(10));
    assertThat(listUntrustedServers(Scenario.getStatus(simulation))).containsExactly("east-2");
    requireNoAnswers(simulation);
    others.getFirst().start();
    finishWithoutErrors(simulation);
  }

  @SeededTest
  void twoFailedMountsHealWhileTheOtherClusterIsOffline(long seed) {
    var simulation = new Simulation(seed);
    Scenario.startLoad(simulation);
    Scenario.requireCompleted(simulation.awaitResult(simulation.getOperator().startOffline()));

    failMountsOnce(simulation, simulation.getPair().getServers(EAST).subList(0, 2));

    Scenario.completeRejoin(simulation, false);
    finishWithoutErrors(simulation);
  }

  @SeededTest
  void failedMountsOnEveryServerFoundNoGroupAndHeal(long seed) {
    var simulation = new Simulation(seed);
    Scenario.startLoad(simulation);

    failMountsOnce(simulation, simulation.getPair().getServers());

    finishWithoutErrors(simulation);
  }

  @Test
  void intactDisksAreStillKnownAfterManyStartsOnEmptyOnes() {
    var simulation = new Simulation(1);
    Scenario.startLoad(simulation);
    List<SimulatedServer> servers = simulation.getPair().getServers(EAST).subList(0, 2);
    List<DiskImage> intact = stopAndUnmount(servers);
    for (int count = 0; count < 40; count++) {
      servers.forEach(server -> restartOn(server, new DiskImage()));
      simulation.runFor(Duration.ofSeconds(1));
    }

    restartOn(servers, intact);

    finishWithoutErrors(simulation);
  }

  @SeededTest
  void intactDiskJoinsAgainAfterAnEmptyOneHasReplacedIt(long seed) {
    var simulation = new Simulation(seed);
    Scenario.startLoad(simulation);
    List<SimulatedServer> east = simulation.getPair().getServers(EAST);
    DiskImage intact = stopAndUnmount(east.subList(0, 1)).getFirst();
    restartOn(east.getFirst(), new DiskImage());
    simulation.runUntil("the empty disk had been admitted", east.getFirst()::isReady);
    east.get(2).kill();
    Scenario.writeToEveryPartition(simulation);
    east.get(1).kill();

    restartOn(east.getFirst(), intact);
    east.get(2).start();

    requireNoAnswers(simulation);
    east.get(1).start();
    finishWithoutErrors(simulation);
  }

  @SeededTest
  void intactDisksHealAfterAStartOnOldCopies(long seed) {
    var simulation = new Simulation(seed);
    List<SimulatedServer> east = simulation.getPair().getServers(EAST);
    List<DiskImage> copies =
        east.stream().map(server -> server.getDisk().getImage().copy()).toList();
    Scenario.startLoad(simulation);
    List<DiskImage> intact = stopAndUnmount(east);
    restartOn(east, copies);
    requireNoAnswers(simulation);

    restartOn(east, intact);

    finishWithoutErrors(simulation);
  }

  @SeededTest
  void discardedDiskStaysDiscardedWhenItReturns(long seed) {
    var simulation = new Simulation(seed);
    Scenario.startLoad(simulation);
    SimulatedServer server = simulation.getPair().getServers(WEST).getFirst();
    DiskImage discarded = server.getDisk().getImage().copy();
    Scenario.requireCompleted(simulation.awaitResult(simulation.getOperator().startOffline()));
    Scenario.completeRejoin(simulation, true);
    simulation.runUntil("the server was ready", server::isReady);

    restartOn(server, discarded);

    finishWithoutErrors(simulation);
    assertThat(server.getDisk().getImage()).isNotSameAs(discarded);
  }

  @SeededTest
  void swappedDisksAreRefusedAndStayUnchanged(long seed) {
    var simulation = new Simulation(seed);
    Scenario.startLoad(simulation);
    List<SimulatedServer> servers = simulation.getPair().getServers(EAST).subList(0, 2);
    List<DiskImage> images = stopAndUnmount(servers);
    List<Long> sequences = images.stream().map(DiskImage::getLogSequence).toList();
    servers.forEach(server -> server.setMisconfigured(true));

    restartOn(servers, images.reversed());
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(servers.getFirst().findRefusal())
        .contains("belongs to server=east-2, not to name=east-1");
    assertThat(images).extracting(DiskImage::getLogSequence).isEqualTo(sequences);
    restartOn(servers, images);
    servers.forEach(server -> server.setMisconfigured(false));
    finishWithoutErrors(simulation);
  }

  @SeededTest
  void restartBesideADeadSiteDoesNotWaitForItsTimeout(long seed) {
    var simulation = new Simulation(seed);
    simulation.getPair().getServers(WEST).forEach(SimulatedServer::cutPower);
    simulation.runFor(Duration.ofSeconds(2));
    SimulatedServer server = simulation.getPair().getServers(EAST).getFirst();

    restartOn(server, server.getDisk().getImage());
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(server.isReady()).isTrue();
  }

  /**
   * Returns a copy that lacks acknowledged writes, and is no older than the role store's record.
   */
  private static DiskImage copyDiskWithoutRoleStore(Simulation simulation, SimulatedServer server) {
    simulation.runFor(Duration.ofSeconds(3));
    Scheduler.Cancellable outage = blockRoleStore(simulation);
    simulation.runFor(Duration.ofSeconds(1));
    DiskImage copy = server.getDisk().getImage().copy();
    Scenario.writeToEveryPartition(simulation);
    simulation.runFor(Duration.ofSeconds(20));
    server.kill();
    outage.cancel();
    return copy;
  }

  private static Scheduler.Cancellable blockRoleStore(Simulation simulation) {
    return simulation
        .getNetwork()
        .block(PathFilter.around(simulation.getPair().getRoleStore().getMachine()::equals));
  }

  private static void failMountsOnce(Simulation simulation, List<SimulatedServer> servers) {
    List<DiskImage> intact = stopAndUnmount(servers);
    List<Long> diskIds = servers.stream().map(server -> getIdentity(server).diskId()).toList();
    servers.forEach(server -> restartOn(server, new DiskImage()));
    requireNoAnswers(simulation);
    assertThat(listUntrustedServers(Scenario.getStatus(simulation)))
        .containsExactlyInAnyOrderElementsOf(servers.stream().map(String::valueOf).toList());

    restartOn(servers, intact);

    Scenario.readEveryKey(simulation);
    assertThat(servers).extracting(server -> getIdentity(server).diskId()).isEqualTo(diskIds);
  }

  private static List<DiskImage> stopAndUnmount(List<SimulatedServer> servers) {
    servers.forEach(SimulatedServer::kill);
    return servers.stream().map(server -> server.getDisk().getImage()).toList();
  }

  private static void restartOn(List<SimulatedServer> servers, List<DiskImage> images) {
    servers.forEach(SimulatedServer::kill);
    for (int index = 0; index < servers.size(); index++) {
      restartOn(servers.get(index), images.get(index));
    }
  }

  private static void restartOn(SimulatedServer server, DiskImage image) {
    server.kill();
    server.getDisk().restoreImage(image);
    server.start();
  }

  private static DiskIdentity getIdentity(SimulatedServer server) {
    return Objects.requireNonNull(server.getDisk().getImage().findIdentity());
  }

  private static List<String> listUntrustedServers(PairStatus status) {
    return status.problems().stream()
        .filter(problem -> problem.kind() == Problem.Kind.UNTRUSTED_DISK)
        .map(problem -> Objects.requireNonNull(problem.server()))
        .toList();
  }

  private static void requireNoAnswers(Simulation simulation) {
    Scenario.requireNoAnswers(simulation, Duration.ofSeconds(15));
  }

  private static void finishWithoutErrors(Simulation simulation) {
    simulation.finishAndVerify();
    Scenario.assertNoApplicationErrors(simulation);
    assertThat(listUntrustedServers(Scenario.getStatus(simulation))).isEmpty();
  }
}
