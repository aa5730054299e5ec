package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.cluster.Deployment.EAST;
import static io.batondb.verification.simulation.cluster.Deployment.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.core.message.PeerMessage;
import io.batondb.protocol.cluster.RoleChange;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.raft.RaftMessage;
import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.runtime.Machine;
import io.batondb.verification.simulation.storage.StoredRow;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Copies whose receiver stops. A simulated restart loses some received runs, and flips bits in
 * others. Every test also runs the checks of {@link Simulation}, which compare replicas.
 */
class CopyRestartScenarioTest extends RunCopyTestBase {
  /** About three quarters of a copy. */
  private static final int PAGES_BEFORE_FAULT = 93;

  private final Set<Long> earlierAttemptIds = new HashSet<>();

  private void cutPower(List<SimulatedServer> servers) {
    servers.forEach(SimulatedServer::cutPower);
    pages.forEach(page -> earlierAttemptIds.add(page.message().attemptId()));
  }

  /** A quarter was missing at the fault, and a repetition would send the whole copy. */
  private void assertContinued() {
    List<Page> sent = listPagesOfTheActive();
    long sizeBytes = sent.stream().mapToLong(Page::getEndOffset).max().orElseThrow();
    assertThat(
            sent.stream()
                .filter(page -> !earlierAttemptIds.contains(page.message().attemptId()))
                .mapToLong(page -> page.message().data().length)
                .sum())
        .isLessThan(sizeBytes / 2);
  }

  private static boolean hasAllRows(SimulatedServer server) {
    List<StoredRow> rows = server.findRows(0);
    return rows != null && rows.size() >= KEYS.size();
  }

  private List<Page> listPagesOfTheActive() {
    return pages.stream().filter(page -> page.sender().getSite().equals(EAST)).toList();
  }

  private SimulatedServer awaitReceiver() {
    simulation.runUntil(
        "most runs were sent", () -> listPagesOfTheActive().size() >= PAGES_BEFORE_FAULT);
    return simulation.getPair().findServer(listPagesOfTheActive().getLast().receiver());
  }

  @ParameterizedTest(name = "seed={0}, downSeconds={1}")
  @CsvSource({"1, 0", "2, 3", "3, 30"})
  void rebuildContinuesAfterAPowerLossOfItsReceiver(long seed, int downSeconds) {
    startSimulation(seed, 3, 1);
    replaceDisk(getReplicas(EAST).getLast());
    SimulatedServer receiver = awaitReceiver();

    cutPower(List.of(receiver));
    simulation.runFor(Duration.ofSeconds(downSeconds));
    receiver.start();

    simulation.runUntil("the server was rebuilt", receiver::isReady);
    assertContinued();
    simulation.finishAndVerify();
  }

  @SeededTest
  void restartedReceiverAsksItsSenderAlthoughAnotherReplicaLeads(long seed) {
    startSimulation(seed, 3, 1);
    replaceDisk(getReplicas(EAST).getLast());
    SimulatedServer receiver = awaitReceiver();
    SimulatedServer sender = simulation.getPair().findServer(pages.getLast().sender());

    cutPower(List.of(receiver));
    var delegations = new ArrayList<PeerMessage.SnapshotDelegation>();
    simulation
        .getNetwork()
        .addObserver((source, _, message) -> {
          if (message instanceof PeerMessage.SnapshotDelegation delegation
              && source.equals(receiver.getMachine())) {
            delegations.add(delegation);
          }
        });
    // A server with a slow disk passes its leaderships on, and its session ends meanwhile.
    Scheduler.Cancellable delay = sender.getDisk().addLatency(Duration.ofMillis(400));
    simulation.runFor(Duration.ofSeconds(30));
    // The transfer needs the receiver's vote, and must precede the sender's next offer.
    Scheduler.Cancellable droppedOffers =
        simulation
            .getNetwork()
            .dropMessages((_, message) -> message instanceof PeerMessage.SnapshotOffer);
    var leaders = new ArrayList<Machine>();
    simulation
        .getNetwork()
        .addObserver((source, _, message) -> {
          if (message instanceof PeerMessage.RaftEnvelope envelope
              && envelope.message() instanceof RaftMessage.AppendRequest
              && source.getSite().equals(EAST)
              && !source.equals(sender.getMachine())) {
            leaders.add(source);
          }
        });
    receiver.start();
    simulation.runUntil("another replica led", () -> !leaders.isEmpty());
    droppedOffers.cancel();

    simulation.runUntil("it had the rows", () -> hasAllRows(receiver));
    assertThat(delegations).isNotEmpty();
    assertThat(pages).allMatch(page -> page.sender().equals(sender.getMachine()));
    delay.cancel();
    assertContinued();
    simulation.finishAndVerify();
  }

  @SeededTest
  void restartedReceiverTakesAnotherSenderIfItsOwnIsDamaged(long seed) {
    startSimulation(seed, 3, 1);
    replaceDisk(getReplicas(EAST).getLast());
    SimulatedServer receiver = awaitReceiver();

    cutPower(List.of(receiver));
    simulation.getPair().findServer(pages.getLast().sender()).damageRows(0);
    receiver.start();

    simulation.runUntil("the server was rebuilt", receiver::isReady);
    simulation.finishAndVerify();
  }

  @SeededTest
  void runsThatNoSenderContinuesAreDeleted(long seed) {
    startSimulation(seed, 4, 1);
    simulation.awaitResult(
        simulation.getOperator().drainServer(getReplicas(EAST).getLast().toString()));
    SimulatedServer receiver = awaitReceiver();

    cutPower(List.of(receiver));
    assertThat(receiver.getDisk().getImage().countRows()).isPositive();
    Scheduler.Cancellable loss =
        simulation
            .getNetwork()
            .dropMessages((_, message) -> message instanceof PeerMessage.SnapshotOffer);
    receiver.start();
    simulation.runFor(Duration.ofSeconds(70));

    assertThat(receiver.getDisk().getImage().countRows()).isZero();
    loss.cancel();
    simulation.finishAndVerify();
  }

  @SeededTest
  void restartedReceiverDiscardsItsRunsIfTheRestDoesNotFit(long seed) {
    startSimulation(seed, 3, 1);
    SimulatedServer replaced = getReplicas(EAST).getLast();
    replaced.getDisk().setRowBytes(1 << 20);
    replaceDisk(replaced);
    awaitReceiver().cutPower();
    Scheduler.Cancellable limit = replaced.getDisk().limitUsableBytes(550 << 20);

    replaced.start();
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(replaced.getDisk().getImage().countRows()).isZero();
    limit.cancel();
    simulation.runUntil("the server was rebuilt", replaced::isReady);
    simulation.finishAndVerify();
  }

  @ParameterizedTest(name = "serverCount={0}")
  @ValueSource(ints = {1, 3})
  void copyToTheStandbyContinuesAfterAPowerLossOfAllItsServers(int serverCount) {
    startSimulation(1, serverCount, 1);
    CompletableFuture<RoleChange> rejoin = startDiscard();
    SimulatedServer receiver = awaitReceiver();
    if (serverCount > 1) {
      awaitRelays(receiver);
    }

    cutPower(getReplicas(WEST));
    getReplicas(WEST).forEach(SimulatedServer::start);

    finishRejoin(rejoin);
    assertContinued();
  }

  /** The two relays share the rate of their sender, so they fall behind a fetch at that rate. */
  private void awaitRelays(SimulatedServer receiver) {
    Scheduler.Cancellable outage = Scenario.blockStream(simulation);
    simulation.runFor(Duration.ofSeconds(4));
    outage.cancel();
    assertThat(pages.stream().filter(page -> page.sender().equals(receiver.getMachine())))
        .hasSizeGreaterThan(PAGES_BEFORE_FAULT * 3 / 2);
  }

  @SeededTest
  void nextLeaderOfTheStandbyContinuesTheCopyOfALostServer(long seed) {
    startSimulation(seed, 3, 1);
    CompletableFuture<RoleChange> rejoin = startDiscard();
    SimulatedServer receiver = awaitReceiver();
    awaitRelays(receiver);

    cutPower(List.of(receiver));
    simulation.runUntil(
        "the others had the rows",
        () ->
            getReplicas(WEST).stream()
                .filter(server -> !server.equals(receiver))
                .allMatch(CopyRestartScenarioTest::hasAllRows));

    assertContinued();
    replaceDisk(receiver);
    finishRejoin(rejoin);
  }

  @SeededTest
  void bitThatFlipsBetweenTheClustersReachesNoStagedCopy(long seed) {
    startSimulation(seed, 3, 1);
    simulation
        .getNetwork()
        .addObserver((source, _, message) -> {
          if (message instanceof PeerMessage.SnapshotPage page
              && source.getSite().equals(EAST)
              && listPagesOfTheActive().size() == 2) {
            page.data()[0] ^= 1;
          }
        });

    finishRejoin(startDiscard());

    assertThat(countCopies()).isStrictlyBetween(1.0, 1.2);
  }

  /** The Active keeps its logs for the Standby until the returned outage ends. */
  private Scheduler.Cancellable startWithCompleteLogs(long seed) {
    createSimulation(seed, 3, 1);
    Scheduler.Cancellable outage = Scenario.blockStream(simulation);
    writeKeys();
    assertThat(getReplicas(EAST))
        .allMatch(server -> server.getDisk().getImage().getLog(0).getBaseIndex() == 0);
    return outage;
  }

  @SeededTest
  void newReplicaTakesRunsAlthoughTheLogIsComplete(long seed) {
    Scheduler.Cancellable outage = startWithCompleteLogs(seed);
    SimulatedServer replaced = getReplicas(EAST).getLast();

    replaceDisk(replaced);
    simulation.runUntil("the server was rebuilt", replaced::isReady);

    assertThat(countCopies()).isEqualTo(1);
    assertThat(getLog(replaced).getFirstPosition()).isGreaterThanOrEqualTo(KEYS.size());
    outage.cancel();
    simulation.finishAndVerify();
  }

  @SeededTest
  void newReplicaReplaysACompleteLogIfNoRowsAreIntact(long seed) {
    Scheduler.Cancellable outage = startWithCompleteLogs(seed);
    SimulatedServer replaced = getReplicas(EAST).getLast();
    replaced.kill();
    getReplicas(EAST).stream()
        .filter(server -> !server.equals(replaced))
        .forEach(server -> server.damageRows(0));

    replaceDisk(replaced);

    simulation.runUntil("it had the rows", () -> hasAllRows(replaced));
    outage.cancel();
    simulation.finishAndVerify();
  }
}
