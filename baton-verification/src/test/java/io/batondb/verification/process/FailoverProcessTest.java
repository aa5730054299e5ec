package io.batondb.verification.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.cli.ExitStatus;
import io.batondb.cli.local.Site;
import io.batondb.client.ReadOptions;
import io.batondb.protocol.cluster.LossReport;
import io.batondb.verification.history.Write;
import io.batondb.verification.process.workload.RecordingClient;
import io.batondb.verification.simulation.workload.RowKey;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Forced failovers with a lost tail on every path. The audit compares each report's export with the
 * receipts.
 */
class FailoverProcessTest extends ProcessTestBase {
  private static final int STORM_CLIENT_COUNT = 100;

  enum Outage {
    KILLED,
    PAUSED,
    CUT_OFF
  }

  @ParameterizedTest
  @EnumSource(Outage.class)
  void reportIsExactAndTheOldActiveAnswersNothing(Outage outage) throws Exception {
    String[] oldServers = faults.listServers(Site.EAST);
    workloads.startAllPaths();
    Tail tail = writeTail(Site.EAST);
    switch (outage) {
      case KILLED -> faults.kill(oldServers);
      case PAUSED -> faults.pause(oldServers);
      case CUT_OFF -> faults.isolate(Site.EAST);
    }

    failOver(Site.WEST, 1, tail);

    // East returns with the old role record, and with nobody to correct it.
    faults.isolate(Site.EAST);
    if (outage == Outage.PAUSED) {
      faults.resume(oldServers);
    }
    faults.start(oldServers);
    requireNoAnswers(1, oldServers);
    faults.healLinks();
    commands.run("loss-report --wait 3m").requireStatus(ExitStatus.OK);
    requireNoAnswers(1, oldServers);
    requireNoAnswers(2, oldServers);
    commands.run("rejoin east").requireStatus(ExitStatus.OK);
    finishAndAudit();
    requireCompleteExport(2);
    commands.run("loss-report --replay").requireStatus(ExitStatus.OK);
  }

  @Test
  void rejoinSurvivesACrashAndAFailoverBack() throws Exception {
    String[] eastServers = faults.listServers(Site.EAST);
    workloads.startAllPaths();
    failOver(Site.WEST, 1, writeTail(Site.EAST));
    // The long round trip spreads the rewinds and the catch-up over seconds.
    faults.setLink(
        Site.EAST,
        Site.WEST,
        link -> link.withRoundTripTime(Duration.ofMillis(600)).withCut(false));
    CommandProcess rejoin = new Commands(deployment, Site.WEST).start("rejoin east");
    deployment.waitForStatus(
        "a partition of east had rewound",
        status ->
            status.getCluster(EAST).partitions().stream().anyMatch(each -> each.epoch() == 2));
    faults.kill(eastServers);
    faults.healLinks();
    faults.start(eastServers);
    rejoin.waitForResult().requireStatus(ExitStatus.OK);

    Tail tail = writeTail(Site.WEST);
    failOver(Site.EAST, 2, tail);
    faults.healLinks();
    commands.run("rejoin west").requireStatus(ExitStatus.OK);
    finishAndAudit();
    requireCompleteExport(2);
    requireCompleteExport(3);

    deployment.getFailovers().replay();
    var reader = RecordingClient.create(deployment, Site.EAST, "reader-after-replay");
    for (Write write : tail.lost()) {
      assertThat(reader.readValue(getKey(write), ReadOptions.STRONG))
          .isEqualTo(write.isDelete() ? null : write.getValue());
    }
  }

  @Test
  void manyClientsFollowASwitchoverARestartAndAFailover() throws Exception {
    workloads.startAllPaths();
    for (int index = 0; index < STORM_CLIENT_COUNT; index++) {
      workloads.startClient(index % 2 == 0 ? Site.EAST : Site.WEST);
    }
    workloads.waitForProgress();

    switchOver(WEST);
    faults.kill("west-1");
    faults.start("west-1");
    workloads.waitForProgress();
    deployment.waitUntilHealthy();
    faults.kill(faults.listServers(Site.WEST));
    assertThat(deployment.getFailovers().run(Site.EAST, 2)).isNotNull();
    workloads.waitForProgress();

    faults.start(faults.listServers(Site.WEST));
    commands.run("rejoin west").requireStatus(ExitStatus.OK);
    finishAndAudit();
  }

  /** Puts that the Standby has, and an overwrite, a delete and an insert that it lacks. */
  private record Tail(List<Write> replicated, List<Write> lost) {}

  /** Leaves the link between the clusters cut. */
  private Tail writeTail(Site active) throws Exception {
    var client = RecordingClient.create(deployment, active, "tail-" + active);
    List<RowKey> keys =
        Stream.of("overwritten", "deleted", "inserted")
            .map(name -> new RowKey(name + "-" + active, 0))
            .toList();
    List<Write> replicated = List.of(client.put(keys.get(0)), client.put(keys.get(1)));
    deployment.waitUntilHealthy();
    commands.run("verify --timeout 3m").requireStatus(ExitStatus.OK);
    faults.setLink(Site.EAST, Site.WEST, link -> link.withCut(true));
    List<Write> lost =
        List.of(client.put(keys.get(0)), client.delete(keys.get(1)), client.put(keys.get(2)));
    // Lets the other paths add to the tail.
    Thread.sleep(Duration.ofSeconds(1));
    return new Tail(replicated, lost);
  }

  private void failOver(Site target, long epoch, Tail tail) throws Exception {
    LossReport report = deployment.getFailovers().run(target, epoch);

    assertThat(tail.lost()).allMatch(write -> report.isLost(write.getReceipt()));
    assertThat(tail.replicated()).noneMatch(write -> report.isLost(write.getReceipt()));
    var client = RecordingClient.create(deployment, target, "reader-" + target);
    assertThat(tail.lost())
        .extracting(write -> client.readValue(getKey(write), ReadOptions.STRONG))
        .containsExactly(
            tail.replicated().get(0).getValue(), tail.replicated().get(1).getValue(), null);
    RowKey.listKeysByPartition(deployment.getTable().partitionCount()).forEach(client::put);
  }

  private void requireCompleteExport(long epoch) throws Exception {
    assertThat(
            commands
                .run("loss-report --epoch " + epoch)
                .parseJson()
                .get("exportComplete")
                .asBoolean())
        .isTrue();
  }

  private static RowKey getKey(Write write) {
    return new RowKey(write.getKey().substring(0, write.getKey().indexOf('/')), 0);
  }
}
