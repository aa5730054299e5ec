package io.batondb.verification.simulation.cluster;

import io.batondb.producer.loss.MarkedRow;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** A workload that checks itself, outside the history. A fault may start one at any time. */
public interface SideWorkload {
  /** Starts no more requests, and completes once the pending ones have ended. */
  CompletableFuture<?> stop();

  /** Returns whether {@link #finish} expects every loss report to have been replayed. */
  default boolean needsReplay() {
    return false;
  }

  /** Checks the states of all {@code rows} of one loss report, just before their replay. */
  default CompletableFuture<?> checkMarks(List<MarkedRow> rows) {
    return CompletableFuture.allOf();
  }

  /** Says that a report covers surviving rows of {@code partitions}, before {@link #finish}. */
  default void exemptPartitions(Set<Integer> partitions) {}

  /** Runs the last checks, and undoes the workload's changes of the catalog and the links. */
  CompletableFuture<?> finish();
}
