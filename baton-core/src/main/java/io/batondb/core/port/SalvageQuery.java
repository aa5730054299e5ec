package io.batondb.core.port;

import org.jspecify.annotations.Nullable;

/**
 * A read of the intact rows between two ordered keys.
 *
 * @param toKey exclusive, or null for the end of the table
 */
public record SalvageQuery(
    int tableId, byte[] fromKey, byte @Nullable [] toKey, Retention retention) {}
