package io.batondb.protocol.message;

import org.jspecify.annotations.Nullable;

/**
 * A batch of a load or link that a failover has lost, for its rows of one version.
 *
 * @param producer null if an export of release 0.1.0 has not recorded it and {@code sequence}
 */
public record LostBatch(long version, @Nullable ProducerId producer, long sequence) {}
