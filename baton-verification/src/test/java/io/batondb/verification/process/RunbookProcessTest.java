package io.batondb.verification.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.cli.ExitStatus;
import io.batondb.cli.local.Site;
import io.batondb.protocol.Receipt;
import io.batondb.protocol.cluster.LossReport;
import io.batondb.protocol.cluster.PairStatus;
import io.batondb.protocol.cluster.Problem;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.server.rolestore.RoleStoreCopyFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.SplittableRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the commands of the runbook's last resorts, as they are printed there. */
class RunbookProcessTest extends ProcessTestBase {
  private static final Path RUNBOOK = Path.of("..", "docs", "recovery.md");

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
  void everyRowIsSalvagedFromReplicasWithDifferentDamage(@TempDir Path fileDirectory)
      throws Exception {
    commands
        .run(
            "table create parcels --columns id:bigint,hop:bigint,data:blob --partition-key id --sort-key hop")
        .requireStatus(ExitStatus.OK);
    int partition = commands.run("put parcels id=1 hop=0").parseJson().get("partition").asInt();
    Path input =
        Files.write(
            fileDirectory.resolve("input.jsonl"),
            IntStream.range(0, 1500).mapToObj(RunbookProcessTest::createLargeRow).toList());
    commands.run("load parcels " + input).requireStatus(ExitStatus.OK);
    damageEveryServer();

    String asOf = "";
    for (String line : readSection("Every copy is damaged")) {
      CommandResult result =
          runLine(
              line.replace("scans-0.jsonl", fileDirectory.resolve("salvaged.jsonl").toString())
                  .replace(" scans ", " parcels ")
                  .replace("--partition 0", "--partition " + partition)
                  .replace("--as-of TIME", "--as-of " + asOf));
      asOf = result.parseJson().path("asOf").asText(asOf);
    }

    deployment.waitUntilHealthy();
    assertThat(
            commands
                .run("export parcels")
                .parseJson()
                .valueStream()
                .map(row -> row.toString().hashCode()))
        .containsExactlyInAnyOrderElementsOf(
            Files.readAllLines(input).stream().map(String::hashCode).toList());
  }

  private static String createLargeRow(int hop) {
    var data = new byte[16 << 10];
    new SplittableRandom(hop).nextBytes(data);
    return "{\"id\":1,\"hop\":%d,\"data\":\"%s\"}"
        .formatted(hop, Base64.getEncoder().encodeToString(data));
  }

  /** Flips a bit in another block on each server, and waits until all have found it. */
  private void damageEveryServer() throws Exception {
    String[] servers = {"east-1", "east-2", "east-3", "west-1", "west-2", "west-3"};
    for (int index = 0; index < servers.length; index++) {
      var disk = new Disk(deployment, servers[index]);
      deployment.waitUntil("the rows were in files", () -> !disk.listLargeRowFiles().isEmpty());
      Disk.flipBit(disk.listLargeRowFiles().getFirst(), (index + 1L) * (64 << 10));
    }
    deployment.waitUntil(
        "every replica was damaged",
        () -> {
          commands.run("verify --timeout 3s --rate 10000000");
          return deployment.getSession().getStatus().problems().stream()
                  .filter(problem -> problem.kind() == Problem.Kind.DAMAGED_REPLICA)
                  .count()
              == servers.length;
        });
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

  private void runSection(String heading) throws Exception {
    for (String line : readSection(heading)) {
      runLine(line);
    }
  }

  /** Returns the first code block under {@code heading}. */
  private static List<String> readSection(String heading) throws Exception {
    Matcher block =
        Pattern.compile("# " + Pattern.quote(heading) + "\n.*?```sh\n(.*?)```", Pattern.DOTALL)
            .matcher(Files.readString(RUNBOOK));
    assertThat(block.find()).as("the runbook has the section '%s'", heading).isTrue();
    return block.group(1).lines().toList();
  }

  /** A comment may name another exit status than 0. */
  private CommandResult runLine(String line) throws Exception {
    return commands
        .run(line.replaceFirst("^baton ", "").replaceFirst(" *#.*", ""))
        .requireStatus(line.contains("exit 3") ? ExitStatus.ROLES_UNCHANGED : ExitStatus.OK);
  }
}
