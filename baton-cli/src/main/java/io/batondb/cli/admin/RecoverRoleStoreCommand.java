package io.batondb.cli.admin;

import io.batondb.cli.ExitStatus;
import io.batondb.cli.OutputOptions;
import io.batondb.cli.PairSession;
import io.batondb.cli.SessionOptions;
import io.batondb.cli.Subcommand;
import io.batondb.core.control.recovery.RoleStoreCopy;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.server.config.ConfigFiles;
import io.batondb.server.config.PairConfig;
import io.batondb.server.rolestore.RoleStoreAdmin;
import io.batondb.server.rolestore.RoleStoreCopyFile;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code baton recover role-store}. */
@Command(
    name = "role-store",
    description = "Fills a role store that has lost its data from the servers' copies.")
final class RecoverRoleStoreCommand implements Subcommand {
  @Mixin RecoveryOptions recovery = new RecoveryOptions();

  @Option(
      names = "--from",
      paramLabel = "FILE",
      arity = "1..*",
      description =
          "For when no server runs: the "
              + RoleStoreCopyFile.NAME
              + " of each server's data directory.")
  List<Path> copyFiles = new ArrayList<>();

  @Option(
      names = "--pair-config",
      paramLabel = "FILE",
      description = "With --from: the file that 'init' took, which names the role store.")
  @Nullable Path pairFile;

  @Option(
      names = "--allow-missing",
      description = "With --from: asserts that no other server has seen a later change.")
  boolean allowsMissing;

  @Mixin SessionOptions options = new SessionOptions();
  @Mixin OutputOptions output = new OutputOptions();

  @Override
  public Integer call() throws InterruptedException {
    output.requireUsage(
        copyFiles.isEmpty() == (pairFile == null), "--from and --pair-config require each other");
    output.requireUsage(
        pairFile == null ? !allowsMissing : !recovery.poweredOff,
        "--allow-missing requires --from, and --powered-off excludes it");
    return pairFile == null
        ? restoreThroughServer()
        : restoreFromFiles(ConfigFiles.read(pairFile, PairConfig.class));
  }

  private int restoreFromFiles(PairConfig config) {
    RoleStoreCopy copy =
        RoleStoreCopy.mergeCopies(copyFiles.stream().map(RoleStoreCopyFile::readCopy).toList());
    RoleRecord roles = copy.decodeRoles();
    output.requireUsage(
        roles.pairName().equals(config.name()),
        "--from has the copies of pair=%s, but --pair-config has name=%s"
            .formatted(roles.pairName(), config.name()));
    List<String> missingServers = copy.listMissingServers();
    List<String> blockers =
        allowsMissing || missingServers.isEmpty()
            ? List.of()
            : List.of(
                "servers=%s may have later copies; add them to --from, or add --allow-missing if their disks are lost"
                    .formatted(missingServers));
    try (var admin = RoleStoreAdmin.connect(config, options.isInsecure(), options.getTimeout())) {
      boolean needed = !admin.hasRoleRecord();
      boolean restores = needed && recovery.confirmed && blockers.isEmpty();
      if (restores) {
        admin.restoreCopy(copy);
      }
      return printPlan(new AdminRequest.RoleStorePlan(needed, blockers, restores), roles);
    }
  }

  private int restoreThroughServer() throws InterruptedException {
    try (PairSession session = options.openSession()) {
      AdminRequest.RoleStorePlan plan =
          session.call(
              new AdminRequest.RestoreRoleStore(recovery.confirmed, recovery.poweredOff),
              AdminRequest.RoleStorePlan.class);
      return printPlan(plan, session.getView().roles());
    }
  }

  private int printPlan(AdminRequest.RoleStorePlan plan, RoleRecord roles) {
    output.printHeading("Pair " + roles.pairName());
    if (!plan.needed()) {
      output.printResult(plan, "Nothing to do: the role store has a role record.");
      return ExitStatus.OK;
    }

    output.printResult(
        plan,
        "The servers have the roles %s at epoch %d. No row is lost, but the history of role changes is.\n"
                .formatted(roles.roles(), roles.epoch())
            + (plan.restored()
                ? "Restored the role store."
                : RecoverCommand.formatRefusal(plan.blockers())));
    return plan.restored() ? ExitStatus.OK : ExitStatus.ROLES_UNCHANGED;
  }
}
