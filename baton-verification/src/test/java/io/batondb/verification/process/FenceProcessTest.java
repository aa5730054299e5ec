package io.batondb.verification.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.cli.ExitStatus;
import io.batondb.cli.local.Site;
import io.batondb.protocol.Message;
import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.protocol.message.Failure;
import io.batondb.protocol.message.Ping;
import io.batondb.verification.history.Write;
import io.batondb.verification.history.WritePath;
import io.batondb.verification.history.Writer;
import io.batondb.verification.process.workload.HttpCaller;
import io.batondb.verification.process.workload.RecordedLoad;
import io.batondb.verification.process.workload.RecordingClient;
import io.batondb.verification.process.workload.ServerProbe;
import io.batondb.verification.simulation.workload.RowKey;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Servers and writers that act on an old role record. */
class FenceProcessTest extends ProcessTestBase {
  private static final RowKey KEY_IN_PARTITION_0 = listKeys().getFirst();

  private static List<RowKey> listKeys() {
    return RowKey.listKeysByPartition(ProcessDeployment.DEFAULT_SETTINGS.partitionCount());
  }

  @Test
  void pausedLeaderAndLoaderGetNothingAcceptedAfterThePromotion() throws Exception {
    workloads.startAllPaths();
    PausedLoader loader = PausedLoader.start(deployment);
    // East is cut off when the load ends, so its version is fetched now.
    assertThat(loader.load().getRowVersion()).isPositive();
    ServerInfo leader = deployment.getServer(faults.findLeader(EAST, 0));
    ServerProbe probe = deployment.addResource(new ServerProbe(deployment, leader));
    assertThat(probe.send(new Ping()).get()).isInstanceOf(Ping.class);
    faults.pause(leader.name());
    // Its peers replace their silent connections. It must accept the new ones to learn the new
    // roles, so it reads the probe's open connection first.
    Thread.sleep(Duration.ofSeconds(4));

    switchOver(WEST);
    RecordingClient.create(deployment, Site.WEST, "new-writer").put(KEY_IN_PARTITION_0);

    // The leader resumes with these requests in its socket, and with no role store to ask.
    List<ServerProbe.Attempt> attempts = listKeys().stream().map(key -> probe.put(key, 1)).toList();
    CompletableFuture<Message> read = probe.readParcel(KEY_IN_PARTITION_0);
    faults.pause("east-store");
    faults.setLink(Site.EAST, Site.WEST, link -> link.withCut(true));
    faults.setLink(Site.EAST, Site.THIRD, link -> link.withCut(true));
    faults.resume(leader.name());
    loader.process().resume();

    assertThat(read.get()).isInstanceOf(Failure.class);
    for (ServerProbe.Attempt attempt : attempts) {
      assertThat(attempt.response().get()).isInstanceOf(Failure.class);
      // The answer may be OUTCOME_UNKNOWN. This makes the audit require the write's absence.
      attempt.write().refuse();
      deployment.logEvent("the resumed leader answered " + attempt.response().get());
    }
    CommandResult loadResult = loader.process().waitForResult().requireStatus(ExitStatus.OK);
    loader.load().acknowledgeRows();
    faults.resume("east-store");
    faults.healLinks();
    loader.acknowledge(loadResult);
    finishAndAudit();
  }

  @Test
  void switchoverIsSafeWhenRoleChangesTakeSecondsToArrive() throws Exception {
    workloads.startAllPaths();
    Duration roundTripTime = Duration.ofSeconds(3);
    faults.setLink(Site.EAST, Site.WEST, link -> link.withRoundTripTime(roundTripTime));
    faults.setLink(Site.EAST, Site.THIRD, link -> link.withRoundTripTime(roundTripTime));
    workloads.waitForClientWrites(2);

    // West changes the record, so east takes writes for seconds after it is ActiveToStandby.
    requireCompleted(
        new Commands(deployment, Site.WEST).run("switchover --to west --now --max-pause 2m"), WEST);
    workloads.waitForClientWrites(2);
    faults.healLinks();
    finishAndAudit();
  }

  @Test
  void everyEndpointRefusesEveryEpochDuringTheDrainAndOnTheStandby() throws Exception {
    workloads.startAllPaths();
    switchOver(WEST);
    lag.build(Site.WEST, Duration.ofSeconds(1));
    CommandProcess switchover = commands.start("switchover --to east --now --max-pause 10m");
    waitForDrain();
    for (ServerInfo server : deployment.getServers()) {
      requireRefusals(server, 2);
    }

    lag.release();
    requireCompleted(switchover.waitForResult(), EAST);
    deployment.waitForStatus(
        "every server of west knew the new epoch",
        status -> status.getCluster(WEST).servers().stream().allMatch(s -> s.epoch() == 3));
    for (ServerInfo server : deployment.getSession().getView().topology().getServers(WEST)) {
      requireRefusals(server, 3);
    }
    finishAndAudit();
  }

  private void requireRefusals(ServerInfo server, long epoch) throws Exception {
    try (var probe = new ServerProbe(deployment, server)) {
      List<ServerProbe.Attempt> attempts =
          listKeys().stream()
              .flatMap(key -> Stream.of(epoch - 1, epoch, epoch + 1).map(e -> probe.put(key, e)))
              .toList();
      for (ServerProbe.Attempt attempt : attempts) {
        attempt.response().get();
        assertThat(attempt.write().getOutcome())
            .as("%s on server=%s", attempt.write(), server.name())
            .isEqualTo(Write.Outcome.REFUSED);
      }
    }
    requireHttpRefusals(server, "%s-%d".formatted(server.name(), epoch), epoch);
  }

  private void requireHttpRefusals(ServerInfo server, String name, long epoch) throws Exception {
    Writer writer = deployment.getHistory().createWriter(name, WritePath.HTTP);
    RowKey key = KEY_IN_PARTITION_0;
    var replies = new ArrayList<HttpCaller.Reply>();
    try (var http = new HttpCaller(deployment)) {
      for (String[] headers :
          List.of(
              new String[0],
              new String[] {"Baton-Epoch", Long.toString(epoch - 1)},
              new String[] {"Baton-Epoch", Long.toString(epoch)})) {
        replies.add(http.sendOnlyAttempt(server, key, writer.beginPut(key.getName()), headers));
        replies.add(http.sendOnlyAttempt(server, key, writer.beginDelete(key.getName()), headers));
      }
      // The history lacks this row, so the audit fails if it appears.
      var load = new RecordedLoad(deployment, "load-" + name);
      replies.add(http.sendChunk(server, load, 1, "parcel,hop,value\nrefused,0,refused\n"));
    }
    assertThat(replies)
        .extracting(HttpCaller.Reply::getError)
        .as("errors of server=%s", server.name())
        .isSubsetOf("NOT_ACTIVE", "STALE_EPOCH", "UNAVAILABLE");
  }
}
