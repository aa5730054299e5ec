package io.batondb.protocol.message;

import io.batondb.protocol.Message;
import java.util.List;

/**
 * Asks, with a strong read, which of {@code batches} are overtaken: since {@code cutPosition}, the
 * partition may have stored a later row of {@code tableId} with the same version.
 */
public record ReplayCheckRequest(
    int partition, int tableId, long cutPosition, List<LostBatch> batches)
    implements PartitionRequest {
  public ReplayCheckRequest {
    batches = List.copyOf(batches);
  }

  /** The batches of the request that are overtaken. */
  public record Response(List<LostBatch> overtakenBatches) implements Message {}
}
