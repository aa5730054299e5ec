package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.cluster.Deployment.EAST;
import static io.batondb.verification.simulation.cluster.Deployment.WEST;
import static io.batondb.verification.simulation.cluster.SimulatedServer.NEXT_RELEASE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.batondb.protocol.Caller;
import io.batondb.protocol.Feature;
import io.batondb.protocol.Message;
import io.batondb.protocol.Release;
import io.batondb.protocol.cluster.UpgradeStatus;
import io.batondb.protocol.message.Envelope;
import io.batondb.protocol.message.Failure;
import io.batondb.protocol.runtime.Connection;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.cluster.DeploymentSettings;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.operator.Operator;
import io.batondb.verification.simulation.runtime.EventQueue;
import io.batondb.verification.simulation.workload.RowKey;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Servers of two releases in one pair, and the change of its feature level. */
class UpgradeScenarioTest {
  private static final int OLD_LEVEL = Release.CURRENT.maxLevel();
  private static final int NEW_LEVEL = NEXT_RELEASE.maxLevel();

  private Simulation simulation;

  @SeededTest
  void rollingUpgradeFailsNoWriteAndActivatesTheLevelInEveryStream(long seed) {
    simulation = new Simulation(seed);
    Scenario.startLoad(simulation);
    restartServers(simulation.getPair().getServers(WEST), NEXT_RELEASE);
    Scenario.completeSwitchover(simulation);
    assertThat(getStatus().blockers()).anyMatch(blocker -> blocker.contains("server=east-1 has"));
    assertThatThrownBy(this::finalizeUpgrade).hasMessageContaining("cannot raise featureLevel");
    restartServers(simulation.getPair().getServers(EAST), NEXT_RELEASE);
    simulation.runFor(Duration.ofSeconds(2));
    assertThatThrownBy(this::finalizeUpgrade).hasMessageContaining("of a linked source");
    SimulatedPair third = simulation.getDeployment().getThirdCluster();
    restartServers(third.getServers(), NEXT_RELEASE);
    var thirdOperator =
        new Operator(
            third,
            simulation.getDeployment().addClientMachine("upgrader", "office"),
            simulation.getHistory());
    assertThatThrownBy(() -> simulation.awaitResult(thirdOperator.finalizeUpgrade(NEW_LEVEL)))
        .hasMessageContaining("the target of link=");
    assertThat(listStreamLevels()).containsOnly(OLD_LEVEL);
    awaitNoBlocker();

    assertThat(finalizeUpgrade().featureLevel()).isEqualTo(NEW_LEVEL);

    awaitNewLevelInEveryStream();
    assertThat(finalizeUpgrade().featureLevel()).isEqualTo(NEW_LEVEL);
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(simulation.awaitResult(thirdOperator.finalizeUpgrade(NEW_LEVEL)).featureLevel())
        .isEqualTo(NEW_LEVEL);
    assertThat(
            simulation
                .awaitResult(simulation.getOperator().createTable("later", RowKey.SCHEMA))
                .featureLevel())
        .isEqualTo(NEW_LEVEL);
    restartServers(simulation.getPair().getServers(EAST), NEXT_RELEASE);
    Scenario.completeSwitchover(simulation);
    assertThat(listStreamLevels()).containsOnly(NEW_LEVEL);
    simulation.finishAndVerify();
    Scenario.assertNoApplicationErrors(simulation);
  }

  /** The clients of six servers use gateways, and those of three do not. */
  @ParameterizedTest
  @CsvSource({"3, true", "3, false", "6, true", "6, false"})
  void noRequestWaitsLongInEitherProcedure(int serverCount, boolean byCluster) {
    simulation =
        new Simulation(new EventQueue(1), DeploymentSettings.DEFAULT.withServerCount(serverCount));
    for (String site : List.of(EAST, WEST)) {
      simulation.getWorkloads().addClient(site, Scenario.LONG_TIMEOUT).start(Duration.ofMillis(40));
    }
    simulation.runFor(Duration.ofSeconds(3));
    long startTime = simulation.getHistory().getTime();

    if (byCluster) {
      upgradeTogether(simulation.getPair().getServers(WEST), Duration.ofSeconds(8));
      Scenario.completeSwitchover(simulation);
      upgradeTogether(simulation.getPair().getServers(EAST), Duration.ofSeconds(8));
    } else {
      simulation
          .getPair()
          .getServers()
          .reversed()
          .forEach(server -> upgradeTogether(List.of(server), Duration.ofSeconds(2)));
    }

    assertThat(Scenario.finishAndGetMaxWaitMillis(simulation, startTime)).isLessThan(500);
  }

  private void upgradeTogether(List<SimulatedServer> servers, Duration downtime) {
    servers.forEach(SimulatedServer::stopGracefully);
    simulation.runUntil(
        servers + " had stopped",
        () -> servers.stream().allMatch(server -> server.findNode() == null));
    simulation.runFor(downtime);
    servers.forEach(server -> server.installRelease(NEXT_RELEASE));
    servers.forEach(SimulatedServer::start);
    simulation.runUntil(
        servers + " were ready", () -> servers.stream().allMatch(SimulatedServer::isReady));
    simulation.runUntil(
        "a switchover could run",
        () -> Scenario.getStatus(simulation).switchoverBlockers().isEmpty());
  }

  @SeededTest
  void serverCanGoBackUntilTheUpgradeIsFinalized(long seed) {
    startInNextRelease(seed);
    SimulatedServer server = simulation.getPair().getServers(EAST).getFirst();
    restartServers(List.of(server), Release.CURRENT);
    assertThatThrownBy(this::finalizeUpgrade).hasMessageContaining("server=" + server);
    assertThat(server.findRefusal()).isNull();
    restartServers(List.of(server), NEXT_RELEASE);
    finalizeUpgrade();

    restartServers(List.of(server), Release.CURRENT);

    assertThat(server.findRefusal())
        .contains("featureLevel=" + NEW_LEVEL, Release.CURRENT.describe());
    simulation.finishAndVerify();
  }

  /** The simulator fails if a server that runs its replicas meets a level that it lacks. */
  @ParameterizedTest
  @ValueSource(ints = {0, 100, 200, 300, 400, 500, 700})
  void finalizeAndTheStartOfAnOldReleaseNeverBothSucceed(int delayMillis) {
    startInNextRelease(1);
    SimulatedServer server = simulation.getPair().getServers(WEST).getLast();
    server.installRelease(Release.CURRENT);
    server.kill();
    server.start();
    simulation.runFor(Duration.ofMillis(delayMillis));

    CompletableFuture<UpgradeStatus> result = simulation.getOperator().finalizeUpgrade(NEW_LEVEL);
    simulation.runUntil("both had ended", () -> result.isDone() && server.isReady());

    assertThat(server.findRefusal() == null).isEqualTo(result.isCompletedExceptionally());
  }

  @SeededTest
  void levelRecordThatAFailoverLosesIsAppendedAgain(long seed) {
    startInNextRelease(seed);
    Scenario.startLoad(simulation);
    Scheduler.Cancellable cut = Scenario.blockStream(simulation);
    finalizeUpgrade();
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(listStreamLevels()).contains(OLD_LEVEL, NEW_LEVEL);

    Scenario.completeFailover(simulation);
    cut.cancel();
    Scenario.awaitFinalReport(simulation);
    Scenario.completeRejoin(simulation, false);

    awaitNewLevelInEveryStream();
    simulation.finishAndVerify();
  }

  @Test
  void upgradeCanBeFinalizedAfterARestoreOfTheRoleStore() {
    startInNextRelease(1);
    simulation.getPair().getRoleStore().eraseDocuments();
    assertThat(simulation.awaitResult(simulation.getOperator().restoreRoleStore(EAST)).restored())
        .isTrue();

    awaitNoBlocker();

    assertThat(finalizeUpgrade().featureLevel()).isEqualTo(NEW_LEVEL);
  }

  @Test
  void requestOfAFeatureIsRefusedUntilItsLevelIsReached() {
    record NewRequest() implements Message {
      @Override
      public Feature getFeature() {
        return new Feature("new requests", NEW_LEVEL);
      }
    }
    startInNextRelease(1);
    assertThat(sendRequest(new NewRequest()).message())
        .contains("featureLevel=" + NEW_LEVEL + " is needed for new requests", "upgrade finalize");

    finalizeUpgrade();

    assertThat(sendRequest(new NewRequest()).message()).isEqualTo("NewRequest is not a request");
  }

  /** Passes {@code request} to a server without a codec, and returns its refusal. */
  private Failure sendRequest(Message request) {
    var responses = new ArrayList<Message>();
    var connection =
        new Connection() {
          @Override
          public void send(Message message) {
            responses.add(message);
          }

          @Override
          public boolean isWritable() {
            return true;
          }

          @Override
          public long getQueuedBytes() {
            return 0;
          }

          @Override
          public long getProgressCount() {
            return 0;
          }

          @Override
          public Caller getCaller() {
            return Caller.UNRESTRICTED;
          }

          @Override
          public void close() {}
        };
    simulation
        .getPair()
        .getServers()
        .getFirst()
        .findNode()
        .onMessage(connection, new Envelope(1, request));
    return (Failure) ((Envelope) responses.getFirst()).body();
  }

  private void startInNextRelease(long seed) {
    simulation =
        new Simulation(
            new EventQueue(seed),
            DeploymentSettings.DEFAULT,
            deployment ->
                deployment.getServers().forEach(server -> server.installRelease(NEXT_RELEASE)));
  }

  private void restartServers(List<SimulatedServer> servers, Release release) {
    for (SimulatedServer server : servers) {
      server.stopGracefully();
      simulation.runUntil(server + " had stopped", () -> server.findNode() == null);
      server.installRelease(release);
      server.start();
      simulation.runUntil(server + " was ready", server::isReady);
    }
  }

  private UpgradeStatus getStatus() {
    return simulation.awaitResult(simulation.getOperator().getUpgradeStatus());
  }

  private void awaitNoBlocker() {
    simulation.runUntil(
        "nothing blocked the upgrade",
        () -> {
          UpgradeStatus status = getStatus();
          return status.targetLevel() == NEW_LEVEL && status.blockers().isEmpty();
        });
  }

  private UpgradeStatus finalizeUpgrade() {
    return simulation.awaitResult(simulation.getOperator().finalizeUpgrade(NEW_LEVEL));
  }

  private void awaitNewLevelInEveryStream() {
    simulation.runUntil(
        "every replica had the level",
        () -> listStreamLevels().stream().allMatch(level -> level == NEW_LEVEL));
  }

  private List<Integer> listStreamLevels() {
    SimulatedPair pair = simulation.getPair();
    return IntStream.range(0, pair.getPartitionCount())
        .boxed()
        .flatMap(partition ->
            pair.getClusters().stream()
                .flatMap(cluster -> pair.streamAppliedLogs(cluster, partition)))
        .map(log -> log.getHead().featureLevel())
        .toList();
  }
}
