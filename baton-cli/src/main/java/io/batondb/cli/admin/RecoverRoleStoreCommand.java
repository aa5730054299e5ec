package io.batondb.cli.admin;

import io.batondb.cli.ExitStatus;
import io.batondb.cli.OutputOptions;
import io.batondb.cli.PairSession;
import io.batondb.cli.SessionOptions;
import io.batondb.cli.Subcommand;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.message.AdminRequest;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code baton recover role-store}. */
@Command(
    name = "role-store",
    description = "Fills a role store that has lost its data from the running servers' copies.")
final class RecoverRoleStoreCommand implements Subcommand {
  @Option(
      names = "--accept-data-loss",
      description = "Without it, prints the plan and changes nothing.")
  boolean confirmed;

  @Option(
      names = "--powered-off",
      description = "Asserts that the servers that do not respond do not run.")
  boolean poweredOff;

  @Mixin SessionOptions options = new SessionOptions();
  @Mixin OutputOptions output = new OutputOptions();

  @Override
  public Integer call() throws InterruptedException {
    try (PairSession session = options.openSession()) {
      output.printHeading("Pair " + session.getView().roles().pairName());
      AdminRequest.RoleStorePlan plan =
          session.call(
              new AdminRequest.RestoreRoleStore(confirmed, poweredOff),
              AdminRequest.RoleStorePlan.class);
      if (!plan.needed()) {
        output.printResult(plan, "Nothing to do: the role store has a role record.");
        return ExitStatus.OK;
      }
      RoleRecord roles = session.getView().roles();
      output.printResult(
          plan,
          "The servers have the roles %s at epoch %d. No row is lost, but the history of role changes and the ids of retired loads are.\n"
                  .formatted(roles.roles(), roles.epoch())
              + (plan.restored()
                  ? "Restored the role store."
                  : RecoverCommand.formatRefusal(plan.blockers())));
      return plan.restored() ? ExitStatus.OK : ExitStatus.ROLES_UNCHANGED;
    }
  }
}
