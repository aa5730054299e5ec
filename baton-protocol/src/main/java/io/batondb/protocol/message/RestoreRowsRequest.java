package io.batondb.protocol.message;

import io.batondb.protocol.Message;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * After a {@link TimeRepairRequest}, gives every replica rows that only some still have. A key that
 * has been written since the repair began gets the leader's row. The response is a {@link
 * Response}.
 *
 * @param rows at most {@link LookupRequest#MAX_KEYS}
 */
public record RestoreRowsRequest(int partition, int tableId, List<Row> rows)
    implements PartitionRequest {
  /** A row, or a tombstone if {@code value} is null. */
  public record Row(byte[] key, byte @Nullable [] value, long version) {}

  /** The first {@code rowCount} rows are restored; at least one. */
  public record Response(int rowCount) implements Message {}
}
