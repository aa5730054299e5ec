package io.batondb.protocol.schema;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.batondb.protocol.BatonException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * A table of the catalog. Its {@code id} is positive and never reused.
 *
 * @param createdEpoch the pair's epoch at its creation, or 0 if an earlier release has created it
 * @param changedVersion the catalog version of its last change other than a new column, or 0
 * @param drop null unless the table is dropped, and its rows are kept for {@code table undrop}
 * @param ttlChanges null if the time to live is as it was created
 * @param feedStartMillis the time from which its change feed is complete, or 0 if the change
 *     retention is as it was created
 */
public record Table(
    int id,
    String name,
    TableSchema schema,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long createdEpoch,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long changedVersion,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Drop drop,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable TtlChanges ttlChanges,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long feedStartMillis) {

  /** Every replica learns of a new feed, and keeps an earlier record, before the feed begins. */
  private static final long FEED_START_DELAY_MILLIS = 1500;

  /** The time until a new feed has begun by every server's clock. */
  public static final Duration FEED_START_WAIT = Duration.ofMillis(FEED_START_DELAY_MILLIS + 500);

  /** A feed's start that is further ahead than this was taken from fast clocks. */
  private static final long MAX_FEED_LEAD_MILLIS = 10_000;

  /** When a table was dropped, and from when its rows may be removed. */
  public record Drop(long droppedAtMillis, long purgeAtMillis) {}

  /** Creates a table whose epoch is unknown. */
  public Table(int id, String name, TableSchema schema) {
    this(id, name, schema, 0);
  }

  public Table(int id, String name, TableSchema schema, long createdEpoch) {
    this(id, name, schema, createdEpoch, 0, null, null, 0);
  }

  /** Throws INVALID_REQUEST unless the table has a change retention. */
  public void requireChangeFeed() {
    if (schema.changeRetention() == null) {
      throw BatonException.invalid(
          "table=%s has no change feed; add one with 'baton table set-change-retention'", name);
    }
  }

  public Table withSchema(TableSchema nextSchema) {
    return new Table(
        id, name, nextSchema, createdEpoch, changedVersion, drop, ttlChanges, feedStartMillis);
  }

  /** Returns this table as it is after a drop or an undrop in {@code catalogVersion}. */
  public Table withState(String nextName, @Nullable Drop nextDrop, long catalogVersion) {
    return new Table(
        id, nextName, schema, createdEpoch, catalogVersion, nextDrop, ttlChanges, feedStartMillis);
  }

  /** Returns this table as it is after a change of its time to live in {@code catalogVersion}. */
  public Table withTtl(TableSchema nextSchema, TtlChanges changes, long catalogVersion) {
    return new Table(
        id, name, nextSchema, createdEpoch, catalogVersion, drop, changes, feedStartMillis);
  }

  /**
   * Returns the time from which the feed has every change, or a new one would, at {@code
   * nowMillis}. A start from fast clocks does not count.
   */
  public long computeOldestChangeMillis(long nowMillis) {
    Duration retention = schema.changeRetention();
    return retention == null
        ? nowMillis + FEED_START_DELAY_MILLIS
        : Math.max(
            hasFutureFeedStart(nowMillis) ? 0 : feedStartMillis, nowMillis - retention.toMillis());
  }

  public boolean hasFutureFeedStart(long nowMillis) {
    return feedStartMillis - nowMillis > MAX_FEED_LEAD_MILLIS;
  }

  /** A longer retention, or a first one, does not reach back to changes that were not kept. */
  public Table withChangeRetention(
      @Nullable Duration retention, long nowMillis, long catalogVersion) {
    return new Table(
        id,
        name,
        schema.withChangeRetention(retention),
        createdEpoch,
        catalogVersion,
        drop,
        ttlChanges,
        computeOldestChangeMillis(nowMillis));
  }

  /**
   * Returns whether {@code other} equals this table's schema, apart from the retentions that have
   * been changed. An application that creates its tables at start must survive such a change.
   */
  public boolean matchesSchema(TableSchema other) {
    return omitChangedRetentions(schema).equals(omitChangedRetentions(other));
  }

  private TableSchema omitChangedRetentions(TableSchema full) {
    TableSchema rest = ttlChanges == null ? full : full.withoutTtl();
    return feedStartMillis == 0 ? rest : rest.withChangeRetention(null);
  }
}
