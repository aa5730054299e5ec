package io.batondb.protocol.message;

import java.util.List;

/**
 * Reads the stored mutations of some keys, tombstones included, with a strong read. The response is
 * a {@link LookupResponse}.
 */
public record LookupRequest(int partition, int tableId, List<byte[]> keys)
    implements PartitionRequest {
  public static final int MAX_KEYS = 1024;
}
