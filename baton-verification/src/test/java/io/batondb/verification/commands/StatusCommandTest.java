package io.batondb.verification.commands;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.cli.ExitStatus;
import io.batondb.cli.Polling;
import io.batondb.cli.local.LocalDeployment;
import io.batondb.cli.local.LocalSettings;
import io.batondb.verification.process.PortRange;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The command, the health check, the metrics and the log of real processes agree. */
@Tag("process")
final class StatusCommandTest {
  @AutoClose
  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  private LocalDeployment local;
  private CommandRunner commands;

  private HttpResponse<String> sendGet(String path) throws IOException, InterruptedException {
    URI uri = URI.create(local.getProcess("east-1").httpUrl() + path);
    return client.send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofString());
  }

  private void waitForHealth(int expectedStatus) throws IOException, InterruptedException {
    TlsDeployment.waitUntil(
        "the health check answers " + expectedStatus,
        () -> sendGet("/v1/health/active").statusCode() == expectedStatus);
  }

  private void waitForLogLine(String text) throws IOException, InterruptedException {
    TlsDeployment.waitUntil(
        "the log has " + text,
        () -> Files.readString(local.getDirectory().resolve("east-1/output.log")).contains(text));
  }

  private interface Output {
    String fetch() throws IOException, InterruptedException;
  }

  /**
   * Each output is a new evaluation, in which a server that is starved of CPU is unreachable and
   * blocks a switchover. Returns the first output with {@code switchoverText}.
   */
  private static String fetchUnblockedOutput(Output output, String switchoverText)
      throws IOException, InterruptedException {
    var lastOutput = new AtomicReference<String>();
    var _ =
        Polling.waitUntil(
            CommandRunner.TIMEOUT,
            () -> {
              lastOutput.set(output.fetch());
              return lastOutput.get().contains(switchoverText);
            });
    assertThat(lastOutput.get()).contains(switchoverText);
    return lastOutput.get();
  }

  @Test
  void deadMemberAndLostQuorumShowOnEveryInterface(@TempDir Path directory) throws Exception {
    LocalSettings settings =
        LocalSettings.DEFAULT
            .withServerCount(4)
            .withPartitionCount(8)
            .withRoundTripTime(Duration.ofMillis(10));
    try (PortRange ports = PortRange.reserve();
        LocalDeployment deployment =
            LocalDeployment.up(directory, settings.withBasePort(ports.getBasePort()))) {
      local = deployment;
      commands = new CommandRunner(directory);
      verifyDeadMember();
      verifyLostQuorum();
      verifyUnconfirmedRoles();
    }
  }

  private void verifyDeadMember() throws IOException, InterruptedException {
    String member = "third-store";
    local.kill(member);
    waitForLogLine("problem ROLE_STORE_MEMBER_UNREACHABLE");
    commands.waitForStatus(
        "the other members have a quorum",
        status -> status.get("problems").size() == 1 && status.get("switchoverBlockers").isEmpty());
    assertThat(
            fetchUnblockedOutput(
                () -> commands.expectSuccess("status").out(), "Switchover: can run"))
        .contains(
            "Problem ROLE_STORE_MEMBER_UNREACHABLE",
            "Failover: at risk",
            "the loss of the site of cluster=east");
    assertThat(
            fetchUnblockedOutput(
                () -> sendGet("/metrics").body(),
                "baton_readiness{action=\"switchover\",verdict=\"ready\"} 1"))
        .contains(
            "baton_problems{kind=\"ROLE_STORE_MEMBER_UNREACHABLE\"} 1",
            "baton_readiness{action=\"failover\",verdict=\"atRisk\"} 1");

    local.start(member);
    commands.waitForStatus(
        "a failover is ready",
        status ->
            status.at("/readiness/failover").asString().equals("ready")
                && status.get("problems").isEmpty());
  }

  private void verifyLostQuorum() throws IOException, InterruptedException {
    waitForHealth(200);
    local.kill("east-3", "east-4");
    waitForHealth(207);
    local.kill("east-2");
    waitForHealth(503);
    waitForLogLine("problem NO_QUORUM");
    assertThat(commands.expectSuccess("status").out())
        .contains("not writable", "Problem NO_QUORUM");
    assertThat(sendGet("/metrics").body())
        .contains("baton_readiness{action=\"write\",verdict=\"blocked\"} 1");
    assertThat(commands.expectStatus(ExitStatus.FAILED, "offline west").err())
        .contains("writes are still blocked", "NO_QUORUM");
  }

  /** A failover may have happened without the last server. */
  private void verifyUnconfirmedRoles() throws IOException, InterruptedException {
    assertThat(sendGet("/v1/loss-reports").body()).isEqualToIgnoringWhitespace("{\"reports\":[]}");
    local.kill("west-1", "west-2", "west-3", "west-4", "east-store", "west-store", "third-store");
    TlsDeployment.waitUntil(
        "the loss reports are unknown", () -> sendGet("/v1/loss-reports").statusCode() == 503);
    assertThat(sendGet("/v1/history").statusCode()).isEqualTo(503);
  }
}
