package io.batondb.cli.admin;

import io.batondb.cli.ConfigOptions;
import io.batondb.cli.ExitStatus;
import io.batondb.cli.OutputOptions;
import io.batondb.cli.PairSession;
import io.batondb.cli.Subcommand;
import io.batondb.producer.Destination;
import io.batondb.protocol.message.AdminRequest;
import java.time.Instant;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code baton accept-time}. */
@Command(
    name = "accept-time",
    description = "Makes a cluster's wall clocks the agreed time, without a second site.")
public final class AcceptTimeCommand implements Subcommand {
  @Parameters(paramLabel = "CLUSTER", description = "The cluster whose clocks are correct.")
  String cluster = "";

  @Option(
      names = "--clocks-are-correct",
      description = "Confirms the step. Without it, the command prints both times.")
  boolean confirmed;

  @Mixin ConfigOptions config = new ConfigOptions();
  @Mixin OutputOptions output = new OutputOptions();

  /** {@code agreedTime} is the time before the step. */
  record Result(boolean accepted, String agreedTime, String clusterTime) {}

  @Override
  public Integer call() throws InterruptedException {
    try (var session = new PairSession(config.readConfig(), PairSession.DEFAULT_TIMEOUT)) {
      AdminRequest.TimeStep step =
          session.call(
              Destination.ANY_SERVER,
              new AdminRequest.AcceptTime(cluster, confirmed),
              AdminRequest.TimeStep.class);
      var result =
          new Result(
              confirmed,
              Instant.ofEpochMilli(step.fromMillis()).toString(),
              Instant.ofEpochMilli(step.toMillis()).toString());
      output.printResult(
          result,
          confirmed
              ? "The agreed time has moved from %s to %s."
                  .formatted(result.agreedTime(), result.clusterTime())
              : "The agreed time is %s, and the clocks of %s say %s.%nNothing was changed. If those clocks are correct, add --clocks-are-correct: rows that have expired by their time are then removed."
                  .formatted(result.agreedTime(), cluster, result.clusterTime()));
      return confirmed ? ExitStatus.OK : ExitStatus.FAILED;
    }
  }
}
