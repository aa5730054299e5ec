package io.batondb.core.control.status;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import io.batondb.protocol.cluster.Problem;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Leaves one problem for each cause, however many partitions or servers report it. */
final class ProblemMerger {
  /** Also matches a duration such as "7h 59m". */
  private static final Pattern NUMERIC_VALUE = Pattern.compile("[0-9]\\S*( [0-9]\\S*)*");

  /** These have their cause outside the servers that report them. */
  private static final Set<Problem.Kind> CLUSTER_KINDS =
      Set.of(Problem.Kind.NO_LEASE, Problem.Kind.UNKNOWN_TIME);

  private ProblemMerger() {}

  /** Keeps the order of the first occurrences. */
  static List<Problem> mergeProblems(Stream<Problem> problems) {
    return problems
        .distinct()
        .collect(groupingBy(ProblemMerger::getCause, LinkedHashMap::new, toList()))
        .values()
        .stream()
        .map(ProblemMerger::mergeGroup)
        .toList();
  }

  /** The messages of one cause differ from partition to partition only by their numbers. */
  private static Problem getCause(Problem problem) {
    return new Problem(
        problem.kind(),
        problem.cluster(),
        CLUSTER_KINDS.contains(problem.kind()) ? null : problem.server(),
        problem.partition() == null ? null : 0,
        problem.partition() == null
            ? problem.message()
            : NUMERIC_VALUE.matcher(problem.message()).replaceAll(""));
  }

  private static Problem mergeGroup(List<Problem> group) {
    Problem first = group.getFirst();
    if (group.size() == 1) {
      return first;
    }
    List<Integer> partitions = listValues(group, Problem::partition);
    String scope =
        first.partition() == null
            ? "on servers=" + listValues(group, Problem::server)
            : "in " + ClusterEvaluation.describePartitions(partitions);
    return new Problem(
        first.kind(),
        first.cluster(),
        getCause(first).server(),
        null,
        scope + ": " + first.message(),
        partitions);
  }

  private static <T extends Comparable<T>> List<T> listValues(
      List<Problem> group, Function<Problem, @Nullable T> getValue) {
    return group.stream().map(getValue).filter(Objects::nonNull).distinct().sorted().toList();
  }
}
