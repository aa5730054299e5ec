package io.batondb.verification.simulation.fault;

import io.batondb.protocol.cluster.Transition;
import io.batondb.verification.history.History;
import io.batondb.verification.simulation.cluster.Deployment;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.operator.Operator;
import io.batondb.verification.simulation.runtime.EventQueue;
import io.batondb.verification.simulation.runtime.Machine;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Confirmed commands of a second operator, who neither reads the status nor waits for an outcome.
 */
final class OperatorErrors {
  static final List<Fault> ALL =
      List.of(OperatorErrors::runCommands, OperatorErrors::runCommandsDuringRestart);

  private OperatorErrors() {}

  /** Returns a new operator. From now on, the pair may need the commands of the recovery phase. */
  static Operator createOperator(Deployment deployment) {
    deployment.permitLastResorts();
    Machine machine = deployment.addClientMachine("operator", "office");
    return new Operator(
        deployment.getPair(),
        machine,
        new History(deployment.getEvents()::getNanoTime),
        machine.getName());
  }

  private static Fault.Injection runCommands(Deployment deployment) {
    EventQueue events = deployment.getEvents();
    Operator operator = createOperator(deployment);
    int commandCount = events.getRandom().nextInt(1, 5);
    for (int index = 0; index < commandCount; index++) {
      events.schedule(
          events.drawDuration(10, 4000),
          () -> {
            var _ = runCommand(deployment, operator);
          });
    }
    return new Fault.Injection("run commandCount=" + commandCount, () -> {});
  }

  /** The operator mistakes a restart for a loss. */
  private static Fault.Injection runCommandsDuringRestart(Deployment deployment) {
    Fault.Injection restart = MachineFaults.killServers(deployment);
    return new Fault.Injection(
        runCommands(deployment).description() + ", and " + restart.description(),
        restart.healing());
  }

  private static CompletableFuture<?> runCommand(Deployment deployment, Operator operator) {
    EventQueue events = deployment.getEvents();
    SimulatedPair pair = deployment.getPair();
    String cluster = events.drawElement(pair.getClusters());
    String server = events.drawElement(pair.getServers()).toString();
    Transition transition = pair.getRoles().transition();
    List<Supplier<CompletableFuture<?>>> commands =
        List.of(
            () -> operator.recoverPartitions(cluster, null, false),
            () -> operator.recoverPartitions(cluster, server, false),
            () -> operator.recoverPartitions(cluster, pair.getRoles().getPeer(cluster), false),
            () -> operator.promoteCluster(cluster, false),
            () -> operator.startSwitchover(true, Duration.ofSeconds(10), Duration.ofSeconds(10)),
            () -> operator.startFailover(true),
            operator::startOffline,
            () -> operator.startRejoin(true),
            () -> operator.removeServer(server),
            () ->
                transition == null
                    ? operator.getStatus()
                    : operator.abortTransition(transition.id()));
    return events.drawElement(commands).get();
  }
}
