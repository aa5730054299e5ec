package io.batondb.verification.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.cli.local.Site;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.cluster.Problem;
import io.batondb.protocol.message.Failure;
import io.batondb.verification.process.workload.RecordingClient;
import io.batondb.verification.process.workload.ServerProbe;
import io.batondb.verification.simulation.workload.RowKey;
import java.time.Duration;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** Real data directories that are lost, damaged, failing or full, under load. */
class DiskProcessTest extends ProcessTestBase {
  private static final long SEGMENT_BYTES = 64 << 20;

  private enum Damage {
    EMPTY,
    OLD,
    CORRUPT_LOG
  }

  @Test
  void replacedDiskFormsNoMajorityWithAReplicaThatIsBehind() throws Exception {
    workloads.startAllPaths();
    var disk = new Disk(deployment, "east-2");
    for (Damage damage : Damage.values()) {
      faults.kill("east-3");
      if (damage == Damage.OLD) {
        faults.stop("east-2");
        disk.createBackup();
        faults.start("east-2");
      }
      var client = RecordingClient.create(deployment, Site.EAST, "writer-" + damage);
      RowKey.listKeysByPartition(deployment.getTable().partitionCount()).forEach(client::put);
      // With east-1 down, only the role store can reveal an old disk, and it learns once a second.
      Thread.sleep(Duration.ofSeconds(3));

      faults.kill("east-1", "east-2");
      switch (damage) {
        case EMPTY -> disk.erase();
        case OLD -> disk.restoreBackup();
        case CORRUPT_LOG -> disk.corrupt("log");
      }
      faults.start("east-2", "east-3");
      // The wait after a crash would refuse the requests below for a trusted disk too.
      deployment.waitForStatus(
          "east-2 distrusted its disk with damage=" + damage,
          status ->
              status.problems().stream()
                  .anyMatch(problem ->
                      problem.kind() == Problem.Kind.UNTRUSTED_DISK
                          && "east-2".equals(problem.server())));
      // Allows for several elections.
      Thread.sleep(Duration.ofSeconds(4));
      requireNoAnswers(1, "east-2", "east-3");

      faults.start("east-1");
      deployment.waitUntilHealthy();
    }
    finishAndAudit();
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void tornTailsAndFailedWritesOnAMajorityLoseNothing() throws Exception {
    String[] eastServers = faults.listServers(Site.EAST);
    workloads.startAllPaths();
    faults.kill(eastServers);
    for (String server : eastServers) {
      new Disk(deployment, server).tearLogTail();
    }
    faults.start(eastServers);
    workloads.waitForProgress();

    failWritesUntilExit("east-1", "east-2");
    faults.kill("east-3");
    faults.start(eastServers);
    deployment.waitUntilHealthy();

    lag.build(Site.EAST, Duration.ofSeconds(1));
    CommandProcess switchover = commands.start("switchover --to west --now --max-pause 10m");
    waitForDrain();
    failWritesUntilExit("west-1", "west-2");
    lag.release();
    assertThat(deployment.getSession().getStatus().epoch()).isEqualTo(1);
    faults.start("west-1", "west-2");
    requireCompleted(switchover.waitForResult(), WEST);
    finishAndAudit();
  }

  private void failWritesUntilExit(String... servers) throws Exception {
    for (String server : servers) {
      new Disk(deployment, server).failWrites();
    }
    faults.waitForExit(servers);
  }

  @Test
  void fullDiskRefusesWritesAndStillAllowsASwitchover() throws Exception {
    workloads.startAllPaths();
    restartWithLimit("diskReserveBytes", Long.MAX_VALUE, "east-2");
    deployment.waitForStatus(
        "the pair was ready for a switchover, and not writable",
        status -> ProcessDeployment.isReadyForSwitchover(status) && !status.writable());
    try (var probe = new ServerProbe(deployment, deployment.getServer("east-1"))) {
      deployment.waitUntil(
          "a write was refused for the full disk",
          () ->
              probe.put(RowKey.drawKey(new SplittableRandom()), 1).response().join()
                      instanceof Failure failure
                  && failure.code() == ErrorCode.OVERLOADED
                  && failure.message().contains("nearly full"));
    }

    switchOver(WEST);
    workloads.waitForProgress();

    restartWithLimit("diskReserveBytes", 1, "east-2");
    finishAndAudit();
  }

  @Test
  void standbyBehindTheLogBudgetIsCopiedBeforeItIsPromoted() throws Exception {
    String[] eastServers = faults.listServers(Site.EAST);
    restartWithLimit("logBudgetBytes", SEGMENT_BYTES, eastServers);
    workloads.startAllPaths();
    faults.kill(faults.listServers(Site.WEST));

    lag.fillLog(Site.EAST, 12);
    for (String server : eastServers) {
      var disk = new Disk(deployment, server);
      deployment.waitUntil(
          "the log of " + server + " was within its budget",
          () -> disk.listLogSegments().size() <= 2);
    }
    faults.kill(eastServers);
    faults.start(eastServers);
    faults.setLink(Site.EAST, Site.WEST, link -> link.withBitsPerSecond(1_000_000));
    faults.start(faults.listServers(Site.WEST));
    requireRolledBack(commands.run("switchover --to west --now --max-pause 5s"), EAST);

    lag.release();
    switchOver(WEST);
    finishAndAudit();
  }

  private void restartWithLimit(String key, long byteCount, String... servers) throws Exception {
    faults.kill(servers);
    for (String server : servers) {
      new Disk(deployment, server).setLimit(key, byteCount);
    }
    faults.start(servers);
  }
}
