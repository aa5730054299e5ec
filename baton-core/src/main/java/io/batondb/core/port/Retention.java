package io.batondb.core.port;

import io.batondb.protocol.schema.ExpiryRule;
import org.jspecify.annotations.Nullable;

/**
 * The part of a table's history that has ended. It is a function of the stream, so it is the same
 * on every replica.
 *
 * @param rule null if the table's rows do not expire
 * @param timeMicros rows with an expiry time at or before this have expired
 * @param horizon no write below this version can follow, so tombstones below it hide nothing that
 *     is still to come
 */
public record Retention(@Nullable ExpiryRule rule, long timeMicros, long horizon) {
  /** Keeps every mutation. */
  public static final Retention NONE = new Retention(null, 0, 0);

  /**
   * Returns the retention at the stream time {@code timeMicros}, also after a change of the time to
   * live.
   */
  public static Retention atTime(@Nullable ExpiryRule rule, long timeMicros, long horizon) {
    return new Retention(rule, rule == null ? timeMicros : rule.shiftTime(timeMicros), horizon);
  }

  /** What is left of the winning mutation of a key. */
  public enum Visibility {
    ROW,
    /** A delete or an expired row, which still outranks lower versions. */
    TOMBSTONE,
    /** The key is as if it had never been written. */
    ABSENT
  }

  /** Classifies a mutation whose time under {@link #rule} is {@code expiryMicros}. */
  public Visibility getVisibility(boolean delete, long version, long expiryMicros) {
    if (!delete && expiryMicros > timeMicros) {
      return Visibility.ROW;
    }
    return version < horizon || isForgotten(expiryMicros)
        ? Visibility.ABSENT
        : Visibility.TOMBSTONE;
  }

  /**
   * Returns whether a mutation with {@code expiryMicros} has expired together with all lower
   * versions of its key.
   */
  public boolean isForgotten(long expiryMicros) {
    return expiryMicros <= timeMicros && rule != null && rule.isMonotonic();
  }
}
