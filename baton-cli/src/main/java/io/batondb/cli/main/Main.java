package io.batondb.cli.main;

import io.batondb.cli.Durations;
import io.batondb.cli.ExitStatus;
import io.batondb.cli.Failures;
import io.batondb.cli.Subcommand;
import io.batondb.cli.admin.AcceptTimeCommand;
import io.batondb.cli.admin.FailoverCommand;
import io.batondb.cli.admin.HistoryCommand;
import io.batondb.cli.admin.InboundCommand;
import io.batondb.cli.admin.LossReportCommand;
import io.batondb.cli.admin.NodeCommand;
import io.batondb.cli.admin.OfflineCommand;
import io.batondb.cli.admin.RecoverCommand;
import io.batondb.cli.admin.RejoinCommand;
import io.batondb.cli.admin.RepairTimeCommand;
import io.batondb.cli.admin.StatusCommand;
import io.batondb.cli.admin.SwitchoverCommand;
import io.batondb.cli.admin.TableCommand;
import io.batondb.cli.certs.CertsCommand;
import io.batondb.cli.data.DeleteCommand;
import io.batondb.cli.data.ExportCommand;
import io.batondb.cli.data.GetCommand;
import io.batondb.cli.data.PutCommand;
import io.batondb.cli.data.QueryCommand;
import io.batondb.cli.load.LoadCommand;
import io.batondb.cli.load.LoadsCommand;
import io.batondb.cli.local.LocalCommand;
import io.batondb.cli.node.InitCommand;
import io.batondb.cli.node.RoleStoreCommand;
import io.batondb.cli.node.ServerCommand;
import io.batondb.cli.verify.VerifyCommand;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.ServiceLoader;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;

/** The entry point of {@code baton}. */
@Command(
    name = "baton",
    description = "BatonDB: an Active and a Standby cluster with a lossless switchover.",
    synopsisSubcommandLabel = "COMMAND")
public final class Main {
  private static final List<Class<?>> BUILT_IN_COMMANDS =
      List.of(
          LocalCommand.class,
          StatusCommand.class,
          SwitchoverCommand.class,
          FailoverCommand.class,
          LossReportCommand.class,
          OfflineCommand.class,
          RejoinCommand.class,
          RecoverCommand.class,
          HistoryCommand.class,
          VerifyCommand.class,
          AcceptTimeCommand.class,
          RepairTimeCommand.class,
          NodeCommand.class,
          TableCommand.class,
          PutCommand.class,
          GetCommand.class,
          QueryCommand.class,
          DeleteCommand.class,
          LoadCommand.class,
          LoadsCommand.class,
          InboundCommand.class,
          ExportCommand.class,
          CertsCommand.class,
          InitCommand.class,
          ServerCommand.class,
          RoleStoreCommand.class);

  /** The commands whose output is a log. The others log only warnings. */
  private static final List<String> LOGGING_COMMANDS = List.of("server", "role-store");

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Prints this help.")
  boolean helpRequested;

  @Option(names = "--version", versionHelp = true, description = "Prints the version.")
  boolean versionRequested;

  private Main() {}

  public static void main(String[] arguments) {
    if (arguments.length == 0 || !LOGGING_COMMANDS.contains(arguments[0])) {
      System.getProperties().putIfAbsent("org.slf4j.simpleLogger.defaultLogLevel", "warn");
    }
    if (arguments.length > 0 && arguments[0].equals("role-store")) {
      // Without a quorum, ZooKeeper's listener throws after every failed TLS handshake, even a port
      // probe's.
      System.getProperties()
          .putIfAbsent(
              "org.slf4j.simpleLogger.log.io.netty.util.concurrent.DefaultPromise", "error");
    }
    List<Thread> preloaders = Preloader.startThreads(arguments);
    // System.out hides write errors, so a command could not notice a closed pipe or a full disk.
    var out =
        new PrintWriter(new FileOutputStream(FileDescriptor.out), true, StandardCharsets.UTF_8);
    var err = new PrintWriter(System.err, true, StandardCharsets.UTF_8);
    String encoding = System.getProperty("sun.jnu.encoding", "UTF-8");
    if (!encoding.equals("UTF-8") && String.join("", arguments).contains("\ufffd")) {
      // The JVM has replaced bytes, so a put would save another value than the one that was typed.
      err.printf(
          "baton: an argument is not valid in the locale's encoding=%s; set LC_ALL to a UTF-8 locale%n",
          encoding);
      System.exit(ExitStatus.WRONG_USAGE);
    }
    System.exit(execute(out, err, preloaders, arguments));
  }

  /** Runs one command in this process and returns its {@link ExitStatus}. */
  public static int execute(PrintWriter out, PrintWriter err, String... arguments) {
    return execute(out, err, List.of(), arguments);
  }

  private static int execute(
      PrintWriter out, PrintWriter err, List<Thread> preloaders, String[] arguments) {
    var commandLine = new CommandLine(new Main());
    // Classes that are not in a jar have no manifest.
    String version = Main.class.getPackage().getImplementationVersion();
    commandLine
        .getCommandSpec()
        .version("BatonDB " + Objects.requireNonNullElse(version, "(unpackaged)"));
    selectCommands(arguments).forEach(commandLine::addSubcommand);
    int exitStatus =
        commandLine
            .registerConverter(Duration.class, Durations::parse)
            .setCaseInsensitiveEnumValuesAllowed(true)
            .setExpandAtFiles(false)
            .setExecutionStrategy(parsed -> {
              Preloader.joinThreads(preloaders);
              return new CommandLine.RunLast().execute(parsed);
            })
            .setOut(out)
            .setErr(err)
            .setParameterExceptionHandler((exception, _) -> reportWrongUsage(exception))
            .setExecutionExceptionHandler((exception, _, _) -> reportFailure(exception, err))
            .execute(arguments);
    if (out.checkError() && exitStatus == ExitStatus.OK) {
      err.println("baton: cannot write to standard output");
      exitStatus = ExitStatus.FAILED;
    }
    err.flush();
    return exitStatus;
  }

  /** Returns only the requested command if there is one, because building a model is slow. */
  private static List<Class<?>> selectCommands(String[] arguments) {
    var commands = new ArrayList<>(BUILT_IN_COMMANDS);
    ServiceLoader.load(Subcommand.class).stream()
        .forEach(provider -> commands.add(provider.type()));
    for (Class<?> command : commands) {
      if (arguments.length > 0
          && command.getAnnotation(Command.class).name().equals(arguments[0])) {
        return List.of(command);
      }
    }
    return commands;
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
    return ExitStatus.WRONG_USAGE;
  }

  private static int reportFailure(Exception exception, PrintWriter err) {
    err.println("baton: " + Failures.describe(exception));
    if (System.getenv("BATON_DEBUG") != null) {
      exception.printStackTrace(err);
    }
    return ExitStatus.FAILED;
  }
}
