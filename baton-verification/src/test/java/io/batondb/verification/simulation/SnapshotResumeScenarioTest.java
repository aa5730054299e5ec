package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.cluster.Deployment.EAST;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.core.message.PeerMessage;
import io.batondb.core.message.SnapshotCursor;
import io.batondb.protocol.runtime.Lane;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.cluster.DeploymentSettings;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.runtime.EventQueue;
import io.batondb.verification.simulation.runtime.Machine;
import io.batondb.verification.simulation.runtime.PathFilter;
import io.batondb.verification.simulation.workload.ClientWorkload;
import io.batondb.verification.simulation.workload.RowKey;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * Snapshots that are interrupted under load. Every test also runs the checks of {@link Simulation},
 * which compare the rows of all replicas.
 */
class SnapshotResumeScenarioTest {
  private static final long BYTES_PER_SECOND = 300;
  private static final int PAGES_BEFORE_FAULT = 10;
  private static final Duration FAULT_DURATION = Duration.ofMillis(1500);

  /** A request for the rows of a full snapshot. */
  private record Request(Machine receiver, Machine sender, PeerMessage.SnapshotRequest message) {
    long getPageNumber() {
      return message.cursor().pageNumber();
    }
  }

  private final List<Request> requests = new ArrayList<>();

  /** The senders of busy refusals, by snapshot id. */
  private final Map<Long, Set<Machine>> refusersBySnapshot = new HashMap<>();

  @SeededTest
  void rebuildContinuesAfterItsSenderLosesTheLeadership(long seed) {
    Simulation simulation = startRebuild(seed);
    Request before = awaitProgress(simulation);

    pause(simulation, before.sender());

    assertResumed(simulation, before);
    assertThat(refusersBySnapshot.values())
        .as("the offers of another leader")
        .anyMatch(refusers -> refusers.contains(before.receiver()));
  }

  @SeededTest
  void rebuildContinuesAfterItsSenderLosesAllConnections(long seed) {
    Simulation simulation = startRebuild(seed);
    Request before = awaitProgress(simulation);

    PathFilter paths = PathFilter.around(before.sender()::equals);
    Scheduler.Cancellable cut = simulation.getNetwork().block(paths);
    simulation.runFor(FAULT_DURATION);
    cut.cancel();

    assertResumed(simulation, before);
  }

  @SeededTest
  void rebuildStartsAgainIfItsSenderHangs(long seed) {
    Simulation simulation = startRebuild(seed);
    Request before = awaitProgress(simulation);

    Scheduler.Cancellable stall =
        simulation
            .getNetwork()
            .block(
                PathFilter.fromTo(before.sender()::equals, before.receiver()::equals)
                    .restrictToLane(Lane.STREAM));
    simulation.runUntil(
        "another replica sent the partition",
        () -> {
          pause(simulation, before.sender());
          return listLaterRequests(before).stream()
              .anyMatch(request -> !request.sender().equals(before.sender()));
        });
    stall.cancel();

    finishCopies(simulation);
  }

  @SeededTest
  void copyToTheStandbyContinuesAfterItsSenderLosesTheLeadership(long seed) {
    Simulation simulation = startRejoin(seed);
    Request before = awaitProgress(simulation);

    pause(simulation, before.sender());

    assertResumed(simulation, before);
  }

  @SeededTest
  void copyToTheStandbyContinuesAfterItsReceiverLosesTheLeadership(long seed) {
    Simulation simulation = startRejoin(seed);
    Request before = awaitProgress(simulation);

    pause(simulation, before.receiver());

    assertResumed(simulation, before);
    assertThat(listLaterRequests(before))
        .allMatch(request -> request.receiver().equals(before.receiver()));
    assertThat(refusersBySnapshot.get(before.message().snapshotId()))
        .as("the next leader, which leaves this snapshot to its predecessor")
        .isNotEmpty()
        .doesNotContain(before.receiver())
        .allMatch(refuser -> refuser.getSite().equals(before.receiver().getSite()));
  }

  @SeededTest
  void nextLeaderOfTheStandbyFinishesTheCopyOfAReceiverThatStaysDown(long seed) {
    Simulation simulation = startRejoin(seed);
    Request before = awaitProgress(simulation);
    SimulatedServer receiver = simulation.getPair().findServer(before.receiver());

    receiver.cutPower();

    BooleanSupplier isInstalledElsewhere =
        () ->
            listLaterRequests(before).stream()
                .anyMatch(request ->
                    !request.receiver().equals(before.receiver())
                        && request.message().cursor().part() == SnapshotCursor.Part.END
                        && simulation
                                .getPair()
                                .findServer(request.receiver())
                                .findNode()
                                .findLog(0)
                                .getHead()
                                .position()
                            > 0);
    for (int step = 0; step < 300 && !isInstalledElsewhere.getAsBoolean(); step++) {
      simulation.runFor(Duration.ofSeconds(1));
    }
    assertThat(isInstalledElsewhere.getAsBoolean()).isTrue();
    receiver.start();
    finishCopies(simulation);
  }

  @SeededTest
  void copyToTheStandbyContinuesAfterBothLeadersChange(long seed) {
    Simulation simulation = startRejoin(seed);
    Request before = awaitProgress(simulation);

    pause(simulation, before.receiver(), before.sender());

    assertResumed(simulation, before);
  }

  private Simulation startLoad(long seed) {
    var simulation =
        new Simulation(
            new EventQueue(seed),
            new DeploymentSettings(
                4,
                1,
                3,
                1,
                Duration.ofMillis(35),
                4 << 20,
                Scenario.createSettings(Duration.ofSeconds(1), 256)
                    .withSnapshotRate(BYTES_PER_SECOND)));
    Scenario.writeKeys(simulation, RowKey.listKeys(), ClientWorkload::put);
    Scenario.startLoad(simulation);
    simulation.runFor(Duration.ofSeconds(5));
    requests.clear();
    refusersBySnapshot.clear();
    simulation
        .getNetwork()
        .addObserver((source, destination, message) -> {
          if (message instanceof PeerMessage.SnapshotRequest request
              && request.minPosition() == 0
              && !request.cursor().isHeader()) {
            requests.add(new Request(source, destination, request));
          } else if (message instanceof PeerMessage.SnapshotRefusal refusal && refusal.busy()) {
            refusersBySnapshot
                .computeIfAbsent(refusal.snapshotId(), _ -> new HashSet<>())
                .add(source);
          }
        });
    return simulation;
  }

  private Simulation startRebuild(long seed) {
    Simulation simulation = startLoad(seed);
    SimulatedServer drained = simulation.getPair().getReplicas(EAST, 0).getLast();
    simulation.awaitResult(simulation.getOperator().drainServer(drained.toString()));
    return simulation;
  }

  private Simulation startRejoin(long seed) {
    Simulation simulation = startLoad(seed);
    Scenario.requireCompleted(simulation.awaitResult(simulation.getOperator().startOffline()));
    var _ = simulation.getOperator().startRejoin(true);
    return simulation;
  }

  private Request awaitProgress(Simulation simulation) {
    simulation.runUntil(
        "a snapshot was under way",
        () -> !requests.isEmpty() && requests.getLast().getPageNumber() >= PAGES_BEFORE_FAULT);
    return requests.getLast();
  }

  private static void pause(Simulation simulation, Machine... machines) {
    var pauses = new ArrayList<Scheduler.Cancellable>();
    for (Machine machine : machines) {
      pauses.add(Objects.requireNonNull(machine.findProcess()).pause());
    }
    simulation.runFor(FAULT_DURATION);
    pauses.forEach(Scheduler.Cancellable::cancel);
  }

  /** Returns the later requests for the partition of {@code first} to its sender's cluster. */
  private List<Request> listLaterRequests(Request first) {
    return requests.subList(requests.indexOf(first), requests.size()).stream()
        .filter(request -> request.message().partition() == first.message().partition())
        .filter(request -> request.sender().getSite().equals(first.sender().getSite()))
        .toList();
  }

  private static void finishCopies(Simulation simulation) {
    for (int step = 0; step < 300 && !isCopied(simulation); step++) {
      simulation.runFor(Duration.ofSeconds(1));
    }
    simulation.finishAndVerify();
  }

  private static boolean isCopied(Simulation simulation) {
    return simulation.getPair().findOfflineCluster() == null
        && simulation.getPair().getServers().stream().allMatch(SimulatedServer::isReady);
  }

  private void assertResumed(Simulation simulation, Request before) {
    finishCopies(simulation);
    List<Request> later = listLaterRequests(before);
    assertThat(later)
        .allMatch(request -> request.message().snapshotId() == before.message().snapshotId())
        .allMatch(request -> request.getPageNumber() >= PAGES_BEFORE_FAULT / 2);
    assertThat(later.getLast().getPageNumber()).isGreaterThan(before.getPageNumber() + 4);
  }
}
