package io.batondb.protocol.message;

import io.batondb.protocol.Message;
import java.util.List;

/**
 * Asks, with a strong read, which of {@code batches} are overtaken: since {@code position}, the
 * partition may have stored a later row of {@code tableId} with the same version.
 */
public record ReplayCheckRequest(int partition, int tableId, long position, List<LostBatch> batches)
    implements PartitionRequest {
  public ReplayCheckRequest {
    batches = List.copyOf(batches);
  }

  /**
   * The batches of the request that are overtaken.
   *
   * @param resentBatches those that their producer's cursor has reached
   * @param contestedBatches those with whose version another load has written
   */
  public record Response(List<LostBatch> resentBatches, List<LostBatch> contestedBatches)
      implements Message {
    public static final Response EMPTY = new Response(List.of(), List.of());
  }
}
