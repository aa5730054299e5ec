package io.batondb.verification.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.core.common.NodeSettings;
import io.batondb.producer.Destination;
import io.batondb.protocol.cluster.PairStatus;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.cluster.Topology;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.operator.Operator;
import io.batondb.verification.simulation.storage.DiskImage;
import java.time.Duration;
import java.util.List;

/** A link continues from the log while the source gets replicas whose logs begin at a snapshot. */
final class LinkLogScenarioTest {
  private LinkFixture fixture;
  private List<SimulatedServer> servers;

  private void startWithTruncatedLog(long seed) {
    fixture = new LinkFixture(seed, 2, 2, NodeSettings.DEFAULT);
    servers = fixture.source.pair().getServers();
    fixture.createTargetTable();
    fixture.createLink();
    fixture.putRows(50, 10);
    fixture.waitForTruncation();
    fixture.waitForTruncation();
    fixture.verifyTarget();
    fixture.sentRequests.clear();
  }

  private void pauseWithBacklog() {
    fixture.setPaused(true);
    fixture.putRows(60, 10);
    fixture.deleteRow(0);
  }

  private void replaceDisk(SimulatedServer server) {
    server.kill();
    server.getDisk().restoreImage(new DiskImage());
    server.start();
    fixture.runUntil("the server was rebuilt", server::isReady);
    fixture.events.runFor(Duration.ofSeconds(3));
  }

  private void verifyTargetWithoutBackfill() {
    fixture.verifyTarget();
    assertThat(fixture.countBackfillPages()).isZero();
  }

  @SeededTest
  void linkWaitsForTheOnlyReplicaThatHasItsLog(long seed) {
    startWithTruncatedLog(seed);
    pauseWithBacklog();
    servers.subList(0, 2).forEach(this::replaceDisk);
    servers.getLast().kill();

    fixture.setPaused(false);
    fixture.events.runFor(Duration.ofSeconds(5));
    assertThat(fixture.countBackfillPages()).isZero();
    fixture.waitForError("servers=[" + servers.getLast() + "]");
    servers.getLast().start();

    verifyTargetWithoutBackfill();
    fixture.runUntil(
        "a rebuilt server led again",
        () ->
            getPartitions().stream()
                .anyMatch(partition -> !partition.leader().equals(servers.getLast().toString())));
  }

  @SeededTest
  void linkThatHasMissedARejoinKeepsTheLogThatTheStandbyLacks(long seed) {
    startWithTruncatedLog(seed);
    Operator operator = fixture.createOperator();
    Scenario.requireCompleted(fixture.awaitResult(operator.startOffline()));
    fixture.events.runFor(Duration.ofSeconds(1));
    Scheduler.Cancellable staleRoles =
        fixture
            .deployment
            .getNetwork()
            .dropMessages((machine, message) ->
                fixture.source.pair().findServer(machine) != null && message instanceof RoleRecord);
    Scenario.requireCompleted(fixture.awaitResult(operator.startRejoin(false)));
    fixture.deployment.getNetwork().block(fixture.deployment.selectReplicationLink());
    fixture.putRows(60, 10);
    fixture.waitForTruncation();
    fixture.waitForTruncation();
    staleRoles.cancel();

    Scenario.requireCompleted(fixture.awaitResult(operator.startFailover(true)));

    fixture.events.runFor(Duration.ofSeconds(5));
    verifyTargetWithoutBackfill();
  }

  private void replaceAllServers() {
    servers.forEach(this::replaceServer);
    fixture.events.runFor(Duration.ofSeconds(30));
  }

  private void replaceServer(SimulatedServer server) {
    changeServers(
        new AdminRequest.AddServer(
            SimulatedPair.describeServer(
                0, server.getInfo().cluster(), 100 + server.getInfo().id())));
    changeServers(new AdminRequest.DrainServer(server.toString()));
  }

  @SeededTest
  void deadServerStopsVotingAtOnceIfAnotherHasTheLogOfAPausedLink(long seed) {
    startWithTruncatedLog(seed);
    pauseWithBacklog();
    SimulatedServer dead = servers.getFirst();
    dead.cutPower();

    replaceServer(dead);
    fixture.events.runFor(Duration.ofSeconds(30));

    assertThat(getPartitions())
        .isNotEmpty()
        .flatMap(PairStatus.PartitionStatus::voterIds)
        .doesNotContain(dead.getInfo().id());
    fixture.setPaused(false);
    verifyTargetWithoutBackfill();
  }

  @SeededTest
  void drainingServerKeepsTheLogOfAPausedLinkThroughARestart(long seed) {
    startWithTruncatedLog(seed);
    pauseWithBacklog();
    replaceAllServers();

    for (SimulatedServer server : servers) {
      server.kill();
      fixture.events.runFor(Duration.ofSeconds(10));
      server.start();
      fixture.events.runFor(Duration.ofSeconds(5));
    }

    fixture.setPaused(false);
    verifyTargetWithoutBackfill();
  }

  @SeededTest
  void lastReplicaWithTheLogOfAPausedLinkIsDrainedOnlyAfterItHasResumed(long seed) {
    startWithTruncatedLog(seed);
    pauseWithBacklog();
    replaceAllServers();
    replaceDisk(fixture.source.pair().getServers().getLast());
    List<Long> terms = getPartitions().stream().map(PairStatus.PartitionStatus::term).toList();
    fixture.putRows(70, 10);
    fixture.events.runFor(Duration.ofSeconds(15));
    assertThat(getPartitions()).map(PairStatus.PartitionStatus::term).isEqualTo(terms);

    fixture.setPaused(false);

    verifyTargetWithoutBackfill();
    fixture.runUntil(
        "the drains had ended",
        () ->
            getPartitions().stream()
                    .flatMap(partition -> partition.voterIds().stream())
                    .mapToInt(Integer::intValue)
                    .min()
                    .orElse(0)
                > servers.size());
  }

  private void changeServers(AdminRequest request) {
    fixture.call(fixture.source, Destination.ANY_SERVER, request, Topology.class);
  }

  private List<PairStatus.PartitionStatus> getPartitions() {
    return fixture
        .awaitResult(fixture.source.client().getStatus())
        .getCluster(servers.getFirst().getInfo().cluster())
        .partitions();
  }
}
