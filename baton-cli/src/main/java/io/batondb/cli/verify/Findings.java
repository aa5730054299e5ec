package io.batondb.cli.verify;

import io.batondb.protocol.cluster.ServerInfo;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Accumulates a {@link VerifyReport}. Thread-safe. */
final class Findings {
  private static final int MAX_LISTED_COUNT = 100;

  private final List<VerifyReport.Difference> differences = new ArrayList<>();
  private final List<String> errors = new ArrayList<>();
  private final Set<Integer> skippedServerIds = new HashSet<>();
  private long rowCount;
  private long differenceCount;

  synchronized void addRows(int count) {
    rowCount += count;
  }

  synchronized void addDifference(VerifyReport.Difference difference) {
    if (++differenceCount <= MAX_LISTED_COUNT) {
      differences.add(difference);
    }
  }

  synchronized void addError(String error) {
    if (errors.size() < MAX_LISTED_COUNT) {
      errors.add(error);
    }
  }

  /**
   * Excludes {@code server} from the rest of the comparison, so that only one timeout is spent on
   * it.
   */
  synchronized void skipServer(ServerInfo server, String reason) {
    if (skippedServerIds.add(server.id())) {
      addError("server=%s was not compared: %s".formatted(server.name(), reason));
    }
  }

  synchronized boolean isSkipped(ServerInfo server) {
    return skippedServerIds.contains(server.id());
  }

  synchronized VerifyReport createReport(int partitionCount) {
    return new VerifyReport(
        differenceCount == 0 && errors.isEmpty(),
        partitionCount,
        rowCount,
        differenceCount,
        List.copyOf(differences),
        List.copyOf(errors));
  }
}
