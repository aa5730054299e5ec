package io.batondb.cli.admin;

import io.batondb.cli.ConfigOptions;
import io.batondb.cli.ExitStatus;
import io.batondb.cli.OutputOptions;
import io.batondb.cli.PairSession;
import io.batondb.cli.Subcommand;
import io.batondb.producer.Destination;
import io.batondb.protocol.Diagnostics;
import io.batondb.protocol.cluster.RoleChange;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.cluster.Transition;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;

/** What the commands that change roles have in common. */
abstract class TransitionCommand implements Subcommand {
  @Mixin ConfigOptions config = new ConfigOptions();
  @Mixin OutputOptions output = new OutputOptions();

  /**
   * The output when nothing was requested. It has the fields of a {@link RoleChange} that scripts
   * rely on.
   */
  record Unchanged(
      RoleChange.Outcome outcome,
      long epoch,
      String active,
      long pauseMillis,
      List<RoleChange.Watermark> watermark,
      String reason,
      @Nullable Long lagMillis,
      @Nullable Long predictedPauseMillis,
      List<String> blockers) {
    Unchanged(RoleRecord roles, String reason, @Nullable Long lagMillis, List<String> blockers) {
      this(roles, reason, lagMillis, null, blockers);
    }

    Unchanged(
        RoleRecord roles,
        String reason,
        @Nullable Long lagMillis,
        @Nullable Long predictedPauseMillis,
        List<String> blockers) {
      this(
          RoleChange.Outcome.NOT_STARTED,
          roles.epoch(),
          roles.getOwner(),
          0,
          List.of(),
          reason,
          lagMillis,
          predictedPauseMillis,
          blockers);
    }
  }

  /**
   * Checks the options before any connection is made, and returns the cluster that they name, if
   * any.
   */
  abstract @Nullable String validateOptions();

  /** Returns the exit status. */
  abstract int runCommand(PairSession session, TransitionRunner runner)
      throws IOException, InterruptedException;

  @Override
  public Integer call() throws IOException, InterruptedException {
    String target = validateOptions();
    try (var session = new PairSession(config.readConfig(), PairSession.DEFAULT_TIMEOUT)) {
      RoleRecord roles = session.getView().roles();
      output.printHeading("Pair " + roles.pairName());
      if (target != null) {
        requireCluster(output, roles, target);
      }
      return runCommand(session, new TransitionRunner(session, output::printProgress));
    }
  }

  /**
   * Ends the role change in progress only if it is of {@code kind}, and returns the exit status.
   */
  int abortTransition(TransitionRunner runner, Transition.Kind kind)
      throws IOException, InterruptedException {
    RoleRecord roles = runner.confirmRoles(Destination.ANY_SERVER);
    Transition current = roles.transition();
    if (current != null && current.kind() == kind) {
      return printResult(runner.abort(current)) == ExitStatus.OK
          ? ExitStatus.FAILED
          : ExitStatus.OK;
    }
    String remark = current == null ? "" : "; the " + current.describe() + " continues";
    output.printResult(
        new Unchanged(roles, "no " + kind + " is in progress" + remark, null, List.of()),
        "No " + kind + " is in progress" + remark + ".");
    return current == null ? ExitStatus.OK : ExitStatus.FAILED;
  }

  /** Returns the exit status of the command that requested the change. */
  int printResult(RoleChange result) {
    output.printResult(result, formatResult(result));
    return result.outcome() == RoleChange.Outcome.COMPLETED
        ? ExitStatus.OK
        : ExitStatus.ROLES_UNCHANGED;
  }

  static void requireCluster(OutputOptions output, RoleRecord roles, String cluster) {
    output.requireUsage(
        roles.roles().containsKey(cluster),
        "%s is not one of the clusters %s"
            .formatted(Diagnostics.describeValue(cluster), roles.roles().keySet()));
  }

  static String formatResult(RoleChange result) {
    String roles = "%s is Active at epoch %d".formatted(result.active(), result.epoch());
    String pause = "%s. Writes were refused for %dms.".formatted(roles, result.pauseMillis());
    return switch (result.outcome()) {
      case COMPLETED ->
          result.reason() != null
              ? "Nothing to do: %s, at epoch %d.".formatted(result.reason(), result.epoch())
              : "Completed: "
                  + switch (result.request().kind()) {
                    case SWITCHOVER, FAILOVER ->
                        result.pausePhases() == null
                            ? pause
                            : pause + "\nPhases: " + result.pausePhases().describe() + ".";
                    case OFFLINE ->
                        result.request().target() + " is Offline; " + roles + ", with no Standby.";
                    case REJOIN -> result.request().target() + " is Standby; " + roles + ".";
                  };
      case ROLLED_BACK -> "Rolled back: " + result.reason() + ".\n" + pause;
      case REPLACED ->
          "Replaced by a failover, which has taken %s Offline; see 'baton history'."
              .formatted(result.active());
      case NOT_STARTED -> "Not started: " + result.reason();
    };
  }
}
