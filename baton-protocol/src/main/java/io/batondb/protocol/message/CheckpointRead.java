package io.batondb.protocol.message;

import io.batondb.protocol.schema.RowRange;

/**
 * Reads rows and tombstones from the addressed replica's snapshot at a checkpoint. The response is
 * a {@link CheckpointPage}; UNAVAILABLE if the replica has not reached {@code position}; NOT_FOUND
 * if the snapshot is gone.
 *
 * @param includeRows whether to return the rows as well as their digest
 * @param release whether to release the snapshot if this is the range's last page
 */
public record CheckpointRead(
    int partition,
    long position,
    int tableId,
    RowRange range,
    int limit,
    boolean includeRows,
    boolean release)
    implements PartitionRequest {}
