package io.batondb.verification.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.cli.ExitStatus;
import io.batondb.cli.local.Site;
import io.batondb.protocol.Receipt;
import io.batondb.protocol.cluster.LossReport;
import io.batondb.protocol.cluster.PairStatus;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.server.rolestore.RoleStoreCopyFile;
import io.batondb.verification.process.workload.RecordingClient;
import io.batondb.verification.simulation.workload.RowKey;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Runs the commands of the runbook's last resorts, as they are printed there. */
class RunbookProcessTest extends ProcessTestBase {
  private static final Path RUNBOOK = Path.of("..", "docs", "runbook.md");

  private int writerCount;

  @Test
  void lastResortsKeepTheReplicatedWritesAndReportTheOthers() throws Exception {
    var kept = new ArrayList<>(writeToEveryPartition());
    waitUntilReplicated(kept);
    eraseDisks("east-1", "east-2");
    CommandResult plan = commands.run("recover").requireStatus(ExitStatus.ROLES_UNCHANGED);
    assertThat(plan.parseJson().get("steps")).hasSize(deployment.getTable().partitionCount());
    runSection("A partition without a quorum");

    kept.addAll(writeToEveryPartition());
    deployment.waitUntilHealthy();
    commands.run("verify").requireStatus(ExitStatus.OK);
    eraseDisks("east-1", "east-2", "east-3", "west-1", "west-2");
    runSection("Both clusters without a quorum");

    deployment.waitUntilHealthy();
    startProcesses(eraseRoleStore());
    assertThat(
            commands
                .run("table create later --columns a:text --partition-key a --timeout 3s")
                .exitStatus())
        .isEqualTo(ExitStatus.FAILED);
    deployment.requireRunningExcept(List.of());
    runSection("A role store without its data");
    commands.run("history").requireStatus(ExitStatus.OK);
    commands
        .run("table create later --columns a:text --partition-key a")
        .requireStatus(ExitStatus.OK);

    commands.run("offline west").requireStatus(ExitStatus.OK);
    faults.kill(faults.listServers(Site.WEST));
    List<Receipt> lost = writeToEveryPartition();
    faults.kill(faults.listServers(Site.EAST));
    faults.start(faults.listServers(Site.WEST));
    faults.findLeader(WEST, 0);
    runSection("The Active is gone, and the other cluster is Offline");
    kept.addAll(writeToEveryPartition());

    faults.start(faults.listServers(Site.EAST));
    commands.run("rejoin east").requireStatus(ExitStatus.OK);
    commands.run("verify").requireStatus(ExitStatus.OK);
    var reports = new ArrayList<LossReport>();
    for (long epoch : deployment.getSession().getView().roles().lossEpochs()) {
      reports.add(
          deployment
              .getSession()
              .call(new AdminRequest.GetLossReport(epoch, true), LossReport.class));
    }
    assertThat(reports).allSatisfy(report -> assertThat(kept).noneMatch(report::isLost));
    assertThat(lost).allMatch(reports.getLast()::isLost);
    assertThat(reports.getLast().lostRowCount()).isEqualTo(lost.size());
  }

  @Test
  void roleStoreIsRestoredFromTheDisksOfStoppedServers() throws Exception {
    String[] servers = {"east-1", "east-2", "east-3", "west-1", "west-2", "west-3"};
    var files = new ArrayList<Path>();
    for (String server : servers) {
      files.add(new Disk(deployment, server).getPath().resolve(RoleStoreCopyFile.NAME));
    }
    deployment.waitForStatus(
        "every server had a copy", _ -> files.stream().allMatch(Files::exists));
    faults.kill("east-1");
    writeToEveryPartition();
    commands.run("switchover --to west").requireStatus(ExitStatus.OK);
    List<Receipt> before = writeToEveryPartition();
    deployment.waitForStatus(
        "a copy had the switchover",
        status ->
            RoleStoreCopyFile.readCopy(files.getLast()).decodeRoles().epoch() == status.epoch());
    faults.kill(Stream.of(servers).skip(1).toArray(String[]::new));
    faults.start(eraseRoleStore());

    Path pairFile = new Disk(deployment, "east-1").writePairConfig(directory);
    String command = "recover role-store --accept-data-loss --pair-config " + pairFile + " --from";
    commands.run(command, pairFile.toString()).requireStatus(ExitStatus.FAILED);
    commands.run(command, files.getFirst().toString()).requireStatus(ExitStatus.ROLES_UNCHANGED);
    commands
        .run(command, files.stream().map(Path::toString).toArray(String[]::new))
        .requireStatus(ExitStatus.OK);
    startProcesses(servers);

    deployment.waitUntilHealthy();
    assertThat(writeToEveryPartition())
        .zipSatisfy(
            before,
            (next, previous) -> {
              assertThat(next.epoch()).isEqualTo(previous.epoch());
              assertThat(next.position()).isGreaterThan(previous.position());
            });
    commands
        .run("table create later --columns a:text --partition-key a")
        .requireStatus(ExitStatus.OK);
    commands.run("verify").requireStatus(ExitStatus.OK);
  }

  private List<Receipt> writeToEveryPartition() throws Exception {
    var client = RecordingClient.create(deployment, Site.EAST, "writer-" + ++writerCount);
    return RowKey.listKeysByPartition(deployment.getTable().partitionCount()).stream()
        .map(key -> client.put(key).getReceipt())
        .toList();
  }

  /** A write that only the erased disks have is lost, and is rightly reported. */
  private void waitUntilReplicated(List<Receipt> receipts) throws Exception {
    for (Receipt receipt : receipts) {
      deployment.waitForStatus(
          "the Standby had " + receipt,
          status ->
              status.getCluster(WEST).partitions().stream()
                  .anyMatch(partition ->
                      partition.partition() == receipt.partition()
                          && partition.position() >= receipt.position()));
    }
  }

  /** Returns the members, which are stopped. */
  private String[] eraseRoleStore() throws Exception {
    String[] members = {"east-store", "west-store", "third-store"};
    faults.kill(members);
    for (String member : members) {
      var disk = new Disk(deployment, member);
      disk.erase();
      CommandResult.execute(
              List.of("init", "--role-store=" + disk.getPath().resolveSibling("config.yaml")))
          .requireStatus(ExitStatus.OK);
    }
    return members;
  }

  private void eraseDisks(String... servers) throws Exception {
    faults.kill(servers);
    for (String server : servers) {
      new Disk(deployment, server).erase();
    }
    startProcesses(servers);
  }

  private void startProcesses(String... names) throws Exception {
    faults.start(names);
    deployment.waitForStatus(
        "all servers responded",
        status ->
            status.clusters().values().stream()
                .flatMap(cluster -> cluster.servers().stream())
                .allMatch(PairStatus.ServerStatus::roleStoreConnected));
  }

  /**
   * Runs the first code block under {@code heading}. A comment may name another exit status than 0.
   */
  private void runSection(String heading) throws Exception {
    Matcher block =
        Pattern.compile("# " + Pattern.quote(heading) + "\n.*?```sh\n(.*?)```", Pattern.DOTALL)
            .matcher(Files.readString(RUNBOOK));
    assertThat(block.find()).as("the runbook has the section '%s'", heading).isTrue();
    for (String line : block.group(1).lines().toList()) {
      commands
          .run(line.replaceFirst("^baton ", "").replaceFirst(" *#.*", ""))
          .requireStatus(line.contains("exit 3") ? ExitStatus.ROLES_UNCHANGED : ExitStatus.OK);
    }
  }
}
