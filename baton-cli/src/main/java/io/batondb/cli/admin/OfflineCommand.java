package io.batondb.cli.admin;

import io.batondb.cli.PairSession;
import io.batondb.protocol.cluster.Transition;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code baton offline}. */
@Command(
    name = "offline",
    description = "Takes the Standby out of the pair for maintenance. 'rejoin' brings it back.")
public final class OfflineCommand extends TransitionCommand {
  @Parameters(paramLabel = "CLUSTER", description = "The Standby.")
  String target = "";

  @Override
  String validateOptions() {
    return target;
  }

  @Override
  int runCommand(PairSession session, TransitionRunner runner)
      throws IOException, InterruptedException {
    return printResult(
        runner.run(TransitionRunner.createRequest(Transition.Kind.OFFLINE, target, false)));
  }
}
