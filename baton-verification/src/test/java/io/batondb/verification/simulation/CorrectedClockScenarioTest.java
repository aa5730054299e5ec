package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.cluster.Deployment.EAST;
import static io.batondb.verification.simulation.cluster.Deployment.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.producer.Destination;
import io.batondb.producer.Router;
import io.batondb.protocol.Message;
import io.batondb.protocol.cluster.FailoverPolicy;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.protocol.message.Consistency;
import io.batondb.protocol.message.ReadRequest;
import io.batondb.protocol.message.ReadResponse;
import io.batondb.protocol.schema.Catalog;
import io.batondb.protocol.schema.RowRange;
import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.cluster.DeploymentSettings;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.runtime.EventQueue;
import io.batondb.verification.simulation.workload.RowKey;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A Standby that never sees the time of its last record ahead, although it was written so. */
final class CorrectedClockScenarioTest {
  private static final Duration OFFSET = Duration.ofSeconds(40);
  private static final Duration STEP_DURATION = Duration.ofSeconds(5);

  private EventQueue events;
  private Simulation simulation;
  private SimulatedPair pair;
  private long cutAtNanos;

  private void startWithFastClocks(long seed) {
    events = new EventQueue(seed);
    simulation = new Simulation(events, DeploymentSettings.DEFAULT);
    pair = simulation.getPair();
    simulation.awaitResult(
        simulation.getOperator().setFailoverPolicy(new FailoverPolicy(true, 8000, 30_000)));
    simulation.runFor(STEP_DURATION);
    setClockOffsets(OFFSET);
    cutAtNanos = events.getNanoTime();
  }

  private void setClockOffsets(Duration offset) {
    pair.getServers().forEach(server -> server.getMachine().setClockOffset(offset));
    pair.getRoleStore().getMachine().setClockOffset(offset);
    simulation.runFor(STEP_DURATION);
  }

  /** Ends 5 s after the wrong time has come, with west stopped since before the correction. */
  private void correctClocksWithoutTheStandby() {
    pair.getServers(WEST).forEach(SimulatedServer::kill);
    setClockOffsets(Duration.ZERO);
    simulation.runFor(OFFSET);
  }

  private void lagByMoreThanTheCorrection() {
    Scenario.blockStream(simulation);
    simulation.runFor(OFFSET);
    setClockOffsets(Duration.ZERO);
  }

  private void requireNoFailover() {
    Scenario.writeToEveryPartition(simulation);
    pair.getServers(EAST).forEach(SimulatedServer::kill);
    simulation.runFor(Duration.ofSeconds(25));
    assertThat(pair.getRoles().getActive()).isEqualTo(EAST);
  }

  private void startStandbyWithoutTheLink() {
    simulation.getNetwork().block(simulation.getDeployment().selectReplicationLink());
    pair.getServers(WEST).forEach(SimulatedServer::start);
    simulation.runFor(STEP_DURATION);
  }

  private void requireTrueStalenessOrRefusal() {
    Router router =
        pair.startRouter(
            simulation.getDeployment().addClientMachine("reader", WEST).startProcess(), null);
    var catalog =
        (Catalog) callServer(router, Destination.ANY_SERVER, new AdminRequest.GetCatalog());
    long lagMillis = (events.getNanoTime() - cutAtNanos) / 1_000_000;
    Object response =
        callServer(
            router,
            new Destination.Leader(WEST),
            new ReadRequest(
                0,
                catalog.version(),
                catalog.getTable(RowKey.TABLE).id(),
                Consistency.STALE,
                RowRange.ALL,
                1));
    if (response instanceof ReadResponse read) {
      assertThat(read.stalenessMillis()).as("the staleness").isGreaterThan(lagMillis - 5000);
    } else {
      assertThat(response.toString()).contains("has not caught up");
    }
  }

  private Object callServer(Router router, Destination destination, Message request) {
    var response = new CompletableFuture<Object>();
    router.call(
        destination,
        request,
        Message.class,
        router.computeDeadline(Duration.ofSeconds(3)),
        response::complete,
        response::complete);
    return simulation.awaitResult(response);
  }

  @SeededTest
  void standbyThatLagsByMoreThanTheCorrectionDoesNotExceedTheLossBound(long seed) {
    startWithFastClocks(seed);
    lagByMoreThanTheCorrection();

    requireNoFailover();
  }

  @SeededTest
  void standbyThatStartsAfterTheWrongTimeDoesNotExceedTheLossBound(long seed) {
    startWithFastClocks(seed);
    Scenario.blockStream(simulation);
    correctClocksWithoutTheStandby();
    // No server remembers the correction.
    for (SimulatedServer server : pair.getServers(EAST)) {
      server.kill();
      server.start();
      simulation.runUntil("the server had restarted", server::isReady);
    }
    pair.getServers(WEST).forEach(SimulatedServer::start);
    simulation.runFor(STEP_DURATION);

    requireNoFailover();
  }

  @SeededTest
  void standbyThatLagsByMoreThanTheCorrectionClaimsNoLowerStaleness(long seed) {
    startWithFastClocks(seed);
    lagByMoreThanTheCorrection();

    requireTrueStalenessOrRefusal();
  }

  @SeededTest
  void standbyThatStartsAfterTheWrongTimeLearnsOfItFromTheActive(long seed) {
    startWithFastClocks(seed);
    Scenario.blockStream(simulation);
    setClockOffsets(Duration.ZERO);
    pair.getServers(WEST).forEach(SimulatedServer::kill);
    simulation.runFor(OFFSET);
    pair.getServers(WEST).forEach(SimulatedServer::start);
    simulation.runFor(STEP_DURATION);

    requireTrueStalenessOrRefusal();
  }

  @Test
  @ExpectedFailure("the staleness")
  void standbyThatStartsAfterTheWrongTimeWithoutTheActiveClaimsNoLowerStaleness() {
    startWithFastClocks(1);
    correctClocksWithoutTheStandby();
    startStandbyWithoutTheLink();

    requireTrueStalenessOrRefusal();
  }
}
