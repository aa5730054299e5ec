package io.batondb.client;

import io.batondb.protocol.BatonException;
import io.batondb.protocol.Limits;
import io.batondb.protocol.message.Consistency;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * How to read.
 *
 * @param cluster for a stale read, the cluster that must answer; null for the nearest replica
 * @param limit the most rows in one page
 * @param pageToken the {@link Page#nextPageToken} of the same query or scan, or null for the first
 *     page
 */
public record ReadOptions(
    Consistency consistency, @Nullable String cluster, int limit, @Nullable String pageToken) {
  public static final int DEFAULT_LIMIT = 1000;
  public static final ReadOptions STRONG =
      new ReadOptions(Consistency.STRONG, null, DEFAULT_LIMIT, null);
  public static final ReadOptions STALE =
      new ReadOptions(Consistency.STALE, null, DEFAULT_LIMIT, null);

  public ReadOptions {
    Objects.requireNonNull(consistency, "consistency");
    if (limit < 1 || limit > Limits.MAX_PAGE_ROWS) {
      throw BatonException.invalid("limit=%d must be from 1 to %d", limit, Limits.MAX_PAGE_ROWS);
    }
    if (cluster != null && consistency == Consistency.STRONG) {
      throw BatonException.invalid(
          "cluster=%s needs a stale read; a strong read goes to the Active", cluster);
    }
  }

  public ReadOptions withCluster(@Nullable String newCluster) {
    return new ReadOptions(consistency, newCluster, limit, pageToken);
  }

  public ReadOptions withLimit(int newLimit) {
    return new ReadOptions(consistency, cluster, newLimit, pageToken);
  }

  public ReadOptions withPageToken(@Nullable String newPageToken) {
    return new ReadOptions(consistency, cluster, limit, newPageToken);
  }
}
