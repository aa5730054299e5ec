package io.batondb.verification.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.cli.ExitStatus;
import io.batondb.cli.local.Site;
import io.batondb.client.BatonClient;
import io.batondb.protocol.Receipt;
import io.batondb.protocol.cluster.LossReport;
import io.batondb.protocol.cluster.Problem;
import io.batondb.verification.history.History;
import io.batondb.verification.process.workload.RecordingClient;
import io.batondb.verification.simulation.workload.RowKey;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Flipped bits in real row files and logs, under load. */
class DamageProcessTest extends ProcessTestBase {
  private static final String CHECKPOINT_METRIC = "baton_store_checkpoints_total";

  @Test
  void damageCostsNoQuorumAndIsRepaired() throws Exception {
    workloads.startAllPaths();
    lag.fillLog(Site.EAST, 1);
    flipRowBitsOnTwoServersAndVerify();
    loseTheRowsOfTheOnlyServerThatHasTheLog();
    loseRowsInACrashWhileAnotherServerIsDown();
    finishAndAudit();
  }

  @Test
  void damagedLastBatchIsRepairedFromAPeerOrReported() throws Exception {
    workloads.startAllPaths();
    faults.kill("east-1", "east-2");
    new Disk(deployment, "east-1").flipBitInLastBatch();
    new Disk(deployment, "east-2").flipBitInLastBatch();
    faults.start("east-1", "east-2");
    assertThat(deployment.waitUntilHealthy().epoch()).isEqualTo(1);
    assertThat(readLog("east-2")).contains("dropping the last batch");

    faults.kill("east-3");
    List<Receipt> replicated = writeToEveryPartition();
    waitUntilReplicated(replicated);
    workloads.waitForProgress();
    long crashedAt = deployment.getHistory().getTime();
    faults.kill("east-1", "east-2");
    new Disk(deployment, "east-2").flipBitInLastBatch();
    faults.start("east-2", "east-3");
    waitUntilAwaited("east-1");
    requireNoAnswers(1, "east-2", "east-3");
    commands.run("recover --cluster east --accept-data-loss").requireStatus(ExitStatus.OK);
    deployment.waitForStatus(
        "a possible loss was reported",
        status ->
            status.problems().stream()
                .anyMatch(problem -> problem.kind() == Problem.Kind.POSSIBLE_LOSS));
    workloads.waitForProgress();
    assertThat(recordRecovery(crashedAt))
        .isNotEmpty()
        .allSatisfy(report -> assertThat(replicated).noneMatch(report::isLost));

    faults.start("east-1");
    finishAndAudit();
  }

  /** The damaged batch may have had writes that the Standby lacks. Returns the reports. */
  private List<LossReport> recordRecovery(long crashedAt) throws Exception {
    // A partition accepts writes only once a report covers it.
    writeToEveryPartition();
    long recoveredAt = deployment.getHistory().getTime();
    try (BatonClient client = deployment.createClient(deployment.getDirectClientConfig())) {
      List<LossReport> reports = client.getLossReports();
      for (History history : deployment.getTables().getHistories()) {
        reports.forEach(report -> history.recordRecovery(report, crashedAt, recoveredAt));
      }
      return reports;
    }
  }

  private void flipRowBitsOnTwoServersAndVerify() throws Exception {
    List<Disk> disks = List.of(new Disk(deployment, "east-1"), new Disk(deployment, "east-2"));
    var files = new ArrayList<Path>();
    for (Disk disk : disks) {
      deployment.waitUntil("the rows were in files", () -> disk.listLargeRowFiles().size() > 1);
      files.add(disk.listLargeRowFiles().get(files.size()));
      // Reads use the write buffer until its whole flush has ended, and so would miss the damage.
      long checkpointCount = readCheckpointCount(disk.server());
      deployment.waitUntil(
          "a later checkpoint had completed",
          () -> readCheckpointCount(disk.server()) > checkpointCount);
    }
    for (Path file : files) {
      Disk.flipBit(file, Files.size(file) / 2);
    }

    commands.run("verify --timeout 3m --rate 10000000").requireStatus(ExitStatus.OK);

    for (Path file : files) {
      deployment.waitUntil("the damaged file was deleted", () -> !Files.exists(file));
    }
    assertThat(deployment.waitUntilHealthy().problems()).isEmpty();
    for (Disk disk : disks) {
      assertThat(readLog(disk.server()))
          .containsPattern("segmentId=\\d+ is damaged")
          .doesNotContain("moving the data", "UNTRUSTED_DISK", "NO_QUORUM");
    }
  }

  private long readCheckpointCount(String server) throws IOException, InterruptedException {
    URI metrics = URI.create(deployment.getServer(server).httpUrl() + "/metrics");
    try (InputStream body = metrics.toURL().openStream()) {
      String sample =
          new String(body.readAllBytes(), StandardCharsets.UTF_8)
              .lines()
              .filter(line -> line.startsWith(CHECKPOINT_METRIC))
              .findFirst()
              .orElseThrow();
      return (long) Double.parseDouble(sample.substring(sample.lastIndexOf(' ')));
    }
  }

  private String readLog(String server) throws Exception {
    return Files.readString(Path.of(deployment.getProcesses().getProcess(server).logFile()));
  }

  /** The log of east-2 brings east-3 up to date, whose rows then repair east-2. */
  private void loseTheRowsOfTheOnlyServerThatHasTheLog() throws Exception {
    faults.stop("east-3");
    var client = RecordingClient.create(deployment, Site.EAST, "writer");
    RowKey.listKeysByPartition(deployment.getTable().partitionCount()).forEach(client::put);
    faults.kill("east-1");
    faults.stop("east-2");
    new Disk(deployment, "east-2").corrupt("rows");

    faults.start("east-2", "east-3");

    requireWritableEast(1);
    assertThat(readLog("east-2")).contains("moving the data");
    faults.start("east-1");
    deployment.waitUntilHealthy();
  }

  /** The log of east-2 is intact after its crash, so it needs no confirmation by east-1. */
  private void loseRowsInACrashWhileAnotherServerIsDown() throws Exception {
    faults.kill("east-3");
    writeToEveryPartition();
    faults.kill("east-1", "east-2");
    new Disk(deployment, "east-2").corrupt("rows");

    faults.start("east-2", "east-3");

    writeToEveryPartition();
    faults.start("east-1");
    assertThat(deployment.waitUntilHealthy().epoch()).isEqualTo(1);
  }
}
