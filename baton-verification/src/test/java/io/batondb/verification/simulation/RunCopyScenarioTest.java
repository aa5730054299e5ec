package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.cluster.Deployment.EAST;
import static io.batondb.verification.simulation.cluster.Deployment.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.core.message.PeerMessage;
import io.batondb.core.message.PeerMessage.StagingReport;
import io.batondb.core.message.SnapshotCursor;
import io.batondb.core.partition.log.Keyspaces;
import io.batondb.core.partition.log.LocalCommand;
import io.batondb.core.partition.stream.EncodedState;
import io.batondb.protocol.cluster.Problem;
import io.batondb.protocol.cluster.RoleChange;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.protocol.schema.RowBlock;
import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.runtime.Machine;
import io.batondb.verification.simulation.storage.StoredRow;
import io.batondb.verification.simulation.workload.ClientWorkload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Copies of runs. Every test also runs the checks of {@link Simulation}, which compare replicas.
 */
class RunCopyScenarioTest extends RunCopyTestBase {
  private boolean hasReport(StagingReport.State state) {
    return reports.stream().anyMatch(report -> report.state() == state);
  }

  @SeededTest
  void runsCrossTheLinkOnceAndNeverEnterALog(long seed) {
    startSimulation(seed, 3, 1);
    CompletableFuture<RoleChange> rejoin = startDiscard();
    simulation.runUntil("the copy was staged", () -> hasReport(StagingReport.State.STAGED));

    assertThat(getReplicas(WEST))
        .allMatch(server -> server.getDisk().getImage().getLogSizeBytes() < 2000);
    finishRejoin(rejoin);
    assertThat(countCopies()).isEqualTo(1);
    assertThat(pages.stream().map(Page::receiver).distinct()).hasSize(3);
  }

  @SeededTest
  void nextSnapshotOfARestartedSenderCostsOnlyTheMissingRuns(long seed) {
    startSimulation(seed, 1, 1);
    CompletableFuture<RoleChange> rejoin = startDiscard();
    simulation.runUntil("a part of the runs was sent", () -> pages.size() > 70);
    SimulatedServer sender = getReplicas(EAST).getFirst();

    long attemptId = pages.getLast().message().attemptId();

    Scenario.stopGracefully(simulation, List.of(sender));
    sender.start();

    SimulatedServer receiver = getReplicas(WEST).getFirst();
    simulation.runUntil("the copy was installed", () -> getLog(receiver).getHead().position() > 0);
    assertThat(pages.getLast().message().attemptId()).isNotEqualTo(attemptId);
    assertThat(countCopies()).isLessThan(1.1);
    finishRejoin(rejoin);
  }

  @SeededTest
  void followerSendsWhileTheLeaderHasNoFreeSlot(long seed) {
    startSimulation(seed, 3, 8);
    List<SimulatedServer> servers = simulation.getPair().getServers(EAST);
    var delegations = new HashSet<Map.Entry<Machine, Integer>>();
    simulation
        .getNetwork()
        .addObserver((_, destination, message) -> {
          if (message instanceof PeerMessage.SnapshotDelegation delegation) {
            delegations.add(Map.entry(destination, delegation.partition()));
          }
        });
    var slowReads = servers.getFirst().getDisk().addReadLatency(Duration.ofSeconds(1));

    replaceDisk(servers.getLast());
    simulation.runUntil("the server was rebuilt", servers.getLast()::isReady);

    assertThat(pages)
        .anyMatch(
            page -> delegations.contains(Map.entry(page.sender(), page.message().partition())));
    slowReads.cancel();
    simulation.finishAndVerify();
  }

  @SeededTest
  void runOrListingWithAFlippedBitIsFetchedAgain(long seed) {
    startSimulation(seed, 3, 1);
    var flippedParts = new ArrayList<SnapshotCursor.Part>();
    simulation
        .getNetwork()
        .addObserver((_, _, message) -> {
          if (message instanceof PeerMessage.SnapshotPage page
              && !page.cursor().isHeader()
              && !flippedParts.contains(page.cursor().part())) {
            flippedParts.add(page.cursor().part());
            page.data()[page.data().length / 2] ^= 1;
          }
        });
    SimulatedServer replaced = getReplicas(EAST).getLast();

    replaceDisk(replaced);
    simulation.runUntil("the server was rebuilt", replaced::isReady);

    assertThat(flippedParts).hasSize(2);
    assertThat(countCopies()).isStrictlyBetween(1.0, 1.2);
    simulation.finishAndVerify();
  }

  @SeededTest
  void senderThatFindsDamageLeavesTheCopyToAnIntactReplica(long seed) {
    startSimulation(seed, 4, 1);
    SimulatedServer drained = getReplicas(EAST).getLast();
    simulation.awaitResult(simulation.getOperator().drainServer(drained.toString()));
    simulation.runUntil("a part of the runs was sent", () -> pages.size() > 10);
    Page last = pages.getLast();

    simulation.getPair().findServer(last.sender()).damageRows(0);

    simulation.runUntil(
        "another replica sent the runs",
        () ->
            pages.getLast().receiver().equals(last.receiver())
                && !pages.getLast().sender().equals(last.sender()));
    simulation.runFor(Duration.ofSeconds(30));
    simulation.finishAndVerify();
  }

  @SeededTest
  void activeMovesAReplicaWhileARejoinIsCopying(long seed) {
    startSimulation(seed, 4, 1);
    Scheduler.Cancellable outage = Scenario.blockStream(simulation);
    CompletableFuture<RoleChange> rejoin = startDiscard();
    simulation.runFor(Duration.ofSeconds(3));
    SimulatedServer drained = getReplicas(EAST).getLast();

    simulation.awaitResult(simulation.getOperator().drainServer(drained.toString()));
    simulation.runUntil("the replica had moved", () -> drained.findRows(0) == null);

    assertThat(rejoin).isNotDone();
    outage.cancel();
    finishRejoin(rejoin);
  }

  @SeededTest
  void copyThatDoesNotFitSendsNoRun(long seed) {
    startSimulation(seed, 3, 1);
    SimulatedServer replaced = getReplicas(EAST).getLast();
    replaced.getDisk().setRowBytes(1 << 20);
    Scheduler.Cancellable limit = replaced.getDisk().limitUsableBytes(300 << 20);

    replaceDisk(replaced);
    simulation.runFor(Duration.ofSeconds(20));

    assertThat(pages).isEmpty();
    assertThat(Scenario.getStatus(simulation).problems())
        .anyMatch(problem ->
            problem.kind() == Problem.Kind.COPY_LACKS_SPACE
                && replaced.toString().equals(problem.server()));
    limit.cancel();
    simulation.runUntil("the server was rebuilt", replaced::isReady);
    simulation.finishAndVerify();
  }

  @ParameterizedTest(name = "serverCount={0}")
  @ValueSource(ints = {1, 3})
  void damagedStagedCopyIsNeverInstalled(int serverCount) {
    startSimulation(1, serverCount, 1);
    CompletableFuture<RoleChange> rejoin = startDiscard();
    simulation.runUntil("a part of the runs was sent", () -> pages.size() > 20);
    SimulatedServer receiver = simulation.getPair().findServer(pages.getFirst().receiver());
    Keyspaces keyspaces = getLog(receiver).getKeyspaces();
    simulation.runUntil(
        "the runs were staged", () -> keyspaces.hasStagedCopy(keyspaces.getStagingId()));

    receiver.damageKeyspace(keyspaces.getStaged());

    finishRejoin(rejoin);
    assertThat(countCopies()).isEqualTo(2);
  }

  enum Step {
    FETCHING,
    RELAYING,
    STAGED_ON_A_MAJORITY,
    INSTALLED_ON_ONE
  }

  private BooleanSupplier createCondition(Step step) {
    return switch (step) {
      case FETCHING -> () -> pages.size() > 20;
      case RELAYING -> () -> pages.stream().anyMatch(page -> page.sender().getSite().equals(WEST));
      case STAGED_ON_A_MAJORITY ->
          () ->
              reports.stream()
                      .filter(report -> report.state() == StagingReport.State.STAGED)
                      .map(StagingReport::memberId)
                      .distinct()
                      .count()
                  > 1;
      case INSTALLED_ON_ONE ->
          () ->
              hasReport(StagingReport.State.STAGED)
                  && getReplicas(WEST).stream()
                      .anyMatch(server -> getLog(server).getHead().position() > 0);
    };
  }

  @ParameterizedTest(name = "step={0}")
  @EnumSource
  void powerLossOfTheStandbyAtAnyStepLosesNoRow(Step step) {
    startSimulation(1, 3, 1);
    CompletableFuture<RoleChange> rejoin = startDiscard();
    simulation.runUntil("the copy had reached step=" + step, createCondition(step));

    getReplicas(WEST).forEach(SimulatedServer::cutPower);
    getReplicas(WEST).forEach(SimulatedServer::start);

    finishRejoin(rejoin);
  }

  @ParameterizedTest(name = "step={0}")
  @EnumSource
  void lossOfTheReceiverAtAnyStepOnlyDelaysTheCopy(Step step) {
    startSimulation(2, 3, 1);
    CompletableFuture<RoleChange> rejoin = startDiscard();
    simulation.runUntil("the copy had reached step=" + step, createCondition(step));
    SimulatedServer receiver = simulation.getPair().findServer(pages.getFirst().receiver());

    receiver.cutPower();
    simulation.runFor(Duration.ofSeconds(50));

    assertThat(getReplicas(WEST))
        .filteredOn(server -> !server.equals(receiver))
        .allMatch(server -> server.findRows(0).size() >= KEYS.size());
    receiver.start();
    finishRejoin(rejoin);
  }

  /** The survivors are one replica with the runs, and one with only the installing entry. */
  @SeededTest
  void memberThatHasMissedTheRelayGetsTheRowsFromTheOneSurvivorThatHasThem(long seed) {
    startSimulation(seed, 3, 1);
    CompletableFuture<RoleChange> rejoin = startDiscard();
    simulation.runUntil("a part of the runs was sent", () -> !pages.isEmpty());
    SimulatedServer receiver = simulation.getPair().findServer(pages.getFirst().receiver());
    SimulatedServer missing =
        getReplicas(WEST).stream().filter(server -> !server.equals(receiver)).toList().getFirst();
    Scheduler.Cancellable loss =
        simulation
            .getNetwork()
            .dropMessages((destination, message) ->
                destination.equals(missing.getMachine())
                    && message instanceof PeerMessage.SnapshotPage);
    simulation.runUntil(
        "the installation had committed", () -> getLog(missing).getMissedInstallIndex() > 0);

    receiver.cutPower();
    simulation.runFor(Duration.ofSeconds(3));
    assertThat(missing.findRows(0)).isEmpty();
    assertThat(missing.isReady()).isFalse();
    loss.cancel();

    simulation.runUntil("it had the rows", () -> missing.findRows(0).size() >= KEYS.size());
    receiver.start();
    finishRejoin(rejoin);
  }

  /** The Standby has stopped with the entries of a snapshot of release 39e52b9 in its logs. */
  @ParameterizedTest(name = "incremental={0}, installed={1}")
  @CsvSource({"false, true", "true, true", "false, false"})
  void logWithTheStagedRowsOfAnEarlierReleaseIsApplied(boolean incremental, boolean installed) {
    startSimulation(1, 3, 1);
    Scenario.stopGracefully(simulation, getReplicas(WEST));
    long minPosition = incremental ? getLog(getReplicas(EAST).getFirst()).getHead().position() : 0;
    Scenario.writeKeys(simulation, KEYS.subList(0, 100), ClientWorkload::put);
    Scenario.writeKeys(simulation, KEYS.subList(100, 150), ClientWorkload::delete);
    simulation.runFor(Duration.ofSeconds(1));
    SimulatedServer source = getReplicas(EAST).getFirst();
    List<StoredRow> expectedRows = source.findRows(0);
    EncodedState state = getLog(source).getState().encodeParts();
    var commands = new ArrayList<LocalCommand>(List.of(new LocalCommand.BeginStaging()));
    for (StoredRow row : expectedRows) {
      if (row.position() > minPosition) {
        var rows = new RowBlock.Builder();
        rows.add(row.key(), row.value(), row.version());
        commands.add(new LocalCommand.StageRows(row.tableId(), rows.build()));
      }
    }
    commands.add(new LocalCommand.MarkStaging(new byte[] {'{', '}'}));
    if (installed) {
      commands.add(
          incremental
              ? new LocalCommand.InstallIncrement(state.joinParts())
              : new LocalCommand.InstallState(true, state.joinParts()));
    }
    Scheduler.Cancellable outage = installed ? Scenario.blockStream(simulation) : () -> {};
    for (SimulatedServer server : getReplicas(WEST)) {
      server
          .getDisk()
          .getImage()
          .appendCommands(0, commands.stream().map(LocalCommand::encode).toList());
      server.start();
    }
    simulation.runFor(Duration.ofSeconds(10));

    for (SimulatedServer server : getReplicas(WEST)) {
      assertThat(server.findRows(0).stream().map(StoredRow::withoutPosition))
          .isEqualTo(expectedRows.stream().map(StoredRow::withoutPosition).toList());
      assertThat(server.getDisk().getImage().countRows()).isEqualTo(expectedRows.size());
    }
    outage.cancel();
    simulation.finishAndVerify();
  }
}
