package io.batondb.cli.admin;

import io.batondb.cli.ExitStatus;
import io.batondb.cli.OutputOptions;
import io.batondb.cli.PairSession;
import io.batondb.cli.SessionOptions;
import io.batondb.cli.Subcommand;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.cluster.PairStatus;
import java.io.Console;
import java.time.Duration;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code baton status}. */
@Command(
    name = "status",
    description = "Shows roles, servers, lag, links and loads, and whether a switchover can run.")
public final class StatusCommand implements Subcommand {
  private static final Duration WATCH_INTERVAL = Duration.ofSeconds(1);
  private static final String CLEAR_SCREEN = "\033[H\033[J";

  @Mixin SessionOptions connection = new SessionOptions();
  @Mixin OutputOptions output = new OutputOptions();

  @Option(
      names = "--watch",
      description =
          "Prints the status every second until interrupted; with --json, one value a line.")
  boolean watch;

  @Override
  public Integer call() throws InterruptedException {
    try (PairSession session = connection.openSession()) {
      if (watch) {
        watchStatus(session);
      } else {
        PairStatus status = session.getStatus();
        output.printResult(status, StatusText.formatStatus(status));
      }
    }
    return ExitStatus.OK;
  }

  private void watchStatus(PairSession session) throws InterruptedException {
    String separator =
        Optional.ofNullable(System.console()).filter(Console::isTerminal).isPresent()
            ? CLEAR_SCREEN
            : "\n";
    while (!output.getOut().checkError()) {
      try {
        PairStatus status = session.getStatus();
        output.printResult(status, separator + StatusText.formatStatus(status));
      } catch (BatonException exception) {
        output.printProgress("baton: " + exception.getMessage());
      }
      Thread.sleep(WATCH_INTERVAL);
    }
  }
}
