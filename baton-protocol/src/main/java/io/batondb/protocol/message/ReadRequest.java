package io.batondb.protocol.message;

import io.batondb.protocol.schema.RowRange;

/** Reads up to {@code limit} live rows. The response is a {@link ReadResponse}. */
public record ReadRequest(
    int partition,
    long catalogVersion,
    int tableId,
    Consistency consistency,
    RowRange range,
    int limit)
    implements PartitionRequest {}
