package io.batondb.verification.process;

import io.batondb.verification.history.History;
import io.batondb.verification.simulation.workload.RowKey;

/** A table with {@link RowKey#SCHEMA}, and the history of its requests. */
public record RecordedTable(String name, int id, History history) {}
