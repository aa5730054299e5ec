package io.batondb.protocol.message;

import io.batondb.protocol.Message;
import io.batondb.protocol.schema.SalvagePage;
import org.jspecify.annotations.Nullable;

/**
 * Reads the intact rows of one replica, whatever its role and its damage. The bounds are ordered
 * keys: the hash of the partition key, and then the row key.
 *
 * @param fromKey inclusive
 * @param toKey exclusive, or null for the end of the table
 */
public record SalvageRequest(int partition, int tableId, byte[] fromKey, byte @Nullable [] toKey)
    implements PartitionRequest {
  /**
   * The replica had applied the stream up to {@code position}, at {@code timeMillis}. The page has
   * no tombstone below {@code horizon}.
   */
  public record Response(SalvagePage page, long position, long timeMillis, long horizon)
      implements Message {
    @Override
    public int countPageBytes() {
      return page.rows().length();
    }
  }
}
