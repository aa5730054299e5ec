package io.batondb.verification.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.cli.ExitStatus;
import io.batondb.cli.local.Site;
import io.batondb.protocol.cluster.RoleChange;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Switchovers that end with the old Active. */
class RollbackProcessTest extends ProcessTestBase {
  @Test
  void switchoverRollsBackWhileTheLinkIsCut() throws Exception {
    workloads.startAllPaths();
    faults.setLink(Site.EAST, Site.WEST, link -> link.withCut(true));
    deployment.waitForStatus("the cut was known", status -> status.lagMillis() == null);

    RoleChange refused =
        RoleChangeLog.parseResult(commands.run("switchover --to west"), ExitStatus.ROLES_UNCHANGED);
    assertThat(refused.outcome()).isEqualTo(RoleChange.Outcome.NOT_STARTED);
    requireWritableEast(1);
    requireRolledBack(commands.run("switchover --to west --now --max-pause 3s"), EAST);
    requireWritableEast(2);

    faults.healLinks();
    assertThat(switchOver(WEST).epoch()).isEqualTo(3);
    finishAndAudit();
  }

  /** The lag is the age of the oldest missing row, so it says nothing about a sudden backlog. */
  @Test
  void switchoverRollsBackAlthoughTheLagEstimateIsSmall() throws Exception {
    workloads.startClient(Site.EAST);
    workloads.waitForClientWrites(100);
    lag.build(Site.EAST, Duration.ZERO);

    requireRolledBack(commands.run("switchover --to west --now --max-pause 5s"), EAST);
    requireWritableEast(2);
    lag.release();
    finishAndAudit();
  }

  @Test
  void abortEndsTheCatchUpAndRollsBackTheDrain() throws Exception {
    workloads.startAllPaths();
    lag.build(Site.EAST, Duration.ofSeconds(6));

    CommandProcess catchingUp = commands.start("switchover --to west");
    waitForCatchUp();
    assertThat(abort(catchingUp).outcome()).isEqualTo(RoleChange.Outcome.NOT_STARTED);
    requireWritableEast(1);

    CommandProcess draining = commands.start("switchover --to west --now --max-pause 10m");
    waitForDrain();
    assertThat(abort(draining).outcome()).isEqualTo(RoleChange.Outcome.ROLLED_BACK);
    requireWritableEast(2);

    // The Standby now receives the fence of epoch 1, which must not count for epoch 2.
    CommandProcess switchover = commands.start("switchover --to west --now --max-pause 10m");
    waitForDrain();
    lag.release();
    assertThat(requireCompleted(switchover.waitForResult(), WEST).epoch()).isEqualTo(3);
    finishAndAudit();
  }

  /** Aborts {@code switchover}, and returns the outcome, which both commands must report. */
  private RoleChange abort(CommandProcess switchover) throws Exception {
    RoleChange change =
        RoleChangeLog.parseResult(commands.run("switchover --abort"), ExitStatus.OK);
    RoleChange reported =
        RoleChangeLog.parseResult(switchover.waitForResult(), ExitStatus.ROLES_UNCHANGED);
    assertThat(reported.withPause(0, null)).isEqualTo(change.withPause(0, null));
    return change;
  }
}
