package io.batondb.verification.simulation.fault;

import io.batondb.protocol.runtime.Scheduler;
import io.batondb.verification.simulation.cluster.Deployment;

/** One kind of fault, with a random target. */
@FunctionalInterface
public interface Fault {
  /** An injected fault, and how to end it. */
  record Injection(String description, Scheduler.Cancellable healing) {}

  Injection inject(Deployment deployment);
}
