package io.batondb.verification.commands;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.cli.ExitStatus;
import io.batondb.cli.local.LocalDeployment;
import io.batondb.cli.local.LocalSettings;
import io.batondb.verification.process.PortRange;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** {@code loss-report --replay} with a report that follows one which has not been replayed. */
@Timeout(600)
@Tag("process")
final class EarlierLossReportTest {
  private static final String[] EAST_SERVERS = {"east-1", "east-2", "east-3"};
  private static final String[] WEST_SERVERS = {"west-1", "west-2", "west-3"};

  @Test
  void replayOfTheLatestReportNamesAnEarlierOneWithMissingRows(@TempDir Path directory)
      throws Exception {
    try (PortRange ports = PortRange.reserve();
        LocalDeployment deployment =
            LocalDeployment.up(
                directory,
                LocalSettings.DEFAULT.withPartitionCount(1).withBasePort(ports.getBasePort()))) {
      var commands = new CommandRunner(directory);
      commands.expectSuccess("table create scans --columns id:text --partition-key id");
      commands.waitUntilHealthy();
      deployment.kill(WEST_SERVERS);
      commands.expectSuccess("put scans id=lost");
      deployment.kill(EAST_SERVERS);
      deployment.start(WEST_SERVERS);
      commands.waitForStatus(
          "a failover can run", status -> status.get("failoverBlockers").isEmpty());
      commands.expectSuccess("failover --to west --accept-data-loss");
      deployment.start(EAST_SERVERS);
      commands.expectSuccess("rejoin east");
      commands.waitUntilHealthy();
      commands.expectSuccess("failover --to east --accept-data-loss --force");

      assertThat(commands.expectStatus(ExitStatus.FAILED, "loss-report --wait 2m --replay").out())
          .contains("epochs [2] still have missing rows");

      assertThat(
              commands
                  .runForJson("loss-report --epoch 2 --replay")
                  .get("replayedRowCount")
                  .asLong())
          .isOne();
      commands.expectSuccess("loss-report --replay");
    }
  }
}
