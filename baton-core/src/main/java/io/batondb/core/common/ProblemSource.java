package io.batondb.core.common;

import io.batondb.protocol.cluster.Problem;
import java.util.List;

/** A part of a server that can have a {@link Problem}. */
@FunctionalInterface
public interface ProblemSource {
  /**
   * Adds the problems that exist now. It runs on the scheduler's thread several times a second, for
   * every replica, so it must have no side effect, and return at once if there is no problem.
   */
  void collectProblems(List<Problem> problems);
}
