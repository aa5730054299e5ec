package io.batondb.protocol.message;

import io.batondb.protocol.schema.RowRange;
import org.jspecify.annotations.Nullable;

/** Reads up to {@code limit} live rows. The response is a {@link ReadResponse}. */
public record ReadRequest(
    int partition,
    long catalogVersion,
    int tableId,
    Consistency consistency,
    RowRange range,
    int limit,
    int timeoutMillis)
    implements RelayRequest.Relayable, TimedRequest {
  public ReadRequest(
      int partition,
      long catalogVersion,
      int tableId,
      Consistency consistency,
      RowRange range,
      int limit) {
    this(partition, catalogVersion, tableId, consistency, range, limit, NO_TIMEOUT);
  }

  @Override
  public ReadRequest withTimeoutMillis(int newTimeoutMillis) {
    return new ReadRequest(
        partition, catalogVersion, tableId, consistency, range, limit, newTimeoutMillis);
  }

  @Override
  public int countPayloadBytes() {
    return countBytes(range.prefix()) + countBytes(range.lowerKey()) + countBytes(range.upperKey());
  }

  private static int countBytes(byte @Nullable [] key) {
    return key == null ? 0 : key.length;
  }
}
