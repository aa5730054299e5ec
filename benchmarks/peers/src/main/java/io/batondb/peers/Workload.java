package io.batondb.peers;

import java.util.concurrent.CompletionStage;

/** The requests of one measurement, and the check of their results. */
interface Workload {
  /**
   * Brings the table into its initial state. It is called before the warm-up and again after it.
   */
  void prepareTable() throws Exception;

  CompletionStage<?> sendRequest();

  /** Returns how many rows, or look-ups, one request counts as. */
  int getOperationsPerRequest();

  /** Returns the number of checked requests whose rows were absent or wrong. It blocks. */
  long countMismatches();
}
