package io.batondb.verification.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.cli.ExitStatus;
import io.batondb.protocol.cluster.ServerInfo;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** {@code baton node} under load. */
class MembershipProcessTest extends ProcessTestBase {
  /** Inside the reserved range, and above the ports of the deployment. */
  private static final int SPARE_PORT_OFFSET = 98;

  @Test
  void runningAndDeadServersAreReplacedWithoutLoss() throws Exception {
    workloads.startAllPaths();
    ServerInfo original = deployment.getServer("east-1");
    String originalHttpAddress = URI.create(original.httpUrl()).getAuthority();
    int port = deployment.getProcesses().getSettings().basePort() + SPARE_PORT_OFFSET;
    String address = "127.0.0.1:" + port;
    String httpAddress = "127.0.0.1:" + (port + 1);
    Path config = Files.createDirectory(directory.resolve("east-4")).resolve("config.yaml");
    Files.writeString(
        config,
        Files.readString(directory.resolve("east-1/config.yaml"))
            .replace("east-1", "east-4")
            .replaceAll("cqlAddress:.*\n", "")
            .replace(original.address(), address)
            .replace(originalHttpAddress, httpAddress));

    addServer("east-4", address, httpAddress);
    CommandProcess added =
        deployment.addResource(
            new CommandProcess(
                config.getParent(), List.of("server", "--config", config.toString())));
    commands.start("node remove east-1").waitForResult().requireStatus(ExitStatus.OK);
    faults.waitForExit("east-1");
    workloads.waitForProgress();
    commands.run("verify --timeout 3m").requireStatus(ExitStatus.OK);

    added.kill();
    new Disk(deployment, "east-1").erase();
    addServer("east-1", original.address(), originalHttpAddress);
    faults.start("east-1");
    commands.start("node remove east-4").waitForResult().requireStatus(ExitStatus.OK);

    switchOver(WEST);
    finishAndAudit();
    assertThat(deployment.getServers())
        .extracting(ServerInfo::name)
        .contains("east-1")
        .doesNotContain("east-4");
  }

  private void addServer(String name, String address, String httpAddress) throws Exception {
    commands
        .run(
            "node add %s --cluster east --address %s --http-address %s"
                .formatted(name, address, httpAddress))
        .requireStatus(ExitStatus.OK);
  }
}
