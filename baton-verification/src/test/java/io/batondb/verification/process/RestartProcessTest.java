package io.batondb.verification.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.cli.local.ProcessStatus;
import io.batondb.cli.local.Site;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Recovery after SIGKILL, under load. */
class RestartProcessTest extends ProcessTestBase {
  @Test
  void killedServersRecoverAloneAndAsAMajority() throws Exception {
    workloads.startAllPaths();
    for (int number = 1; number <= 3; number++) {
      String[] names = {"east-" + number, "west-" + number, "third-" + number};
      faults.kill(names);
      workloads.waitForProgress();
      faults.start(names);
      deployment.waitUntilHealthy();
    }

    // Only east-1 and east-2 have the next writes, and both are then killed. East-2 has them
    // intact.
    faults.kill("east-3");
    workloads.waitForProgress();
    faults.kill("east-1", "east-2");
    faults.start("east-2", "east-3");
    workloads.waitForProgress();
    assertThat(deployment.getSession().getStatus().epoch()).isEqualTo(1);
    faults.start("east-1");
    workloads.waitForProgress();
    switchOver(WEST);
    finishAndAudit();
  }

  @Test
  void killedDeploymentRecoversUnderLoadAndDuringADrain() throws Exception {
    workloads.startAllPaths();
    restartAllProcesses();
    workloads.waitForProgress();

    deployment.waitUntilHealthy();
    lag.build(Site.EAST, Duration.ofSeconds(1));
    CommandProcess command = commands.start("switchover --to west --now --max-pause 10m");
    String id = waitForDrain().transition().id();
    command.kill();
    restartAllProcesses();
    lag.release();

    assertThat(RoleChangeLog.waitForOutcome(deployment.getSession(), id).active()).isEqualTo(WEST);
    finishAndAudit();
  }

  private void restartAllProcesses() throws Exception {
    String[] names =
        deployment.getProcesses().list().stream().map(ProcessStatus::name).toArray(String[]::new);
    faults.kill(names);
    faults.start(names);
  }
}
