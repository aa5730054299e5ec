package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.cluster.Deployment.EAST;
import static io.batondb.verification.simulation.cluster.Deployment.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.core.common.NodeSettings;
import io.batondb.core.message.LoadChangeLog;
import io.batondb.producer.Destination;
import io.batondb.protocol.cluster.PairStatus;
import io.batondb.protocol.cluster.RoleChange;
import io.batondb.protocol.runtime.Lane;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.verification.simulation.cluster.DeploymentSettings;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.runtime.EventQueue;
import io.batondb.verification.simulation.runtime.Machine;
import io.batondb.verification.simulation.runtime.PathFilter;
import io.batondb.verification.simulation.workload.LoadWorkload;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A link between the sites that leaves each connection little bandwidth, or queues its packets. */
class SaturatedLinkScenarioTest {
  /** The share of one of 12 busy connections on a link of 1 Mbit/s. */
  private static final long BYTES_PER_SECOND = 10_000;

  private static final PathFilter LINK =
      (source, destination, lane) ->
          lane == Lane.CONTROL && !source.getSite().equals(destination.getSite());

  private final Simulation simulation = new Simulation(1);

  @Test
  void largeDocumentsDoNotMakeLiveServersUnreachable() {
    LoadWorkload loader = simulation.getWorkloads().addLoader(EAST);
    for (int count = 0; count < LoadChangeLog.MAX_RECENT_CHANGE_COUNT / 2; count++) {
      completeLoad(loader);
    }
    Scheduler.Cancellable limit = simulation.getNetwork().limitBandwidth(LINK, BYTES_PER_SECOND);

    for (int count = 0; count < 10; count++) {
      completeLoad(loader);
      assertAllServersReachable();
    }
    Scenario.completeSwitchover(simulation);
    limit.cancel();
    simulation.finishAndVerify();
  }

  @Test
  void queueingDelayDoesNotMakeLiveServersUnreachable() {
    simulation.getNetwork().addDelay(LINK, Duration.ofMillis(700));
    simulation.runFor(Duration.ofSeconds(5));

    assertAllServersReachable();
  }

  @Test
  void forcedFailoverDoesNotWaitForTheActivesReports() {
    simulation.getNetwork().addDelay(selectServerLinks(), Duration.ofSeconds(2));
    simulation.runFor(Duration.ofSeconds(10));

    var _ = simulation.getOperator().startFailover(true);
    simulation.runFor(Duration.ofSeconds(7));

    assertThat(simulation.getPair().getRoles().getActive()).isEqualTo(WEST);
  }

  /** {@code baton failover} requests statuses for its progress, and until the pair is writable. */
  @Test
  @ExpectedFailure("the duration of a status")
  void statusOfTheNewActiveDoesNotWaitForTheOldOne() {
    simulation.getNetwork().addDelay(selectServerLinks(), Duration.ofSeconds(2));
    simulation.runFor(Duration.ofSeconds(10));
    Scenario.requireCompleted(simulation.awaitResult(simulation.getOperator().startFailover(true)));
    EventQueue events = simulation.getDeployment().getEvents();
    long startNanos = events.getNanoTime();

    simulation.awaitResult(simulation.getOperator().getStatus(new Destination.AnyServer(WEST)));

    assertThat(Duration.ofNanos(events.getNanoTime() - startNanos))
        .as("the duration of a status")
        .isLessThan(Duration.ofSeconds(2));
  }

  private PathFilter selectServerLinks() {
    List<Machine> servers =
        simulation.getPair().getServers().stream().map(SimulatedServer::getMachine).toList();
    return (source, destination, _) ->
        servers.containsAll(List.of(source, destination))
            && !source.getSite().equals(destination.getSite());
  }

  @Test
  void activationDoesNotWaitForTheOldActivesBacklog() {
    var backlogged =
        new Simulation(
            new EventQueue(1),
            DeploymentSettings.DEFAULT.withNode(
                Scenario.createSettings(NodeSettings.DEFAULT.checkpointInterval(), 512)));
    Scenario.startLoad(backlogged);
    Scheduler.Cancellable cut = Scenario.blockStream(backlogged);
    backlogged.runFor(Duration.ofSeconds(20));
    backlogged.getNetwork().limitBandwidth(Scenario.selectStreamLane(backlogged), 3000);
    backlogged
        .getPair()
        .getServers(WEST)
        .forEach(server -> server.getDisk().addLatency(Duration.ofMillis(300)));
    cut.cancel();

    CompletableFuture<RoleChange> failover = backlogged.getOperator().startFailover(true);
    backlogged.runFor(Duration.ofSeconds(9));

    assertThat(failover).isCompleted();
  }

  private void completeLoad(LoadWorkload loader) {
    loader.startLoad(1);
    simulation.runUntil("the load was complete", loader::isIdle);
  }

  private void assertAllServersReachable() {
    PairStatus status = Scenario.getStatus(simulation);
    for (String cluster : List.of(EAST, WEST)) {
      assertThat(status.getCluster(cluster).servers()).allMatch(PairStatus.ServerStatus::reachable);
    }
  }
}
