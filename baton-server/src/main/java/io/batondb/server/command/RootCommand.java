package io.batondb.server.command;

import io.batondb.protocol.Release;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;

/** The options and the error reports that all commands of {@code baton} share. */
@Command(
    name = "baton",
    description = "BatonDB: an Active and a Standby cluster with a lossless switchover.",
    synopsisSubcommandLabel = "COMMAND")
public final class RootCommand {
  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Prints this help.")
  boolean helpRequested;

  @Option(names = "--version", versionHelp = true, description = "Prints the version.")
  boolean versionRequested;

  private RootCommand() {}

  public static CommandLine createCommandLine(List<Class<?>> subcommands) {
    var commandLine = new CommandLine(new RootCommand());
    commandLine
        .getCommandSpec()
        .version(
            "BatonDB " + Release.CURRENT.version(),
            "Feature levels %d to %d"
                .formatted(Release.CURRENT.minLevel(), Release.CURRENT.maxLevel()));
    subcommands.forEach(commandLine::addSubcommand);
    return commandLine.setCaseInsensitiveEnumValuesAllowed(true).setExpandAtFiles(false);
  }

  /** Runs a command on the standard streams, and ends the JVM with its exit status. */
  public static void executeAndExit(CommandLine commandLine, String[] arguments) {
    // System.out hides write errors, so a command could not notice a closed pipe or a full disk.
    var out =
        new PrintWriter(new FileOutputStream(FileDescriptor.out), true, StandardCharsets.UTF_8);
    var err = new PrintWriter(System.err, true, StandardCharsets.UTF_8);
    String encoding = System.getProperty("sun.jnu.encoding", "UTF-8");
    if (!encoding.equals("UTF-8") && String.join("", arguments).contains("\ufffd")) {
      // The JVM has replaced bytes, so a put would write another value than the one that was typed.
      err.printf(
          "baton: an argument is not valid in the locale's encoding=%s; set LC_ALL to a UTF-8 locale%n",
          encoding);
      System.exit(ExitCode.USAGE);
    }
    System.exit(executeCommand(commandLine, out, err, arguments));
  }

  /** Runs a command, and returns its exit status. */
  public static int executeCommand(
      CommandLine commandLine, PrintWriter out, PrintWriter err, String[] arguments) {
    int exitStatus =
        commandLine
            .setOut(out)
            .setErr(err)
            .setParameterExceptionHandler((exception, _) -> reportWrongUsage(exception))
            .setExecutionExceptionHandler((exception, _, _) -> reportFailure(exception, err))
            .execute(arguments);
    if (out.checkError() && exitStatus == ExitCode.OK) {
      err.println("baton: cannot write to standard output");
      exitStatus = ExitCode.SOFTWARE;
    }
    err.flush();
    return exitStatus;
  }

  private static int reportWrongUsage(ParameterException exception) {
    CommandLine command = exception.getCommandLine();
    if (!command.getSubcommands().isEmpty() && command.getUnmatchedArguments().isEmpty()) {
      command.usage(command.getErr());
    }
    command
        .getErr()
        .printf(
            "baton: %s (see '%s --help')%n",
            exception.getMessage(), command.getCommandSpec().qualifiedName());
    return ExitCode.USAGE;
  }

  private static int reportFailure(Exception exception, PrintWriter err) {
    err.println("baton: " + Failures.describe(exception));
    if (System.getenv("BATON_DEBUG") != null) {
      exception.printStackTrace(err);
    }
    return ExitCode.SOFTWARE;
  }
}
