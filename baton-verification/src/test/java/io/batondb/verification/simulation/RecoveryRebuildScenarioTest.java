package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.cluster.Deployment.THIRD;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.core.common.NodeSettings;
import io.batondb.core.node.metrics.NodeMetrics;
import io.batondb.producer.Destination;
import io.batondb.protocol.cluster.RecoveryPlan;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.storage.DiskImage;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** How a group that {@code recover} has left with one voter regains its other replicas. */
class RecoveryRebuildScenarioTest {
  @SeededTest
  void survivorThatReplaysItsLogOffersNoSnapshotOfTheOldGroup(long seed) {
    var fixture = new LinkFixture(seed, 1, 2, Scenario.checkpointEvery(Duration.ofSeconds(30)));
    List<SimulatedServer> servers = fixture.source.pair().getServers();
    SimulatedServer survivor = servers.getLast();
    // A checkpoint truncates the log, so that a new replica needs a snapshot.
    IntStream.range(0, 100).forEach(_ -> fixture.putRows(1, 10));
    fixture.events.runFor(Duration.ofSeconds(35));
    // No checkpoint has these rows, so the survivor applies them again, in many reads.
    IntStream.range(0, 20).forEach(_ -> fixture.putRows(1, 500_000));
    recoverLastServer(fixture);
    survivor.kill();
    servers.subList(0, 2).forEach(SimulatedServer::start);
    Scheduler.Cancellable latency = survivor.getDisk().addLatency(Duration.ofMillis(200));

    survivor.start();
    fixture.events.runFor(Duration.ofSeconds(10));
    latency.cancel();
    fixture.events.runFor(Duration.ofSeconds(30));

    assertThat(servers).allMatch(SimulatedServer::isReady);
  }

  @SeededTest
  void groupWithOneVoterIsUnderReplicated(long seed) {
    var fixture = new LinkFixture(seed, 1, 2, NodeSettings.DEFAULT);
    SimulatedServer survivor = fixture.source.pair().getServers().getLast();
    fixture.putRows(1, 10);

    recoverLastServer(fixture);

    fixture.events.runFor(Duration.ofSeconds(3));
    var metrics = new CompletableFuture<Optional<NodeMetrics>>();
    Objects.requireNonNull(survivor.getMachine().findProcess())
        .execute(
            () -> Objects.requireNonNull(survivor.findNode()).collectMetrics(metrics::complete));
    NodeMetrics result = fixture.awaitResult(metrics).orElseThrow();
    assertThat(result.report().partitions()).singleElement().matches(result::isUnderReplicated);
  }

  private static void recoverLastServer(LinkFixture fixture) {
    for (SimulatedServer server : fixture.source.pair().getServers().subList(0, 2)) {
      server.cutPower();
      server.getDisk().restoreImage(new DiskImage());
    }
    fixture.events.runFor(Duration.ofSeconds(3));
    fixture.call(
        fixture.source,
        Destination.ANY_SERVER,
        new AdminRequest.RecoverPartitions(THIRD, List.of(), null, true, true, false),
        RecoveryPlan.class);
    fixture.putRows(1, 10);
  }
}
