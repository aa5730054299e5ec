package io.batondb.verification.simulation.fault;

import io.batondb.protocol.runtime.Scheduler;
import io.batondb.verification.simulation.cluster.Deployment;
import java.util.List;

/** One kind of fault, with a random target. */
@FunctionalInterface
public interface Fault {
  /** An injected fault, and how to end it. */
  record Injection(String description, Scheduler.Cancellable healing) {
    static Injection combine(String description, List<Scheduler.Cancellable> healings) {
      return new Injection(description, () -> healings.forEach(Scheduler.Cancellable::cancel));
    }
  }

  Injection inject(Deployment deployment);
}
