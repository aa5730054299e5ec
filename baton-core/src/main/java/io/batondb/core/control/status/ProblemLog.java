package io.batondb.core.control.status;

import io.batondb.protocol.cluster.Problem;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Logs one line when a problem appears and one when it ends, for all of a server's partitions
 * together. A server that sees no symptom evaluates nothing.
 */
public final class ProblemLog {
  static final int INTERVAL_SECONDS = 5;

  private final BooleanSupplier hasSymptom;
  private final Consumer<Consumer<List<Problem>>> collectProblems;
  private final Consumer<String> logLine;
  private Map<String, Problem> logged = Map.of();
  private long secondCount;

  /** {@code collectProblems} passes the problems of a new evaluation to its argument. */
  public ProblemLog(
      BooleanSupplier hasSymptom,
      Consumer<Consumer<List<Problem>>> collectProblems,
      Consumer<String> logLine) {
    this.hasSymptom = hasSymptom;
    this.collectProblems = collectProblems;
    this.logLine = logLine;
  }

  /** Runs every second. */
  public void advance() {
    secondCount++;
    if (secondCount % INTERVAL_SECONDS == 0 && (!logged.isEmpty() || hasSymptom.getAsBoolean())) {
      collectProblems.accept(this::logChanges);
    }
  }

  private void logChanges(List<Problem> problems) {
    var current = new LinkedHashMap<String, Problem>();
    for (Problem problem : problems) {
      String scope =
          new Problem(problem.kind(), problem.cluster(), problem.server(), null, "")
              .describeScope();
      String key = problem.kind() + " (" + scope + ")";
      if (current.putIfAbsent(key, problem) == null && !logged.containsKey(key)) {
        logLine.accept("problem " + problem.describe());
      }
    }
    logged.keySet().stream()
        .filter(key -> !current.containsKey(key))
        .forEach(key -> logLine.accept("problem " + key + " is no longer reported"));
    logged = current;
  }
}
