package io.batondb.verification.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.batondb.cli.ExitStatus;
import io.batondb.cli.local.Site;
import io.batondb.protocol.cluster.PairStatus;
import io.batondb.protocol.cluster.Problem;
import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.server.command.StartException;
import io.batondb.storage.files.FileTrees;
import io.batondb.verification.process.workload.RecordingClient;
import io.batondb.verification.simulation.workload.RowKey;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Servers that start on the wrong disk, twice, or at another address, under load. */
class ServerIdentityProcessTest extends ProcessTestBase {
  /** Inside the reserved range, and above the ports of the deployment. */
  private static final int SPARE_PORT_OFFSET = 98;

  @Test
  void wrongDisksLoseNothing() throws Exception {
    workloads.startAllPaths();
    restoreDiskThatOnlyTheStandbyKnowsToBeOld();
    failMountsOnce("east-1", "east-2");
    failMountsOnce(deployment.getServers().stream().map(ServerInfo::name).toArray(String[]::new));
    swapDisksOnce();
    finishAndAudit();
  }

  private void restoreDiskThatOnlyTheStandbyKnowsToBeOld() throws Exception {
    var disk = new Disk(deployment, "east-2");
    var client = RecordingClient.create(deployment, Site.EAST, "writer");
    List<RowKey> keys = RowKey.listKeysByPartition(deployment.getTable().partitionCount());
    keys.forEach(client::put);
    faults.kill("east-3", "west-store", "third-store");
    faults.pause("east-2");
    disk.createBackup();
    faults.resume("east-2");
    keys.forEach(client::put);
    // The Standby learns the sequence from a heartbeat.
    Thread.sleep(Duration.ofSeconds(2));
    faults.kill("east-1", "east-2");
    disk.restoreBackup();

    faults.start("west-store", "third-store", "east-2", "east-3");

    waitForUntrustedDisks("east-2");
    requireNoAnswers(1, "east-2", "east-3");
    faults.start("east-1");
    deployment.waitUntilHealthy();
  }

  private void failMountsOnce(String... servers) throws Exception {
    faults.kill(servers);
    for (String server : servers) {
      Files.move(getDataDirectory(server), directory.resolve(server + "-unmounted"));
    }
    faults.start(servers);
    waitForUntrustedDisks(servers);
    requireNoAnswers(1, servers);

    faults.kill(servers);
    for (String server : servers) {
      new Disk(deployment, server).erase();
      Files.move(directory.resolve(server + "-unmounted"), getDataDirectory(server));
    }
    faults.start(servers);
    deployment.waitUntilHealthy();
    workloads.waitForProgress();
  }

  private void swapDisksOnce() throws Exception {
    faults.kill("east-1", "east-2");
    swapDirectories(getDataDirectory("east-1"), getDataDirectory("east-2"));
    assertThatThrownBy(() -> faults.start("east-1")).isInstanceOf(StartException.class);
    assertThat(Path.of(deployment.getProcesses().getProcess("east-1").logFile()))
        .content()
        .contains("belongs to server=east-2, not to name=east-1");
    swapDirectories(getDataDirectory("east-1"), getDataDirectory("east-2"));
    faults.start("east-1", "east-2");
  }

  private void swapDirectories(Path first, Path second) throws Exception {
    Path temporary = Files.move(first, directory.resolve("swapped"));
    Files.move(second, first);
    Files.move(temporary, second);
  }

  private Path getDataDirectory(String server) throws Exception {
    return new Disk(deployment, server).getPath();
  }

  private void waitForUntrustedDisks(String... servers) throws Exception {
    PairStatus status =
        deployment.waitForStatus(
            "the disks of " + List.of(servers) + " were untrusted",
            candidate ->
                candidate.problems().stream()
                    .filter(problem -> problem.kind() == Problem.Kind.UNTRUSTED_DISK)
                    .map(Problem::server)
                    .collect(Collectors.toSet())
                    .equals(Set.of(servers)));
    assertThat(status.writable()).isFalse();
  }

  @Test
  void secondProcessIsRefusedUntilTheServerHasMoved() throws Exception {
    workloads.startAllPaths();
    ServerInfo original = deployment.getServer("east-1");
    String originalHttpAddress = URI.create(original.httpUrl()).getAuthority();
    int port = deployment.getProcesses().getSettings().basePort() + SPARE_PORT_OFFSET;
    String address = "127.0.0.1:" + port;
    String httpAddress = "127.0.0.1:" + (port + 1);
    Path config = Files.createDirectory(directory.resolve("moved")).resolve("config.yaml");
    Files.writeString(
        config,
        Files.readString(directory.resolve("east-1/config.yaml"))
            .replaceAll("cqlAddress:.*\n", "")
            .replace(original.address(), address)
            .replace(originalHttpAddress, httpAddress));
    Path movedData = config.resolveSibling("data");

    assertThat(startServer(config).waitForResult().requireStatus(ExitStatus.FAILED).err())
        .contains("server=east-1 is already running at address=" + original.address());
    deployment.requireRunningExcept(Set.of());
    assertThat(
            setAddress(deployment.getServer("east-2").address(), httpAddress)
                .requireStatus(ExitStatus.FAILED)
                .toString())
        .contains("server=east-2 has address=");

    faults.stop("east-1");
    FileTrees.deleteTree(movedData);
    Files.move(getDataDirectory("east-1"), movedData);
    CommandProcess moved = startServer(config);
    setAddress(address, httpAddress).requireStatus(ExitStatus.OK);
    assertThat(deployment.waitUntilHealthy().getCluster(EAST).servers().getFirst().address())
        .isEqualTo(address);
    // From here on, every write needs the moved server.
    faults.kill("east-2");
    workloads.waitForProgress();

    moved.kill();
    Files.move(movedData, getDataDirectory("east-1"));
    setAddress(
            original.address(),
            originalHttpAddress,
            "--pair-config=" + new Disk(deployment, "east-1").writePairConfig(directory))
        .requireStatus(ExitStatus.OK);
    faults.start("east-1");
    workloads.waitForProgress();
    faults.start("east-2");
    finishAndAudit();
  }

  private CommandProcess startServer(Path config) throws Exception {
    return deployment.addResource(
        new CommandProcess(directory, List.of("server", "--config", config.toString())));
  }

  private CommandResult setAddress(String address, String httpAddress, String... options)
      throws Exception {
    return commands.run(
        "node set-address east-1 --address %s --http-address %s".formatted(address, httpAddress),
        options);
  }
}
