package io.batondb.storage.rows;

import io.batondb.protocol.schema.ExpiryRule;
import java.nio.charset.StandardCharsets;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Identifies a column family of rows: the permanent one of a shard, or one of its expiry windows.
 *
 * @param windowMicros the length of the window, or 0 for a permanent family
 * @param endMicros every row of the family has expired at this time
 */
record FamilyName(int shard, long windowMicros, long endMicros) {
  /** A compaction rewrites at most one shard. The low bits of a segment id are its shard. */
  static final int SHARD_COUNT = 8;

  /** The shard of the windows that may hold any segment. */
  static final int SHARED_SHARD = SHARD_COUNT;

  private static final Pattern SYNTAX =
      Pattern.compile("rows-(\\d+)(?:-(\\d+)-(\\d+))?(?:-g(\\d+))?");

  static int getShard(long segmentId) {
    return (int) (segmentId % SHARD_COUNT);
  }

  static FamilyName forPermanentRows(long segmentId) {
    return new FamilyName(getShard(segmentId), 0, ExpiryRule.NEVER);
  }

  /** Returns null for the default family, which holds the metadata. */
  static @Nullable FamilyName parse(byte[] name) {
    Matcher matcher = SYNTAX.matcher(new String(name, StandardCharsets.UTF_8));
    if (!matcher.matches()) {
      return null;
    }
    int shard = Integer.parseInt(matcher.group(1));
    return matcher.group(2) == null
        ? forPermanentRows(shard)
        : new FamilyName(shard, Long.parseLong(matcher.group(2)), Long.parseLong(matcher.group(3)));
  }

  /** Returns the generation in the name of a family of rows. */
  static int parseGeneration(byte[] name) {
    Matcher matcher = SYNTAX.matcher(new String(name, StandardCharsets.UTF_8));
    return matcher.matches() && matcher.group(4) != null ? Integer.parseInt(matcher.group(4)) : 0;
  }

  boolean canHoldSegment(long segmentId) {
    return shard == SHARED_SHARD || shard == getShard(segmentId);
  }

  /** Returns whether this is a window that ends before the window {@code other} starts. */
  boolean precedes(FamilyName other) {
    return other.isWindow() && endMicros <= other.endMicros - other.windowMicros;
  }

  boolean isWindow() {
    return windowMicros > 0;
  }

  byte[] encode(int generation) {
    return ("rows-"
            + shard
            + (isWindow() ? "-" + windowMicros + "-" + endMicros : "")
            + (generation > 0 ? "-g" + generation : ""))
        .getBytes(StandardCharsets.UTF_8);
  }
}
