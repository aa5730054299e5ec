package io.batondb.protocol.cluster;

import java.util.List;

/**
 * A link that pushes a single cluster's rows to the Active of another pair.
 *
 * @param targetPairId the only pair that the link pushes to, whichever servers answer at {@code
 *     targetSeeds}
 * @param targetSeeds addresses of servers of the target
 * @param tables the names of the tables to push; empty for every name that both sides have
 * @param skipBeforeMicros rows with a lower version are not sent; 0 sends all
 */
public record InboundLink(
    String name,
    String targetPairId,
    List<String> targetSeeds,
    List<String> tables,
    boolean paused,
    long skipBeforeMicros) {
  /** Creates a running link for all rows of all tables. */
  public InboundLink(String name, String targetPairId, List<String> targetSeeds) {
    this(name, targetPairId, targetSeeds, List.of(), false, 0);
  }

  public boolean includesTable(String table) {
    return tables.isEmpty() || tables.contains(table);
  }

  public InboundLink withState(boolean nextPaused, long nextSkipBeforeMicros) {
    return new InboundLink(
        name, targetPairId, targetSeeds, tables, nextPaused, nextSkipBeforeMicros);
  }
}
