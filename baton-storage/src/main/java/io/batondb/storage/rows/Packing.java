package io.batondb.storage.rows;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The state of a <em>packed run</em>, which has the rows of several small tables from one flush of
 * one keyspace. The segment of each table lists the same {@link Run}, and reads the keys that start
 * with its table id. Compactions <em>unpack</em> these into runs of one table.
 *
 * <p>It is guarded by the {@link RunCatalog}. See journal/packed-runs.md.
 */
final class Packing {
  static final int TABLE_ID_BYTES = Integer.BYTES;

  /** A row key starts with a length that is never 0xffff, so this is above every ordered key. */
  private static final byte[] END_KEY = new byte[RowFormat.HASH_BYTES + Short.BYTES];

  static {
    Arrays.fill(END_KEY, (byte) 0xff);
  }

  final int tableCount;

  /** The number of segments that list the run. */
  int segmentCount;

  /** Whether a compaction has been planned for one of those segments. */
  boolean unpackingPlanned;

  Packing(int tableCount) {
    this.tableCount = tableCount;
  }

  /** The run's space is freed with its last segment, so all of them follow the first. */
  boolean isUnpackingDue() {
    return unpackingPlanned || segmentCount < tableCount;
  }

  /** Returns the key in a packed run for {@code orderedKey} of {@code tableId}. */
  static byte[] packKey(int tableId, byte[] orderedKey) {
    return ByteBuffer.allocate(TABLE_ID_BYTES + orderedKey.length)
        .putInt(tableId)
        .put(orderedKey)
        .array();
  }

  static KeyInterval packInterval(int tableId, KeyInterval interval) {
    byte[] upper = interval.upper();
    return new KeyInterval(
        packKey(tableId, interval.lower()),
        packKey(tableId, upper == null ? END_KEY : upper),
        interval.singlePartitionKey(),
        interval.reverse());
  }
}
