package io.batondb.verification.simulation.operator;

import io.batondb.core.message.Suspension;
import io.batondb.core.partition.log.AppliedLog;
import io.batondb.protocol.cluster.Transition;
import io.batondb.verification.history.History;
import io.batondb.verification.simulation.cluster.Deployment;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The operator who answers each fork with {@code baton recover fork}. */
public final class ForkResolver {
  /** The site of this operator's machine. */
  public static final String SITE = "console";

  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  private final Deployment deployment;
  private final History history;
  private @Nullable Operator operator;
  private CompletableFuture<?> request = CompletableFuture.allOf();

  public ForkResolver(Deployment deployment, History history) {
    this.deployment = deployment;
    this.history = history;
  }

  /** Polls until the simulation ends. */
  public void start() {
    SimulatedPair pair = deployment.getPair();
    if (request.isDone() && hasFork(pair)) {
      if (operator == null) {
        operator = new Operator(pair, deployment.addClientMachine("operator", SITE), history);
      }
      Transition transition = pair.getRoles().transition();
      // A rejoin waits for the forked partition, and the command asks for its abort.
      request =
          transition != null && transition.kind() == Transition.Kind.REJOIN
              ? operator.abortTransition(transition.id())
              : operator.resolveFork(pair.getRoles().getOwner());
    }
    deployment.getEvents().schedule(POLL_INTERVAL, this::start);
  }

  private static boolean hasFork(SimulatedPair pair) {
    return IntStream.range(0, pair.getPartitionCount())
        .boxed()
        .flatMap(partition -> pair.streamAppliedLogs(pair.getRoles().getOwner(), partition))
        .map(AppliedLog::findSuspension)
        .filter(Objects::nonNull)
        .anyMatch(Suspension::isFork);
  }
}
