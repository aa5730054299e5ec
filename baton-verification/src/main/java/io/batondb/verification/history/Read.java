package io.batondb.verification.history;

import io.batondb.protocol.message.Consistency;
import org.jspecify.annotations.Nullable;

/**
 * The answer of one read for one key.
 *
 * @param value null if the row was absent
 * @param finalCluster the cluster whose final contents this read stands for, else null
 */
public record Read(
    String key,
    @Nullable String value,
    long invokedAt,
    long returnedAt,
    Consistency consistency,
    @Nullable String finalCluster) {
  /** Follows every recorded time. Inbound writes must be visible by then. */
  static final long QUIESCENCE_TIME = Write.NEVER - 3;

  static Read createFinal(String cluster, String key, @Nullable String value) {
    return new Read(
        key, value, QUIESCENCE_TIME + 1, QUIESCENCE_TIME + 2, Consistency.STRONG, cluster);
  }

  @Override
  public String toString() {
    return finalCluster != null
        ? "final contents(cluster=%s, key=%s, value=%s)".formatted(finalCluster, key, value)
        : "%s read(key=%s, value=%s, time=%d..%d)"
            .formatted(consistency, key, value, invokedAt, returnedAt);
  }

  Read toStale() {
    return new Read(key, value, invokedAt, returnedAt, Consistency.STALE, finalCluster);
  }
}
