package io.batondb.protocol.message;

import io.batondb.protocol.Message;

/**
 * A producer's committed progress in one partition.
 *
 * @param sequence the cursor, or 0 if the partition has none for the producer
 * @param clock at or above every row version in the partition, and at or above the server's wall
 *     clock
 */
public record CursorResponse(long sequence, long clock) implements Message {}
