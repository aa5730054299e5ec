package io.batondb.protocol.message;

import java.util.List;

/**
 * A write of lost rows. The response is a {@link WriteResponse}, or a {@link
 * ReplayCheckRequest.Response} and no write if the caller's comparison is outdated: one of {@code
 * batches} is overtaken at the end of the leader's log, or a time repair has changed the versions.
 *
 * @param lookupPosition the caller has compared the rows with every write up to this position
 * @param batches those whose rows replace rows of their own version
 */
public record ReplayRequest(WriteRequest write, long lookupPosition, List<LostBatch> batches)
    implements PartitionRequest {
  @Override
  public int partition() {
    return write.partition();
  }

  public ReplayCheckRequest toCheck() {
    return new ReplayCheckRequest(partition(), write.batch().tableId(), lookupPosition, batches);
  }
}
