package io.batondb.protocol.message;

import io.batondb.protocol.Message;

/**
 * A producer's committed progress in one partition.
 *
 * @param sequence the cursor, or 0 if the partition has none for the producer
 * @param clock at or above every row version in the partition, and at or above the server's wall
 *     clock
 * @param digest for a load, the digest of all its chunks; for an inbound link, the {@link
 *     BatchAttributes#sourceBranchId} of its last batch; 0 if unknown
 * @param roleVersion the version of the server's role record
 */
public record CursorResponse(
    long sequence, long clock, long digest, LostHorizon lostHorizon, long roleVersion, Load load)
    implements Message {
  /**
   * What only a load's cursor has.
   *
   * @param epoch the epoch in which the last chunk was saved, or 0 if a replay may have skipped it;
   *     only earlier releases read it
   * @param firstHashedSequence from this sequence to the cursor, a duplicate is compared by its
   *     hash
   * @param releasedSequence the cursor of a complete load that the partition has released, else 0
   */
  public record Load(long epoch, long rowVersion, long firstHashedSequence, long releasedSequence) {
    public static final Load NONE = new Load(0, 0, 0, 0);
  }

  public CursorResponse(long sequence, long clock) {
    this(sequence, clock, 0, LostHorizon.NONE, 0, Load.NONE);
  }
}
