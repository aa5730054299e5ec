package io.batondb.cli.admin;

import io.batondb.cli.ConfigOptions;
import io.batondb.cli.Durations;
import io.batondb.cli.ExitStatus;
import io.batondb.cli.OutputOptions;
import io.batondb.cli.PairSession;
import io.batondb.cli.Subcommand;
import io.batondb.protocol.Diagnostics;
import io.batondb.protocol.cluster.PairStatus;
import io.batondb.protocol.cluster.RoleChange;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.cluster.Transition;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code baton switchover}. */
@Command(name = "switchover", description = "Makes the Standby the Active without losing a write.")
public final class SwitchoverCommand implements Subcommand {
  @Mixin ConfigOptions config = new ConfigOptions();
  @Mixin OutputOptions output = new OutputOptions();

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
      description = "Gives up if the catch-up takes this long. Default: 10m.")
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

  /**
   * The output when no switchover was requested. It has the fields of a {@link RoleChange} that
   * scripts rely on.
   */
  record Unchanged(
      RoleChange.Outcome outcome,
      long epoch,
      String active,
      long pauseMillis,
      List<RoleChange.Watermark> watermark,
      String reason,
      @Nullable Long lagMillis,
      List<String> blockers) {
    Unchanged(RoleRecord roles, String reason, @Nullable Long lagMillis, List<String> blockers) {
      this(
          RoleChange.Outcome.NOT_STARTED,
          roles.epoch(),
          roles.getOwner(),
          0,
          List.of(),
          reason,
          lagMillis,
          blockers);
    }
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    output.requireUsage(abort != (target != null), "expected either --to CLUSTER or --abort");
    output.requireUsage(!abort || !(immediate || dryRun), "--abort excludes --now and --dry-run");
    try (var session = new PairSession(config.readConfig(), PairSession.DEFAULT_TIMEOUT)) {
      RoleRecord roles = session.getView().roles();
      output.printHeading("Pair " + roles.pairName());
      var runner = new SwitchoverRunner(session, output::printProgress);
      if (target == null) {
        return abortSwitchover(runner);
      }
      output.requireUsage(
          roles.roles().containsKey(target),
          "--to %s is not one of the clusters %s"
              .formatted(Diagnostics.describeValue(target), roles.roles().keySet()));
      if (dryRun) {
        return checkSwitchover(session, target);
      }
      return printResult(
              runner.run(SwitchoverRunner.createRequest(target, maxPause, timeout, immediate)))
          ? ExitStatus.OK
          : ExitStatus.ROLES_UNCHANGED;
    }
  }

  private int abortSwitchover(SwitchoverRunner runner) throws IOException, InterruptedException {
    RoleRecord roles = runner.fetchRoles();
    Transition current = roles.transition();
    if (current == null) {
      output.printResult(
          new Unchanged(roles, "no switchover is in progress", null, List.of()),
          "No switchover is in progress.");
      return ExitStatus.OK;
    }
    return printResult(runner.abort(current)) ? ExitStatus.FAILED : ExitStatus.OK;
  }

  private int checkSwitchover(PairSession session, String cluster) throws InterruptedException {
    PairStatus status = session.getStatus();
    RoleRecord roles = session.getView().roles();
    boolean active = cluster.equals(roles.getActive());
    var blockers = new ArrayList<>(active ? List.<String>of() : status.switchoverBlockers());
    if (roles.transition() != null) {
      blockers.addFirst(
          "a switchover to cluster=" + roles.transition().target() + " is in progress");
    }
    String reason =
        !blockers.isEmpty()
            ? "the switchover cannot run: " + String.join("; ", blockers)
            : active
                ? cluster + " is already Active"
                : "the switchover can run; the lag is " + StatusText.formatLag(status);
    output.printResult(
        new Unchanged(roles, reason, status.lagMillis(), blockers), "Dry run: " + reason);
    return blockers.isEmpty() ? ExitStatus.OK : ExitStatus.ROLES_UNCHANGED;
  }

  /** Returns whether the target is Active. */
  private boolean printResult(RoleChange result) {
    String roles = "%s is Active at epoch %d".formatted(result.active(), result.epoch());
    output.printResult(
        result,
        switch (result.outcome()) {
          case COMPLETED ->
              result.watermark().isEmpty()
                  ? "Nothing to do: " + roles + "."
                  : "Completed: %s. Writes were refused for %dms."
                      .formatted(roles, result.pauseMillis());
          case ROLLED_BACK ->
              "Rolled back: %s.\n%s. Writes were refused for %dms."
                  .formatted(result.reason(), roles, result.pauseMillis());
          case NOT_STARTED -> "Not started: " + result.reason();
        });
    return result.outcome() == RoleChange.Outcome.COMPLETED;
  }
}
