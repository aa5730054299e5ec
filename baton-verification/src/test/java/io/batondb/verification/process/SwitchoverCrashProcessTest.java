package io.batondb.verification.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.cli.local.Site;
import io.batondb.protocol.cluster.RoleChange;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A switchover completes although a process that drives it is killed at any step. */
class SwitchoverCrashProcessTest extends ProcessTestBase {
  enum KillTarget {
    COMMAND,
    OLD_CONTROLLER,
    NEW_CONTROLLER
  }

  enum Step {
    CATCH_UP,
    DRAIN,
    PROMOTION
  }

  @ParameterizedTest
  @EnumSource
  void switchoverSurvivesAKillAtEachStep(KillTarget killTarget) throws Exception {
    workloads.startAllPaths();
    for (Step step : Step.values()) {
      boolean fromEast = step.ordinal() % 2 == 0;
      RoleChange change =
          runSwitchover(killTarget, step, fromEast ? Site.EAST : Site.WEST, fromEast ? WEST : EAST);
      assertThat(change.outcome()).as("%s", change).isEqualTo(RoleChange.Outcome.COMPLETED);
      assertThat(change.epoch()).isEqualTo(step.ordinal() + 2);
      workloads.waitForProgress();
    }
    finishAndAudit();
  }

  private RoleChange runSwitchover(KillTarget killTarget, Step step, Site source, String target)
      throws Exception {
    long epoch = deployment.waitUntilHealthy().epoch();
    String controller =
        faults.findController(killTarget == KillTarget.OLD_CONTROLLER ? source.toString() : target);
    // A catch-up continues only while the lag is above a quarter of --max-pause.
    lag.build(source, Duration.ofSeconds(step == Step.CATCH_UP ? 10 : 1));
    CommandProcess command =
        commands.start(
            "switchover --to %s --max-pause %s"
                .formatted(target, step == Step.CATCH_UP ? "30s" : "10m --now"));
    String id = (step == Step.CATCH_UP ? waitForCatchUp() : waitForDrain()).transition().id();
    if (step == Step.PROMOTION) {
      lag.release();
      deployment.waitUntil(
          "the role record had a new epoch",
          () -> deployment.getSession().getView().roles().epoch() > epoch);
    }

    if (killTarget == KillTarget.COMMAND) {
      command.kill();
    } else {
      faults.kill(controller);
    }
    lag.release();
    RoleChange change = RoleChangeLog.waitForOutcome(deployment.getSession(), id);
    if (killTarget != KillTarget.COMMAND) {
      requireCompleted(command.waitForResult(), target);
      workloads.waitForClientWrites(1);
      faults.start(controller);
    }
    return change;
  }
}
