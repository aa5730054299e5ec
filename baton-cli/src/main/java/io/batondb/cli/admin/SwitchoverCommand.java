package io.batondb.cli.admin;

import io.batondb.cli.Durations;
import io.batondb.cli.ExitStatus;
import io.batondb.cli.PairSession;
import io.batondb.producer.Destination;
import io.batondb.protocol.cluster.PairStatus;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.cluster.Transition;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code baton switchover}. */
@Command(name = "switchover", description = "Makes the Standby the Active without losing a write.")
public final class SwitchoverCommand extends TransitionCommand {

  @Option(names = "--to", paramLabel = "CLUSTER", description = "The cluster that becomes Active.")
  @Nullable String target;

  @Option(
      names = "--max-pause",
      paramLabel = "DURATION",
      converter = Durations.Positive.class,
      description = "Rolls back once writes have been refused this long. Default: 10s.")
  Duration maxPause = Duration.ofSeconds(10);

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      converter = Durations.Positive.class,
      description = "Aborts if the catch-up takes this long. Default: 10m.")
  Duration timeout = Duration.ofMinutes(10);

  @Option(names = "--now", description = "Fences at once, with no catch-up and no health check.")
  boolean immediate;

  @Option(
      names = "--dry-run",
      description = "Says whether the switchover can run, and changes nothing.")
  boolean dryRun;

  @Option(
      names = "--abort",
      description = "Ends the switchover in progress and keeps the old Active.")
  boolean abort;

  @Override
  @Nullable String validateOptions() {
    output.requireUsage(abort != (target != null), "expected either --to CLUSTER or --abort");
    output.requireUsage(!abort || !(immediate || dryRun), "--abort excludes --now and --dry-run");
    return target;
  }

  @Override
  int runCommand(PairSession session, TransitionRunner runner)
      throws IOException, InterruptedException {
    if (target == null) {
      return abortTransition(runner, Transition.Kind.SWITCHOVER);
    }
    return dryRun
        ? checkSwitchover(session, runner, target)
        : printResult(
            runner.run(TransitionRunner.createSwitchover(target, maxPause, timeout, immediate)));
  }

  private int checkSwitchover(PairSession session, TransitionRunner runner, String cluster)
      throws InterruptedException {
    PairStatus status = session.getStatus();
    RoleRecord roles = session.getView().roles();
    if (cluster.equals(roles.getActive())) {
      roles = runner.confirmRoles(Destination.ANY_SERVER);
    }
    boolean active = cluster.equals(roles.getActive());
    var blockers = new ArrayList<>(active ? List.<String>of() : status.switchoverBlockers());
    if (roles.transition() != null) {
      blockers.addFirst("the " + roles.transition().describe() + " is in progress");
    }
    String reason =
        !blockers.isEmpty()
            ? "the switchover cannot run: " + String.join("; ", blockers)
            : active
                ? cluster + " is already Active"
                : "the switchover can run; the lag is " + StatusText.formatLag(status);
    Long pauseMillis = active || !blockers.isEmpty() ? null : runner.predictPauseMillis(cluster);
    output.printResult(
        new Unchanged(roles, reason, status.lagMillis(), pauseMillis, blockers),
        "Dry run: "
            + reason
            + (pauseMillis == null
                ? ""
                : "\nWrites would be refused for about " + pauseMillis + "ms."));
    return blockers.isEmpty() ? ExitStatus.OK : ExitStatus.ROLES_UNCHANGED;
  }
}
