package io.batondb.protocol.message;

import io.batondb.protocol.Message;

/**
 * A producer's committed progress in one partition.
 *
 * @param sequence the cursor, or 0 if the partition has none for the producer
 * @param clock at or above every row version in the partition, and at or above the server's wall
 *     clock
 * @param digest for a load, the digest of all its chunks; for an inbound link, the {@link
 *     Batch#contentHash} of its last batch; 0 if unknown
 */
public record CursorResponse(long sequence, long clock, long digest) implements Message {

  public CursorResponse(long sequence, long clock) {
    this(sequence, clock, 0);
  }
}
