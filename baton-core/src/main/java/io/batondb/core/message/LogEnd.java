package io.batondb.core.message;

/**
 * The last stream record in a replica's log. It may be unapplied, and may never have been
 * committed.
 *
 * @param epoch the epoch of the last role record up to {@code position}
 */
public record LogEnd(long epoch, long position, long timeMillis) {}
