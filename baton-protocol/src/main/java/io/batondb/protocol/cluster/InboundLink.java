package io.batondb.protocol.cluster;

import java.util.List;
import java.util.function.LongSupplier;

/**
 * A link that pushes a single cluster's rows to the Active of another pair.
 *
 * @param targetPairId the only pair that the link pushes to, whichever servers answer at {@code
 *     targetSeeds}
 * @param targetSeeds addresses of servers of the target
 * @param tables the names of the tables to push; empty for every name that both sides have
 * @param skipBeforeMicros rows with a lower version are not sent; 0 sends all
 * @param skipSetAtMicros the source's agreed time when the operator last passed {@code
 *     skipBeforeMicros}; 0 if never, and in a document of an earlier release
 */
public record InboundLink(
    String name,
    String targetPairId,
    List<String> targetSeeds,
    List<String> tables,
    boolean paused,
    long skipBeforeMicros,
    long skipSetAtMicros) {
  /** Creates a link that no server has stored yet. */
  public InboundLink(
      String name,
      String targetPairId,
      List<String> targetSeeds,
      List<String> tables,
      boolean paused,
      long skipBeforeMicros) {
    this(name, targetPairId, targetSeeds, tables, paused, skipBeforeMicros, 0);
  }

  /** Creates a running link for all rows of all tables. */
  public InboundLink(String name, String targetPairId, List<String> targetSeeds) {
    this(name, targetPairId, targetSeeds, List.of(), false, 0);
  }

  public boolean includesTable(String table) {
    return tables.isEmpty() || tables.contains(table);
  }

  public InboundLink withPaused(boolean nextPaused) {
    return new InboundLink(
        name, targetPairId, targetSeeds, tables, nextPaused, skipBeforeMicros, skipSetAtMicros);
  }

  /** Reads {@code getTimeMicros} unless {@code nextSkipBeforeMicros} is 0. */
  public InboundLink withSkipTime(long nextSkipBeforeMicros, LongSupplier getTimeMicros) {
    long setAtMicros = nextSkipBeforeMicros == 0 ? 0 : getTimeMicros.getAsLong();
    return new InboundLink(
        name, targetPairId, targetSeeds, tables, paused, nextSkipBeforeMicros, setAtMicros);
  }
}
