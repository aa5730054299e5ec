package io.batondb.protocol.cluster;

import org.jspecify.annotations.Nullable;

/**
 * A bulk load, as stored in the role store.
 *
 * @param rowVersion the version of every row of the load
 * @param chunkCount the number of the last chunk once the load is complete, else null
 */
public record LoadRecord(
    int tableId, String loadId, long rowVersion, long openedAtMillis, @Nullable Long chunkCount) {}
