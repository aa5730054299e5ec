package io.batondb.cli.admin;

import io.batondb.cli.PairSession;
import io.batondb.protocol.cluster.Transition;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code baton rejoin}. */
@Command(name = "rejoin", description = "Turns an Offline cluster into the Standby.")
public final class RejoinCommand extends TransitionCommand {
  @Parameters(paramLabel = "CLUSTER", arity = "0..1", description = "The Offline cluster.")
  @Nullable String target;

  @Option(
      names = "--discard",
      description =
          "Erases the cluster's data, with any lost rows that it has not exported, and copies the Active's.")
  boolean discard;

  @Option(
      names = "--abort",
      description = "Ends the rejoin in progress. The cluster stays Offline.")
  boolean abort;

  @Override
  @Nullable String validateOptions() {
    output.requireUsage(abort != (target != null), "expected either CLUSTER or --abort");
    output.requireUsage(!abort || !discard, "--abort excludes --discard");
    return target;
  }

  @Override
  int runCommand(PairSession session, TransitionRunner runner)
      throws IOException, InterruptedException {
    return target == null
        ? abortTransition(runner, Transition.Kind.REJOIN)
        : printResult(
            runner.run(TransitionRunner.createRequest(Transition.Kind.REJOIN, target, discard)));
  }
}
