package io.batondb.verification.simulation.workload;

import io.batondb.verification.history.History;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.runtime.EventQueue;

/** The pair or cluster that a workload uses, its table there, and the history to record in. */
public record WorkloadContext(
    EventQueue events, SimulatedPair target, int tableId, long catalogVersion, History history) {}
