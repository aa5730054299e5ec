package io.batondb.raft;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The durable log of one group, as found at start-up.
 *
 * @param base the point just before the first retained entry
 * @param termStarts the first retained entry of each term, in ascending order
 * @param lastIndex equal to {@code base.index()} if no entry is retained
 * @param state the latest {@link LogWrite#state()}, or null if none was written
 */
public record RecoveredLog(
    LogPoint base, List<LogPoint> termStarts, long lastIndex, byte @Nullable [] state) {
  public static final RecoveredLog EMPTY = new RecoveredLog(LogPoint.ORIGIN, List.of(), 0, null);
}
