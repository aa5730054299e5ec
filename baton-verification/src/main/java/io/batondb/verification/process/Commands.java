package io.batondb.verification.process;

import io.batondb.cli.local.Site;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Runs {@code baton} commands with {@code --json} from one site. A command line is split at spaces;
 * further arguments are passed as they are.
 */
public record Commands(ProcessDeployment deployment, Site site) {
  /** Runs a command in this JVM. */
  public CommandResult run(String commandLine, String... arguments) throws IOException {
    CommandResult result = CommandResult.execute(prepareArguments(commandLine, arguments));
    deployment.logEvent("'%s' returned %s".formatted(commandLine, result));
    return result;
  }

  /** Starts a command in a new process, which is killed with the deployment. */
  public CommandProcess start(String commandLine, String... arguments) throws IOException {
    return deployment.addResource(
        new CommandProcess(
            deployment.getProcesses().getDirectory(), prepareArguments(commandLine, arguments)));
  }

  private List<String> prepareArguments(String commandLine, String... arguments)
      throws IOException {
    deployment.logEvent("running '%s' in site=%s".formatted(commandLine, site));
    var all = new ArrayList<>(List.of(commandLine.split(" ")));
    all.addAll(List.of(arguments));
    all.add("--json");
    all.add("--config=" + deployment.getProcesses().getClientConfigFile(site));
    return all;
  }
}
