package io.batondb.core.port;

import io.batondb.protocol.schema.RowBlock;

/**
 * Committed mutations of one table. Row {@code i} of {@code rows} has stream position {@code
 * firstPosition + i}.
 *
 * @param version the version of each row that has none of its own
 */
public record RowBatch(int tableId, long firstPosition, long version, RowBlock rows) {}
