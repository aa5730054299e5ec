package io.batondb.verification.simulation.operator;

import io.batondb.protocol.cluster.RecoveryPlan;
import io.batondb.protocol.cluster.Transition;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.verification.history.History;
import io.batondb.verification.simulation.cluster.Deployment;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.runtime.EventQueue;
import java.time.Duration;
import java.util.List;

/** Follows the runbook's last resorts, for as long as a partition has no quorum. */
public record RecoveryOperator(Operator operator, SimulatedPair pair, EventQueue events) {
  public static final Duration INTERVAL = Duration.ofSeconds(2);

  /** Returns an operator on a new machine. */
  public static RecoveryOperator createAtConsole(Deployment deployment) {
    var operator =
        new Operator(
            deployment.getPair(),
            deployment.addClientMachine("operator", ForkResolver.SITE),
            new History(deployment.getEvents()::getNanoTime));
    return new RecoveryOperator(operator, deployment.getPair(), deployment.getEvents());
  }

  /** Repeats the commands until the simulation ends. They change nothing in a healthy pair. */
  public void start() {
    events.schedule(
        INTERVAL,
        () -> {
          pair.getClusters().forEach(this::recoverCluster);
          start();
        });
  }

  private void recoverCluster(String cluster) {
    var _ =
        operator
            .recoverPartitions(cluster, null, false)
            .thenAccept(plan -> {
              Transition transition = pair.getRoles().transition();
              if (transition != null
                  && hasBlocker(plan, "'baton " + transition.kind() + " --abort'")) {
                var _ = operator.abortTransition(transition.id());
              } else if (hasBlocker(plan, "--allow-empty")) {
                var _ =
                    operator.recoverPartitions(
                        new AdminRequest.RecoverPartitions(
                            cluster, List.of(), null, true, false, true));
              }
            });
  }

  private static boolean hasBlocker(RecoveryPlan plan, String remedy) {
    return plan.blockers().stream().anyMatch(blocker -> blocker.contains(remedy));
  }
}
