package io.batondb.cql.server;

import java.util.List;
import java.util.Map;

/** The state of a CQL port at one instant. {@code requestCounts} has a key for each outcome. */
public record CqlMetrics(Map<String, Long> requestCounts, List<Usage> resources) {
  /** The use of a bounded resource. */
  public record Usage(String name, long used, long limit) {}
}
